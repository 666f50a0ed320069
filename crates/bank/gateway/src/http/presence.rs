//! Dates the validity of each write from a time at which its caller was still connected.
//!
//! After a pause, the gateway reads requests whose callers have given up, and whose look-ups may have had a final 404.
//! The HTTP server notices a closed connection only after the handler has run, so each poll of a write asks the kernel first.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{OnceLock, Weak};
use std::task::Poll;

use heronfield_protocol::Timestamp;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::TcpStream;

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
pub(super) struct CallerSocket(pub OnceLock<Weak<Mutex<TcpStream>>>);

impl CallerSocket {
    /// Polls `handler` only while the caller is connected. Returns `None` once it is not.
    pub async fn run_while_connected<T>(&self, handler: impl Future<Output = T>) -> Option<T> {
        let mut handler = pin!(handler);
        poll_fn(|context| {
            // The clock is read first, so that a pause at any point makes the time too early and never too late.
            let now = Timestamp::read_clock();
            match self.is_closed() {
                true => Poll::Ready(None),
                false => CONNECTED_AT.sync_scope(now, || handler.as_mut().poll(context).map(Some)),
            }
        })
        .await
    }

    fn is_closed(&self) -> bool {
        let has_hung_up = |stream: &TcpStream| {
            let mut descriptors = [PollFd::new(stream, PollFlags::RDHUP)];
            let result =
                rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())));
            result != Ok(0)
        };
        self.0.get().is_some_and(|stream| {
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

    #[tokio::test]
    async fn run_no_handler_for_an_unread_request_whose_connection_is_closed() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut caller = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        caller.write_all(b"POST").await.unwrap();
        let stream = Arc::new(Mutex::new(listener.accept().await.unwrap().0));
        let socket = CallerSocket(Arc::downgrade(&stream).into());
        let read_times = || async {
            let first_time = get_connected_time();
            std::thread::sleep(std::time::Duration::from_millis(2));
            [first_time, get_connected_time()]
        };
        let times = socket.run_while_connected(read_times()).await.unwrap();
        assert_eq!(times[0], times[1]);
        drop(caller);
        let deadline = std::time::Instant::now() + std::time::Duration::from_secs(30);
        while socket.run_while_connected(read_times()).await.is_some() {
            assert!(std::time::Instant::now() < deadline);
        }
    }
}
