//! The cache lines of one table that execution has written, copied for the checkpoint stage.

use std::hint::select_unpredictable;

use super::pages::{Line, Pages};

/// Lines are copied in batches of this size, while they are still in the CPU cache and the TLB.
const PENDING_LINE_COUNT: usize = 64;
const FILTER_SIZE: usize = 4096;

/// New contents of lines. A later entry overrides an earlier one with the same index.
#[derive(Default)]
pub(crate) struct ChangedLines {
    pub line_indexes: Vec<usize>,
    pub lines: Vec<Line>,
}

pub(super) struct ChangeLog {
    /// Written since the last copy.
    pending_indexes: Vec<usize>,
    changes: ChangedLines,
    /// By the low bits of a line's index, its likely position in `changes`, so that a busy row is
    /// stored about once.
    positions: Box<[u32; FILTER_SIZE]>,
}

impl ChangeLog {
    pub fn new() -> Self {
        Self {
            pending_indexes: Vec::new(),
            changes: ChangedLines::default(),
            positions: Box::new([0; FILTER_SIZE]),
        }
    }

    /// Notes that `line_count` lines of `pages` are about to be written. Earlier writes are complete.
    #[inline(always)]
    pub fn mark_lines(&mut self, pages: &Pages, first_index: usize, line_count: usize) {
        if self.pending_indexes.len() >= PENDING_LINE_COUNT {
            self.copy_pending_lines(pages);
        }
        for offset in 0..line_count {
            self.pending_indexes.push(first_index + offset);
        }
    }

    /// Returns the lines that were written since the last call.
    pub fn take_changes(&mut self, pages: &Pages) -> ChangedLines {
        self.copy_pending_lines(pages);
        let capacity = self.changes.lines.len() * 5 / 4;
        let next_changes = ChangedLines {
            line_indexes: Vec::with_capacity(capacity),
            lines: Vec::with_capacity(capacity),
        };
        std::mem::replace(&mut self.changes, next_changes)
    }

    #[inline(never)]
    fn copy_pending_lines(&mut self, pages: &Pages) {
        let ChangedLines {
            line_indexes,
            lines,
        } = &mut self.changes;
        // Whether a line is new is unpredictable, so each is appended, and then kept or not.
        for line_index in self.pending_indexes.drain(..) {
            let (line, end) = (pages.get_line(line_index), lines.len());
            line_indexes.push(line_index);
            lines.push(*line);
            let entry = &mut self.positions[line_index % FILTER_SIZE];
            let guess = end.min(*entry as usize);
            let position = select_unpredictable(line_indexes[guess] == line_index, guess, end);
            *entry = u32::try_from(position).expect("a checkpoint has few changes");
            lines[position] = *line;
            let length = end + usize::from(position == end);
            line_indexes.truncate(length);
            lines.truncate(length);
        }
    }
}
