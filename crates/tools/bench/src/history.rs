//! Writes `history.csv`, one row per call that left the process, in order of completion.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use heronfield_files::build_private_options;
use heronfield_protocol::{Amount, ResultCode};
use uuid::Uuid;

use super::accounts::AccountTable;
use super::call::{Answer, Call, CompletedArrival};

const HEADER: &str = "invoke_us,complete_us,bank_id,operation,id,debit_account,credit_account,amount,result,sequence,balance";

/// Prints nothing for `None`. No field is free text, so none needs quoting.
struct Field<T>(Option<T>);

impl<T: Display> Display for Field<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.as_ref().map_or(Ok(()), |value| value.fmt(formatter))
    }
}

pub(super) struct HistoryWriter(BufWriter<File>);

impl HistoryWriter {
    pub(super) fn create_file(path: &Path) -> io::Result<Self> {
        let mut options = build_private_options();
        let file = options.write(true).create(true).truncate(true).open(path)?;
        let mut output = BufWriter::with_capacity(1 << 20, file);
        writeln!(output, "{HEADER}")?;
        Ok(Self(output))
    }

    /// Writes the row of `call`, which is one of the calls of `completed`.
    pub(super) fn write_call(
        &mut self,
        table: &AccountTable,
        completed: &CompletedArrival,
        call: &Call,
        answer: Answer,
    ) -> io::Result<()> {
        let (result, sequence, balance) = match answer {
            Answer::NotSent => return Ok(()),
            Answer::Unknown => (None, None, None),
            Answer::Result {
                result,
                sequence,
                balance,
            } => (
                Some(result),
                (!result.is_indeterminate()).then_some(sequence),
                (result == ResultCode::Ok).then_some(balance),
            ),
        };
        let format_amount =
            |amount, account| Amount(amount).format_decimal(table.get_currency(account));
        let bank_id = table.get_bank_ids()[completed.arrival.bank_index];
        let output = &mut self.0;
        write!(
            output,
            "{},{},{bank_id},",
            completed.invoke_us,
            Field(result.and(Some(completed.complete_us)))
        )?;
        let (result, sequence) = (Field(result), Field(sequence));
        match *call {
            Call::Transfer { transfer, .. } | Call::Retry(transfer) => {
                let (id, amount) = (
                    Uuid::from_u128(transfer.id),
                    format_amount(transfer.amount, transfer.debit),
                );
                writeln!(
                    output,
                    "transfer,{id},{},{},{amount},{result},{sequence},",
                    transfer.debit.id, transfer.credit.id
                )
            }
            Call::GetAccount(account) => {
                let balance = Field(balance.map(|balance| format_amount(balance, account)));
                writeln!(
                    output,
                    "get_account,,{},,,{result},{sequence},{balance}",
                    account.id
                )
            }
            Call::GetTransfer { id, .. } => writeln!(
                output,
                "get_transfer,{},,,,{result},{sequence},",
                Uuid::from_u128(id)
            ),
        }
    }

    pub(super) fn flush_calls(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}
