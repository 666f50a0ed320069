//! What execution has written to one table, on its way to the mirror.

use heronfield_prefetch::LINE_BYTES;

use super::row_memory::{Line, RowMemory, Word};

pub(super) const LINE_WORD_COUNT: usize = LINE_BYTES / size_of::<Word>();

/// The changes of one table. `lines` are final contents, so they override `words`.
pub(crate) struct TableChanges {
    pub byte_count: usize,
    /// Indexes and new contents, in the order of writing.
    pub words: Vec<(usize, Word)>,
    pub lines: Vec<(usize, Line)>,
}

/// A balance is logged as a single word. Any other write notes its lines, which are copied later.
#[derive(Default)]
pub(super) struct ChangeLog {
    pub words: Vec<(usize, Word)>,
    pub line_indexes: Vec<usize>,
}

impl ChangeLog {
    /// Returns and forgets the changes, given the table's current `memory` and `byte_count`.
    pub fn take_changes(&mut self, memory: &RowMemory, byte_count: usize) -> TableChanges {
        self.line_indexes.sort_unstable();
        self.line_indexes.dedup();
        let lines = self
            .line_indexes
            .drain(..)
            .map(|index| (index, *memory.get_line(index)));
        let changes = TableChanges {
            byte_count,
            words: self.words.clone(),
            lines: lines.collect(),
        };
        self.words.clear();
        changes
    }
}
