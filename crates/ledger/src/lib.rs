//! Accounts, operations, history records and the root of the tables.
