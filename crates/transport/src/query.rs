//! One blocking question and answer with each of several listeners.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use crate::{
    CloseReason, ConnectionId, Connections, DialOptions, Dialer, EventLoop, Handler, Peer,
    TransportError,
};

/// Why a listener gave no answer.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    /// The first connection attempt failed, or the connection closed.
    #[error(transparent)]
    Closed(CloseReason),
    /// The time limit passed.
    #[error("no answer within timeout={0:?}")]
    Timeout(Duration),
}

type Answer = Result<Vec<u8>, QueryError>;

/// Sends `question` to all `targets` in parallel and returns the first frame from each, in the
/// order of `targets`. It makes one connection attempt per target and blocks for at most `timeout`.
pub fn query_each(
    targets: Vec<DialOptions>,
    question: &[u8],
    timeout: Duration,
) -> Result<Vec<Answer>, TransportError> {
    let deadline = Instant::now() + timeout;
    let mut answers: Vec<_> = targets
        .iter()
        .map(|_| Err(QueryError::Timeout(timeout)))
        .collect();
    let (answer_sender, answer_receiver) = mpsc::channel();
    let event_loop = EventLoop::new(&Dialer::start(1)?)?;
    event_loop.get_handle().send_batch(
        targets
            .into_iter()
            .zip(0..)
            .map(|(options, tag)| DialOptions { tag, ..options }),
    );
    let _thread = event_loop.spawn(
        "query",
        QueryHandler {
            question: question.to_vec(),
            answer_sender,
        },
    )?;
    for _ in 0..answers.len() {
        match answer_receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            Ok((index, answer)) => answers[index] = answer,
            Err(_) => break,
        }
    }
    Ok(answers)
}

struct QueryHandler {
    question: Vec<u8>,
    answer_sender: mpsc::Sender<(usize, Answer)>,
}

impl QueryHandler {
    fn finish_query(&self, connections: &mut Connections, id: ConnectionId, answer: Answer) {
        connections.remove(id);
        // The receiver outlives the loop's thread.
        let _ = self.answer_sender.send((id.get_tag() as usize, answer));
    }
}

impl Handler for QueryHandler {
    type Command = DialOptions;

    fn handle_command(&mut self, connections: &mut Connections, options: DialOptions) {
        connections.dial(options);
    }

    fn handle_connected(&mut self, connections: &mut Connections, id: ConnectionId, _: &Peer) {
        connections.send(id, &self.question);
    }

    fn handle_frame(&mut self, connections: &mut Connections, id: ConnectionId, frame: &[u8]) {
        self.finish_query(connections, id, Ok(frame.to_vec()));
    }

    fn handle_disconnected(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        reason: &CloseReason,
    ) {
        self.finish_query(connections, id, Err(QueryError::Closed(reason.clone())));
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
