//! CSV, ISO 20022 and proposal files, and their execution through the SDK, for the CLI and the gateway.
//!
//! Every way in derives a write's id and `created_at` from the input alone, never from a clock or
//! a random source. Repeating an input therefore repeats the same writes, which the ledger applies
//! at most once. The only state is the [index of ids](id_index), which is derived from the history.

pub mod duplicates;
pub mod execution;
pub mod governance;
pub mod id_index;
pub mod identity;
pub mod iso20022;
pub mod statement_export;
pub mod table;
pub mod text;
pub mod time;
pub mod transfer_file;
pub mod versioned_file;
