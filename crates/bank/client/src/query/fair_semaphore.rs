//! A semaphore whose callers cannot delay each other by queueing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures_channel::oneshot;
use parking_lot::Mutex;

/// A free permit goes to the waiting caller that holds the fewest, and each caller's requests get theirs in order of
/// arrival. A caller that holds none gets one beyond `max_count`, because others may hold theirs until a timeout.
pub(super) struct FairSemaphore {
    max_count: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    permit_count: usize,
    /// The callers that hold a permit, by id. Only these can have waiters.
    callers: BTreeMap<u64, Caller>,
}

#[derive(Default)]
struct Caller {
    permit_count: usize,
    waiters: VecDeque<oneshot::Sender<Permit>>,
}

/// Releases itself when it is dropped.
pub(super) struct Permit {
    /// `None` if its waiter has left before it was granted.
    semaphore: Option<Arc<FairSemaphore>>,
    caller_id: u64,
}

impl FairSemaphore {
    pub fn new(max_count: usize) -> Arc<Self> {
        Arc::new(Self {
            max_count,
            state: Mutex::default(),
        })
    }

    pub async fn acquire_permit(self: Arc<Self>, caller_id: u64) -> Permit {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.state.lock();
            let waiters = &mut state.callers.entry(caller_id).or_default().waiters;
            while waiters.front().is_some_and(oneshot::Sender::is_canceled) {
                waiters.pop_front();
            }
            waiters.push_back(sender);
            self.grant_permits(&mut state);
        }
        receiver
            .await
            .expect("a waiter is removed only with a permit")
    }

    fn grant_permits(self: &Arc<Self>, state: &mut State) {
        while let Some((&caller_id, caller)) = state
            .callers
            .iter_mut()
            .filter(|(_, caller)| !caller.waiters.is_empty())
            .min_by_key(|(_, caller)| caller.permit_count)
            && (state.permit_count < self.max_count || caller.permit_count == 0)
            && let Some(waiter) = caller.waiters.pop_front()
        {
            let permit = Permit {
                semaphore: Some(Arc::clone(self)),
                caller_id,
            };
            match waiter.send(permit) {
                Ok(()) => {
                    caller.permit_count += 1;
                    state.permit_count += 1;
                }
                Err(mut permit) => permit.semaphore = None,
            }
        }
        state.callers.retain(|_, caller| caller.permit_count > 0);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let Some(semaphore) = &self.semaphore {
            let mut state = semaphore.state.lock();
            state.permit_count -= 1;
            state
                .callers
                .entry(self.caller_id)
                .or_default()
                .permit_count -= 1;
            semaphore.grant_permits(&mut state);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::{MaybeDone, maybe_done};

    use super::*;

    #[test]
    fn share_the_permits_equally_however_many_requests_a_caller_has_queued() {
        let semaphore = FairSemaphore::new(6);
        let caller_ids = [[1; 100], [2; 100]].concat();
        let mut requests =
            Vec::from_iter(caller_ids.into_iter().map(|caller_id| {
                Box::pin(maybe_done(semaphore.clone().acquire_permit(caller_id)))
            }));
        let mut counts = Vec::new();
        for _ in 0..5 {
            let mut holder_ids = Vec::new();
            for request in &mut requests {
                request.as_mut().now_or_never();
                if let MaybeDone::Done(permit) = &**request {
                    holder_ids.push(permit.caller_id);
                }
            }
            counts.push([1, 2].map(|id| holder_ids.iter().filter(|&&other| other == id).count()));
            // The oldest request ends, and the first waiter of caller 1 gives up.
            drop((
                requests.remove(counts[counts.len() - 1][0]),
                requests.remove(0),
            ));
        }
        assert_eq!(counts, [[6, 1], [5, 1], [4, 2], [3, 3], [3, 3]]);
        drop(requests);
        let state = semaphore.state.lock();
        assert_eq!((state.permit_count, state.callers.len()), (0, 0));
    }
}
