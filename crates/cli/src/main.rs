//! The `heronfield` binary.

use std::process::ExitCode;

use clap::Parser;
use heronfield::CommandLine;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let CommandLine { options, command } = CommandLine::parse();
    options.run_main(|output| command.run_command(output))
}
