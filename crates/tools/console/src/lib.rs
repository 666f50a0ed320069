//! What the commands of `heronfield` and `heronfield-testkit` share: global options, value parsers,
//! output, progress and signals.

mod global_options;
pub mod json_file;
mod output;
pub mod parsers;
pub mod progress;
pub mod system;
mod text_format;

pub use global_options::parse_command_line;
pub use global_options::{GlobalOptions, UnknownOutcome};
pub use output::{Output, format_table};
pub use text_format::TextFormat;
