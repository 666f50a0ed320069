//! One verdict on a segment and its payment details, and one count of their holders.
//!
//! A status describes the records and the details in separate fields, whose encoding every release must keep.
//! Every decision that depends on who has a segment reads them through this module.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{ArchiveStatus, DetailsStatus, Phase, ReplicaStatus};

/// What one replica has of one segment and its details.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    /// It has verified or written both.
    Held,
    /// It has files, which it has yet to verify.
    Unverified,
    /// It has the records, and is refilling details.
    LacksDetails { has_verified_records: bool },
    /// It is refilling the records.
    Missing,
    /// It has left both to its store.
    Pruned,
    /// It neither has nor needs them.
    Absent,
    /// It has no current status, or the lists of that omit the segment, so it may have them and may lack them.
    Unknown,
}

/// The segments that one replica holds. The default is that of a replica that has not answered.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    archive: Option<ArchiveStatus>,
    details: Option<DetailsStatus>,
    is_archive_discarded: bool,
}

impl Holdings {
    /// Takes the fields of a status. They count only if the replica is ready or lacks only commits: any other may
    /// describe a checkpoint that its peers' retention has passed.
    pub fn new(
        (is_ready, phase): (bool, Option<Phase>),
        archive: Option<&ArchiveStatus>,
        details: Option<&DetailsStatus>,
        is_archive_discarded: bool,
    ) -> Self {
        let is_current = is_ready || phase == Some(Phase::NoCommits);
        Self {
            archive: archive.filter(|_| is_current).cloned(),
            details: details.filter(|_| is_current).cloned(),
            is_archive_discarded,
        }
    }

    /// Returns what `status` describes.
    pub fn from_status(status: &ReplicaStatus) -> Self {
        Self::new(
            (status.is_ready, Some(status.progress.phase)),
            status.archive.as_ref(),
            status.details.as_ref(),
            status.is_archive_discarded,
        )
    }

    /// Returns the status of the archive, in which a segment is missing or unverified if its details are. It
    /// includes the segments of the state. Returns `None` if the replica has no current status.
    pub fn merge_statuses(&self) -> Option<ArchiveStatus> {
        let details = self.details.as_ref()?;
        let mut status = match &self.archive {
            None if self.is_archive_discarded => ArchiveStatus::default(),
            archive => archive.clone()?,
        };
        let (mut missing, mut verified) = (Vec::new(), Vec::new());
        // The archive's counts are exact, whereas its lists may be truncated.
        for numbers in split_at_bounds([self]) {
            let count = numbers.end - numbers.start;
            let has_details_status = |ranges| has_number(ranges, numbers.start);
            let is_expired = numbers.start < status.expired_count;
            let has_verified_records = !is_expired || status.has_verified_segment(numbers.start);
            match self.get_verdict(numbers.start, status.expired_count) {
                Verdict::Held if numbers.start < status.segment_count => {
                    push_range(&mut verified, numbers)
                }
                Verdict::Missing => push_range(&mut missing, numbers),
                Verdict::LacksDetails { .. } => {
                    status.missing_count = status.missing_count.saturating_add(count);
                    if !has_verified_records {
                        status.unverified_count = status.unverified_count.saturating_sub(count);
                    }
                    push_range(&mut missing, numbers);
                }
                Verdict::Unverified
                    if has_verified_records && has_details_status(&details.unverified_segments) =>
                {
                    status.unverified_count = status.unverified_count.saturating_add(count);
                }
                _ => {}
            }
        }
        (status.missing_segments, status.verified_segments) = (missing, verified);
        Some(status)
    }

    /// Returns whether the replica has verified every segment that it should keep, with its details.
    pub fn is_complete(&self) -> bool {
        self.merge_statuses()
            .is_some_and(|status| status.is_complete())
    }

    /// Returns whether the replica has verified all its files, and lacks no range of segments that `is_needed`.
    pub fn is_complete_except(&self, is_needed: impl Fn(Range<u64>) -> bool) -> bool {
        self.merge_statuses().is_some_and(|status| {
            let ranges = status.missing_segments.iter();
            let listed_count: u64 = ranges.clone().map(|range| range.end - range.start).sum();
            status.unverified_count == 0
                && status.missing_count <= listed_count
                && !ranges.cloned().any(is_needed)
        })
    }

    /// The segments before `expired_count` have left the state of some replica.
    fn get_verdict(&self, number: u64, expired_count: u64) -> Verdict {
        let has_verified_records = match &self.archive {
            Some(archive) if archive.is_missing(number) => return Verdict::Missing,
            _ if number >= expired_count => true,
            Some(archive) if archive.is_unlisted(number) => return Verdict::Unknown,
            Some(archive) if archive.has_segment(number) => archive.has_verified_segment(number),
            Some(archive) if number < archive.expired_count => return Verdict::Pruned,
            Some(_) => return Verdict::Absent,
            None if self.is_archive_discarded => return Verdict::Absent,
            None => return Verdict::Unknown,
        };
        match &self.details {
            None => Verdict::Unknown,
            Some(details) if has_number(&details.missing_segments, number) => {
                Verdict::LacksDetails {
                    has_verified_records,
                }
            }
            Some(details)
                if has_verified_records && !has_number(&details.unverified_segments, number) =>
            {
                Verdict::Held
            }
            Some(_) => Verdict::Unverified,
        }
    }

    /// Returns the numbers at which the verdict may change.
    fn list_bounds(&self) -> impl Iterator<Item = u64> {
        let archive_lists = self.archive.iter().flat_map(|archive| {
            [
                &archive.stored_segments,
                &archive.verified_segments,
                &archive.missing_segments,
            ]
        });
        let details_lists = self.details.iter();
        let lists = archive_lists.chain(
            details_lists
                .flat_map(|details| [&details.missing_segments, &details.unverified_segments]),
        );
        let counts = self.archive.iter();
        let bounds = lists.flatten().flat_map(|range| [range.start, range.end]);
        bounds.chain(counts.flat_map(|archive| [archive.expired_count, archive.segment_count]))
    }
}

/// For how long some replicas leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// They stop, so only a refill that is in progress suffers. What the others have pruned is in their stores,
    /// and waiting would not bring it back.
    Stop,
    /// An observer stops. It serves no refill, so a gap depends on it only if too few voters hold the segment or
    /// have left it to their stores.
    ObserverStop,
    /// They retire and serve no refill again, so whatever the others have neither verified nor pruned is at risk.
    Retirement,
}

/// Returns the oldest segment that one of `leaving` may have, and that too few of `staying` hold with its details:
/// fewer than `required_count`. What is unverified or unreachable is not held.
pub fn find_endangered_segment(
    leaving: &[Holdings],
    staying: &[Holdings],
    departure: Departure,
    required_count: usize,
) -> Option<u64> {
    let all_holdings = || leaving.iter().chain(staying);
    let archives = all_holdings().filter_map(|holdings| holdings.archive.as_ref());
    let expired_count = archives
        .map(|archive| archive.expired_count)
        .max()
        .unwrap_or(0);
    let is_endangered = |&number: &u64| {
        let get_verdict = |holdings: &Holdings| holdings.get_verdict(number, expired_count);
        let verdicts = Vec::from_iter(staying.iter().map(get_verdict));
        leaving.iter().map(get_verdict).any(|source| {
            // Details that it lacks itself cannot depend on it.
            let has_details = match source {
                Verdict::Missing | Verdict::Pruned | Verdict::Absent => return false,
                Verdict::LacksDetails { .. } => false,
                Verdict::Held | Verdict::Unverified | Verdict::Unknown => true,
            };
            let is_holder = |verdict: &&Verdict| match **verdict {
                Verdict::Held => true,
                Verdict::LacksDetails {
                    has_verified_records,
                } => has_verified_records && !has_details,
                Verdict::Pruned => departure != Departure::Stop,
                _ => false,
            };
            let needs_refill = |verdict: &Verdict| match verdict {
                Verdict::Missing | Verdict::Unknown => true,
                Verdict::LacksDetails { .. } => has_details,
                _ => departure == Departure::Retirement,
            };
            verdicts.iter().any(needs_refill)
                && verdicts.iter().filter(is_holder).count() < required_count
        })
    };
    let mut starts = split_at_bounds(all_holdings())
        .into_iter()
        .map(|range| range.start);
    starts.find(is_endangered)
}

/// Divides all segment numbers into ascending ranges, in each of which no verdict of `all_holdings` changes.
fn split_at_bounds<'a>(all_holdings: impl IntoIterator<Item = &'a Holdings>) -> Vec<Range<u64>> {
    let bounds = all_holdings.into_iter().flat_map(Holdings::list_bounds);
    let mut bounds = Vec::from_iter(bounds.chain([0, u64::MAX]));
    bounds.sort_unstable();
    bounds.dedup();
    Vec::from_iter(bounds.array_windows().map(|&[start, end]| start..end))
}

fn has_number(ranges: &[Range<u64>], number: u64) -> bool {
    ranges.iter().any(|range| range.contains(&number))
}

/// Appends `numbers` to the ascending `ranges`.
fn push_range(ranges: &mut Vec<Range<u64>>, numbers: Range<u64>) {
    match ranges.last_mut() {
        Some(last) if last.end == numbers.start => last.end = numbers.end,
        _ => ranges.push(numbers),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_ranges(numbers: Range<u64>) -> Vec<Range<u64>> {
        Vec::from_iter((!numbers.is_empty()).then_some(numbers))
    }

    /// Builds a replica whose segments 0 to 4 have expired. It has pruned those before `first_number`.
    fn build_holdings(first_number: u64, missing_details: Range<u64>) -> Holdings {
        Holdings {
            archive: Some(ArchiveStatus {
                stored_segments: list_ranges(first_number..u64::MAX),
                verified_segments: list_ranges(first_number..u64::MAX),
                expired_count: 5,
                segment_count: 9,
                ..ArchiveStatus::default()
            }),
            details: Some(DetailsStatus {
                missing_segments: list_ranges(missing_details.clone()),
                unverified_segments: list_ranges(missing_details),
            }),
            is_archive_discarded: false,
        }
    }

    #[test]
    fn count_a_segment_as_missing_if_its_details_are() {
        let status = build_holdings(0, 3..7).merge_statuses().unwrap();
        assert_eq!(
            (status.missing_count, status.missing_segments),
            (4, list_ranges(3..7))
        );
        assert_eq!(status.verified_segments, [0..3, 7..9]);
        assert!(build_holdings(2, 0..0).is_complete());
    }

    #[test]
    fn require_a_current_status_of_a_replica_without_an_archive() {
        let details = DetailsStatus::default();
        let is_complete =
            |is_ready, details| Holdings::new((is_ready, None), None, details, true).is_complete();
        assert!(is_complete(true, Some(&details)));
        assert!(!is_complete(true, None) && !is_complete(false, Some(&details)));
        assert!(!Holdings::default().is_complete());
    }

    #[test]
    fn excuse_only_the_gaps_that_are_not_needed() {
        let mut holdings = build_holdings(2, 0..0);
        let archive = holdings.archive.as_mut().unwrap();
        (archive.missing_segments, archive.missing_count) = (list_ranges(0..2), 2);
        assert!(holdings.is_complete_except(|numbers| numbers.contains(&2)));
        assert!(!holdings.is_complete_except(|numbers| numbers.contains(&1)));
    }

    /// Each list has only its newest ranges, which start after segment 0.
    #[test]
    fn count_no_segment_before_a_truncated_list_as_pruned() {
        let range_count = ArchiveStatus::MAX_RANGE_COUNT as u64;
        let expired_count = 2 * range_count + 10;
        let list_every_second = |first_number: u64| {
            let numbers = (first_number..).step_by(2).take(range_count as usize);
            Vec::from_iter(numbers.map(|number| number..number + 1))
        };
        let build_expired_holdings = |stored: Vec<Range<u64>>, missing: Vec<Range<u64>>| {
            let mut holdings = build_holdings(0, 0..0);
            holdings.archive = Some(ArchiveStatus {
                verified_segments: stored.clone(),
                stored_segments: stored,
                missing_segments: missing,
                expired_count,
                segment_count: expired_count + 1,
                ..ArchiveStatus::default()
            });
            holdings
        };
        let state = list_ranges(expired_count..u64::MAX);
        let first_only =
            build_expired_holdings([list_ranges(0..1), state.clone()].concat(), vec![]);
        let many_gaps = build_expired_holdings(state.clone(), list_every_second(10));
        let many_files = build_expired_holdings(list_every_second(10), vec![]);
        let first_gap = build_expired_holdings(state, list_ranges(0..1));
        for (leaving, staying) in [(first_only, many_gaps), (many_files, first_gap)] {
            let pair = ([leaving], [staying]);
            for departure in [Departure::Stop, Departure::Retirement] {
                let number = find_endangered_segment(&pair.0, &pair.1, departure, 1);
                assert_eq!(number, Some(0), "departure={departure:?}");
            }
        }
    }

    #[test]
    fn stop_an_observer_unless_a_gap_of_the_voters_depends_on_it() {
        let (complete, pruned) = (build_holdings(0, 0..0), build_holdings(5, 0..0));
        let (refilling, unknown) = (build_holdings(0, 1..7), Holdings::default());
        for (voters, expected_number) in [
            ([&complete, &complete, &refilling], None),
            ([&pruned, &pruned, &unknown], None),
            ([&complete, &refilling, &refilling], Some(1)),
            ([&unknown, &unknown, &unknown], Some(0)),
        ] {
            let (observer, voters) = ([complete.clone()], voters.map(Holdings::clone));
            let number = find_endangered_segment(&observer, &voters, Departure::ObserverStop, 2);
            assert_eq!(number, expected_number, "voters={voters:?}");
        }
    }

    #[test]
    fn retire_a_replica_only_if_enough_others_have_verified_or_pruned_what_it_has() {
        let (complete, pruned, refilling) = (
            build_holdings(0, 0..0),
            build_holdings(5, 0..0),
            build_holdings(0, 1..7),
        );
        let mut unverified = refilling.clone();
        unverified
            .details
            .as_mut()
            .unwrap()
            .missing_segments
            .clear();
        let unknown = Holdings::default();
        for (leaving, other, expected_number) in [
            (&complete, &complete, None),
            (&complete, &pruned, None),
            (&complete, &refilling, Some(1)),
            (&complete, &unverified, Some(1)),
            (&complete, &unknown, Some(0)),
            (&pruned, &refilling, Some(5)),
            (&refilling, &refilling, None),
            (&unknown, &refilling, Some(1)),
        ] {
            let staying = [complete.clone(), other.clone()];
            let number = find_endangered_segment(
                std::slice::from_ref(leaving),
                &staying,
                Departure::Retirement,
                2,
            );
            assert_eq!(
                number, expected_number,
                "leaving={leaving:?} other={other:?}"
            );
        }
    }
}
