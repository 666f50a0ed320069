//! A client whose key is in a slow, failing or hung device.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use aws_lc_rs::signature::Ed25519KeyPair;
use futures_executor::block_on;
use heronfield_client::{
    Client, ClientError, ClientPool, Limits, NotSent, OutcomeUnknown, Signer, SigningDevice,
};
use heronfield_mock_cluster::{Behavior, MockCluster};
use heronfield_protocol::{AccountId, Genesis, Operation, PublicKey, Signature, SigningKey};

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
