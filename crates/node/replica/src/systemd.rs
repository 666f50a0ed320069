//! The notification protocol of sd_notify(3).

use std::ffi::OsStr;
use std::io;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

/// A supervisor that does not read its socket must not keep the replica from handling signals.
const SEND_TIMEOUT: Duration = Duration::from_secs(1);

/// Sends `assignment`, such as `READY=1`. Does nothing unless a supervisor has set `NOTIFY_SOCKET`.
pub(crate) fn notify_systemd(assignment: &str) {
    if let Some(socket_name) = std::env::var_os("NOTIFY_SOCKET")
        && let Err(error) = send_assignment(&socket_name, assignment)
    {
        tracing::warn!(%error, ?socket_name, "cannot notify systemd");
    }
}

fn send_assignment(socket_name: &OsStr, assignment: &str) -> io::Result<usize> {
    let address = match socket_name.as_encoded_bytes() {
        #[cfg(target_os = "linux")]
        [b'@', name @ ..] => {
            <SocketAddr as std::os::linux::net::SocketAddrExt>::from_abstract_name(name)
        }
        _ => SocketAddr::from_pathname(socket_name),
    }?;
    let socket = UnixDatagram::unbound()?;
    socket.set_write_timeout(Some(SEND_TIMEOUT))?;
    socket.send_to_addr(format!("{assignment}\n").as_bytes(), &address)
}
