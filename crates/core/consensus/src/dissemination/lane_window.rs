//! How much a follower may announce, and so how much work a leader cannot refuse.
//!
//! An overloaded leader must be able to serve all lanes within the timeout, so each has a small window.

use heronfield_protocol::Request;
use heronfield_protocol::block::MAX_BLOCK_BYTES;

use super::request_pool::compute_weight;

/// Bounds the signatures in a window.
const MIN_REQUEST_WEIGHT: usize = 1 << 10;

pub(crate) fn compute_lane_weight(request: &Request) -> usize {
    compute_weight(request).max(MIN_REQUEST_WEIGHT)
}

/// The weight that one follower has announced, against the `size` of its window.
#[derive(Debug)]
pub(crate) struct LaneWindow {
    pub(crate) size: usize,
    /// The lane weight that is announced and not executed.
    weight: usize,
}

impl LaneWindow {
    pub(crate) fn with_size(size: usize) -> Self {
        Self { size, weight: 0 }
    }

    /// Returns the most requests in one announcement.
    pub(crate) fn get_max_request_count(&self) -> usize {
        self.size.div_ceil(MIN_REQUEST_WEIGHT)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.weight >= self.size
    }

    /// Returns whether an announcement of `request_count` requests in `byte_count` bytes may take another.
    /// All of its requests must fit in one message.
    pub(crate) fn has_capacity(&self, request_count: usize, byte_count: usize) -> bool {
        request_count < self.get_max_request_count()
            && byte_count < MAX_BLOCK_BYTES
            && !self.is_full()
    }

    pub(crate) fn add_request(&mut self, request: &Request) {
        self.weight += compute_lane_weight(request);
    }

    pub(crate) fn release_weight(&mut self, weight: usize) {
        self.weight -= weight;
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::peer_message::MAX_PEER_MESSAGE_BYTES;
    use heronfield_protocol::request::MAX_REQUEST_BYTES;

    use super::*;
    use crate::dissemination::lane::TOTAL_LANE_WEIGHT;

    #[test]
    fn end_an_announcement_before_its_requests_exceed_a_message() {
        let window = LaneWindow::with_size(TOTAL_LANE_WEIGHT);
        let max_bytes =
            MAX_PEER_MESSAGE_BYTES - MAX_REQUEST_BYTES - 4 * window.get_max_request_count();
        assert!(window.has_capacity(1, MAX_REQUEST_BYTES) && !window.has_capacity(1, max_bytes));
    }
}
