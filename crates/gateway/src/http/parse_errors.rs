//! Gives a problem document to the responses with which hyper refuses malformed HTTP/1.
//!
//! Hyper has no hook for them, so they are replaced as they are written. They are the only client errors
//! without a body, and the last response of their connection.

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
            let replaced_byte_count = 0;
            (
                ProblemStream {
                    stream,
                    replaced_byte_count,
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
        let Some(replacement) = buffers.first().and_then(|bytes| build_replacement(bytes)) else {
            return Pin::new(&mut self.stream).poll_write_vectored(context, buffers);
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
