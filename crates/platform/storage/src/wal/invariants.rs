//! What holds for an open [`Wal`] between any two calls.

use super::Wal;

impl Wal {
    /// Panics unless every file is in use or free, and the files in use hold every retained append.
    pub fn check_invariants(&self) {
        if self.has_failed {
            return;
        }
        assert_eq!(
            self.segment_files.len() + self.free_files.len(),
            self.manifest.file_count as usize,
            "the open files differ from file_count"
        );
        let sectors_per_segment = self.manifest.sectors_per_segment;
        let end_segment_number = self.first_segment_number + self.segment_files.len() as u64;
        let newest_append = self.retained_appends.back();
        let newest_append = newest_append.expect("the newest append is never truncated");
        let positions = [
            self.first_segment_number * sectors_per_segment,
            self.get_retained_position(),
            newest_append.start_position,
            self.end_position - 1,
            end_segment_number * sectors_per_segment - 1,
        ];
        assert!(
            positions.is_sorted(),
            "the first sector, the oldest and the newest append, the last written sector and the \
             last sector are out of order: {positions:?}"
        );
    }
}
