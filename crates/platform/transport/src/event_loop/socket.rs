//! The system calls that move a connection's bytes.

use std::io::{self, IoSlice, IoSliceMut, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::time::{Duration, Instant, SystemTime};

use mio::net::TcpStream;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use rustix::process::{Resource, getrlimit};

/// Above the descriptors of banks' connections, but low enough to keep the descriptor table small.
const HIGH_DESCRIPTOR: u64 = 1 << 16;

/// Moves `stream` to a high descriptor, if one is free. Linux closes a dead process's descriptors from
/// the highest down, and 1,800 banks' sockets take 40 ms, so its remote end learns of a crash that much sooner.
pub(super) fn move_to_high_descriptor(stream: &mut TcpStream) {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let min_descriptor = HIGH_DESCRIPTOR.min(limit - limit / 64) as RawFd;
    if let Ok(descriptor) = rustix::io::fcntl_dupfd_cloexec(&*stream, min_descriptor) {
        *stream = descriptor.into();
    }
}

/// Makes the kernel record when input arrives, for [`read_with_arrival_time`].
pub(super) fn enable_arrival_times(stream: &TcpStream) -> io::Result<()> {
    Ok(setsockopt(stream, sockopt::ReceiveTimestamp, &true)?)
}

/// Makes the kernel retransmit after 50 ms instead of 200, and without a back-off while few packets are in flight.
/// Every commit waits for a lost vote if f replicas are down. Linux ignores the first before 6.15.
pub(super) fn shorten_retransmission_timeouts(stream: &TcpStream) {
    use nix::libc::{IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, c_int, socklen_t};
    const TCP_RTO_MIN_US: c_int = 45;
    // The receiver may delay an acknowledgement by 40 ms.
    let options: [(c_int, c_int); 2] = [(TCP_RTO_MIN_US, 50_000), (TCP_THIN_LINEAR_TIMEOUTS, 1)];
    for (name, value) in options {
        let (pointer, size) = ((&raw const value).cast(), size_of::<c_int>() as socklen_t);
        // SAFETY: the descriptor is open, and the kernel reads one `c_int`.
        unsafe { nix::libc::setsockopt(stream.as_raw_fd(), IPPROTO_TCP, name, pointer, size) };
    }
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

/// Undoes `SO_RCVBUF` on a socket whose buffer had `size` bytes, as far as the kernel allows.
pub(super) fn restore_receive_buffer(stream: &TcpStream, size: usize) {
    use nix::libc::{
        IPPROTO_TCP, SO_RCVBUF, SO_RCVLOWAT, SOL_SOCKET, TCP_WINDOW_CLAMP, c_int, setsockopt,
        socklen_t,
    };
    /// From `asm-generic/socket.h`, since Linux 5.14.
    const SO_BUF_LOCK: c_int = 72;
    let set_option = |level, name, value: usize| {
        let value = c_int::try_from(value).unwrap_or(c_int::MAX);
        let value_size = size_of::<c_int>() as socklen_t;
        // SAFETY: the descriptor is open, and the kernel reads one `c_int`.
        let result = unsafe {
            setsockopt(
                stream.as_raw_fd(),
                level,
                name,
                (&raw const value).cast(),
                value_size,
            )
        };
        result == 0
    };
    // The kernel doubles this value, after it has limited it to `net.core.rmem_max`.
    set_option(SOL_SOCKET, SO_RCVBUF, size / 2);
    if set_option(SOL_SOCKET, SO_BUF_LOCK, 0) {
        // Automatic tuning grows the buffer only for a new peak rate. A low-water mark grows it at once.
        set_option(SOL_SOCKET, SO_RCVLOWAT, size / 2);
        set_option(SOL_SOCKET, SO_RCVLOWAT, 1);
    } else {
        set_option(SOL_SOCKET, SO_RCVBUF, usize::MAX);
    }
    set_option(IPPROTO_TCP, TCP_WINDOW_CLAMP, usize::MAX);
}

/// Returns the bytes that were written to `stream` and that the remote end has not acknowledged, or 0 if
/// the kernel does not say.
pub(super) fn count_unacknowledged_bytes(stream: &TcpStream) -> usize {
    let mut byte_count: nix::libc::c_int = 0;
    // SAFETY: the descriptor is open, and this request writes one `c_int`.
    unsafe { nix::libc::ioctl(stream.as_raw_fd(), nix::libc::TIOCOUTQ, &raw mut byte_count) };
    byte_count.try_into().unwrap_or(0)
}

/// Returns the kernel's statistics of `stream`. Those that it does not have are 0.
fn read_tcp_info(stream: &TcpStream) -> nix::libc::tcp_info {
    use nix::libc::{IPPROTO_TCP, TCP_INFO, getsockopt, socklen_t, tcp_info};
    let mut size = size_of::<tcp_info>() as socklen_t;
    // SAFETY: `tcp_info` has only integers, the descriptor is open, and the kernel writes at most `size` bytes.
    unsafe {
        let mut info: tcp_info = std::mem::zeroed();
        getsockopt(
            stream.as_raw_fd(),
            IPPROTO_TCP,
            TCP_INFO,
            (&raw mut info).cast(),
            &raw mut size,
        );
        info
    }
}

/// Returns how many packets have arrived after a gap, or 0 before Linux 5.4.
pub(super) fn count_out_of_order_packets(stream: &TcpStream) -> u32 {
    read_tcp_info(stream).tcpi_rcv_ooopack
}

/// Returns by how much a round trip may now exceed the lowest one, or zero if the kernel does not say.
pub(super) fn measure_queueing_delay(stream: &TcpStream) -> Duration {
    let info = read_tcp_info(stream);
    let [round_trip, deviation, min_round_trip] = [
        info.tcpi_rtt,
        info.tcpi_rttvar,
        info.tcpi_min_rtt.min(info.tcpi_rtt),
    ]
    .map(|time_us| Duration::from_micros(time_us.into()));
    round_trip + 4 * deviation - min_round_trip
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shorten_the_retransmission_timeouts() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        shorten_retransmission_timeouts(&stream);
        let socket = socket2::SockRef::from(&stream);
        assert!(socket.tcp_thin_linear_timeouts().unwrap());
    }

    #[test]
    fn restore_a_limited_receive_buffer() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let stream = TcpStream::from_std(stream);
        let socket = socket2::SockRef::from(&stream);
        let expected_size = socket.recv_buffer_size().unwrap();
        socket.set_recv_buffer_size(8 << 10).unwrap();
        restore_receive_buffer(&stream, expected_size);
        assert!(socket.recv_buffer_size().unwrap() >= expected_size);
    }
}
