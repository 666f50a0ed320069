//! A Byzantine fault tolerant settlement ledger.
