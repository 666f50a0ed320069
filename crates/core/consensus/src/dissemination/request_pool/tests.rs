use heronfield_protocol::authenticator::{SessionCredential, SessionKey};
use heronfield_protocol::request::{MAX_REQUEST_BYTES, REQUEST_OVERHEAD_BYTES};
use heronfield_protocol::{ClusterId, RequestHeader, Route, SessionId, SigningKey};

use super::*;
use crate::dissemination::inventory::Relay;
use crate::dissemination::lane_window::LaneWindow;

const VIEW: View = View(1);
const PEER: Source = Source::Peer(ReplicaIndex(2));

fn build_rules() -> BatchRules<'static> {
    BatchRules {
        is_valid: &|_| true,
        plan_relay: &|_, _| Some(Relay::default()),
        credit: Credit {
            can_serve_lanes: true,
            can_serve_banks: true,
            ..Credit::default()
        },
    }
}

pub(crate) fn build_request(bank_id: u32, nonce: u64, operation_count: u16) -> VerifiedRequest {
    let payload_bytes = 64 * usize::from(operation_count);
    build_sized_request(bank_id, nonce, operation_count, payload_bytes)
}

fn build_sized_request(
    bank_id: u32,
    nonce: u64,
    operation_count: u16,
    payload_bytes: usize,
) -> VerifiedRequest {
    let key = SigningKey::from_seed([1; 32]);
    let header = RequestHeader {
        bank_id: BankId(bank_id),
        public_key: key.get_public_key(),
        session_id: SessionId(0),
        route: Route::BROADCAST,
        nonce,
        expires_at: Timestamp(100),
        operation_count,
    };
    let payload = vec![0; payload_bytes];
    let request = Request::build_signed(header, &payload, ClusterId::default(), &key).unwrap();
    VerifiedRequest::verify_batch(vec![request], ClusterId::default())
        .0
        .remove(0)
}

fn insert_from_bank(pool: &mut RequestPool, request: &VerifiedRequest) -> bool {
    let source = pool.identify_sender(request);
    pool.insert_request(source, request.clone(), Duration::ZERO)
        .is_ok()
}

fn take_bank_ids(pool: &mut RequestPool, view: View) -> Vec<u32> {
    let batch = pool.take_batch(view, build_rules());
    batch
        .requests
        .iter()
        .map(|request| request.get_header().bank_id.0)
        .collect()
}

#[test]
fn serve_lanes_first_and_banks_in_turn() {
    let mut pool = RequestPool::new(64 << 20);
    for nonce in 0..20 {
        assert!(insert_from_bank(&mut pool, &build_request(1, nonce, 2000)));
    }
    assert!(insert_from_bank(&mut pool, &build_request(2, 0, 1)));
    pool.insert_request(PEER, build_request(3, 0, 1), Duration::ZERO)
        .unwrap();
    assert_eq!(take_bank_ids(&mut pool, VIEW), [3, 2, 1, 1, 1, 1]);
}

#[test]
fn leave_banks_half_of_every_block() {
    let mut pool = RequestPool::new(64 << 20);
    let payload_bytes = MAX_REQUEST_BYTES - REQUEST_OVERHEAD_BYTES;
    let build_largest = |bank_id, nonce| build_sized_request(bank_id, nonce, 1, payload_bytes);
    pool.insert_request(PEER, build_request(3, 0, 1), Duration::ZERO)
        .unwrap();
    for nonce in 0..30 {
        insert_from_bank(&mut pool, &build_largest(1, nonce));
        pool.insert_request(PEER, build_largest(2, nonce), Duration::ZERO)
            .unwrap();
    }
    assert_eq!(take_bank_ids(&mut pool, VIEW), [3, 2, 1, 1]);
    for _ in 0..5 {
        assert_eq!(take_bank_ids(&mut pool, VIEW), [2, 2, 1, 1]);
    }
}

#[test]
fn leave_banks_half_of_the_relay_credit_and_exempt_bodies_that_followers_have() {
    let mut pool = RequestPool::new(1 << 20);
    for nonce in 0..10 {
        insert_from_bank(&mut pool, &build_request(1, nonce, 1));
        pool.insert_request(PEER, build_request(2, nonce, 100), Duration::ZERO)
            .unwrap();
    }
    insert_from_bank(&mut pool, &build_request(3, 0, 1));
    let rules = BatchRules {
        plan_relay: &|request, _| {
            let is_required = request.get_header().bank_id != BankId(3);
            Some(Relay {
                copy_count: is_required.into(),
                is_required,
                ..Relay::default()
            })
        },
        credit: Credit {
            relay_bytes: 4 * build_request(1, 0, 1).as_bytes().len(),
            ..build_rules().credit
        },
        ..build_rules()
    };
    let requests = pool.take_batch(VIEW, rules).requests;
    let bank_ids = requests
        .iter()
        .map(|request| request.get_header().bank_id.0);
    assert_eq!(Vec::from_iter(bank_ids), [2, 1, 3, 1]);
}

#[test]
fn end_turn_of_bank_whose_short_requests_declare_many_operations() {
    let mut pool = RequestPool::new(1 << 20);
    for nonce in 0..20 {
        insert_from_bank(&mut pool, &build_sized_request(1, nonce, 4096, 0));
    }
    insert_from_bank(&mut pool, &build_request(2, 0, 1));
    assert_eq!(take_bank_ids(&mut pool, VIEW), [2, 1]);
}

#[test]
fn give_banks_equal_weight_whatever_the_size_of_their_requests() {
    let mut pool = RequestPool::new(64 << 20);
    for nonce in 0..100 {
        insert_from_bank(&mut pool, &build_sized_request(1, nonce, 4096, 0));
        insert_from_bank(&mut pool, &build_request(2, nonce, 256));
    }
    let bank_ids = Vec::from_iter((0..4).flat_map(|_| take_bank_ids(&mut pool, VIEW)));
    let count_requests = |bank_id| bank_ids.iter().filter(|&&other| other == bank_id).count();
    assert_eq!((count_requests(1), count_requests(2)), (4, 64));
}

#[test]
fn admit_small_bank_while_another_fills_pool() {
    let mut pool = RequestPool::new(1 << 20);
    let admitted =
        (0..10).filter(|&nonce| insert_from_bank(&mut pool, &build_request(1, nonce, 4096)));
    assert_eq!(admitted.count(), 4);
    assert!(insert_from_bank(&mut pool, &build_request(2, 0, 10)));
}

#[test]
fn propose_once_per_view_until_committed() {
    let mut pool = RequestPool::new(1 << 20);
    let request = build_request(1, 0, 1);
    insert_from_bank(&mut pool, &request);
    insert_from_bank(&mut pool, &request);
    assert!(pool.promote_request(ReplicaIndex(2), &request.get_digest(), Duration::ZERO));
    assert_eq!(take_bank_ids(&mut pool, VIEW), [1]);
    assert_eq!(take_bank_ids(&mut pool, VIEW), [0; 0]);
    pool.reschedule_all();
    assert_eq!(take_bank_ids(&mut pool, View(2)), [1]);
    pool.remove_request(&request.get_digest());
    pool.reschedule_all();
    assert_eq!(take_bank_ids(&mut pool, View(3)), [0; 0]);
    assert_eq!(pool.get_memory_bytes(), 0);
}

#[test]
fn announce_banks_in_turn_however_little_of_the_window_is_free() {
    let mut pool = RequestPool::new(1 << 20);
    for (nonce, bank_id) in (0..).zip([1; 40].into_iter().chain([2, 3])) {
        insert_from_bank(&mut pool, &build_request(bank_id, nonce, 1));
    }
    let requests = (0..19)
        .flat_map(|_| pool.take_overdue(&|_, _| true, &mut LaneWindow::with_size(1), &|_| true));
    let bank_ids = requests.map(|request| request.get_header().bank_id.0);
    assert!(bank_ids.eq([1, 2, 3].into_iter().chain([1; 16])));
}

#[test]
fn announce_a_small_bank_ahead_of_many_banks_with_large_requests() {
    let mut pool = RequestPool::new(64 << 20);
    for bank_id in 2..102 {
        insert_from_bank(&mut pool, &build_sized_request(bank_id, 0, 4096, 0));
    }
    for nonce in 0..100 {
        insert_from_bank(&mut pool, &build_request(1, nonce, 1));
        let requests =
            pool.take_overdue(&|_, _| true, &mut LaneWindow::with_size(2 << 10), &|_| true);
        let bank_ids = requests
            .iter()
            .map(|request| request.get_header().bank_id.0);
        assert_eq!(Vec::from_iter(bank_ids), [1, 2 + nonce as u32]);
    }
}

#[test]
fn report_each_waiting_request_once_per_view() {
    let mut pool = RequestPool::new(1 << 20);
    let [proposed, waiting] = [0, 1].map(|nonce| build_request(1, nonce, 1));
    insert_from_bank(&mut pool, &proposed);
    insert_from_bank(&mut pool, &waiting);
    pool.claim_request(&proposed.get_digest(), VIEW);
    let short_ids = [proposed, waiting].map(|request| get_short_id(&request.get_digest()));
    assert_eq!(pool.take_report(VIEW), short_ids[1..]);
    assert_eq!(pool.take_report(VIEW), [0; 0]);
    pool.reschedule_all();
    assert_eq!(pool.take_report(View(2)), short_ids);
}

#[test]
fn divide_the_memory_equally_among_flooding_banks() {
    let mut pool = RequestPool::new(1 << 20);
    let mut admitted_counts = [0; 13];
    for nonce in 0..20 {
        for (bank_id, count) in (0..).zip(&mut admitted_counts) {
            *count += usize::from(insert_from_bank(
                &mut pool,
                &build_request(bank_id, nonce, 500),
            ));
        }
    }
    assert_eq!(admitted_counts, [8; 13]);
}

#[test]
fn keep_an_announced_request_when_the_copy_from_another_peer_becomes_stale() {
    let (mut pool, request) = (RequestPool::new(1 << 20), build_request(1, 0, 1));
    let digest = request.get_digest();
    pool.insert_request(PEER, request, Duration::ZERO).unwrap();
    assert!(pool.promote_request(ReplicaIndex(3), &digest, PEER_REQUEST_LIFETIME));
    pool.drop_stale(Timestamp(0), 2 * PEER_REQUEST_LIFETIME);
    assert!(pool.has_request(&digest));
    pool.drop_stale(Timestamp(0), 3 * PEER_REQUEST_LIFETIME);
    assert_eq!(pool.get_memory_bytes(), 0);
}

#[test]
fn announce_bank_request_that_leader_sent_first() {
    let mut pool = RequestPool::new(1 << 20);
    let (request, unsolicited) = (build_request(1, 0, 1), build_request(2, 0, 1));
    pool.insert_request(PEER, request.clone(), Duration::ZERO)
        .unwrap();
    pool.insert_request(PEER, unsolicited, Duration::ZERO)
        .unwrap();
    insert_from_bank(&mut pool, &request);
    let later = 2 * PEER_REQUEST_LIFETIME;
    pool.drop_stale(Timestamp(0), later);
    assert_eq!(pool.get_memory_bytes(), request.get_memory_bytes());
    assert_eq!(
        pool.take_overdue(
            &|_, at| at < later,
            &mut LaneWindow::with_size(usize::MAX),
            &|_| true
        ),
        [request.into_request()]
    );
    assert_eq!(
        pool.take_overdue(
            &|_, at| at < later,
            &mut LaneWindow::with_size(usize::MAX),
            &|_| true
        ),
        []
    );
    pool.drop_stale(Timestamp(100), later);
    assert_eq!(pool.get_memory_bytes(), 0);
}

#[test]
fn propose_authenticated_request_only_after_signature_is_verified() {
    let (key, session_key) = (SigningKey::from_seed([1; 32]), SessionKey([2; 32]));
    let header = RequestHeader {
        route: Route::build_direct([], 1),
        ..*build_request(1, 0, 1).get_header()
    };
    let sign = |key| {
        Request::sign_and_authenticate(header, &[], ClusterId::default(), key, &[session_key])
            .unwrap()
    };
    let other_key = SigningKey::from_seed([3; 32]);
    let (valid, badly_signed) = (sign(&key), sign(&other_key));
    let credential = SessionCredential {
        bank_id: header.bank_id,
        session_id: header.session_id,
        public_key: header.public_key,
        session_key,
    };
    let authenticated =
        AuthenticatedRequest::verify_authenticator(&badly_signed, &credential, ReplicaIndex(0))
            .unwrap();
    let mut pool = RequestPool::new(1 << 20);
    pool.insert_authenticated(ReplicaIndex(2), authenticated, Duration::ZERO);
    assert_eq!(
        pool.claim_request(&valid.get_digest(), View(0)),
        Some(badly_signed)
    );
    assert!(!pool.promote_request(ReplicaIndex(3), &valid.get_digest(), Duration::ZERO));
    assert_eq!(pool.take_batch(VIEW, build_rules()).requests, []);
    insert_from_bank(
        &mut pool,
        &VerifiedRequest::verify_batch(vec![valid.clone()], ClusterId::default()).0[0],
    );
    assert_eq!(pool.take_batch(VIEW, build_rules()).requests, [valid]);
}

#[test]
fn free_the_window_of_a_bank_although_a_peer_replays_its_committed_request() {
    let mut pool = RequestPool::new(64 << 20);
    let requests = [0, 1].map(|nonce| build_request(1, nonce, 1));
    for request in &requests {
        insert_from_bank(&mut pool, request);
    }
    pool.remove_request(&requests[1].get_digest());
    pool.insert_request(PEER, requests[1].clone(), Duration::ZERO)
        .unwrap();
    pool.remove_request(&requests[0].get_digest());
    for nonce in 2..100 {
        let request = build_sized_request(1, nonce, 1, BANK_WINDOW_BYTES / 64);
        assert!(insert_from_bank(&mut pool, &request), "nonce={nonce}");
        pool.remove_request(&request.get_digest());
        pool.drop_stale(Timestamp(0), Duration::ZERO);
    }
}

#[test]
fn accept_the_request_of_an_operator_whose_peer_has_filled_its_queue() {
    let [flooding_key, honest_key] = [1, 2].map(|byte| SigningKey::from_seed([byte; 32]));
    let operator_keys = vec![flooding_key.get_public_key(), honest_key.get_public_key()];
    let mut pool = RequestPool::new(1 << 20).with_operator_keys(operator_keys);
    let mut nonce = 0;
    while insert_from_bank(&mut pool, &build_request(0, nonce, 1)) {
        nonce += 1;
    }
    let header = RequestHeader {
        public_key: honest_key.get_public_key(),
        ..*build_request(0, 0, 1).get_header()
    };
    let request = Request::build_signed(header, &[0; 64], ClusterId::default(), &honest_key);
    let (requests, _) = VerifiedRequest::verify_batch(vec![request.unwrap()], ClusterId::default());
    assert!(insert_from_bank(&mut pool, &requests[0]));
}
