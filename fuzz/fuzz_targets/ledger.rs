//! Request payloads, history records and replies. Whatever two banks send executes without an error,
//! conserves money, and gives records that reproduce the tables.

#![no_main]

use heronfield_ledger::{
    Executor, HashSeed, HistoryIndex, HistoryReader, OpeningAccount, RequestContent, Tables,
};
use heronfield_protocol::outcome::decode_outcomes;
use heronfield_protocol::record::split_records;
use heronfield_protocol::{
    AccountId, Amount, BankId, ClusterId, Currency, Digest, GenesisBank, Parameters, PublicKey,
    RequestHeader, Route, SessionId, Timestamp,
};

const SEED: HashSeed = HashSeed([0; 16]);
const BANKS: [(BankId, PublicKey); 2] = [
    (BankId(1), PublicKey([1; 32])),
    (BankId(2), PublicKey([6; 32])),
];

struct History(Vec<Vec<u8>>);

impl HistoryReader for History {
    type Error = std::convert::Infallible;

    fn read_record(&self, record_index: u64, output: &mut Vec<u8>) -> Result<(), Self::Error> {
        output.extend_from_slice(&self.0[record_index as usize]);
        Ok(())
    }
}

fn build_tables() -> Tables {
    let banks = BANKS.map(|(bank_id, public_key)| GenesisBank::new(bank_id, public_key));
    let accounts = (0..4).map(|number| OpeningAccount {
        account_id: AccountId(number),
        bank_id: BANKS[number as usize / 2].0,
        currency: Currency::from_bytes(*b"EUR").unwrap(),
        balance: Amount(1000),
        credit_limit: Amount(if number == 0 { i64::MAX } else { 0 }),
    });
    let operator_keys = [2, 3, 4, 5].map(|byte| PublicKey([byte; 32]));
    Tables::build_opening(
        &Parameters::default(),
        &operator_keys,
        &banks,
        accounts,
        SEED,
    )
    .unwrap()
}

libfuzzer_sys::fuzz_target!(|payloads: Vec<(u8, &[u8])>| {
    let parameters = Parameters::default();
    let index = HistoryIndex::new(&parameters, SEED, 0..0);
    let mut executor =
        Executor::new(build_tables(), index, parameters, ClusterId::default()).unwrap();
    let (mut replayed, mut history) = (build_tables(), History(Vec::new()));
    for (nonce, (selector, payload)) in (1..).zip(payloads) {
        let (bank_id, public_key) = BANKS[usize::from(selector >> 7)];
        let header = RequestHeader {
            bank_id,
            public_key,
            session_id: SessionId(0),
            route: Route::BROADCAST,
            nonce,
            expires_at: Timestamp(1 << 30),
            operation_count: u16::from(selector % 4) + 1,
        };
        let request = RequestContent {
            header: &header,
            digest: Digest::default(),
            payload,
            should_reply: true,
        };
        let output = executor
            .execute_requests(Timestamp(nonce << 20), &[request], &history)
            .unwrap();
        replayed.apply_records(&output.records).unwrap();
        history
            .0
            .extend(split_records(&output.records).map(|record| record.unwrap().to_vec()));
        if let Some(reply) = output.replies.last() {
            let _ = decode_outcomes(&reply.payload, header.operation_count.into());
        }
        // The same bytes as a peer's records and as a replica's reply.
        let _ = replayed.fork_tables().apply_records(payload);
        let _ = decode_outcomes(payload, header.operation_count.into());
    }
    let (mut tables, _) = executor.into_parts();
    assert_eq!(tables.compute_root(), replayed.compute_root());
    let balances = tables
        .iterate_accounts()
        .map(|(_, account)| i128::from(account.balance.0));
    assert_eq!(balances.sum::<i128>(), 4000);
});
