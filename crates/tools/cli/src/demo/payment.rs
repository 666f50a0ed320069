//! One customer's payment, from the payer to the payee and back.

use anyhow::{Context, Result, ensure};
use heronfield_client::payments::NewPayment;
use heronfield_client::{BankConfig, Client, WriteId};
use heronfield_console::Output;
use heronfield_iso20022::{DetailsSummary, PartySummary, PaymentDetails};
use heronfield_protocol::{
    AccountId, Amount, PaymentKey, PaymentState, ReasonCode, ReceivingMode, Reference, ResultCode,
    Transfer,
};
use heronfield_setup::cluster::ClusterDirectory;

fn build_party(name: &str, iban: &str) -> Option<PartySummary> {
    Some(PartySummary {
        name: Some(name.into()),
        iban: Some(iban.into()),
        ..PartySummary::default()
    })
}

fn describe_party(party: Option<PartySummary>) -> String {
    let PartySummary { name, iban, .. } = party.unwrap_or_default();
    format!(
        "{} ({})",
        name.unwrap_or_default(),
        iban.unwrap_or_default()
    )
}

/// Leaves the balances and the receiving mode as they were. Returns the key of the payment.
pub async fn show_payment(directory: &ClusterDirectory, output: &Output) -> Result<PaymentKey> {
    let connect_bank = |bank_id| {
        Client::connect_bank(&BankConfig::load_file(
            directory.get_bank_config_path(bank_id),
        )?)
    };
    let (payer, payee) = (connect_bank(1)?, connect_bank(2)?);
    payee.set_receiving_mode(ReceivingMode::Answer).await?;
    let details = PaymentDetails::from_summary(&DetailsSummary {
        debtor: build_party("Example Bakery GmbH", "DE89370400440532013000"),
        creditor: build_party("Example Mill SARL", "FR1420041010050500013M02606"),
        remittance_information: vec!["Invoice 2291".into()],
        ..DetailsSummary::default()
    })?;
    let transfer = Transfer {
        debit_account: AccountId(1),
        credit_account: AccountId(2),
        amount: Amount(1250),
        currency: None,
        reference: Reference::default(),
    };
    let (write_id, details) = (WriteId::generate_unique(), details.encode_bytes());
    let key = PaymentKey {
        debit_bank_id: payer.get_bank_id(),
        id: write_id.id,
    };
    let offer = NewPayment::new(write_id, transfer, payee.get_bank_id()).with_details(&details);
    let result = payer.send_payment(offer).await?.result;
    ensure!(
        result == ResultCode::Offered,
        "the payment's result is {result}"
    );
    output.print_message("Bank 1 offered 12.50 to bank 2, with details that no replica can read.");

    let details = payee
        .get_payment_details(&payee.get_payment(key).await?)
        .await?;
    let summary =
        PaymentDetails::decode_bytes(&details.context("the payment has no details")?)?.to_summary();
    let state = payee.accept_payment(key).await?;
    ensure!(
        state == PaymentState::Settled,
        "the accepted payment is {}",
        state.as_str()
    );
    output.print_message(format!(
        "Bank 2 decrypted them and accepted: from {} to {}, for {}.",
        describe_party(summary.debtor),
        describe_party(summary.creditor),
        summary.remittance_information.concat()
    ));

    payer.recall_payment(key, "DUPL".parse()?, None).await?;
    let reason = "FOCR".parse::<ReasonCode>()?;
    payee.return_payment(key, reason.into()).await?;
    let is_repeat = payee.return_payment(key, reason.into()).await?.is_repeat;
    let payment_return = payer.find_return(&payer.get_payment(key).await?).await?;
    ensure!(
        is_repeat && payment_return.is_some(),
        "the payment was not returned exactly once"
    );
    output.print_message(
        "Bank 1 recalled it. Bank 2 sent the return twice, and the money came back once.",
    );
    payee.set_receiving_mode(ReceivingMode::Automatic).await?;
    Ok(key)
}
