//! Blocking questions and answers, for commands that have no event loop of their own.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use crate::{
    Cancellation, CloseReason, ConnectionId, Connections, DialOptions, Dialer, EventLoop, Handler,
    LoopHandle, Peer, ThreadGuard, TransportError,
};

/// The one-way trips of TCP, TLS and the hello. An injected delay does not apply to a handshake, which
/// is most of a query's time, so a query dials that much later.
const HANDSHAKE_TRIP_COUNT: u32 = 6;

/// Why a listener gave no answer.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    /// No address of the host accepted a connection, or the connection closed.
    #[error(transparent)]
    Closed(CloseReason),
    /// The time limit passed.
    #[error("no answer within timeout={0:?}")]
    Timeout(Duration),
}

type Answer = Result<Vec<u8>, QueryError>;

/// Sends `question` to all `targets` in parallel and returns the first frame from each, in the
/// order of `targets`. It tries each address of a target once, and blocks for at most `timeout`.
pub fn query_each(
    targets: Vec<DialOptions>,
    question: &[u8],
    timeout: Duration,
) -> Result<Vec<Answer>, TransportError> {
    query_each_filtered(targets, question, timeout, |_| true)
}

/// Like [`query_each`], but `cancellation` ends the timeout early.
pub fn query_each_cancellable(
    targets: Vec<DialOptions>,
    question: &[u8],
    timeout: Duration,
    cancellation: &Cancellation,
) -> Result<Vec<Answer>, TransportError> {
    collect_answers(targets, question, timeout, |_| true, cancellation)
}

/// Like [`query_each`], but skips the frames for which `is_answer` is false.
pub fn query_each_filtered(
    targets: Vec<DialOptions>,
    question: &[u8],
    timeout: Duration,
    is_answer: fn(&[u8]) -> bool,
) -> Result<Vec<Answer>, TransportError> {
    collect_answers(
        targets,
        question,
        timeout,
        is_answer,
        &Cancellation::default(),
    )
}

fn collect_answers(
    targets: Vec<DialOptions>,
    question: &[u8],
    timeout: Duration,
    is_answer: fn(&[u8]) -> bool,
    cancellation: &Cancellation,
) -> Result<Vec<Answer>, TransportError> {
    let (deadline, target_count) = (Instant::now() + timeout, targets.len());
    let query_loop = QueryLoop::start_loop(targets, is_answer)?;
    let mut answers = BTreeMap::new();
    let sender = query_loop.answer_sender.clone();
    let report_timeouts = move || {
        (0..target_count as u64)
            .for_each(|index| _ = sender.send((index, Err(QueryError::Timeout(timeout)))))
    };
    cancellation.run_wait(Box::new(report_timeouts), || {
        query_loop.handle.send_command(question.to_vec());
        while answers.len() < target_count
            && let Ok((index, answer)) = query_loop
                .answers
                .recv_timeout(deadline.saturating_duration_since(Instant::now()))
        {
            answers.entry(index).or_insert(answer);
        }
    });
    let take_answer = |index| {
        answers
            .remove(&index)
            .unwrap_or(Err(QueryError::Timeout(timeout)))
    };
    Ok((0..target_count as u64).map(take_answer).collect())
}

/// One connection for a series of questions. It is never reopened, so an error is final.
pub struct QueryConnection(QueryLoop);

impl QueryConnection {
    /// Starts to connect. A failure is the answer to the first question.
    pub fn start_dial(target: DialOptions) -> Result<Self, TransportError> {
        QueryLoop::start_loop(vec![target], |_| true).map(Self)
    }

    /// Sends `question` and returns the next frame. It blocks for at most `timeout`.
    pub fn send_question(&self, question: Vec<u8>, timeout: Duration) -> Answer {
        self.0.handle.send_command(question);
        match self.0.answers.recv_timeout(timeout) {
            Ok((_, answer)) => answer,
            Err(_) => Err(QueryError::Timeout(timeout)),
        }
    }
}

/// An event loop that sends each question to all targets, and returns their answers by index.
struct QueryLoop {
    handle: LoopHandle<Vec<u8>>,
    answers: mpsc::Receiver<(u64, Answer)>,
    answer_sender: mpsc::Sender<(u64, Answer)>,
    _thread: ThreadGuard,
}

impl QueryLoop {
    fn start_loop(
        targets: Vec<DialOptions>,
        is_answer: fn(&[u8]) -> bool,
    ) -> Result<Self, TransportError> {
        let (answer_sender, answers) = mpsc::channel();
        let event_loop = EventLoop::new(&Dialer::start_threads(1)?)?;
        let handler = QueryHandler {
            targets: Vec::from_iter(
                targets
                    .into_iter()
                    .zip(0..)
                    .map(|(options, tag)| DialOptions { tag, ..options }),
            ),
            first_asked_at: None,
            is_answer_due: BTreeMap::new(),
            question: Vec::new(),
            is_answer,
            answer_sender: answer_sender.clone(),
        };
        Ok(Self {
            handle: event_loop.get_handle(),
            answers,
            answer_sender,
            _thread: event_loop.spawn_thread("query", handler)?,
        })
    }
}

struct QueryHandler {
    /// Not yet dialled.
    targets: Vec<DialOptions>,
    first_asked_at: Option<Instant>,
    /// Has an entry for each open connection.
    is_answer_due: BTreeMap<ConnectionId, bool>,
    question: Vec<u8>,
    is_answer: fn(&[u8]) -> bool,
    answer_sender: mpsc::Sender<(u64, Answer)>,
}

impl QueryHandler {
    fn report_answer(&self, id: ConnectionId, answer: Answer) {
        // The send fails only while the loop is being stopped.
        let _ = self.answer_sender.send((id.get_tag(), answer));
    }
}

impl Handler for QueryHandler {
    type Command = Vec<u8>;

    fn handle_command(&mut self, connections: &mut Connections, question: Vec<u8>) {
        self.first_asked_at.get_or_insert_with(Instant::now);
        for (&id, is_answer_due) in &mut self.is_answer_due {
            *is_answer_due = true;
            connections.send_frame(id, &question);
        }
        self.question = question;
    }

    fn finish_iteration(&mut self, connections: &mut Connections) -> Option<Instant> {
        let (asked_at, now) = (self.first_asked_at?, Instant::now());
        let get_dial_time = |options: &DialOptions| {
            asked_at + HANDSHAKE_TRIP_COUNT * options.hello.get_injected_delay()
        };
        for options in self
            .targets
            .extract_if(.., |options| get_dial_time(options) <= now)
        {
            connections.dial_destination(options);
        }
        self.targets.iter().map(get_dial_time).min()
    }

    fn handle_connected(&mut self, connections: &mut Connections, id: ConnectionId, _: &Peer) {
        self.is_answer_due.insert(id, true);
        connections.send_frame(id, &self.question);
    }

    fn handle_frame(&mut self, _: &mut Connections, id: ConnectionId, frame: &[u8]) {
        // Unsolicited frames are dropped, so a faulty listener cannot fill the channel.
        if (self.is_answer)(frame) && self.is_answer_due.get_mut(&id).is_some_and(std::mem::take) {
            self.report_answer(id, Ok(frame.to_vec()));
        }
    }

    fn handle_disconnected(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        reason: &CloseReason,
    ) {
        connections.remove_connection(id);
        self.is_answer_due.remove(&id);
        self.report_answer(id, Err(QueryError::Closed(reason.clone())));
    }

    fn handle_dial_failed(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        reason: &CloseReason,
    ) {
        self.handle_disconnected(connections, id, reason);
    }
}
