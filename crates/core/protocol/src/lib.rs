//! Messages, blocks, votes, certificates and receipts, with the types of `heronfield-primitives` and
//! `heronfield-payments` that they carry.
//!
//! This crate performs no I/O, except that [`Genesis`] can read and write its own file.

pub mod authenticator;
pub mod bank_message;
pub mod block;
pub mod certificate;
pub mod committee;
mod compat;
pub mod credit;
pub mod delivery_window;
mod epoch;
mod epoch_proof;
pub mod format_version;
pub mod genesis;
pub mod merkle;
pub mod parameters;
pub mod peer_message;
pub mod phase_log;
mod principal;
pub mod receipt;
pub mod request;
pub mod route;
pub mod state_summary;
pub mod statement;
pub mod status;
pub mod token_bucket;
pub mod view_change;
pub mod view_start;

pub use bank_message::{BankMessage, RefusalReason, Reply};
pub use block::{Block, BlockContext, BlockHeader, BlockRef, Slot};
pub use certificate::{Certificate, CertificateError, StableCertificate};
pub use committee::{Committee, Member};
pub use delivery_window::DeliveryWindow;
pub use epoch::EpochConfig;
pub use epoch_proof::{EpochConflict, EpochProof, EpochProofError, Seal};
pub use format_version::SupportedVersion;
pub use genesis::{Genesis, GenesisBank, GenesisReplica};
pub use heronfield_payments::*;
pub use heronfield_primitives::*;
pub use parameters::Parameters;
pub use peer_message::PeerMessage;
pub use principal::Principal;
pub use receipt::{Receipt, ReceiptError};
pub use request::{AuthenticatedRequest, InlineRequests, Request, RequestHeader, VerifiedRequest};
pub use route::{Delivery, Route};
pub use state_summary::{ImageRef, StateSummary};
pub use statement::{
    Checkpoint, Commit, FastVote, Prepare, Signed, SignedStatement, Statement, Suspect, Timeout,
    ViewReport,
};
pub use status::ReplicaStatus;
pub use token_bucket::TokenBucket;
pub use view_change::{Evidence, TimeoutCertificate, TimeoutMessage};
