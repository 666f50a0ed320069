use heronfield_formats::time::parse_time;
use heronfield_protocol::{AccountId, BankId, PaymentKey, StoredWrite, Transfer, WriteKind};

use crate::directory::{BankDirectory, Entries};
use crate::resolver::{Candidate, Comparison, Naming};
use crate::{BusinessTimeZone, Instruction, Transaction, read_document};

const PAYMENT: &str = "<FIToFICstmrCdtTrf>
    <GrpHdr><MsgId>M-1</MsgId><CreDtTm>2026-12-01T09:00:00Z</CreDtTm>
    <IntrBkSttlmDt>2026-12-02</IntrBkSttlmDt></GrpHdr><CdtTrfTxInf>
    <PmtId><InstrId>I-1</InstrId><EndToEndId>E-1 a</EndToEndId><TxId>T-1</TxId></PmtId>
    <IntrBkSttlmAmt Ccy='EUR'>8.50</IntrBkSttlmAmt><InstdAmt Ccy='USD'>9.00</InstdAmt>
    <Dbtr><Nm>Customer</Nm><PstlAdr><Ctry>DE</Ctry></PstlAdr></Dbtr>
    <DbtrAgt><FinInstnId><BICFI>AAAADEFFXXX</BICFI></FinInstnId></DbtrAgt>
    <CdtrAgt><FinInstnId><ClrSysMmbId><MmbId>002</MmbId></ClrSysMmbId></FinInstnId></CdtrAgt>
    <Cdtr><Nm>Shop</Nm></Cdtr><CdtrAcct><Id><IBAN>FR14</IBAN></Id></CdtrAcct>
    <RmtInf><Strd><CdtrRefInf><Ref>RF18</Ref></CdtrRefInf></Strd></RmtInf>
    </CdtTrfTxInf></FIToFICstmrCdtTrf>";

const REQUEST: &str = "<FIToFIPmtStsReq><TxInf>
    <OrgnlGrpInf><OrgnlMsgId>M-1</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>
    <OrgnlInstrId>I-1</OrgnlInstrId><OrgnlEndToEndId>E-1 a</OrgnlEndToEndId>
    <OrgnlTxId>T-1</OrgnlTxId><ClrSysRef>77</ClrSysRef><OrgnlTxRef>
    <Amt><InstdAmt Ccy='USD'>9</InstdAmt></Amt><IntrBkSttlmDt>2026-12-02</IntrBkSttlmDt>
    <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf><PmtMtd>TRF</PmtMtd>
    <RmtInf><Strd><CdtrRefInf><Ref>RF18</Ref></CdtrRefInf></Strd></RmtInf>
    <Dbtr><Pty><Nm>Customer</Nm></Pty></Dbtr>
    <DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>
    <CdtrAgt><FinInstnId><ClrSysMmbId><MmbId>2</MmbId></ClrSysMmbId></FinInstnId></CdtrAgt>
    <Cdtr><Pty><Nm>Shop</Nm></Pty></Cdtr><CdtrAcct><Id><IBAN>FR14</IBAN></Id></CdtrAcct>
    </OrgnlTxRef></TxInf></FIToFIPmtStsReq>";

fn read_transaction(text: &str) -> Transaction {
    let document = read_document(text.as_bytes(), &BusinessTimeZone::UTC);
    document.unwrap().transactions.remove(0)
}

fn build_settled_write() -> StoredWrite {
    let transaction = read_transaction(PAYMENT);
    let payment = transaction.get_payment().unwrap();
    StoredWrite {
        record_index: 0,
        sequence: 77,
        timestamp: parse_time("2026-12-03T10:00:00Z", None).unwrap(),
        created_at: transaction.created_at,
        kind: WriteKind::Transfer,
        terms_digest: Some(payment.terms_digest.clone()),
        has_moved_money: true,
        transfer: Some(Transfer {
            debit_account: AccountId(1),
            credit_account: AccountId(2),
            amount: payment.amount,
            currency: Some(payment.currency),
            reference: payment.reference.clone(),
        }),
        held_transfer: None,
    }
}

#[track_caller]
fn expect_unconfirmed(request: &str, write: &StoredWrite, expected_name: Option<&str>) {
    let transaction = read_transaction(request);
    let Instruction::StatusRequest(terms) = &transaction.instruction else {
        panic!("expected a status request");
    };
    let naming = Naming {
        references: &transaction.references,
        terms,
        directory: &BankDirectory::new(Entries::default(), BankId(1)),
    };
    let key = PaymentKey {
        debit_bank_id: BankId(1),
        id: transaction.id,
    };
    let name = match naming.compare_payment(&Candidate::new(key, write.clone(), None)) {
        Comparison::Confirmed => None,
        Comparison::Unverifiable(name) | Comparison::Contradicted(name) => Some(name),
    };
    assert_eq!(name, expected_name, "{request}");
}

#[test]
fn confirm_only_the_elements_of_the_settled_payment() {
    let write = build_settled_write();
    for (original, replacement, expected_name) in [
        ("", "", None),
        ("pacs.008.001.08", "PACS008", None),
        ("<Pty><Nm>Shop</Nm></Pty>", "<Nm>Shop</Nm>", None),
        ("<Nm>Shop</Nm>", "", None),
        ("2026-12-02", "2026-12-02+01:00", None),
        ("2026-12-02", "2026-12-03", None),
        ("'USD'>9", "'EUR'>8.5", None),
        ("M-1", "M-2", Some("OrgnlGrpInf")),
        ("pacs.008", "pacs.009", Some("OrgnlGrpInf")),
        ("I-1", "I-2", Some("OrgnlInstrId")),
        ("E-1 a", "E-1", Some("OrgnlEndToEndId")),
        ("T-1", "T-2", Some("OrgnlTxId")),
        ("77", "78", Some("ClrSysRef")),
        ("USD", "CHF", Some("Amt")),
        ("InstdAmt", "EqvtAmt", Some("Amt")),
        ("2026-12-02", "2026-12-04", Some("IntrBkSttlmDt")),
        ("CLRG", "COVE", Some("SttlmInf")),
        ("PmtMtd", "ReqdColltnDt", Some("ReqdColltnDt")),
        ("RF18", "RF19", Some("RmtInf")),
        ("Customer", "Shop", Some("Dbtr")),
        ("AAAA", "BBBB", Some("DbtrAgt")),
        ("<MmbId>2", "<MmbId>3", Some("CdtrAgt")),
        ("Shop", "Store", Some("Cdtr")),
        ("Cdtr>", "UltmtCdtr>", Some("UltmtCdtr")),
        ("FR14", "FR15", Some("CdtrAcct")),
    ] {
        assert!(REQUEST.contains(original), "{original}");
        expect_unconfirmed(
            &REQUEST.replace(original, replacement),
            &write,
            expected_name,
        );
    }
}

#[test]
fn confirm_no_party_of_a_payment_without_fingerprints() {
    let write = StoredWrite {
        terms_digest: None,
        ..build_settled_write()
    };
    let identifiers = REQUEST.split("<OrgnlTxRef>").next().unwrap();
    let creditor = "<OrgnlTxRef><Cdtr><Nm>Shop</Nm></Cdtr></OrgnlTxRef>";
    for (start, expected_name) in [
        (identifiers.to_owned(), None),
        (identifiers.replace("E-1 a", ""), Some("OrgnlGrpInf")),
        (identifiers.to_owned() + creditor, Some("Cdtr")),
    ] {
        expect_unconfirmed(
            &(start + "</TxInf></FIToFIPmtStsReq>"),
            &write,
            expected_name,
        );
    }
}

#[test]
fn keep_fingerprints_stable() {
    let digest = build_settled_write().terms_digest.unwrap();
    assert_eq!(
        hex::encode(digest.get_fingerprints().as_flattened()),
        "48463405c2d85158\
         0688ad6e65fe28873beef119ef2c7834d864a960a66c469dbf42f5bbc9f2195906915f17e81b332a041570ae88ac01dc"
    );
}
