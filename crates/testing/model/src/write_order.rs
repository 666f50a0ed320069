//! Which operations of a request follow a deferred write under a `RequireOrder`.

use heronfield_protocol::ResultCode::{
    IndexBehind, LimitExceeded, Malformed, MissingRole, NotApproved, Skipped, Throttled, TooNew,
};
use heronfield_protocol::{Operation, ResultCode};

#[derive(Clone, Default)]
pub struct WriteOrder {
    /// How many of the next operations a `RequireOrder` covers.
    ordered_count: u32,
    /// How many of those follow a deferred write.
    skipped_count: u32,
}

impl WriteOrder {
    /// Returns whether the current operation may not use a new id.
    pub fn is_skipping(&self) -> bool {
        self.skipped_count > 0
    }

    /// `execution` is `None` for a dependent of a failed `RequireWrite`.
    pub fn finish_operation(&mut self, execution: Option<(&Operation<'_>, ResultCode)>) {
        self.ordered_count = self.ordered_count.saturating_sub(1);
        self.skipped_count = self.skipped_count.saturating_sub(1);
        match execution {
            Some((
                &Operation::RequireOrder {
                    follows_deferral,
                    dependent_count,
                },
                _,
            )) => {
                self.ordered_count = self.ordered_count.max(dependent_count);
                if follows_deferral {
                    self.skipped_count = self.skipped_count.max(dependent_count);
                }
            }
            Some((
                Operation::Write(_),
                IndexBehind | LimitExceeded | Malformed | MissingRole | NotApproved | Skipped
                | Throttled | TooNew,
            )) => self.skipped_count = self.ordered_count,
            _ => {}
        }
    }
}
