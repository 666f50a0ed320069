//! Single payments of bank 1, as files.

use std::fs;

use heronfield_iso20022::{BusinessTimeZone, read_document};
use heronfield_protocol::{AccountId, Command, Operation, Reference, ResultCode, Transfer};
use pollster::block_on;

use super::{CommandResult, TestCluster};

pub const CSV_HEADER: &str = "id,created_at,debit_account,credit_account,amount,reference\n";

/// A pacs.008 transaction from bank 1 to bank 2.
#[derive(Clone, Copy)]
pub struct IsoPayment {
    pub message_id: &'static str,
    pub created_at: &'static str,
    /// `TxId` or `UETR`, and its value.
    pub identifier: (&'static str, &'static str),
    pub end_to_end_id: &'static str,
    pub amount: &'static str,
    pub creditor: &'static str,
}

impl IsoPayment {
    pub const FIRST: Self = Self {
        message_id: "M-1",
        created_at: "2026-12-01T09:00:00Z",
        identifier: ("TxId", "TILL01"),
        end_to_end_id: "E-1",
        amount: "8.50",
        creditor: "Shop Two",
    };
    /// The same payment in a new message.
    pub const REGENERATED: Self = Self {
        message_id: "M-2",
        created_at: "2026-12-02T09:00:00Z",
        ..Self::FIRST
    };

    pub fn format_payment(&self) -> String {
        let Self {
            message_id,
            created_at,
            identifier: (name, id),
            end_to_end_id,
            amount,
            creditor,
        } = self;
        let [payer, payee] = [1, 2].map(|id| {
            format!("<FinInstnId><ClrSysMmbId><MmbId>{id}</MmbId></ClrSysMmbId></FinInstnId>")
        });
        format!(
            r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
            <GrpHdr><MsgId>{message_id}</MsgId><CreDtTm>{created_at}</CreDtTm><NbOfTxs>1</NbOfTxs>
            <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf>
            <PmtId><EndToEndId>{end_to_end_id}</EndToEndId><{name}>{id}</{name}></PmtId>
            <IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
            <Dbtr><Nm>Customer</Nm></Dbtr><DbtrAgt>{payer}</DbtrAgt><CdtrAgt>{payee}</CdtrAgt>
            <Cdtr><Nm>{creditor}</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"#
        )
    }

    /// Returns a pacs.028 that names only the message and the identifier.
    pub fn format_status_request(&self, has_date: bool) -> String {
        let Self {
            message_id,
            created_at,
            identifier: (name, id),
            ..
        } = self;
        let date = match has_date {
            true => format!("<OrgnlCreDtTm>{created_at}</OrgnlCreDtTm>"),
            false => String::new(),
        };
        format!(
            r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03"><FIToFIPmtStsReq>
            <GrpHdr><MsgId>Q-1</MsgId><CreDtTm>2026-12-20T00:00:00Z</CreDtTm></GrpHdr><OrgnlGrpInf>
            <OrgnlMsgId>{message_id}</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId>{date}
            </OrgnlGrpInf><TxInf><Orgnl{name}>{id}</Orgnl{name}></TxInf></FIToFIPmtStsReq></Document>"#
        )
    }
}

impl TestCluster {
    /// Activates rules 5 with the approvals of the first `quorum_size` operators.
    pub fn activate_rules(&self, quorum_size: usize) {
        let run_command = |command: &str| _ = self.run_command(command).expect_success();
        run_command("governance propose rules.json activate-rules --rules-version 5");
        let mut command = "governance submit rules.json".to_owned();
        for index in 0..quorum_size {
            run_command(&format!(
                "governance approve rules.json --config replica-{index}/operator.toml --output rules-{index}.json"
            ));
            command += &format!(" rules-{index}.json");
        }
        run_command(&format!("{command} --config replica-0/operator.toml"));
    }

    /// Writes `content` to the file `name` and submits it as bank 1.
    pub fn submit_content(&self, name: &str, content: &str) -> CommandResult {
        fs::write(self.directory.get_root().join(name), content).unwrap();
        self.run_command(&format!("submit {name} --config bank-1/bank.toml"))
    }

    /// Settles `text` as releases before 0.4 did: under any id, without an origin, and with a reference of at most 175 bytes.
    pub fn settle_as_earlier_release(&self, text: &str) {
        const ORIGIN_LENGTH: usize = 2;
        let document = read_document(text.as_bytes(), &BusinessTimeZone::UTC).unwrap();
        let transaction = &document.transactions[0];
        let payment = transaction.get_payment().unwrap();
        let reference = payment.reference.as_str();
        let command = Command::Transfer(Transfer {
            debit_account: AccountId(1),
            credit_account: AccountId(2),
            amount: payment.amount,
            currency: Some(payment.currency),
            reference: Reference::new(&reference[..reference.floor_char_boundary(175)]).unwrap(),
        });
        let fingerprints = payment.terms_digest.get_fingerprints()[ORIGIN_LENGTH..].to_vec();
        let digest = payment
            .terms_digest
            .clone()
            .with_fingerprints(fingerprints.try_into().unwrap());
        let write = Operation::build_write(transaction.id, transaction.created_at, command)
            .with_terms_digest(Some(digest));
        let outcome = block_on(self.connect_bank(1).execute_operation(write)).unwrap();
        assert_eq!(outcome.result, ResultCode::Ok);
    }

    /// Writes `content` to `rows.csv` and submits it as bank 1 with the space-separated `options`.
    pub fn submit_csv(&self, content: impl AsRef<[u8]>, options: &str) -> CommandResult {
        fs::write(self.directory.get_root().join("rows.csv"), content).unwrap();
        self.run_command(&format!(
            "submit rows.csv {options} --config bank-1/bank.toml"
        ))
    }

    /// Submits `document`, and asserts the exit code and that the pacs.002 contains `expected_texts`.
    #[track_caller]
    pub fn expect_status_report(&self, document: &str, exit_code: i32, expected_texts: &[&str]) {
        let result = self.submit_content("message.xml", document);
        assert_eq!(result.exit_code, Some(exit_code), "{result:#?}");
        let report = self.read_file(result.parse_json()["result_file"].as_str().unwrap());
        assert!(
            expected_texts.iter().all(|text| report.contains(text)),
            "{report}"
        );
    }
}
