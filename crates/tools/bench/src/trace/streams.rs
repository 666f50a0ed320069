//! Parses a trace ahead of the schedule on its own thread, and divides it among generator threads.

use std::io;
use std::thread::{self, JoinHandle};

use crossbeam_channel::{Receiver, Sender};
use hashbrown::HashSet;
use heronfield_formats::table::TableError;

use super::TraceReader;
use crate::call::Arrival;

/// Rows cross to the generator threads in chunks of this size, over all streams together.
const CHUNK_ROW_COUNT: usize = 4096;
/// How many chunks are parsed ahead of the schedule.
const READ_AHEAD_CHUNK_COUNT: usize = 256;
/// The most simultaneous rows of one bank that are submitted in one call.
const MAX_GROUP_SIZE: usize = 1000;

/// The rows of a trace. All rows of one bank are in one stream, so they keep their order.
pub(crate) struct TraceStreams {
    streams: Vec<Receiver<Vec<Arrival>>>,
    reader_thread: JoinHandle<Result<HashSet<u64>, TableError>>,
}

impl TraceStreams {
    /// Starts to parse the rows that are scheduled before `end_us`.
    pub(crate) fn start_reader(
        reader: TraceReader,
        stream_count: usize,
        end_us: u64,
    ) -> io::Result<Self> {
        let channels =
            (0..stream_count).map(|_| crossbeam_channel::bounded(READ_AHEAD_CHUNK_COUNT));
        let (senders, streams): (Vec<_>, _) = channels.unzip();
        let reader_thread = thread::Builder::new()
            .name("bench-trace".into())
            .spawn(move || distribute_rows(reader, &senders, end_us))?;
        Ok(Self {
            streams,
            reader_thread,
        })
    }

    /// Returns one iterator per stream. Each blocks until its next row is parsed.
    pub(crate) fn list_streams(&self) -> impl Iterator<Item = impl Iterator<Item = Arrival>> {
        self.streams.iter().map(|chunks| chunks.iter().flatten())
    }

    /// Returns the accounts that other processes credit, or the error that ended the trace early.
    pub(crate) fn stop_reader(self) -> Result<HashSet<u64>, TableError> {
        drop(self.streams);
        self.reader_thread
            .join()
            .expect("the trace reader does not panic")
    }
}

fn distribute_rows(
    mut reader: TraceReader,
    senders: &[Sender<Vec<Arrival>>],
    end_us: u64,
) -> Result<HashSet<u64>, TableError> {
    loop {
        let mut chunks = vec![Vec::new(); senders.len()];
        let has_more_rows = fill_chunks(&mut reader, &mut chunks, end_us);
        let mut deliveries = senders.iter().zip(chunks);
        let is_received = deliveries.all(|(sender, chunk)| sender.send(chunk).is_ok());
        if !(has_more_rows? && is_received) {
            return Ok(reader.into_externally_credited_accounts());
        }
    }
}

/// Appends the next rows to the chunks of their streams. Returns `false` after the last row.
fn fill_chunks(
    reader: &mut TraceReader,
    chunks: &mut [Vec<Arrival>],
    end_us: u64,
) -> Result<bool, TableError> {
    for _ in 0..CHUNK_ROW_COUNT {
        let arrival = reader.read_arrival()?;
        let Some(arrival) = arrival.filter(|arrival| arrival.scheduled_us < end_us) else {
            return Ok(false);
        };
        let chunk = &mut chunks[arrival.bank_index % chunks.len()];
        match chunk.last_mut() {
            Some(group)
                if (group.bank_index, group.scheduled_us)
                    == (arrival.bank_index, arrival.scheduled_us)
                    && group.calls.len() < MAX_GROUP_SIZE =>
            {
                group.calls.extend(arrival.calls);
            }
            _ => chunk.push(arrival),
        }
    }
    Ok(true)
}
