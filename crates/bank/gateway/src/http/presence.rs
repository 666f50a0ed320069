//! Dates the validity of each write from a time at which its caller was still connected.
//!
//! After a pause, the gateway reads requests whose callers have given up, and whose look-ups may have had a final 404.
//! The HTTP server notices a closed connection only after the handler has run, so each poll of a write asks the kernel first.
//! An HTTP/2 caller can also leave by resetting its stream. So such a write first waits until the server has parsed all
//! that has arrived, and then gives the server the opportunity to drop it. A cancellation that has not yet arrived is
//! covered by the connection's [`RunPeriod`].

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{OnceLock, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use heronfield_protocol::Timestamp;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::watch;

use super::pauses::RunPeriod;

/// An HTTP/2 stream is checked again after this time. It shortens the validity of a write by at most as much.
const STREAM_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// HTTP/2 stops reading while it cannot answer a ping. Without this timeout, a caller that reads nothing would keep its
/// write in progress for ever.
const PARSE_TIMEOUT: Duration = Duration::from_secs(10);

tokio::task_local! {
    static CONNECTED_AT: Timestamp;
}

/// Returns a time at which the caller of the running handler was connected. Outside a write it is the present.
pub(super) fn get_connected_time() -> Timestamp {
    CONNECTED_AT
        .try_get()
        .unwrap_or_else(|_| Timestamp::read_clock())
}

/// The socket of one connection.
#[derive(Default)]
pub(super) struct CallerSocket {
    pub stream: OnceLock<Weak<Mutex<TcpStream>>>,
    /// The period in which the connection has arrived.
    pub period: OnceLock<RunPeriod>,
    /// It changes only under the lock of `stream`.
    read_byte_count: AtomicU64,
    /// The server has processed every complete frame within this many bytes.
    parsed_byte_count: watch::Sender<u64>,
}

impl CallerSocket {
    /// Reads from the locked `stream`. TLS and HTTP/2 each read only after they have passed on all that was complete.
    pub fn poll_read(
        &self,
        stream: &mut TcpStream,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read_count = self.read_byte_count.load(Ordering::Relaxed);
        self.parsed_byte_count
            .send_if_modified(|count| std::mem::replace(count, read_count) != read_count);
        let start_length = buffer.filled().len();
        let result = Pin::new(stream).poll_read(context, buffer);
        let new_count = (buffer.filled().len() - start_length) as u64;
        self.read_byte_count.fetch_add(new_count, Ordering::Relaxed);
        result
    }

    /// Polls `handler` only while the caller is connected. Returns `None` once it is not. With `can_reset_stream`, the
    /// server must drop this future if it is pending on a stream that was reset.
    pub async fn run_while_connected<T>(
        &self,
        can_reset_stream: bool,
        handler: impl Future<Output = T>,
    ) -> Option<T> {
        let mut handler = pin!(handler);
        let mut check = pin!(can_reset_stream.then(|| self.check_stream()));
        let mut checked_at = None::<Timestamp>;
        poll_fn(|context| {
            // The clock is read first, so that a pause at any point makes the time too early and never too late.
            let now = Timestamp::read_clock();
            if self.is_closed() {
                return Poll::Ready(None);
            }
            let is_stale = |time: Timestamp| time.saturating_add(STREAM_CHECK_INTERVAL) < now;
            if check.is_none() && checked_at.is_some_and(is_stale) {
                check.set(Some(self.check_stream()));
            }
            if let Some(future) = check.as_mut().as_pin_mut() {
                checked_at = ready!(future.poll(context));
                check.set(None);
                if checked_at.is_none() {
                    return Poll::Ready(None);
                }
            }
            let period_time = self.period.get().map(RunPeriod::get_time);
            let connected_at = checked_at
                .into_iter()
                .chain(period_time)
                .fold(now, Timestamp::min);
            CONNECTED_AT.sync_scope(connected_at, || handler.as_mut().poll(context).map(Some))
        })
        .await
    }

    /// Returns a time before which no reset of the running handler's stream has arrived, or `None` if the socket is closed
    /// or stalled.
    async fn check_stream(&self) -> Option<Timestamp> {
        let now = Timestamp::read_clock();
        let arrived_count = {
            let stream = self.stream.get()?.upgrade()?;
            let stream = stream.lock();
            rustix::io::ioctl_fionread(&*stream).ok()?
                + self.read_byte_count.load(Ordering::Relaxed)
        };
        let mut parsed_count = self.parsed_byte_count.subscribe();
        let parsing = parsed_count.wait_for(|&count| count >= arrived_count);
        tokio::time::timeout(PARSE_TIMEOUT, parsing)
            .await
            .ok()?
            .ok()?;
        tokio::task::yield_now().await;
        Some(now)
    }

    fn is_closed(&self) -> bool {
        let has_hung_up = |stream: &TcpStream| {
            let mut descriptors = [PollFd::new(stream, PollFlags::RDHUP)];
            let result =
                rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())));
            result != Ok(0)
        };
        self.stream.get().is_some_and(|stream| {
            stream
                .upgrade()
                .is_none_or(|stream| has_hung_up(&stream.lock()))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    /// Returns both ends of a connection on which a request has arrived, and the socket of the gateway's end.
    async fn send_request() -> (TcpStream, Arc<Mutex<TcpStream>>, CallerSocket) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut caller = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        caller.write_all(b"POST").await.unwrap();
        let stream = listener.accept().await.unwrap().0;
        stream.readable().await.unwrap();
        let stream = Arc::new(Mutex::new(stream));
        let socket = CallerSocket {
            stream: Arc::downgrade(&stream).into(),
            ..Default::default()
        };
        (caller, stream, socket)
    }

    #[tokio::test]
    async fn give_up_an_http2_write_while_the_server_parses_nothing() {
        let (_caller, _stream, socket) = send_request().await;
        tokio::time::pause();
        assert_eq!(socket.run_while_connected(true, async {}).await, None);
    }

    #[tokio::test]
    async fn run_no_handler_for_an_unread_request_whose_connection_is_closed() {
        let (caller, _stream, socket) = send_request().await;
        let read_times = || async {
            let first_time = get_connected_time();
            std::thread::sleep(std::time::Duration::from_millis(2));
            [first_time, get_connected_time()]
        };
        let times = socket
            .run_while_connected(false, read_times())
            .await
            .unwrap();
        assert_eq!(times[0], times[1]);
        drop(caller);
        let deadline = std::time::Instant::now() + std::time::Duration::from_secs(30);
        while socket
            .run_while_connected(false, read_times())
            .await
            .is_some()
        {
            assert!(std::time::Instant::now() < deadline);
        }
    }
}
