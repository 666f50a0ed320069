//! Waiting for events with a deadline that is precise to well under a millisecond.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use mio::{Events, Poll};

/// Polls for at most `timeout`. An interruption by a signal returns no events.
pub(crate) fn poll_events(
    poll: &mut Poll,
    events: &mut Events,
    timeout: Option<Duration>,
) -> io::Result<()> {
    match poll.poll(events, timeout) {
        Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
        result => result,
    }
}

/// `epoll_wait` counts in milliseconds, so on Linux a `timerfd` ends the wait.
#[cfg(target_os = "linux")]
pub(super) struct Timer {
    descriptor: std::os::fd::OwnedFd,
    armed_deadline: Option<Instant>,
}

#[cfg(target_os = "linux")]
impl Timer {
    pub fn new(poll: &Poll) -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        use std::os::fd::AsRawFd;

        let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let mut source = mio::unix::SourceFd(&descriptor.as_raw_fd());
        poll.registry().register(
            &mut source,
            mio::Token(usize::MAX - 1),
            mio::Interest::READABLE,
        )?;
        Ok(Self {
            descriptor,
            armed_deadline: None,
        })
    }

    /// Returns the poll timeout with which the wait ends no later than `deadline`.
    pub fn set_deadline(
        &mut self,
        deadline: Instant,
        now: Instant,
    ) -> io::Result<Option<Duration>> {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};

        if deadline <= now {
            return Ok(Some(Duration::ZERO));
        }
        // An earlier pending expiry causes one spurious iteration, which is cheaper than re-arming.
        if self
            .armed_deadline
            .is_none_or(|armed| armed <= now || deadline < armed)
        {
            let it_value = Timespec::try_from(deadline - now).map_err(io::Error::other)?;
            let setting = Itimerspec {
                it_interval: Timespec::default(),
                it_value,
            };
            timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)?;
            self.armed_deadline = Some(deadline);
        }
        Ok(None)
    }
}

/// `kevent` counts in nanoseconds, so its own timeout suffices.
#[cfg(not(target_os = "linux"))]
pub(super) struct Timer;

#[cfg(not(target_os = "linux"))]
impl Timer {
    pub fn new(_: &Poll) -> io::Result<Self> {
        Ok(Self)
    }

    /// Returns the poll timeout with which the wait ends no later than `deadline`.
    pub fn set_deadline(
        &mut self,
        deadline: Instant,
        now: Instant,
    ) -> io::Result<Option<Duration>> {
        Ok(Some(deadline.saturating_duration_since(now)))
    }
}
