//! Compares epoll with io_uring on a replica's traffic with banks: 1,800 TLS connections, Poisson
//! arrivals of small requests, and one fan-out of replies per block. See `journal/io-uring.md`.
//!
//! `cargo test --release -p heronfield-transport compare_io_methods -- --ignored --nocapture`

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use io_uring::{IoUring, cqueue, opcode, types};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, clock_gettime,
    timerfd_create, timerfd_settime,
};

use crate::{Identity, raise_file_limit};

const CONNECTION_COUNT: usize = 1800;
const CLIENT_THREAD_COUNT: usize = 2;
const REQUEST_SIZE: usize = 320;
const REPLY_SIZE: usize = 72;
const BLOCK_INTERVAL: Duration = Duration::from_micros(1700);
const RUN_DURATION: Duration = Duration::from_secs(2);
const BUFFER_SIZE: usize = 2048;
const BUFFER_COUNT: u16 = 4096;
const TIMER_TOKEN: usize = CONNECTION_COUNT;
const SEND_TAG: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Method {
    /// `epoll_wait`, and one `recv` or `send` per message.
    Epoll,
    /// The same, with the replies of a block in one `io_uring_enter`.
    BatchedSends,
    /// Multishot receives into a ring of buffers, batched sends, and deferred completion work.
    Ring,
}

struct Endpoint {
    stream: TcpStream,
    session: rustls::Connection,
    output: Vec<u8>,
}

impl Endpoint {
    fn complete_handshake(mut stream: TcpStream, mut session: rustls::Connection) -> Self {
        stream.set_nodelay(true).unwrap();
        while session.is_handshaking() || session.wants_write() {
            session.complete_io(&mut stream).unwrap();
        }
        stream.set_nonblocking(true).unwrap();
        let output = Vec::new();
        Self {
            stream,
            session,
            output,
        }
    }

    /// Calls `handle_message` with the send time in each message of `message_size` bytes.
    fn decrypt_records(
        &mut self,
        mut records: &[u8],
        message_size: usize,
        mut handle_message: impl FnMut(u64),
    ) {
        let mut message = [0; REQUEST_SIZE];
        while !records.is_empty() {
            self.session.read_tls(&mut records).unwrap();
            let state = self.session.process_new_packets().unwrap();
            for _ in 0..state.plaintext_bytes_to_read() / message_size {
                let mut reader = self.session.reader();
                reader.read_exact(&mut message[..message_size]).unwrap();
                handle_message(u64::from_le_bytes(message[..8].try_into().unwrap()));
            }
        }
    }

    fn read_messages(&mut self, buffer: &mut [u8], size: usize, handle_message: impl FnMut(u64)) {
        if let Ok(read_size) = self.stream.read(buffer) {
            self.decrypt_records(&buffer[..read_size], size, handle_message);
        }
    }

    fn encrypt_message(&mut self, sent_at_us: u64, message_size: usize) {
        let mut message = [0; REQUEST_SIZE];
        message[..8].copy_from_slice(&sent_at_us.to_le_bytes());
        let mut writer = self.session.writer();
        writer.write_all(&message[..message_size]).unwrap();
        self.session.write_tls(&mut self.output).unwrap();
    }

    fn send_output(&mut self) {
        self.stream.write_all(&self.output).unwrap();
        self.output.clear();
    }
}

fn connect_endpoints() -> (Vec<Endpoint>, Vec<Endpoint>) {
    let identity = Identity::from_seed(&[1; 32]).unwrap();
    let server_config = Arc::new(identity.build_server_config().unwrap());
    let client_config = identity.build_client_config(identity.get_public_key());
    let client_config = Arc::new(client_config.unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let clients = thread::spawn(move || {
        Vec::from_iter((0..CONNECTION_COUNT).map(|_| {
            let name = "replica".try_into().unwrap();
            let session = rustls::ClientConnection::new(client_config.clone(), name).unwrap();
            Endpoint::complete_handshake(TcpStream::connect(address).unwrap(), session.into())
        }))
    });
    let servers = Vec::from_iter((0..CONNECTION_COUNT).map(|_| {
        let session = rustls::ServerConnection::new(server_config.clone()).unwrap();
        Endpoint::complete_handshake(listener.accept().unwrap().0, session.into())
    }));
    (servers, clients.join().unwrap())
}

fn register_descriptor(poll: &Poll, descriptor: &impl AsRawFd, token: usize) {
    let source = &mut SourceFd(&descriptor.as_raw_fd());
    let result = poll
        .registry()
        .register(source, Token(token), Interest::READABLE);
    result.unwrap();
}

fn create_poll(endpoints: &[Endpoint]) -> Poll {
    let poll = Poll::new().unwrap();
    for (index, endpoint) in endpoints.iter().enumerate() {
        register_descriptor(&poll, &endpoint.stream, index);
    }
    poll
}

/// Sends `rate` requests per second and returns their latencies in microseconds. It busy-polls, so
/// the server's sends wake no thread, as with a remote client.
fn run_client(endpoints: &mut [Endpoint], rate: f64, mut seed: u64, start: Instant) -> Vec<u64> {
    let (mut poll, mut events) = (create_poll(endpoints), Events::with_capacity(1024));
    let (mut buffer, mut latencies, mut due_us) = (vec![0; 1 << 16], Vec::new(), 0.0);
    let read_clock_us = || start.elapsed().as_micros() as u64;
    while start.elapsed() < RUN_DURATION + 10 * BLOCK_INTERVAL {
        while due_us <= start.elapsed().min(RUN_DURATION).as_micros() as f64 {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1);
            let endpoint = &mut endpoints[(seed >> 16) as u16 as usize % endpoints.len()];
            endpoint.encrypt_message(read_clock_us(), REQUEST_SIZE);
            endpoint.send_output();
            due_us -= (((seed >> 32) + 1) as f64 / 2f64.powi(32)).ln() * 1e6 / rate;
        }
        poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        for event in &events {
            endpoints[event.token().0].read_messages(&mut buffer, REPLY_SIZE, |sent_at_us| {
                latencies.push(read_clock_us() - sent_at_us)
            });
        }
    }
    latencies
}

/// The receive buffers of [`Method::Ring`] and the ring through which the kernel takes them.
#[repr(C, align(4096))]
struct BufferRing {
    /// The address; then the length, the buffer's id and, in the first entry, the ring's tail.
    entries: [[u64; 2]; BUFFER_COUNT as usize],
    buffers: Vec<u8>,
    tail: u16,
}

impl BufferRing {
    fn get_buffer(&self, id: u16) -> &[u8] {
        &self.buffers[usize::from(id) * BUFFER_SIZE..][..BUFFER_SIZE]
    }

    /// The kernel reads the ring only within this thread's `io_uring_enter`.
    fn provide_buffer(&mut self, id: u16) {
        self.entries[usize::from(self.tail % BUFFER_COUNT)] = [
            self.get_buffer(id).as_ptr() as u64,
            BUFFER_SIZE as u64 | u64::from(id) << 32,
        ];
        self.tail = self.tail.wrapping_add(1);
        self.entries[0][1] = self.entries[0][1] << 16 >> 16 | u64::from(self.tail) << 48;
    }
}

fn send_replies(
    endpoints: &mut [Endpoint],
    pending: &mut Vec<(usize, u64)>,
    ring: Option<&mut IoUring>,
) {
    let mut indexes = Vec::new();
    for (index, sent_at_us) in pending.drain(..) {
        indexes.extend(endpoints[index].output.is_empty().then_some(index));
        endpoints[index].encrypt_message(sent_at_us, REPLY_SIZE);
    }
    let Some(ring) = ring else {
        return (indexes.into_iter()).for_each(|index| endpoints[index].send_output());
    };
    for &index in &indexes {
        let output = &endpoints[index].output;
        let file = types::Fixed(index as u32);
        let entry = opcode::Send::new(file, output.as_ptr(), output.len() as u32)
            .flags(nix::libc::MSG_DONTWAIT)
            .build()
            .flags(io_uring::squeue::Flags::SKIP_SUCCESS)
            .user_data(SEND_TAG);
        // SAFETY: a send with MSG_DONTWAIT completes within `submit`, which `output` outlives.
        unsafe { ring.submission().push(&entry).unwrap() };
    }
    ring.submit().unwrap();
    (indexes.into_iter()).for_each(|index| endpoints[index].output.clear());
}

/// Returns the thread's CPU time and the time that it spent in fan-outs.
fn run_server(endpoints: &mut [Endpoint], method: Method, start: Instant) -> (Duration, Duration) {
    let mut buffer_ring = Box::new(BufferRing {
        entries: [[0; 2]; BUFFER_COUNT as usize],
        buffers: vec![1; BUFFER_SIZE * usize::from(BUFFER_COUNT)],
        tail: 0,
    });
    let mut builder = IoUring::builder();
    let builder = builder.setup_single_issuer().setup_defer_taskrun();
    let mut ring: IoUring = builder.build(4096).unwrap();
    let files = Vec::from_iter(endpoints.iter().map(|endpoint| endpoint.stream.as_raw_fd()));
    ring.submitter().register_files(&files).unwrap();
    let mut poll = create_poll(if method == Method::Ring {
        &[]
    } else {
        endpoints
    });
    let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK).unwrap();
    register_descriptor(&poll, &timer, TIMER_TOKEN);
    if method == Method::Ring {
        (0..BUFFER_COUNT).for_each(|id| buffer_ring.provide_buffer(id));
        let address = buffer_ring.entries.as_ptr() as u64;
        // SAFETY: `buffer_ring` is page-aligned and is dropped after `ring`.
        unsafe {
            let submitter = ring.submitter();
            let result = submitter.register_buf_ring_with_flags(address, BUFFER_COUNT, 0, 0);
            result.unwrap();
            for index in 0..files.len() as u32 {
                let entry = opcode::RecvMulti::new(types::Fixed(index), 0).build();
                let result = ring.submission().push(&entry.user_data(index.into()));
                result.unwrap();
            }
        }
        ring.submit().unwrap();
    }
    let (mut events, mut buffer) = (Events::with_capacity(1024), vec![0; 1 << 16]);
    let (mut pending, mut fan_out_time) = (Vec::new(), Duration::ZERO);
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    thread::sleep(start - Instant::now());
    let start_cpu_time = read_cpu_time();
    while start.elapsed() < RUN_DURATION + 5 * BLOCK_INTERVAL {
        let block_at = Instant::now() + BLOCK_INTERVAL;
        if method != Method::Ring {
            let setting = Itimerspec {
                it_interval: Default::default(),
                it_value: BLOCK_INTERVAL.try_into().unwrap(),
            };
            timerfd_settime(&timer, TimerfdTimerFlags::empty(), &setting).unwrap();
        }
        while let Some(timeout) = block_at.checked_duration_since(Instant::now()) {
            if method != Method::Ring {
                crate::event_loop::poll_events(&mut poll, &mut events, None).unwrap();
                let indexes = events.iter().map(|event| event.token().0);
                for index in indexes.filter(|&index| index != TIMER_TOKEN) {
                    endpoints[index].read_messages(&mut buffer, REQUEST_SIZE, |sent_at_us| {
                        pending.push((index, sent_at_us))
                    });
                }
                continue;
            }
            let timeout = timeout.into();
            let arguments = types::SubmitArgs::new().timespec(&timeout);
            // The error is the timeout.
            let _ = ring.submitter().submit_with_args(1, &arguments);
            for entry in ring.completion() {
                assert!(cqueue::more(entry.flags()), "entry={entry:?}");
                let index = entry.user_data() as usize;
                let id = cqueue::buffer_select(entry.flags()).unwrap();
                let records = &buffer_ring.get_buffer(id)[..entry.result() as usize];
                endpoints[index].decrypt_records(records, REQUEST_SIZE, |sent_at_us| {
                    pending.push((index, sent_at_us))
                });
                buffer_ring.provide_buffer(id);
            }
        }
        let fan_out_start = Instant::now();
        let send_ring = (method != Method::Epoll).then_some(&mut ring);
        send_replies(endpoints, &mut pending, send_ring);
        fan_out_time += fan_out_start.elapsed();
    }
    (read_cpu_time() - start_cpu_time, fan_out_time)
}

#[test]
#[ignore = "a benchmark"]
fn compare_io_methods() {
    raise_file_limit(4 * CONNECTION_COUNT as u64).unwrap();
    for rate in [10_000.0, 60_000.0] {
        for method in [Method::Epoll, Method::BatchedSends, Method::Ring].repeat(3) {
            let (mut servers, mut clients) = connect_endpoints();
            let start = Instant::now() + Duration::from_millis(100);
            let ((cpu_time, fan_out_time), mut latencies) = thread::scope(|scope| {
                let chunks = clients.chunks_mut(CONNECTION_COUNT / CLIENT_THREAD_COUNT);
                let threads = Vec::from_iter(chunks.zip(1..).map(|(endpoints, seed)| {
                    scope.spawn(move || {
                        run_client(endpoints, rate / CLIENT_THREAD_COUNT as f64, seed, start)
                    })
                }));
                let times = run_server(&mut servers, method, start);
                let latencies = threads
                    .into_iter()
                    .flat_map(|client| client.join().unwrap());
                (times, Vec::from_iter(latencies))
            });
            latencies.sort_unstable();
            let reply_count = latencies.len();
            let divide_by_replies = |time: Duration| time.as_secs_f64() * 1e6 / reply_count as f64;
            println!(
                "rate={rate} {method:?} replies={reply_count} cpu_us={:.2} fan_out_us={:.2} p50_us={} p99_us={}",
                divide_by_replies(cpu_time),
                divide_by_replies(fan_out_time),
                latencies[reply_count / 2],
                latencies[reply_count * 99 / 100],
            );
        }
    }
}
