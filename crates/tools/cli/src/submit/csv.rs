//! Submits a CSV file, after asking about its titles and other columns.

use std::io::{self, IsTerminal, Write};

use anyhow::{Context, Result, bail};
use heronfield_client::Client;
use heronfield_console::{Output, UnknownOutcome};
use heronfield_csv::{EarlierOutcomes, RowResult, TransferFile};
use heronfield_formats::table::MAX_SHOWN_VALUE_COUNT;
use heronfield_protocol::Timestamp;
use heronfield_submission::execution::run_blocking;

use super::listing::format_row_totals;
use super::{ResultFile, SubmitArguments, Summary, describe_refusal, start_progress};

/// Executes `file`, or if it is refused, reports what earlier submissions did with its rows.
pub(super) async fn submit_csv(
    client: &Client,
    mut file: TransferFile,
    arguments: &SubmitArguments,
    result_file: ResultFile,
    output: &Output,
) -> Result<Summary> {
    file.prepare_rows(client, arguments.control_totals, Timestamp::read_clock())
        .await
        .with_context(|| describe_failed_check(&file, arguments))?;
    ask_for_confirmation(&mut file, output).await?;
    let results = {
        let report_progress = start_progress(file.get_rows().len());
        file.submit_file(client, arguments.new_payments, report_progress)
            .await
            .with_context(|| describe_failed_check(&file, arguments))?
    };
    let results = match results {
        Some(results) => results,
        None => find_earlier_results(client, &file, arguments, output).await?,
    };
    let path = result_file.write_content(
        |output| heronfield_csv::write_results(output, file.get_rows(), &results),
        heronfield_csv::read_results,
    )?;
    let results = results.iter().map(|result| {
        (
            result.status,
            result.result_name,
            result.repeat_of.is_some(),
        )
    });
    Ok(Summary::count_results(results, path))
}

/// At a terminal, shows the text that alone refuses `file`, and accepts the file if the user types `yes`.
async fn ask_for_confirmation(file: &mut TransferFile, output: &Output) -> io::Result<()> {
    let has_terminal = io::stdin().is_terminal() && io::stderr().is_terminal();
    let Some(text) = file.find_confirmable_text().filter(|_| has_terminal) else {
        return Ok(());
    };
    if !text.is_complete() {
        output.print_message(format_args!(
            "A column has over {MAX_SHOWN_VALUE_COUNT} different values, which are too many to confirm here."
        ));
        return Ok(());
    }
    let rows = file.get_rows();
    write!(
        io::stderr(),
        "{text}\n{}\nPay all {} transfers now? Type yes to send them: ",
        format_row_totals(rows).join("\n"),
        rows.len(),
    )?;
    let answer = run_blocking(|| io::stdin().lines().next()).await;
    if matches!(answer, Some(Ok(answer)) if answer.trim().eq_ignore_ascii_case("yes")) {
        file.confirm_text();
    }
    Ok(())
}

/// Returns the first results of the refused `file` if all of it was executed. Otherwise fails with the refusal.
async fn find_earlier_results(
    client: &Client,
    file: &TransferFile,
    arguments: &SubmitArguments,
    output: &Output,
) -> Result<Vec<RowResult>> {
    let name = arguments.file.display();
    let errors = file.get_errors().expect("the file is refused");
    let outcomes = file.find_earlier_outcomes(client).await;
    match outcomes.with_context(|| describe_failed_check(file, arguments))? {
        EarlierOutcomes::Complete(results) => {
            output.print_message(format_args!(
                "warning: an earlier submission has executed all of {name}, and these are its results. \
                 Check them, because a new file would be refused: {errors}"
            ));
            Ok(results)
        }
        EarlierOutcomes::Partial(used_ids) if used_ids.is_empty() => {
            bail!("{}: {errors}", describe_refusal(arguments))
        }
        EarlierOutcomes::Partial(used_ids) => bail!("{name} was refused, but {used_ids}: {errors}"),
    }
}

fn describe_failed_check(file: &TransferFile, arguments: &SubmitArguments) -> UnknownOutcome {
    let refusal = file
        .get_errors()
        .map(|errors| format!("{} was refused: {errors}\n", arguments.file.display()));
    UnknownOutcome(format!(
        "{}nothing was sent, and the outcome of any earlier submission is unknown",
        refusal.unwrap_or_default()
    ))
}
