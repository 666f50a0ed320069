//! A queue of future events in simulated time.

use std::collections::BTreeMap;
use std::time::Duration;

/// Events ordered by time. Those with equal times keep their order of insertion.
pub struct EventQueue<E> {
    events: BTreeMap<(Duration, u64), E>,
    inserted_count: u64,
}

impl<E> Default for EventQueue<E> {
    fn default() -> Self {
        Self {
            events: BTreeMap::new(),
            inserted_count: 0,
        }
    }
}

impl<E> EventQueue<E> {
    pub fn push_event(&mut self, time: Duration, event: E) {
        self.events.insert((time, self.inserted_count), event);
        self.inserted_count += 1;
    }

    /// Returns the time of the first event, or `Duration::MAX` if there is none.
    pub fn get_next_time(&self) -> Duration {
        let first_event = self.events.first_key_value();
        first_event.map_or(Duration::MAX, |(&(time, _), _)| time)
    }

    pub fn pop_event(&mut self) -> Option<E> {
        self.events.pop_first().map(|(_, event)| event)
    }
}
