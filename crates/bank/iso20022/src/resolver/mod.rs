//! Decides which payment a status request, an answer, a return or a recall names.
//!
//! A message's identifiers give the ids to look up. Each payment that is found is a [`Candidate`], with which all that
//! the message states is [compared](comparison). The message names a payment only if it fits that one and no other.

mod candidate;
mod comparison;
mod content;
mod reading;
#[cfg(test)]
mod tests;

pub(super) use self::candidate::{Candidate, Rival};
pub(super) use self::comparison::{Comparison, Naming};
pub(super) use self::reading::read_missing_evidence;

/// Which of its candidates a message names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Resolution<'a> {
    /// The one at this index.
    One(usize),
    /// None. If there is a candidate, this element does not fit the first.
    None(Option<&'a str>),
    /// The message fits several payments, of which some may be unpaid.
    Ambiguous,
}

/// What a message needs to fit a candidate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Requirement {
    /// Every stated element is known to be true. A status confirms all that its request states.
    Confirmation,
    /// No stated element is known to be false.
    Consistency,
}

impl<'a> Naming<'a> {
    pub(super) fn resolve_payment(
        &self,
        candidates: &[Candidate],
        requirement: Requirement,
    ) -> Resolution<'a> {
        let mut resolution = Resolution::None(None);
        for (index, candidate) in candidates.iter().enumerate() {
            let unfit_element = match (self.compare_payment(candidate), requirement) {
                (Comparison::Contradicted(name), _)
                | (Comparison::Unverifiable(name), Requirement::Confirmation) => Some(name),
                _ => None,
            };
            resolution = match (resolution, unfit_element) {
                (Resolution::None(first), Some(name)) => Resolution::None(first.or(Some(name))),
                (_, Some(_)) => resolution,
                (Resolution::None(_), None) if !self.may_name_rival(candidate) => {
                    Resolution::One(index)
                }
                _ => return Resolution::Ambiguous,
            };
        }
        resolution
    }
}
