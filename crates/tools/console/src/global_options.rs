//! The options that every command accepts, and the process set-up that they control.

use std::fmt;
use std::io::{self, IsTerminal};
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Parser, ValueEnum};
use heronfield_signer::RejectedPin;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

use crate::Output;

/// Tells a script that a write may have been applied. 1 is any other failure and 2 a usage error.
const EXIT_CODE_OUTCOME_UNKNOWN: u8 = 3;
/// Tells a supervisor not to restart the process, whose next login could lock the HSM's token.
const EXIT_CODE_REJECTED_PIN: u8 = 4;

/// As an error or the context of one, selects the exit code for an unknown outcome.
#[derive(Debug)]
pub struct UnknownOutcome(pub String);

impl fmt::Display for UnknownOutcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Output and logging options.
#[derive(Debug, Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// Print the result as one JSON object on the last line of standard output
    #[arg(long, global = true)]
    json: bool,
    /// Format of the log on standard error; RUST_LOG selects the level
    #[arg(long, global = true, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// Like [`Parser::parse`], but an invalid command line with `--json` also prints `{"error": …}`.
pub fn parse_command_line<T: Parser>() -> T {
    T::try_parse().unwrap_or_else(|error| {
        let mut options = std::env::args_os().take_while(|argument| argument != "--");
        if error.use_stderr() && options.any(|option| option == "--json") {
            let text = error.to_string();
            let message = text.trim_start_matches("error: ").split("\n\n").next();
            let _ = Output::new(true).print_fields(&serde_json::json!({ "error": message }));
        }
        error.exit()
    })
}

impl GlobalOptions {
    /// Starts logging, runs `command` and converts its result to the exit code of the process.
    pub fn run_main(&self, command: impl FnOnce(&Output) -> Result<()>) -> ExitCode {
        self.start_logging();
        let output = Output::new(self.json);
        match command(&output) {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => {
                output.print_error(&error);
                match error.is::<UnknownOutcome>() {
                    true => EXIT_CODE_OUTCOME_UNKNOWN.into(),
                    false if error.chain().any(|cause| cause.is::<RejectedPin>()) => {
                        EXIT_CODE_REJECTED_PIN.into()
                    }
                    false => ExitCode::FAILURE,
                }
            }
        }
    }

    fn start_logging(&self) {
        let filter = EnvFilter::builder()
            .with_default_directive(LevelFilter::INFO.into())
            .from_env_lossy();
        let builder = tracing_subscriber::fmt()
            .with_env_filter(filter)
            // The report of a failed write would panic once the terminal or the pipe has closed.
            .log_internal_errors(false)
            .with_writer(io::stderr);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().init(),
        }
    }
}
