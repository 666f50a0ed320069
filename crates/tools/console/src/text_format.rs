//! The options with which a user resolves an ambiguous CSV file.

use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use heronfield_formats::table::{DecimalSeparator, IgnoredText, TableOptions};
use heronfield_formats::text::Encoding;

/// How the text and the amounts of a file are written.
#[derive(Clone, Debug, Default, Args)]
pub struct TextFormat {
    /// The encoding of a file without a byte-order mark, such as windows-1252 [default: utf-8]
    #[arg(long, value_parser = |label: &str| Encoding::for_label(label.as_bytes()).ok_or("unknown encoding"))]
    pub encoding: Option<&'static Encoding>,
    /// The decimal separator in CSV amounts [default: refuse ambiguous amounts]
    #[arg(long, value_parser = PossibleValuesParser::new(["point", "comma"])
        .map(|name| if name == "point" { DecimalSeparator::Point } else { DecimalSeparator::Comma }))]
    pub decimal_separator: Option<DecimalSeparator>,
    /// Accept a CSV file with text above its header or in a total row; that text has no effect
    #[arg(long)]
    pub ignore_titles: bool,
    /// Accept a CSV file with this further column, whose values have no effect; may be repeated
    #[arg(long = "ignore-column", value_name = "NAME")]
    pub ignored_columns: Vec<String>,
}

impl TextFormat {
    /// Converts to the options of the table reader.
    pub fn to_table_options(&self) -> TableOptions {
        TableOptions {
            encoding: self.encoding,
            decimal_separator: self.decimal_separator,
            date_order: None,
            ignored_text: IgnoredText {
                has_all_titles: self.ignore_titles,
                titles: Vec::new(),
                column_names: self.ignored_columns.clone(),
            },
        }
    }
}
