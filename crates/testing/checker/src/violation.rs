//! What a check reports when a promise is broken.

use std::fmt;

use serde::Serialize;

/// Number of violations of one kind whose message is kept. One bug can break millions of calls.
const MAX_MESSAGES_PER_KIND: usize = 10;

/// The check that failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// Two different transfers were saved at one sequence number.
    SequenceReused,
    /// A saved transfer was later reported with another result.
    ResultChanged,
    /// A look-up did not find a transfer that was saved before it.
    LostTransfer,
    /// A call is ordered before one that completed earlier than it was invoked.
    RealTimeOrder,
    /// A result differs from the model's.
    WrongResult,
    /// A balance differs from the model's.
    WrongBalance,
    /// A replica signed two different messages of one kind for one view or slot.
    ConflictingSignatures,
    /// Replicas executed different or uncommitted blocks, or computed different checkpoints.
    Disagreement,
    /// A replica answered a bank, or trusted its state, before that matched a stable certificate.
    AnswerBeforeReady,
    /// A replica discarded log beyond the newest checkpoint with q signatures.
    TruncationBeforeStable,
    /// A signature left a replica before its voting record was durable.
    SignatureBeforeSync,
    /// Transfers were waiting and none was saved for too long.
    CommitStall,
    /// Transfers were saved far more slowly than they were sent.
    ThroughputCollapse,
    /// An honest replica sent a message that exceeds the frame limit.
    OversizedMessage,
    /// An honest follower relayed a request that names another replica, which multiplies a bank's traffic.
    ForeignRelay,
    /// An honest bank sent more than the honest replicas had granted or allowed.
    ExceededCredit,
    /// One transfer was saved at two sequence numbers.
    DuplicateExecution,
    /// The order holds more writes than the clients submitted.
    UnexplainedWrites,
    /// A replica exited although no injected fault explains it.
    UnexpectedExit,
    /// A replica was not ready and voting after the faults had ended.
    NotRecovered,
    /// An honest leader lost its view although no fault was left.
    LeaderReplaced,
    /// A short clock step advanced block time, which expires holds, keys and ids.
    BlockTimeAhead,
    /// A request executed after a block whose calendar time is later than its expiry.
    ExpiredRequest,
    /// The details of a saved payment cannot be read, or differ from those that were sent.
    LostDetails,
    /// An offer has no end or several, or its banks or their answers disagree on it.
    PaymentStates,
    /// A payment was returned twice, or without having settled.
    WrongReturn,
    /// The load generator's own verification failed.
    LoadNotVerified,
}

impl ViolationKind {
    /// Returns the promise that this check belongs to, as `docs/promises.md` names it.
    pub fn get_promise(self) -> &'static str {
        match self {
            Self::SequenceReused | Self::ResultChanged | Self::LostTransfer => "P1",
            Self::RealTimeOrder | Self::WrongResult | Self::WrongBalance => "P2",
            Self::ConflictingSignatures => "P3",
            Self::Disagreement | Self::LostDetails => "P1",
            Self::PaymentStates | Self::WrongReturn => "payments",
            Self::AnswerBeforeReady => "P4",
            Self::CommitStall
            | Self::ThroughputCollapse
            | Self::OversizedMessage
            | Self::ExceededCredit
            | Self::ForeignRelay => "P5",
            Self::TruncationBeforeStable => "P6",
            Self::SignatureBeforeSync => "P7",
            Self::UnexpectedExit | Self::NotRecovered | Self::LeaderReplaced => "recovery",
            Self::BlockTimeAhead
            | Self::DuplicateExecution
            | Self::ExpiredRequest
            | Self::UnexplainedWrites
            | Self::LoadNotVerified => "P8",
        }
    }
}

/// One broken promise, with the evidence.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// The promise that was broken.
    pub promise: &'static str,
    /// The check that failed.
    pub kind: ViolationKind,
    /// The calls or messages involved.
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} {:?}: {}",
            self.promise, self.kind, self.message
        )
    }
}

/// A count of all violations, and the first few of each kind.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Violations {
    violations: Vec<Violation>,
    violation_count: u64,
}

impl Violations {
    /// Counts a violation. `message` is formatted only if it is kept.
    pub fn add_violation(&mut self, kind: ViolationKind, message: impl fmt::Display) {
        self.violation_count += 1;
        if self.iter().filter(|kept| kept.kind == kind).count() < MAX_MESSAGES_PER_KIND {
            let (promise, message) = (kind.get_promise(), message.to_string());
            self.violations.push(Violation {
                promise,
                kind,
                message,
            });
        }
    }

    /// Adds all of `other`.
    pub fn merge_violations(&mut self, other: Self) {
        self.violation_count += other.violation_count;
        self.violations.extend(other.violations);
    }

    /// Returns whether every check passed.
    pub fn is_empty(&self) -> bool {
        self.violation_count == 0
    }

    /// Returns whether a check of `kind` failed.
    pub fn contains_kind(&self, kind: ViolationKind) -> bool {
        self.iter().any(|violation| violation.kind == kind)
    }

    /// Iterates over the violations whose message was kept.
    pub fn iter(&self) -> impl Iterator<Item = &Violation> {
        self.violations.iter()
    }
}

impl fmt::Display for Violations {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} violations", self.violation_count)?;
        self.iter()
            .try_for_each(|violation| write!(formatter, "\n  {violation}"))
    }
}
