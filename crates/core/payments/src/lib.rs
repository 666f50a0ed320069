//! The data types of the ledger: money, the [`Operation`]s that banks send, their [`Outcome`]s, and
//! the [`Record`]s of the history.
//!
//! This crate performs no I/O and knows nothing of blocks or votes. `heronfield-protocol`, whose
//! messages carry these types, re-exports all of it.

pub mod activity;
pub mod details;
pub mod directory;
pub mod listing;
pub mod money;
pub mod operation;
pub mod outcome;
pub mod payment;
pub mod permissions;
pub mod queue;
pub mod record;
pub mod reset;
pub mod rules;
pub mod scheme;

pub use activity::{ActivityQuery, HistoryRange, Page};
pub use details::{Details, DetailsPage, DetailsRef, EncryptionKey};
pub use directory::{BankName, Bic, DirectoryEntry};
pub use listing::{KeyState, ListQuery, Listing};
pub use money::{Amount, Currency};
pub use operation::{
    AccountAmount, AccountId, Approval, ApprovedProposal, Command, Governance, GovernanceAction,
    Group, GroupLeg, Hold, HoldPosting, HostAddress, IdImport, KeyGrant, NewKey, NewMember,
    Operation, OperationId, Proposal, Reference, ReplicaChange, TermsDigest, Transfer, Write,
    WriteKind,
};
pub use outcome::{
    AccountState, Detail, EncodedReceipt, EndedHold, HoldState, Outcome, ResultCode, StoredWrite,
};
pub use payment::{
    LinkKind, Notice, NoticeKind, Offer, Payment, PaymentEnd, PaymentEndEvent, PaymentKey,
    PaymentLink, PaymentRef, PaymentReturn, PaymentState, ReasonCode, Receiver, ReceivingMode,
};
pub use permissions::{AmountLimit, Permissions, Role, Roles};
pub use queue::{PaymentProgress, QueueEntry, QueuedTransfer};
pub use record::{
    ConfirmedTime, Event, Movement, Posting, Record, RecordedWrite, ReleaseReason, RepeatEvent,
    WriteEvent,
};
pub use reset::{CarriedRestriction, RecordedReset, ResetList, ResetPayload, Restriction};
pub use rules::{RuleSwitches, RulesVersion, UnsupportedRules};
pub use scheme::{
    BankPosition, BankRestriction, BankStatus, DelegateRole, DelegateState, Delegation, Funding,
    PositionList,
};
