//! The SDK of a member bank.
