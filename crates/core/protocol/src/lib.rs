//! Identifiers, messages, canonical encoding, signatures and certificates.
//!
//! Everything that is hashed, signed, sent or stored is encoded with borsh, which gives each value
//! exactly one encoding; the values that exist once per transfer use the [`compact`] encoding.
//! This crate performs no I/O, except that [`Genesis`] and [`SigningKey`]
//! can read and write their own files.

pub mod activity;
pub mod authenticator;
pub mod bank_message;
pub mod block;
pub mod certificate;
pub mod committee;
pub mod compact;
pub mod delivery_window;
pub mod digest;
pub mod directory;
pub mod encoding;
pub mod format_version;
pub mod genesis;
pub mod identifiers;
pub mod keys;
pub mod merkle;
pub mod money;
pub mod operation;
pub mod outcome;
pub mod parameters;
pub mod peer_message;
pub mod receipt;
pub mod record;
mod replica_mask;
pub mod request;
pub mod route;
pub mod rules;
pub mod state_summary;
pub mod statement;
pub mod status;
pub mod time;
pub mod token_bucket;
pub mod view_change;
pub mod view_start;

pub use activity::{ActivityQuery, HistoryRange, Page};
pub use bank_message::{BankMessage, RefusalReason, Reply};
pub use block::{Block, BlockContext, BlockHeader, BlockRef, Slot};
pub use certificate::{Certificate, CertificateError, StableCertificate};
pub use committee::Committee;
pub use compact::{Compact, FormatError};
pub use delivery_window::DeliveryWindow;
pub use digest::Digest;
pub use directory::{BankName, Bic, DirectoryEntry};
pub use encoding::{DecodeError, decode_value, encode_value};
pub use format_version::SupportedVersion;
pub use genesis::{Genesis, GenesisBank, GenesisReplica};
pub use identifiers::{BankId, ClusterId, Height, ReplicaIndex, SessionId, View};
pub use keys::{PublicKey, Signature, SigningKey};
pub use money::{Amount, Currency};
pub use operation::{
    AccountAmount, AccountId, Approval, Command, Governance, GovernanceAction, Group, GroupLeg,
    Hold, HoldPosting, NewKey, Operation, OperationId, Proposal, Reference, TermsDigest, Transfer,
    Write, WriteKind,
};
pub use outcome::{AccountState, Detail, HoldState, Outcome, ResultCode, StoredWrite};
pub use parameters::Parameters;
pub use peer_message::PeerMessage;
pub use receipt::{Receipt, ReceiptError};
pub use record::{
    Event, Movement, Posting, Record, RecordedWrite, ReleaseReason, RepeatEvent, WriteEvent,
};
pub use replica_mask::ReplicaMask;
pub use request::{AuthenticatedRequest, InlineRequests, Request, RequestHeader, VerifiedRequest};
pub use route::Route;
pub use rules::{RuleSwitches, RulesVersion};
pub use state_summary::{ImageRef, StateSummary};
pub use statement::{
    Checkpoint, Commit, FastVote, Prepare, Signed, SignedStatement, Statement, Suspect, Timeout,
    ViewReport,
};
pub use status::ReplicaStatus;
pub use time::{Now, Timestamp};
pub use token_bucket::TokenBucket;
pub use view_change::{Evidence, TimeoutCertificate, TimeoutMessage};
