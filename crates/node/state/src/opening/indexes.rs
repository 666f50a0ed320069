//! Indexes a prefilled history once, so that replicas share the index files like the segments.

use std::sync::Arc;

use bytes::Bytes;
use heronfield_ledger::{ActivityCollector, Span};
use heronfield_state_files::directory::Directory;
use heronfield_state_files::history::{Geometry, HistoryStore};
use heronfield_state_files::index_file::IndexFiles;
use heronfield_storage::IoError;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

pub struct OpeningIndexer {
    geometry: Geometry,
    history: Arc<HistoryStore>,
    files: IndexFiles,
    collector: ActivityCollector,
    /// Segments whose records are collected, but perhaps not yet written.
    complete_collectors: Vec<ActivityCollector>,
}

impl OpeningIndexer {
    pub fn new(geometry: Geometry, history: Arc<HistoryStore>, directory: Directory) -> Self {
        Self {
            geometry,
            files: IndexFiles::new(geometry, Arc::clone(&history), directory, None),
            history,
            collector: ActivityCollector::new(0, geometry.get_segment_size()),
            complete_collectors: Vec::new(),
        }
    }

    /// Collects the next `records`, and indexes the segments that earlier calls completed. The history
    /// must hold the records of all earlier calls.
    pub fn index_records(&mut self, records: &[Bytes]) -> Result<(), IoError> {
        for collector in self.complete_collectors.drain(..) {
            let number = collector.get_segment_number();
            let pages = self
                .history
                .get_segment(number)
                .expect("the segment is written");
            let activity = collector.encode_index(pages.compute_root());
            self.files.write_segment_index(number, &pages, &activity);
        }
        for mut input in records.iter().map(|bytes| &bytes[..]) {
            while !input.is_empty() {
                self.collector
                    .append_records(&mut input)
                    .expect("executed records are valid");
                if self.collector.is_complete() {
                    let number = self.collector.get_segment_number() + 1;
                    let next = ActivityCollector::new(number, self.geometry.get_segment_size());
                    self.complete_collectors
                        .push(std::mem::replace(&mut self.collector, next));
                }
            }
        }
        self.files.check_writes()
    }

    /// Indexes the last segments and every complete span.
    pub fn finish_indexes(mut self) -> Result<(), IoError> {
        self.index_records(&[])?;
        for level in 1..=Span::MAX_LEVEL {
            let span_count = Span::from_segment(level, self.collector.get_segment_number()).number;
            (0..span_count).into_par_iter().for_each(|number| {
                self.files.build_span_index(Span { level, number });
            });
        }
        self.files.check_writes()
    }
}
