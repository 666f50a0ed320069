//! The loop that repeats calls and queries which the ledger has answered with `throttled`.

use std::time::Duration;

use futures_timer::Delay;

use crate::Client;

/// The time until a `throttled` call is sent again. It doubles while no part of the call succeeds.
pub(crate) const THROTTLE_DELAY: Duration = Duration::from_millis(50);
/// A read budget refills in about this time, so a longer delay would waste some of it.
const MAX_THROTTLE_DELAY: Duration = Duration::from_millis(400);

impl Client {
    /// Replaces `state` with the output of `retry` while `count_throttled` of it is above 0, until the timeout
    /// that this handle shares.
    pub(crate) async fn retry_while_throttled<State, Retry: Future<Output = State>>(
        &self,
        mut state: State,
        count_throttled: impl Fn(&State) -> usize,
        retry: impl Fn(State) -> Retry,
    ) -> State {
        let (mut delay, mut previous_count) = (THROTTLE_DELAY, usize::MAX);
        loop {
            let (count, remaining_time) = (count_throttled(&state), self.get_remaining_time());
            if count == 0 || remaining_time <= THROTTLE_DELAY {
                return state;
            }
            delay = match count < std::mem::replace(&mut previous_count, count) {
                true => THROTTLE_DELAY,
                false => MAX_THROTTLE_DELAY.min(2 * delay),
            };
            Delay::new(delay.min(remaining_time / 2)).await;
            state = retry(state).await;
        }
    }
}
