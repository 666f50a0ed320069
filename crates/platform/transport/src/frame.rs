//! Length-prefixed frames: `length: u32` (little-endian), then `length` bytes.

use std::time::Duration;

use crate::CloseReason;

pub(crate) const HEADER_SIZE: usize = 4;

/// A buffer above this capacity is released once it is empty, so idle connections stay small.
pub(crate) const RETAINED_CAPACITY: usize = 16 * 1024;

/// Returns the header of a frame that carries `payload`.
pub(crate) fn encode_header(payload: &[u8]) -> [u8; HEADER_SIZE] {
    // Every `max_frame_size` is below `u32::MAX`, so the receiver rejects a saturated length.
    u32::try_from(payload.len())
        .unwrap_or(u32::MAX)
        .to_le_bytes()
}

/// A header with this bit has no payload. Its other bits are a time in microseconds, which wraps around.
const TIMESTAMP_FLAG: u32 = 1 << 31;

/// A header with this bit alone has no payload either. Its other bits are a queueing delay in microseconds.
const DELAY_REPORT_FLAG: u32 = 1 << 30;

/// Returns the header that tells the remote end that its output has waited for `delay`.
pub(crate) fn encode_delay_report(delay: Duration) -> [u8; HEADER_SIZE] {
    let delay_us = delay.as_micros().min((DELAY_REPORT_FLAG - 1).into());
    (delay_us as u32 | DELAY_REPORT_FLAG).to_le_bytes()
}

/// Returns the header that states the sender's clock, which reads `time`.
pub(crate) fn encode_timestamp(time: Duration) -> [u8; HEADER_SIZE] {
    (time.as_micros() as u32 | TIMESTAMP_FLAG).to_le_bytes()
}

/// Returns the time from `timestamp` to `arrival_time`, plus half of the range, since the clocks' origins differ.
pub(crate) fn compute_transit_time(timestamp: u32, arrival_time: Duration) -> Duration {
    let difference_us = (arrival_time.as_micros() as u32).wrapping_sub(timestamp);
    Duration::from_micros((difference_us.wrapping_add(TIMESTAMP_FLAG / 2) % TIMESTAMP_FLAG).into())
}

/// Splits a byte stream into frames. Memory grows with the bytes received, never with a header.
pub(crate) struct FrameDecoder {
    max_frame_size: usize,
    /// The received prefix of an incomplete frame, with its header.
    partial_frame: Vec<u8>,
    /// Whether timestamps and delay reports are allowed.
    pub has_timestamps: bool,
    /// The timestamp with which the last input ended. Any earlier one may have arrived long before that input's end.
    pub timestamp: Option<u32>,
    /// The last delay report.
    pub reported_delay: Option<Duration>,
}

impl FrameDecoder {
    pub fn new(max_frame_size: usize) -> Self {
        Self {
            max_frame_size,
            partial_frame: Vec::new(),
            has_timestamps: false,
            timestamp: None,
            reported_delay: None,
        }
    }

    /// Calls `deliver` for every frame that `input` completes, except heartbeats, timestamps and delay reports.
    pub fn decode_frames(
        &mut self,
        mut input: &[u8],
        mut deliver: impl FnMut(&[u8]),
    ) -> Result<(), CloseReason> {
        let (mut timestamp, mut reported_delay) = (None, self.reported_delay);
        let mut deliver_payload = |frame: &[u8]| {
            let header = frame
                .first_chunk()
                .map(|header| u32::from_le_bytes(*header));
            timestamp = header.filter(|header| header & TIMESTAMP_FLAG != 0);
            if let Some(delay_us @ ..DELAY_REPORT_FLAG) =
                header.map(|bits| bits ^ DELAY_REPORT_FLAG)
            {
                reported_delay = Some(Duration::from_micros(delay_us.into()));
            }
            if frame.len() > HEADER_SIZE {
                deliver(&frame[HEADER_SIZE..]);
            }
        };
        while !input.is_empty() {
            if self.partial_frame.is_empty() {
                let required_size = self.get_required_size(input)?;
                if let Some((frame, rest)) = input.split_at_checked(required_size) {
                    deliver_payload(frame);
                    input = rest;
                    continue;
                }
            }
            let (part, rest) = input.split_at(self.get_missing_size()?.min(input.len()));
            self.partial_frame.extend_from_slice(part);
            input = rest;
            if self.get_missing_size()? == 0 {
                deliver_payload(&self.partial_frame);
                self.partial_frame.clear();
                self.partial_frame.shrink_to(RETAINED_CAPACITY);
            }
        }
        self.reported_delay = reported_delay;
        self.timestamp = timestamp.filter(|_| self.partial_frame.is_empty());
        Ok(())
    }

    /// Returns how many bytes complete the current header or, after it, the current frame.
    pub fn get_missing_size(&self) -> Result<usize, CloseReason> {
        Ok(self.get_required_size(&self.partial_frame)? - self.partial_frame.len())
    }

    /// Returns the total size of the frame that starts with `prefix`, as far as it is known.
    fn get_required_size(&self, prefix: &[u8]) -> Result<usize, CloseReason> {
        let Some(header) = prefix.first_chunk() else {
            return Ok(HEADER_SIZE);
        };
        let header = u32::from_le_bytes(*header);
        if self.has_timestamps && header >= DELAY_REPORT_FLAG {
            return Ok(HEADER_SIZE);
        }
        let frame_size = header as usize;
        if frame_size > self.max_frame_size {
            return Err(CloseReason::FrameTooLarge {
                frame_size,
                max_frame_size: self.max_frame_size,
            });
        }
        Ok(HEADER_SIZE + frame_size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_a_delay_report_before_a_timestamp() {
        let (mut decoder, delay) = (FrameDecoder::new(16), Duration::from_millis(7));
        decoder.has_timestamps = true;
        let input = [encode_delay_report(delay), encode_timestamp(Duration::MAX)].concat();
        decoder
            .decode_frames(&input, |_| panic!("no frame was sent"))
            .unwrap();
        assert_eq!(
            (decoder.reported_delay, decoder.timestamp.is_some()),
            (Some(delay), true)
        );
    }

    #[test]
    fn decode_same_frames_for_every_chunk_size() {
        let payloads = [vec![1], vec![], vec![2; 40], vec![], vec![], vec![3; 4]];
        let stream: Vec<u8> = payloads
            .iter()
            .flat_map(|payload| [&encode_header(payload)[..], payload].concat())
            .collect();
        let expected: Vec<_> = payloads
            .into_iter()
            .filter(|payload| !payload.is_empty())
            .collect();
        for chunk_size in 1..=stream.len() {
            let (mut decoder, mut actual) = (FrameDecoder::new(40), Vec::new());
            for chunk in stream.chunks(chunk_size) {
                decoder
                    .decode_frames(chunk, |frame| actual.push(frame.to_vec()))
                    .unwrap();
            }
            assert_eq!(actual, expected, "chunk_size={chunk_size}");
        }
    }

    #[test]
    fn measure_only_a_final_timestamp_and_across_the_wrap_of_either_clock() {
        let wrap_time = Duration::from_micros(TIMESTAMP_FLAG.into());
        let mut decoder = FrameDecoder::new(40);
        let timestamp = encode_timestamp(Duration::ZERO);
        assert!(decoder.decode_frames(&timestamp, |_| ()).is_err());
        decoder.has_timestamps = true;
        let input = [&timestamp[..], &encode_header(&[1]), &[1]].concat();
        decoder.decode_frames(&input, |_| ()).unwrap();
        assert_eq!(decoder.timestamp, None);
        let offset = Duration::from_millis(3);
        for arrival_time in [Duration::ZERO, wrap_time - offset / 2, 2 * wrap_time] {
            let timestamp = encode_timestamp(arrival_time + offset);
            decoder
                .decode_frames(&timestamp, |_| panic!("no frame"))
                .unwrap();
            let transit_time = compute_transit_time(decoder.timestamp.unwrap(), arrival_time);
            assert_eq!(transit_time, wrap_time / 2 - offset);
        }
    }

    #[test]
    fn reject_oversized_header_before_the_payload() {
        for chunk_size in 1..=HEADER_SIZE {
            let mut decoder = FrameDecoder::new(40);
            let header = 41u32.to_le_bytes();
            let result = header
                .chunks(chunk_size)
                .try_for_each(|chunk| decoder.decode_frames(chunk, |_| ()));
            assert!(matches!(
                result,
                Err(CloseReason::FrameTooLarge { frame_size: 41, .. })
            ));
        }
    }
}
