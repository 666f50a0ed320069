//! Seeded histories of payments with colliding identifiers. Each message is built from one payment, and must never
//! resolve to another.

use heronfield_formats::time::parse_time;
use heronfield_protocol::{
    AccountId, BankId, Digest, OperationId, Payment, PaymentKey, PaymentState, StoredWrite,
    Transfer, WriteKind,
};
use heronfield_submission::execution::WriteStatus;

use super::candidate::End;
use super::content::Content;
use super::*;
use crate::directory::{BankDirectory, Entries};
use crate::inbox::identifiers::Identifiers;
use crate::outgoing::resolve_status;
use crate::reused_ids::{build_conflict_digest, read_conflict_digest};
use crate::shared_ids::derive_agent_id;
use crate::{
    BusinessTimeZone, Document, Instruction, PaymentDetails, RecordedPayment, TransactionStatus,
    read_document,
};

const SEED_COUNT: u64 = 1000;
const PAYER_ID: BankId = BankId(1);
/// The ids of the first date have left the id window.
const DATES: [&str; 2] = ["2026-11-19", "2026-12-01"];

/// The values of a payment, in the order of [`ORIGINAL_ELEMENTS`]. Few of each exist, so they collide.
type Values = [&'static str; 8];

const VALUE_CHOICES: [&[&str]; 8] = [
    &["M-1", "M-2"],
    &["E-1", "E-2", "NOTPROVIDED"],
    &["T-1", "T-2"],
    &["1.00", "2.00"],
    &DATES,
    &["Anna", "Bert"],
    &["AAAADEFF", "BBBBDEFF", "CCCCDEFF"],
    &["DE11", "DE22"],
];
const TRANSACTION_ID_INDEX: usize = 2;
const DATE_INDEX: usize = 4;
const AGENT_INDEX: usize = 6;
/// The last five are under `OrgnlTxRef`.
const ORIGINAL_ELEMENTS: [&str; 8] = [
    "<OrgnlGrpInf><OrgnlMsgId>{}</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>",
    "<OrgnlEndToEndId>{}</OrgnlEndToEndId>",
    "<OrgnlTxId>{}</OrgnlTxId>",
    "<OrgnlTxRef><IntrBkSttlmAmt Ccy='EUR'>{}</IntrBkSttlmAmt>",
    "<IntrBkSttlmDt>{}</IntrBkSttlmDt>",
    "<Dbtr><Pty><Nm>{}</Nm><Id><PrvtId><Othr><Id>7</Id></Othr></PrvtId></Id></Pty></Dbtr>",
    "<DbtrAgt><FinInstnId><BICFI>{}</BICFI></FinInstnId></DbtrAgt>",
    "<CdtrAcct><Id><IBAN>{}</IBAN></Id></CdtrAcct>",
];

/// A chain of hashes.
struct Random(Digest);

impl Random {
    fn new(seed: u64) -> Self {
        Self(Digest::compute_encoded("seed", &seed))
    }

    fn select_value<T: Copy>(&mut self, values: &[T]) -> T {
        self.0 = Digest::hash_bytes("next", &self.0.0);
        values[usize::from(self.0.0[0]) % values.len()]
    }
}

fn read_text(text: &str, time_zone: &BusinessTimeZone) -> Document {
    read_document(text.as_bytes(), time_zone).unwrap_or_else(|error| panic!("{error}: {text}"))
}

fn read_payment(
    [
        message_id,
        end_to_end_id,
        id,
        amount,
        date,
        debtor,
        agent,
        account,
    ]: Values,
) -> Document {
    let text = format!(
        "<FIToFICstmrCdtTrf><GrpHdr><MsgId>{message_id}</MsgId><CreDtTm>{date}T02:00:00Z</CreDtTm></GrpHdr><CdtTrfTxInf>\
         <PmtId><EndToEndId>{end_to_end_id}</EndToEndId><TxId>{id}</TxId></PmtId><IntrBkSttlmAmt Ccy='EUR'>{amount}</IntrBkSttlmAmt>\
         <InstgAgt><FinInstnId><BICFI>SPONDEFF</BICFI></FinInstnId></InstgAgt>\
         <Dbtr><Nm>{debtor}</Nm><Id><PrvtId><Othr><Id>7</Id></Othr></PrvtId></Id></Dbtr>\
         <DbtrAgt><FinInstnId><BICFI>{agent}</BICFI></FinInstnId></DbtrAgt>\
         <CdtrAcct><Id><IBAN>{account}</IBAN></Id></CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf>"
    );
    read_text(&text, &BusinessTimeZone::UTC)
}

/// Returns a pacs.028 with the elements of `values` that are not empty.
fn format_request(values: [&str; 8]) -> String {
    let format_element = |(template, value): (&str, &str)| match value {
        "" if template.starts_with("<OrgnlTxRef>") => "<OrgnlTxRef>".into(),
        "" => String::new(),
        _ => template.replace("{}", value),
    };
    let content = String::from_iter(
        ORIGINAL_ELEMENTS
            .into_iter()
            .zip(values)
            .map(format_element),
    );
    format!("<FIToFIPmtStsReq><TxInf>{content}</OrgnlTxRef></TxInf></FIToFIPmtStsReq>")
}

fn apply_naming<T>(
    request: &str,
    time_zone: &BusinessTimeZone,
    apply: impl FnOnce(Naming<'_>, OperationId) -> T,
) -> T {
    let transaction = read_text(request, time_zone).transactions.remove(0);
    let Instruction::StatusRequest(terms) = &transaction.instruction else {
        panic!("expected a status request");
    };
    let naming = Naming {
        references: &transaction.references,
        terms,
        directory: &BankDirectory::new(Entries::default(), PAYER_ID),
    };
    apply(naming, transaction.id)
}

/// A payment that has settled.
struct Settlement {
    values: Values,
    write: StoredWrite,
    recorded: RecordedPayment,
    /// The later payments that were rejected under its id.
    rivals: Vec<Values>,
}

impl Settlement {
    fn new(values: Values, id: OperationId, record_index: u64) -> Self {
        let transaction = read_payment(values).transactions.remove(0);
        let (payment, created_at) = (transaction.get_payment().unwrap(), transaction.created_at);
        let transfer = Transfer {
            debit_account: AccountId(1),
            credit_account: AccountId(2),
            amount: payment.amount,
            currency: Some(payment.currency),
            reference: payment.get_plain_reference().into_owned(),
        };
        let write = StoredWrite {
            record_index,
            sequence: record_index,
            timestamp: created_at,
            created_at,
            kind: WriteKind::Transfer,
            terms_digest: Some(payment.terms_digest.clone()),
            has_moved_money: true,
            transfer: Some(transfer.clone()),
            held_transfer: None,
        };
        let recorded = RecordedPayment {
            payment: Payment {
                key: PaymentKey {
                    debit_bank_id: PAYER_ID,
                    id,
                },
                record_index,
                timestamp: created_at,
                credit_bank_id: Some(BankId(2)),
                transfer,
                details: None,
                state: PaymentState::Settled,
                end_record_index: None,
                original: None,
                return_reason: None,
            },
            details: Some(Ok(PaymentDetails::decode_bytes(
                &payment.details.to_bytes(),
            )
            .unwrap())),
            sequence: record_index,
            created_at,
            origin: Some(payment.origin),
        };
        Self {
            values,
            write,
            recorded,
            rivals: Vec::new(),
        }
    }

    fn get_id(&self) -> OperationId {
        self.recorded.payment.key.id
    }

    fn build_candidate(&self, has_details: bool) -> Candidate {
        let payment = &self.recorded.payment;
        let mut candidate = Candidate::new(payment.key, self.write.clone(), payment.credit_bank_id);
        candidate.content = has_details.then(|| Content::from_payment(&self.recorded));
        candidate
    }

    fn build_sent_candidate(&self, has_details: bool) -> Candidate {
        let mut candidate = self.build_candidate(has_details);
        candidate.rivals.extend(self.rivals.iter().map(|&values| {
            let document = read_payment(values);
            let transaction = &document.transactions[0];
            read_conflict_digest(&build_conflict_digest(
                transaction.get_payment().unwrap(),
                transaction.created_at,
                true,
            ))
        }));
        candidate
    }
}

/// Returns every payment that was sent, and those that have settled within the id window.
fn generate_history(random: &mut Random) -> (Vec<Values>, Vec<Settlement>) {
    let payments =
        Vec::from_iter((0..8).map(|_| VALUE_CHOICES.map(|choices| random.select_value(choices))));
    let mut settlements = Vec::<Settlement>::new();
    for (index, &values) in (0..)
        .zip(&payments)
        .filter(|(_, values)| values[DATE_INDEX] == DATES[1])
    {
        let transaction = read_payment(values).transactions.remove(0);
        let agent = transaction
            .get_payment()
            .unwrap()
            .origin
            .debtor_agent
            .unwrap();
        let is_taken = settlements.iter().any(|first| {
            first.get_id() == transaction.id && first.values[AGENT_INDEX] != values[AGENT_INDEX]
        });
        let id = if is_taken {
            derive_agent_id(transaction.id, agent)
        } else {
            transaction.id
        };
        match settlements.iter_mut().find(|first| first.get_id() == id) {
            // Equal terms in any message are a repeat.
            Some(first) if first.values[1..] == values[1..] => {}
            Some(first) => first.rivals.push(values),
            None => settlements.push(Settlement::new(values, id, index)),
        }
    }
    (payments, settlements)
}

fn omit_values(values: Values, random: &mut Random) -> Values {
    std::array::from_fn(|index| {
        match index == TRANSACTION_ID_INDEX || random.select_value(&[true, true, false]) {
            true => values[index],
            false => "",
        }
    })
}

fn has_values(payment: Values, stated: Values) -> bool {
    payment
        .iter()
        .zip(stated)
        .all(|(value, stated)| stated.is_empty() || *value == stated)
}

/// Returns the settlements under the ids that `naming` gives.
fn look_up_settlements<'a>(
    settlements: &'a [Settlement],
    naming: &Naming<'_>,
    id: OperationId,
) -> Vec<&'a Settlement> {
    let agent_id = naming
        .terms
        .agents
        .get_debtor_key()
        .map(|key| derive_agent_id(id, key));
    let is_found =
        |settlement: &&Settlement| [Some(id), agent_id].contains(&Some(settlement.get_id()));
    settlements.iter().filter(is_found).collect()
}

#[test]
fn resolve_a_message_only_to_the_one_payment_that_has_all_its_values() {
    let mut counts = [0; 3];
    for seed in 0..SEED_COUNT {
        let mut random = Random::new(seed);
        let (payments, settlements) = generate_history(&mut random);
        for &payment in &payments {
            let stated = omit_values(payment, &mut random);
            let (has_details, is_payer) = (
                random.select_value(&[true, true, false]),
                random.select_value(&[true, false]),
            );
            let requirement =
                random.select_value(&[Requirement::Confirmation, Requirement::Consistency]);
            apply_naming(
                &format_request(stated),
                &BusinessTimeZone::UTC,
                |naming, id| {
                    let found = look_up_settlements(&settlements, &naming, id);
                    let candidates =
                        Vec::from_iter(found.iter().map(|settlement| match is_payer {
                            true => settlement.build_sent_candidate(has_details),
                            false => settlement.build_candidate(has_details),
                        }));
                    // A settlement date excludes no rival.
                    let mut undated = stated;
                    undated[DATE_INDEX] = "";
                    let has_rival = |index: usize| {
                        is_payer
                            && found[index]
                                .rivals
                                .iter()
                                .any(|&rival| has_values(rival, undated))
                    };
                    let (count_index, is_expected) = match (
                        naming.resolve_payment(&candidates, requirement),
                        found
                            .iter()
                            .position(|settlement| has_values(settlement.values, stated)),
                    ) {
                        (Resolution::One(index), expected) => {
                            (0, Some(index) == expected && !has_rival(index))
                        }
                        (Resolution::None(_), expected) => (1, expected.is_none()),
                        (Resolution::Ambiguous, expected) => (2, expected.is_some_and(has_rival)),
                    };
                    assert!(
                        is_expected,
                        "seed={seed} count_index={count_index} stated={stated:?} payments={payments:?}"
                    );
                    counts[count_index] += 1;
                },
            );
        }
    }
    assert!(counts.iter().all(|&count| count > 20), "counts={counts:?}");
}

#[test]
fn give_a_final_status_only_with_a_record_of_the_named_payment() {
    let settled = TransactionStatus::from_state(PaymentState::Settled, Some(1));
    let mut rejection_count = 0;
    for seed in 0..SEED_COUNT {
        let mut random = Random::new(seed);
        let (payments, settlements) = generate_history(&mut random);
        for (&payment, settlement) in payments
            .iter()
            .flat_map(|payment| std::iter::repeat(payment).zip(&settlements))
        {
            let mut stated = omit_values(payment, &mut random);
            stated[TRANSACTION_ID_INDEX] = settlement.values[TRANSACTION_ID_INDEX];
            let status = apply_naming(
                &format_request(stated),
                &BusinessTimeZone::UTC,
                |naming, _| {
                    resolve_status(&naming, settlement.build_sent_candidate(true), &settled).status
                },
            );
            let is_settled = has_values(settlement.values, stated);
            let is_rejected = settlement
                .rivals
                .iter()
                .any(|&rival| has_values(rival, stated));
            let is_true = match status {
                WriteStatus::Applied => is_settled && !is_rejected,
                WriteStatus::Rejected => is_rejected && !is_settled,
                WriteStatus::Unknown => true,
            };
            assert!(
                is_true,
                "seed={seed} status={status:?} stated={stated:?} payments={payments:?}"
            );
            rejection_count += u32::from(status == WriteStatus::Rejected);
        }
    }
    assert!(rejection_count > 20, "rejection_count={rejection_count}");
}

#[test]
fn resolve_the_delivered_identifiers_to_their_payment() {
    for seed in 0..SEED_COUNT / 4 {
        let (_, settlements) = generate_history(&mut Random::new(seed));
        for settlement in &settlements {
            let delivered = Identifiers::for_payee(&settlement.recorded, &Default::default());
            let texts = [
                delivered.message.map(|message| message.0),
                delivered.end_to_end_id,
                delivered.transaction_id,
            ];
            let mut stated: [&str; 8] = settlement.values;
            for (value, text) in stated.iter_mut().zip(&texts) {
                *value = text.as_ref().unwrap();
            }
            apply_naming(
                &format_request(stated),
                &BusinessTimeZone::UTC,
                |naming, id| {
                    let found = look_up_settlements(&settlements, &naming, id);
                    assert_eq!(
                        Vec::from_iter(found.iter().map(|found| found.values)),
                        [settlement.values],
                        "seed={seed}"
                    );
                    let resolution = naming.resolve_payment(
                        &[settlement.build_candidate(false)],
                        Requirement::Confirmation,
                    );
                    assert_eq!(
                        resolution,
                        Resolution::One(0),
                        "seed={seed} stated={stated:?}"
                    );
                },
            );
        }
    }
}

fn build_first_settlement() -> Settlement {
    let mut values = VALUE_CHOICES.map(|choices| choices[0]);
    values[DATE_INDEX] = DATES[1];
    Settlement::new(values, read_payment(values).transactions[0].id, 5)
}

fn compare_element(element: &str, candidate: &Candidate, time_zone: &BusinessTimeZone) -> String {
    let text = format!(
        "<FIToFIPmtStsReq><TxInf><OrgnlTxId>T-1</OrgnlTxId><OrgnlTxRef>{element}</OrgnlTxRef></TxInf></FIToFIPmtStsReq>"
    );
    apply_naming(&text, time_zone, |naming, _| {
        format!("{:?}", naming.compare_payment(candidate))
    })
}

#[test]
fn accept_a_partial_or_extended_copy_of_a_party() {
    let candidate = build_first_settlement().build_candidate(true);
    for (element, expected) in [
        ("<Dbtr><Pty><Nm>ANNA</Nm></Pty></Dbtr>", "Confirmed"),
        ("<Dbtr><Pty><Nm>NOTPROVIDED</Nm></Pty></Dbtr>", "Confirmed"),
        ("<Dbtr><Pty><Nm>Anne</Nm></Pty></Dbtr>", "Contradicted"),
        ("<Cdtr><Pty><Nm>Shop</Nm></Pty></Cdtr>", "Unverifiable"),
        (
            "<CdtrAcct><Id><IBAN>DE11</IBAN></Id><Ccy>EUR</Ccy></CdtrAcct>",
            "Unverifiable",
        ),
        (
            "<CdtrAcct><Id><Othr><Id>11</Id></Othr></Id></CdtrAcct>",
            "Contradicted",
        ),
    ] {
        let actual = compare_element(element, &candidate, &BusinessTimeZone::UTC);
        assert!(
            actual.starts_with(expected),
            "element={element} actual={actual}"
        );
    }
}

#[test]
fn confirm_only_the_business_day_of_the_settlement() {
    let time_zone = BusinessTimeZone::select_zone(Some("America/Chicago"), None).unwrap();
    let parse = |time: &str| parse_time(&format!("2026-12-01T{time}Z"), None).unwrap();
    for (kind, write_time, end_time, expected_date) in [
        (WriteKind::Transfer, "02:00:00", None, Some("2026-11-30")),
        (
            WriteKind::OfferPayment,
            "05:58:00",
            None,
            Some("2026-11-30"),
        ),
        (WriteKind::OfferPayment, "05:59:50", None, None),
        (
            WriteKind::OfferPayment,
            "05:59:50",
            Some("05:59:59"),
            Some("2026-11-30"),
        ),
        (
            WriteKind::OfferPayment,
            "05:59:50",
            Some("06:00:01"),
            Some("2026-12-01"),
        ),
        (WriteKind::QueueTransfer, "02:00:00", None, None),
        (
            WriteKind::QueueTransfer,
            "02:00:00",
            Some("12:00:00"),
            Some("2026-12-01"),
        ),
    ] {
        let mut candidate = build_first_settlement().build_candidate(false);
        (candidate.write.kind, candidate.write.timestamp) = (kind, parse(write_time));
        candidate.end = end_time.map(|time| End {
            sequence: 6,
            timestamp: parse(time),
            is_settled: true,
        });
        for date in ["2026-11-29", "2026-11-30", "2026-12-01"] {
            let actual = compare_element(
                &format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt>"),
                &candidate,
                &time_zone,
            );
            assert_eq!(
                actual == "Confirmed",
                Some(date) == expected_date,
                "kind={kind:?} write_time={write_time} date={date}"
            );
        }
    }
}
