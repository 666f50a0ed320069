//! Gives a problem document to the responses with which hyper refuses malformed HTTP/1.
//!
//! Hyper has no hook for them, so they are replaced as they are written. They are the only client errors
//! without a body, and the last response of their connection. A body can hold the same bytes, so only a
//! write that can start an HTTP/1 response is examined.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::http::StatusCode;
use axum_server::accept::Accept;
use futures_util::TryFutureExt;
use futures_util::future::MapOk;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::problem::{CONTENT_TYPE, Problem};

const EMPTY_BODY_HEADER: &str = "\r\ncontent-length: 0\r\n";

/// Wraps each decrypted connection in a [`ProblemStream`].
#[derive(Clone)]
pub(super) struct ProblemAcceptor<A>(pub A);

impl<I, S, A: Accept<I, S>> Accept<I, S> for ProblemAcceptor<A> {
    type Stream = ProblemStream<A::Stream>;
    type Service = A::Service;
    type Future = MapOk<A::Future, fn((A::Stream, A::Service)) -> (Self::Stream, A::Service)>;

    fn accept(&self, stream: I, service: S) -> Self::Future {
        self.0.accept(stream, service).map_ok(|(stream, service)| {
            (
                ProblemStream {
                    stream,
                    replaced_byte_count: 0,
                    is_http1: None,
                    has_partial_write: false,
                },
                service,
            )
        })
    }
}

pub(super) struct ProblemStream<T> {
    stream: T,
    /// How much of the replacement is written. Hyper repeats the original until all of it is.
    replaced_byte_count: usize,
    /// Known from the first write. An HTTP/2 frame may start anywhere in a body.
    is_http1: Option<bool>,
    /// Whether the last write was incomplete, so that the next may start anywhere in a body.
    has_partial_write: bool,
}

/// Returns the response to send in place of `bytes`, if those are a client error without a body.
fn build_replacement(bytes: &[u8]) -> Option<String> {
    let status = bytes.strip_prefix(b"HTTP/1.")?.get(2..5)?;
    let status = StatusCode::from_bytes(status)
        .ok()
        .filter(StatusCode::is_client_error)?;
    let head = str::from_utf8(bytes)
        .ok()
        .filter(|head| head.ends_with("\r\n\r\n"))?;
    let (start, end) = head.split_once(EMPTY_BODY_HEADER)?;
    let detail = "the request line or the headers are malformed, too long or too many";
    let body = serde_json::to_string(&Problem::new(status, "invalid_request", detail)).ok()?;
    let length = body.len();
    Some(format!(
        "{start}\r\ncontent-type: {CONTENT_TYPE}\r\ncontent-length: {length}\r\n{end}{body}"
    ))
}

impl<T: AsyncRead + Unpin> AsyncRead for ProblemStream<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for ProblemStream<T> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let replacement = buffers.first().and_then(|bytes| {
            let is_http1 = *self.is_http1.get_or_insert(bytes.starts_with(b"HTTP/1."));
            build_replacement(bytes).filter(|_| is_http1 && !self.has_partial_write)
        });
        let Some(replacement) = replacement else {
            let byte_count =
                ready!(Pin::new(&mut self.stream).poll_write_vectored(context, buffers))?;
            self.has_partial_write = byte_count < buffers.iter().map(|bytes| bytes.len()).sum();
            return Poll::Ready(Ok(byte_count));
        };
        while self.replaced_byte_count < replacement.len() {
            let rest = &replacement.as_bytes()[self.replaced_byte_count..];
            match ready!(Pin::new(&mut self.stream).poll_write(context, rest))? {
                0 => return Poll::Ready(Ok(0)),
                byte_count => self.replaced_byte_count += byte_count,
            }
        }
        self.replaced_byte_count = 0;
        Poll::Ready(Ok(buffers[0].len()))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    const ERROR_HEAD: &str = "HTTP/1.1 400 Bad Request\r\ncontent-length: 0\r\n\r\n";
    const SUCCESS_HEAD: &str = "HTTP/1.1 200 OK\r\n\r\n";

    /// Returns what a peer receives of `buffers` if each write is limited to `max_write_bytes`.
    async fn transmit_buffers(buffers: &[&str], max_write_bytes: usize) -> String {
        let (stream, mut peer) = duplex(max_write_bytes);
        let acceptor = ProblemAcceptor(axum_server::accept::DefaultAcceptor);
        let (mut stream, ()) = acceptor.accept(stream, ()).await.unwrap();
        let write_buffers = async move {
            for buffer in buffers {
                stream.write_all(buffer.as_bytes()).await.unwrap();
            }
        };
        let mut received = String::new();
        (tokio::join!(write_buffers, peer.read_to_string(&mut received)).1).unwrap();
        received
    }

    #[tokio::test]
    async fn replace_only_an_error_that_starts_an_http1_response() {
        let response = format!("{SUCCESS_HEAD}reference={ERROR_HEAD}");
        let settings_frame = "\0\0\0\x04\0\0\0\0\0";
        let replacement = build_replacement(ERROR_HEAD.as_bytes()).unwrap();
        for max_write_bytes in 1..=response.len() {
            for buffers in [&[response.as_str()][..], &[settings_frame, ERROR_HEAD]] {
                assert_eq!(
                    transmit_buffers(buffers, max_write_bytes).await,
                    buffers.concat()
                );
            }
            assert_eq!(
                transmit_buffers(&[SUCCESS_HEAD, ERROR_HEAD], max_write_bytes).await,
                format!("{SUCCESS_HEAD}{replacement}")
            );
        }
    }
}
