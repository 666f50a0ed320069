//! A client whose key is in a slow, failing or hung device.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use aws_lc_rs::signature::Ed25519KeyPair;
use futures_executor::block_on;
use heronfield_client::{
    Client, ClientError, ClientPool, Limits, NotSent, OutcomeUnknown, Pkcs11Settings, Signer,
    SigningDevice,
};
use heronfield_mock_cluster::{Behavior, MockCluster};
use heronfield_protocol::keys::Message;
use heronfield_protocol::{
    AccountId, ClusterId, Digest, Genesis, Operation, PublicKey, Signature, SigningKey,
};

const READ: Operation<'static> = Operation::GetAccount(AccountId(2));
const SEED: [u8; 32] = [7; 32];

#[derive(Clone, Default)]
struct MockDevice {
    is_failing: Arc<AtomicBool>,
    is_corrupting: Arc<AtomicBool>,
    /// A test that holds the lock makes the device hang.
    signature_count: Arc<Mutex<u32>>,
}

impl SigningDevice for MockDevice {
    fn get_public_key(&self) -> PublicKey {
        SigningKey::from_seed(SEED).get_public_key()
    }

    fn sign_bytes(&mut self, bytes: &[u8]) -> io::Result<Signature> {
        *self.signature_count.lock().unwrap() += 1;
        if self.is_failing.load(Ordering::Relaxed) {
            return Err(io::Error::other("device error"));
        }
        let key = Ed25519KeyPair::from_seed_unchecked(&SEED).unwrap();
        let mut signature: [u8; 64] = key.sign(bytes).as_ref().try_into().unwrap();
        signature[0] ^= u8::from(self.is_corrupting.load(Ordering::Relaxed));
        Ok(Signature(signature))
    }
}

/// Its calls can hang, and those of its replacement do not.
struct ReplaceableDevice(MockDevice);

impl SigningDevice for ReplaceableDevice {
    fn get_public_key(&self) -> PublicKey {
        self.0.get_public_key()
    }

    fn sign_bytes(&mut self, bytes: &[u8]) -> io::Result<Signature> {
        self.0.sign_bytes(bytes)
    }

    fn build_replacement(&self) -> Option<Box<dyn SigningDevice>> {
        Some(Box::new(Self(MockDevice::default())))
    }
}

fn sign_test_message(signer: &Signer) -> io::Result<Signature> {
    signer.sign_message(&Message::new(
        "test",
        ClusterId::default(),
        Digest::default(),
    ))
}

fn connect_client(cluster: &MockCluster, device: &MockDevice, min_interval: Duration) -> Client {
    let genesis = Genesis::read_file(&cluster.config.genesis_file).unwrap();
    let signer = Signer::from_device(device.clone(), min_interval).unwrap();
    let client = ClientPool::start_threads(genesis, 1)
        .unwrap()
        .connect_with_signer(&cluster.config, Limits::default(), signer)
        .unwrap();
    block_on(client.execute_operation(READ)).unwrap();
    client
}

#[test]
fn batch_calls_within_the_rate_of_the_device() {
    let (cluster, device) = (
        MockCluster::start_replicas([Behavior::Honest; 7]),
        MockDevice::default(),
    );
    let (min_interval, started_at) = (Duration::from_millis(50), Instant::now());
    let client = connect_client(&cluster, &device, min_interval);
    let (sender, receiver) = mpsc::channel();
    // One signature per call would take 25 s, which is beyond the timeout.
    for _ in 0..500 {
        let sender = sender.clone();
        client.submit_operations(&[READ], move |results| {
            drop(sender.send(results[0].clone()))
        });
        std::thread::sleep(Duration::from_millis(1));
    }
    for result in receiver.iter().take(500) {
        assert_eq!(result.unwrap().sequence, 2);
    }
    let signature_count = *device.signature_count.lock().unwrap();
    assert!(min_interval * (signature_count - 1) <= started_at.elapsed());
}

#[test]
fn name_a_failing_or_hung_device_and_continue_when_it_recovers() {
    let cluster = MockCluster::start_replicas([Behavior::Honest; 7]);
    let check_fault = |fault_index: usize| {
        let device = MockDevice::default();
        let client = connect_client(&cluster, &device, Duration::ZERO);
        let flag = [&device.is_failing, &device.is_corrupting]
            .get(fault_index)
            .copied();
        flag.inspect(|flag| flag.store(true, Ordering::Relaxed));
        let guard = flag.is_none().then(|| device.signature_count.lock());
        let error = block_on(client.execute_operation(READ)).unwrap_err();
        let expected = ClientError::from(OutcomeUnknown::Interrupted(NotSent::Signer));
        assert_eq!(error.mark_as_sent(), expected, "fault_index={fault_index}");
        flag.inspect(|flag| flag.store(false, Ordering::Relaxed));
        drop(guard);
        block_on(client.execute_operation(READ)).unwrap();
    };
    std::thread::scope(|scope| {
        for fault_index in 0..3 {
            scope.spawn(move || check_fault(fault_index));
        }
    });
}

#[test]
fn sign_a_batch_ahead_of_waiting_queries() {
    let cluster = MockCluster::start_replicas([Behavior::Honest; 7]);
    let client = connect_client(&cluster, &MockDevice::default(), Duration::from_millis(50));
    let is_finished = AtomicBool::new(false);
    let result = std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                while !is_finished.load(Ordering::Relaxed) {
                    _ = block_on(client.list_accounts(0));
                }
            });
        }
        let result = (0..5).try_for_each(|_| block_on(client.execute_operation(READ)).map(drop));
        is_finished.store(true, Ordering::Relaxed);
        result
    });
    assert_eq!(result, Ok(()));
}

#[test]
fn replace_a_device_whose_call_never_returns() {
    let device = MockDevice::default();
    let signer = Signer::from_device(ReplaceableDevice(device.clone()), Duration::ZERO).unwrap();
    let _guard = device.signature_count.lock();
    let error = sign_test_message(&signer).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    sign_test_message(&signer).unwrap();
}

#[test]
#[ignore = ".ci/hsm-checks runs it with its SoftHSM token"]
fn find_a_lost_token_beside_a_second_key_in_softhsm() {
    let config_path = std::path::PathBuf::from(std::env::var_os("SOFTHSM2_CONF").unwrap());
    let signers = ["first", "second"].map(|key_label| {
        let settings = Pkcs11Settings {
            module: "/usr/lib/softhsm/libsofthsm2.so".into(),
            token_label: "test".into(),
            key_label: key_label.into(),
            pin_file: config_path.with_file_name("pin"),
            max_signatures_per_second: None,
        };
        settings.generate_missing_key().unwrap();
        Signer::open_pkcs11(&settings).unwrap()
    });
    let wait_for_result = |signer: &Signer, expects_success: bool| {
        let deadline = Instant::now() + Duration::from_secs(20);
        while sign_test_message(signer).is_ok() != expects_success {
            assert!(
                Instant::now() < deadline,
                "expects_success={expects_success}"
            );
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    let [tokens, absent_tokens] =
        ["tokens", "absent-tokens"].map(|name| config_path.with_file_name(name));
    std::fs::rename(&tokens, &absent_tokens).unwrap();
    wait_for_result(&signers[0], false);
    std::fs::rename(&absent_tokens, &tokens).unwrap();
    signers
        .iter()
        .for_each(|signer| wait_for_result(signer, true));
}

#[test]
fn send_no_abandoned_batch_when_its_signature_arrives() {
    let cluster = MockCluster::start_replicas([Behavior::AnswersUpTo(1); 7]);
    let device = MockDevice::default();
    let client = connect_client(&cluster, &device, Duration::ZERO);
    let guard = device.signature_count.lock();
    let (sender, receiver) = mpsc::channel();
    client.submit_operations(&[READ, READ], move |results| {
        _ = sender.send(results[0].is_err())
    });
    std::thread::sleep(Duration::from_millis(200));
    client.abandon_operations();
    assert!(receiver.recv().unwrap());
    drop(guard);
    block_on(client.execute_operation(READ)).unwrap();
    assert!(cluster.ignored_queries.lock().unwrap().is_empty());
}
