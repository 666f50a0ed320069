//! `payment`: the life of a payment after it was sent. Each command is safe to repeat.

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Subcommand};
use heronfield_client::payments::{NewNotice, PaymentError, ReturnOptions};
use heronfield_client::{Client, WriteId};
use heronfield_console::parsers::{parse_id, parse_timestamp};
use heronfield_console::{Output, UnknownOutcome};
use heronfield_gateway::http::{PaymentStatus, PaymentView};
use heronfield_protocol::{
    Amount, BankName, NoticeKind, OperationId, PaymentKey, PaymentState, ReasonCode, ReceivingMode,
    Timestamp,
};
use serde_json::json;

use super::ConnectionOptions;
use super::payment_key::KeyCommand;

/// The subcommands of `payment`.
#[derive(Debug, Subcommand)]
pub enum PaymentCommand {
    /// Show a payment that the bank has sent or received, with its state and its details
    #[command(
        after_help = "Example:\n  heronfield payment get 01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071 --from-bank 1 --config bank.toml"
    )]
    Get(GetArguments),
    /// Accept a pending payment to the bank
    #[command(
        after_help = "Example:\n  heronfield payment accept 01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071 --from-bank 1 --config bank.toml"
    )]
    Accept(AcceptArguments),
    /// Reject a pending payment to the bank
    #[command(
        after_help = "Example:\n  heronfield payment reject 01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071 --from-bank 1 --reason AC04 --config bank.toml"
    )]
    Reject(ReasonArguments),
    /// Return a settled payment that the bank has received, at most once
    #[command(
        after_help = "Example:\n  heronfield payment return 01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071 --from-bank 1 --reason AC04 --config bank.toml"
    )]
    Return(ReturnArguments),
    /// Ask the credited bank to return a settled payment
    #[command(
        after_help = "Example:\n  heronfield payment recall 01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071 --reason DUPL --config bank.toml"
    )]
    Recall(MessageArguments),
    /// Tell the paying bank that a payment will not be returned
    #[command(
        after_help = "Example:\n  heronfield payment refuse-recall 01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071 --from-bank 1 --reason CUST --config bank.toml"
    )]
    RefuseRecall(MessageArguments),
    /// Show or select whether payments to the bank settle at once, wait for its answer or are refused
    #[command(after_help = "Example:\n  heronfield payment receiving answer --config bank.toml")]
    Receiving(ReceivingArguments),
    /// Publish or rotate the key to which other banks encrypt details
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield payment key setup --config bank.toml"
    )]
    Key(KeyCommand),
}

/// Names a payment.
#[derive(Debug, Args)]
pub struct Target {
    /// The id of the payment: a UUID, or the text that a submitted file gave
    #[arg(value_parser = parse_id)]
    id: OperationId,
    /// The member id or BIC of the paying bank [default: this bank]
    #[arg(long, value_name = "BANK")]
    from_bank: Option<BankName>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// The arguments of `payment accept`.
#[derive(Debug, Args)]
pub struct AcceptArguments {
    #[command(flatten)]
    target: Target,
    /// The expires_at of the offer that you have checked; required if a view reset may have dropped one with its id
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    expires_at: Option<Timestamp>,
}

/// The arguments of `payment get`.
#[derive(Debug, Args)]
pub struct GetArguments {
    /// The id of the payment: a UUID, or the text that a submitted file gave
    #[arg(value_parser = parse_id, required_unless_present = "record_index")]
    id: Option<OperationId>,
    /// The member id or BIC of the paying bank [default: this bank]
    #[arg(long, value_name = "BANK")]
    from_bank: Option<BankName>,
    /// Find the payment by a record of the feed or of a statement instead, however old it is
    #[arg(long, value_name = "N", conflicts_with_all = ["id", "from_bank"])]
    record_index: Option<u64>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// A payment and a reason.
#[derive(Debug, Args)]
pub struct ReasonArguments {
    #[command(flatten)]
    target: Target,
    /// An ISO 20022 reason code, such as AC04 for a closed account
    #[arg(long, value_name = "CODE", default_value_t = ReasonCode::NOT_SPECIFIED)]
    reason: ReasonCode,
}

/// A return, a recall or its refusal.
#[derive(Debug, Args)]
pub struct MessageArguments {
    #[command(flatten)]
    payment: ReasonArguments,
    /// The bank's identifier of this message; only a command with the same one is a repeat
    #[arg(long, value_name = "TEXT")]
    message_id: Option<String>,
}

/// The arguments of `payment return`.
#[derive(Debug, Args)]
pub struct ReturnArguments {
    #[command(flatten)]
    message: MessageArguments,
    /// The part to return, in major units; the rest cannot be returned later [default: all of it]
    #[arg(long, allow_negative_numbers = true)]
    amount: Option<String>,
}

/// The arguments of `payment receiving`.
#[derive(Debug, Args)]
pub struct ReceivingArguments {
    /// The new mode [default: only show the current one]
    #[arg(value_parser = PossibleValuesParser::new(ReceivingMode::ALL.map(ReceivingMode::as_str))
        .try_map(|name| ReceivingMode::ALL.into_iter().find(|mode| mode.as_str() == name).ok_or("unknown mode")))]
    mode: Option<ReceivingMode>,
    /// A UUIDv7; all commands with it together take effect at most once, even if one is interrupted
    #[arg(long, value_name = "UUID", requires = "mode")]
    id: Option<OperationId>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

impl PaymentCommand {
    /// Runs the command and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Get(arguments) => run_call(&arguments.connection, async |client| {
                print_payment(client, &arguments, output).await
            }),
            Self::Accept(AcceptArguments { target, expires_at }) => {
                answer_payment(&target, None, expires_at, output)
            }
            Self::Reject(ReasonArguments { target, reason }) => {
                answer_payment(&target, Some(reason), None, output)
            }
            Self::Return(arguments) => return_payment(&arguments, output),
            Self::Recall(arguments) => send_notice(&arguments, NoticeKind::Recall, output),
            Self::RefuseRecall(arguments) => {
                send_notice(&arguments, NoticeKind::RecallRefused, output)
            }
            Self::Receiving(ReceivingArguments {
                mode,
                id,
                connection,
            }) => run_call(&connection, async |client| {
                if let Some(mode) = mode {
                    let write_id = id.map_or(Ok(WriteId::generate_unique()), |id| {
                        WriteId::from_parts(id, None)
                    });
                    let write_id = write_id.ok().context("--id must be a UUIDv7")?;
                    client.set_receiving_mode_once(write_id, mode).await?;
                }
                let receiver = client
                    .get_receiver(BankName::Id(client.get_bank_id()))
                    .await?;
                output.print_fields(&json!({ "mode": receiver.mode.as_str(), "encryption_key": receiver.encryption_key }))
            }),
            Self::Key(command) => command.run_command(output),
        }
    }
}

async fn print_payment(client: &Client, arguments: &GetArguments, output: &Output) -> Result<()> {
    let payment = match arguments.id {
        Some(id) => {
            client
                .get_payment(resolve_key(client, arguments.from_bank, id).await?)
                .await?
        }
        None => {
            client
                .get_payment_at(arguments.record_index.unwrap_or_default())
                .await?
        }
    };
    output.print_fields(&json!(PaymentView::read_view(client, &payment).await?))
}

/// Connects and runs `call`. A failure to reach the ledger or its history leaves its outcome unknown.
pub(super) fn run_call(
    options: &ConnectionOptions,
    call: impl AsyncFnOnce(&Client) -> Result<()>,
) -> Result<()> {
    let client = options.open_connection()?.client;
    pollster::block_on(call(&client)).map_err(|error| match error.downcast_ref::<PaymentError>() {
        Some(cause) if cause.is_outcome_unknown() => error.context(UnknownOutcome(
            "repeat the command, which takes effect at most once".into(),
        )),
        _ => error,
    })
}

async fn resolve_key(
    client: &Client,
    from_bank: Option<BankName>,
    id: OperationId,
) -> Result<PaymentKey, PaymentError> {
    let debit_bank_id = match from_bank {
        None => client.get_bank_id(),
        Some(BankName::Id(bank_id)) => bank_id,
        Some(name) => client.get_receiver(name).await?.bank_id,
    };
    Ok(PaymentKey { debit_bank_id, id })
}

impl Target {
    fn run_call(&self, call: impl AsyncFnOnce(&Client, PaymentKey) -> Result<()>) -> Result<()> {
        run_call(&self.connection, async |client| {
            call(client, resolve_key(client, self.from_bank, self.id).await?).await
        })
    }
}

/// Prints the payment's final state, and fails unless money has moved exactly if that was asked.
fn answer_payment(
    target: &Target,
    refusal: Option<ReasonCode>,
    expires_at: Option<Timestamp>,
    output: &Output,
) -> Result<()> {
    target.run_call(async |client, key| {
        let state = match (refusal, expires_at) {
            (None, None) => client.accept_payment(key).await?,
            (None, Some(expires_at)) => client.accept_offer(key, expires_at).await?,
            (Some(reason), _) => client.reject_payment(key, reason).await?,
        };
        output.print_fields(&json!(PaymentStatus::new(key, state)))?;
        let is_settled = state == PaymentState::Settled;
        ensure!(
            is_settled || refusal.is_some(),
            "payment {} cannot be accepted: it is {}",
            key.id,
            state.as_str()
        );
        ensure!(
            !is_settled || refusal.is_none(),
            "payment {} has settled; only `payment return` takes the money back",
            key.id
        );
        Ok(())
    })
}

fn return_payment(
    ReturnArguments { message, amount }: &ReturnArguments,
    output: &Output,
) -> Result<()> {
    let payment = &message.payment;
    payment.target.run_call(async |client, key| {
        let mut options = ReturnOptions::from(payment.reason);
        let message_id = message.message_id.as_deref().map(str::as_bytes);
        let original = client.get_payment(key).await?;
        if let Some(text) = amount {
            let currency = original.transfer.currency;
            options.amount = Some(Amount::parse_decimal(
                text,
                currency.context("the payment has not settled")?,
            )?);
        }
        let outcome = client
            .return_found_payment(&original, options, message_id)
            .await?;
        let mut fields = json!(PaymentView::new(&outcome.payment, None));
        fields["is_repeat"] = outcome.is_repeat.into();
        output.print_fields(&fields)
    })
}

fn send_notice(arguments: &MessageArguments, kind: NoticeKind, output: &Output) -> Result<()> {
    arguments.payment.target.run_call(async |client, key| {
        let notice = NewNotice {
            kind,
            key,
            reason: arguments.payment.reason,
            details: None,
            message_id: arguments.message_id.as_deref().map(str::as_bytes),
        };
        let outcome = client.send_notice(notice).await?;
        output.print_fields(&json!({
            "id": key.id,
            "notice": kind.as_str(),
            "result": "ok",
            "sequence": outcome.sequence,
            "is_repeat": outcome.repeat_of.is_some(),
        }))
    })
}
