//! Non-blocking progress of one TLS handshake and of the frame that follows it.

use std::io::{self, ErrorKind, Read, Write};

use mio::net::TcpStream;

use crate::CloseReason;
use crate::frame::{FrameDecoder, encode_header};
use crate::hello::MAX_HELLO_SIZE;

/// The most bytes read from an unauthenticated remote end. It exceeds one maximal TLS record plus
/// a handshake, because application data may share a record with the answer to the hello.
pub(super) const MAX_HANDSHAKE_SIZE: usize = 32 * 1024;

pub(super) struct Exchange {
    pub session: rustls::Connection,
    decoder: FrameDecoder,
    received_size: usize,
}

impl Exchange {
    pub fn new(session: impl Into<rustls::Connection>) -> Self {
        Self {
            session: session.into(),
            decoder: FrameDecoder::new(MAX_HELLO_SIZE),
            received_size: 0,
        }
    }

    pub fn get_received_size(&self) -> usize {
        self.received_size
    }

    /// Queues a frame. TLS holds it back until the remote end is authenticated.
    pub fn queue_frame(&mut self, payload: &[u8]) -> io::Result<()> {
        self.session
            .writer()
            .write_all(&[&encode_header(payload)[..], payload].concat())
    }

    /// Advances the handshake. Returns the remote end's first frame, or `None` if `stream` would
    /// block. Plaintext after that frame stays in the session.
    pub fn receive_frame(
        &mut self,
        stream: &mut TcpStream,
    ) -> Result<Option<Vec<u8>>, CloseReason> {
        loop {
            self.flush_records(stream)?;
            if let Some(frame) = self.decode_frame()? {
                return Ok(Some(frame));
            }
            if !read_handshake_bytes(&mut self.received_size, || self.session.read_tls(stream))? {
                return Ok(None);
            }
            self.session.process_new_packets()?;
        }
    }

    /// Writes pending TLS records until `stream` would block.
    pub fn flush_records(&mut self, stream: &mut TcpStream) -> io::Result<()> {
        while self.session.wants_write() {
            match self.session.write_tls(stream) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => result?,
            };
        }
        Ok(())
    }

    /// Returns whether the remote end sent a TLS `close_notify`, as opposed to having exited.
    pub fn is_closed_cleanly(&mut self) -> bool {
        matches!(self.session.reader().into_first_chunk(), Ok([]))
    }

    fn decode_frame(&mut self) -> Result<Option<Vec<u8>>, CloseReason> {
        let (mut buffer, mut frame) = ([0; MAX_HELLO_SIZE], None);
        while frame.is_none() {
            let missing_size = self.decoder.get_missing_size()?;
            let size = match self.session.reader().read(&mut buffer[..missing_size]) {
                Ok(0) => return Err(CloseReason::ClosedByRemote),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => result?,
            };
            self.decoder
                .decode_frames(&buffer[..size], |payload| frame = Some(payload.to_vec()))?;
        }
        Ok(frame)
    }
}

/// Calls `read` once and adds its result to `received_size`. Returns `false` if it would block.
pub(super) fn read_handshake_bytes(
    received_size: &mut usize,
    read: impl FnOnce() -> io::Result<usize>,
) -> Result<bool, CloseReason> {
    if *received_size > MAX_HANDSHAKE_SIZE {
        return Err(CloseReason::HandshakeAborted(
            "too many bytes before authentication",
        ));
    }
    match read() {
        Ok(0) => Err(CloseReason::ClosedByRemote),
        Ok(size) => {
            *received_size += size;
            Ok(true)
        }
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
        Err(error) => Err(error.into()),
    }
}
