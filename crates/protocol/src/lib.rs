//! Identifiers, messages, canonical encoding, signatures and certificates.
