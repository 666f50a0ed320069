//! The result of an operation, with its wire value and its snake-case name.

use std::fmt;
use std::str::FromStr;

use heronfield_primitives::compact::implement_compact_enum;
use serde::{Deserialize, Serialize};

macro_rules! define_result_codes {
    ($($(#[$documentation:meta])* $variant:ident = $tag:literal $name:literal,)*) => {
        /// The result of an operation.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum ResultCode {
            $($(#[$documentation])* #[serde(rename = $name)] $variant,)*
        }

        implement_compact_enum!(<'a> ResultCode { $($tag => $variant),* });

        impl ResultCode {
            /// Every result.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Returns the snake-case name.
            pub fn as_str(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

define_result_codes! {
    /// The write took effect, or the read succeeded.
    Ok = 0 "ok",
    /// The debit would take the available balance below the credit limit.
    InsufficientFunds = 1 "insufficient_funds",
    /// An account does not exist.
    UnknownAccount = 2 "unknown_account",
    /// The accounts and the operation do not all have one currency.
    CurrencyMismatch = 3 "currency_mismatch",
    /// The debit account is the credit account.
    SameAccount = 4 "same_account",
    /// The amount is out of range for the operation; for a transfer, zero or negative.
    InvalidAmount = 5 "invalid_amount",
    /// A balance would leave the range of a signed 64-bit integer.
    BalanceOverflow = 6 "balance_overflow",
    /// The debit account is blocked for debits, or the credit account for credits.
    AccountBlocked = 7 "account_blocked",
    /// An account is closed.
    AccountClosed = 8 "account_closed",
    /// The bank of an account is suspended.
    BankSuspended = 9 "bank_suspended",
    /// An account with this id exists, or has existed.
    AccountExists = 10 "account_exists",
    /// The account has a balance or an open hold.
    AccountNotEmpty = 11 "account_not_empty",
    /// The currency has no issuance account.
    UnknownCurrency = 12 "unknown_currency",
    /// The bank has as many accounts, open holds or keys as it may, or there are 64 delegates.
    QuotaExceeded = 13 "quota_exceeded",
    /// The bank has no open hold with this id, and none ended within the retained history.
    UnknownHold = 14 "unknown_hold",
    /// A hold with this id is still open, although its record has left the state.
    HoldExists = 15 "hold_exists",
    /// The timeout of a hold is zero or too long, or a delegation has already expired.
    InvalidTimeout = 16 "invalid_timeout",
    /// A leg of a group lacks an open hold for exactly this group.
    ConsentMissing = 17 "consent_missing",
    /// The key is not a valid key of the bank.
    UnknownKey = 18 "unknown_key",
    /// The key is registered, or recently was.
    KeyInUse = 19 "key_in_use",
    /// Retiring the key would leave the bank without an unrestricted one.
    LastKey = 20 "last_key",
    /// No member bank has this name, or the named one does not own the account.
    UnknownBank = 21 "unknown_bank",
    /// A bank with this id exists.
    BankExists = 22 "bank_exists",
    /// The proposal's `expires_at` has passed.
    ProposalExpired = 23 "proposal_expired",
    /// Another bank has this BIC.
    BicInUse = 24 "bic_in_use",
    /// The key is a point of small order, for which anyone can sign.
    WeakKey = 25 "weak_key",
    /// The proof of a new key is not its signature for this cluster and bank.
    InvalidProof = 26 "invalid_proof",
    /// The bank cancelled the id before any other write had it.
    Cancelled = 27 "cancelled",
    /// The hold was posted earlier, in full or in part, so money has moved.
    HoldPosted = 28 "hold_posted",
    /// The hold was voided earlier, and moved no money.
    HoldVoided = 29 "hold_voided",
    /// The timeout of the hold has passed, and it moved no money.
    HoldExpired = 30 "hold_expired",
    /// The funds of an offer are reserved, and the credited bank decides. Look the payment up for its state.
    Offered = 85 "offered",
    /// The transfer has details, and the credited bank takes those only in offers.
    AnswerRequired = 86 "answer_required",
    /// The credited bank takes no offers now.
    ReceiverOffline = 87 "receiver_offline",
    /// Within the id window, the bank is not a party of such a payment in the role that the operation needs.
    UnknownPayment = 88 "unknown_payment",
    /// The offer, the queued transfer or a return of the same payment has settled earlier, so money has moved.
    AlreadySettled = 89 "already_settled",
    /// The offer was refused earlier, and moved no money.
    AlreadyRefused = 90 "already_refused",
    /// The timeout or the deadline of the offer has passed, and it moved no money.
    PaymentExpired = 91 "payment_expired",
    /// The payment has left the id window, so an earlier return of it cannot be excluded.
    BeyondIdWindow = 92 "beyond_id_window",
    /// The write that was looked up is a rejected return to this bank. The next attempt may have settled.
    ReturnRejected = 93 "return_rejected",

    /// The id belongs to an earlier write with other terms. That write stands; this one is ignored.
    IdConflict = 64 "id_conflict",
    /// No write has this id, as of this read.
    NotFound = 65 "not_found",
    /// The id is not in the retained history, and `created_at` is at or below the bank's horizon.
    TooOld = 66 "too_old",
    /// `created_at` is later than the request's `expires_at`.
    TooNew = 67 "too_new",
    /// The key is not the bank's, or the account or the command is not the bank's to use.
    Unauthorized = 68 "unauthorized",
    /// The bank has used up its budget of history reads, or a write that the operation requires has
    /// no outcome yet. Send the operation again later.
    Throttled = 69 "throttled",
    /// The request's payload cannot be decoded. None of its operations was executed.
    Malformed = 70 "malformed",
    /// The approvals are too few, or one is invalid, repeated or not an operator's.
    NotApproved = 71 "not_approved",
    /// The id is not in the retained history, and may be one of the expired ids that the operators have yet to
    /// import, or that the index of a `RequireIndex` lacks.
    IndexBehind = 72 "index_behind",
    /// Calendar time has stepped back, and the request may have expired before that. None of its
    /// operations was executed. The SDK signs it again, with the step count in the outcome's detail.
    ClockStepped = 73 "clock_stepped",
    /// A query needs expired records that the replica cannot read now. It may succeed later.
    HistoryUnavailable = 80 "history_unavailable",
    /// The id belongs to an earlier write whose record has left the state. Nothing took effect again. That
    /// write's outcome is in the archived record that the detail names.
    IdUsed = 81 "id_used",
    /// The state awaits no import of ids, or one with another `end_segment`.
    WrongImport = 82 "wrong_import",
    /// The change of replicas is for another epoch than the present one, or that has already ended.
    WrongEpoch = 100 "wrong_epoch",
    /// The next replicas would not be 3f+1, or an index is repeated, out of range or has no member.
    InvalidCommittee = 101 "invalid_committee",
    /// More than f replicas would leave, or those that join and f others could form a quorum.
    UnsafeChange = 102 "unsafe_change",
    /// The key lacks the role for the operation, or a permission of the key that it would add or retire.
    MissingRole = 110 "missing_role",
    /// The amount is above the sender's limit, or in another currency. Another key can still send this id.
    LimitExceeded = 111 "limit_exceeded",
    /// The scheme has restricted the debits of the paying bank, or the credits of the receiving one.
    BankRestricted = 112 "bank_restricted",
    /// An earlier write under the same `RequireOrder` was deferred, so this one was not executed.
    Skipped = 113 "skipped",
    /// The transfer waits for funds or for its date, and has moved no money yet. Look the payment up for its state.
    Queued = 120 "queued",
    /// The paying bank has cancelled the queued transfer, which moved no money.
    PaymentCancelled = 121 "payment_cancelled",
    /// The rules version to activate is not the one after the active one.
    WrongRulesVersion = 109 "wrong_rules_version",
}

impl ResultCode {
    /// Returns whether the result leaves the outcome of the id unknown.
    ///
    /// Such a result is not recorded and says nothing about another attempt with the same id, so it
    /// must never be reported as a rejection.
    pub fn is_indeterminate(self) -> bool {
        matches!(
            self,
            Self::TooOld
                | Self::TooNew
                | Self::Unauthorized
                | Self::Throttled
                | Self::Malformed
                | Self::NotApproved
                | Self::IndexBehind
                | Self::ClockStepped
                | Self::HistoryUnavailable
                | Self::IdUsed
                | Self::MissingRole
                | Self::LimitExceeded
                | Self::Skipped
        )
    }

    /// Returns whether a write with this result may still execute when it is sent again. It never will after
    /// `too_old` or `id_used`, nor if it is `unauthorized` by itself, which means that its account is another bank's.
    pub fn is_deferral(self) -> bool {
        self.is_indeterminate() && !matches!(self, Self::TooOld | Self::IdUsed | Self::Unauthorized)
    }

    /// Returns whether the result is that of a payment which ends later: `offered` or `queued`.
    pub fn is_pending(self) -> bool {
        matches!(self, Self::Offered | Self::Queued)
    }

    /// Returns whether a write with this result has a record, which makes the result final.
    pub fn is_recorded(self) -> bool {
        !self.is_indeterminate() && !matches!(self, Self::IdConflict | Self::NotFound)
    }
}

impl fmt::Display for ResultCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// Text that is not the name of a [`ResultCode`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("unknown result {0:?}")]
pub struct UnknownResultError(String);

impl FromStr for ResultCode {
    type Err = UnknownResultError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let result = Self::ALL.iter().find(|result| result.as_str() == text);
        result
            .copied()
            .ok_or_else(|| UnknownResultError(text.to_owned()))
    }
}
