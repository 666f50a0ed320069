//! The system calls that move a connection's bytes.

use std::io::{self, IoSlice, IoSliceMut, Write};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant, SystemTime};

use mio::net::TcpStream;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};

/// Makes the kernel record when input arrives, for [`read_with_arrival_time`].
pub(super) fn enable_arrival_times(stream: &TcpStream) -> io::Result<()> {
    Ok(setsockopt(stream, sockopt::ReceiveTimestamp, &true)?)
}

/// Reads once. Returns the size and the time at which the last byte arrived, or the current time if
/// the kernel does not say. An injected delay starts then, however late the event loop reads.
pub(super) fn read_with_arrival_time(
    stream: &TcpStream,
    buffer: &mut [u8],
) -> io::Result<(usize, Instant)> {
    let (mut buffers, mut control_buffer) = (
        [IoSliceMut::new(buffer)],
        nix::cmsg_space!(nix::sys::time::TimeVal),
    );
    let message = recvmsg::<()>(
        stream.as_raw_fd(),
        &mut buffers,
        Some(&mut control_buffer),
        MsgFlags::empty(),
    )?;
    let age = message.cmsgs()?.find_map(|control_message| {
        let ControlMessageOwned::ScmTimestamp(time) = control_message else {
            return None;
        };
        let since_epoch = Duration::new(
            time.tv_sec().try_into().ok()?,
            u32::try_from(time.tv_usec() * 1000).ok()?,
        );
        (SystemTime::UNIX_EPOCH + since_epoch).elapsed().ok()
    });
    let now = Instant::now();
    Ok((
        message.bytes,
        age.and_then(|age| now.checked_sub(age)).unwrap_or(now),
    ))
}

/// Writes a single record with `send`, which skips the file layer that `writev` goes through.
pub(super) struct SocketWriter<'a>(pub &'a TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        self.0.write(record)
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        match records {
            [record] => self.0.write(record),
            _ => self.0.write_vectored(records),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
