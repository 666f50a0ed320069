//! Parses and formats text, times, ids, tables and proposal files. Nothing here calls the ledger.

pub mod business_day;
pub mod governance;
pub mod identity;
pub mod table;
pub mod text;
pub mod time;
pub mod time_zone;
pub mod versioned_file;
