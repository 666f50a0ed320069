use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use crate::support::{BANK, Event, Node, Server, TIMEOUT};

/// Forwards one connection to `target`, starting `delay` after it was accepted.
fn start_proxy(target: SocketAddr, delay: Duration) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        let client = listener.accept().unwrap().0;
        thread::sleep(delay);
        let server = TcpStream::connect(target).unwrap();
        thread::scope(|scope| {
            for (mut source, mut sink) in [(&client, &server), (&server, &client)] {
                scope.spawn(move || {
                    let _ = io::copy(&mut source, &mut sink);
                    let _ = sink.shutdown(Shutdown::Both);
                });
            }
        });
    });
    address
}

/// At 128 kbit/s, the first flights of three sessions' 21 handshakes are queued for longer than `DIAL_STEP_TIMEOUT`.
#[test]
fn connect_a_bank_whose_handshake_is_queued_for_1400_ms() {
    let (server, client) = (Server::start_listener(), Node::start_loop());
    let mut options = server.build_dial_options(BANK);
    let delay = Duration::from_millis(1_400);
    options.address = start_proxy(server.listener.get_local_address(), delay).to_string();
    client.dial_destination(options);
    let event = client.events.recv_timeout(TIMEOUT).unwrap();
    assert!(matches!(event, Event::Connected(..)), "event={event:?}");
}
