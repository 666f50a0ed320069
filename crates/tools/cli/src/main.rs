//! The `heronfield` binary.

use std::process::ExitCode;

use heronfield::CommandLine;
use heronfield_console::parse_command_line;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let CommandLine { options, command } = parse_command_line();
    options.run_main(|output| command.run_command(output))
}
