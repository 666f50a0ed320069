//! The SDK's effects on its host process, up to its exit. Each test runs in a child process of its own.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::TcpListener;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures_executor::block_on;
use heronfield_client::Client;
use heronfield_mock_cluster::{Behavior, MockCluster};
use heronfield_protocol::{AccountId, Operation};

const CHILD_VARIABLE: &str = "HERONFIELD_TEST_CHILD";
const TIMEOUT: Duration = Duration::from_secs(60);

static DELAYS_EXIT: AtomicBool = AtomicBool::new(false);
static IS_EXITING: AtomicBool = AtomicBool::new(false);

/// A destructor with a priority runs after those without one, such as AWS-LC's.
#[used]
#[unsafe(link_section = ".fini_array.00101")]
static LAST_DESTRUCTOR: extern "C" fn() = delay_exit;

extern "C" fn delay_exit() {
    IS_EXITING.store(true, Ordering::SeqCst);
    wait_until(|| !DELAYS_EXIT.load(Ordering::SeqCst));
}

fn wait_until(is_done: impl Fn() -> bool) {
    let started_at = Instant::now();
    while !is_done() {
        assert!(started_at.elapsed() < TIMEOUT, "timeout={TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Runs `test`, the body of the calling test, in a child process, and asserts that it exits with code 0.
fn run_in_child(test_name: &str, test: impl FnOnce()) {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        return test();
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    let output = command
        .args(["--exact", test_name])
        .env(CHILD_VARIABLE, "1")
        .output()
        .unwrap();
    let has_run = String::from_utf8_lossy(&output.stdout).contains("1 passed");
    assert!(output.status.success() && has_run, "{output:?}");
}

#[test]
fn survive_handshakes_after_the_destructors_of_libraries() {
    run_in_child(
        "survive_handshakes_after_the_destructors_of_libraries",
        || {
            let cluster = MockCluster::start_replicas([Behavior::Honest; 7]);
            let client = Client::connect_bank(&cluster.config).unwrap();
            block_on(client.execute_operation(Operation::GetAccount(AccountId(1)))).unwrap();
            DELAYS_EXIT.store(true, Ordering::SeqCst);
            std::thread::spawn(move || {
                wait_until(|| IS_EXITING.load(Ordering::SeqCst));
                let late_client = Client::connect_bank(&cluster.config).unwrap();
                wait_until(|| {
                    let errors = late_client.list_connection_errors();
                    errors
                        .iter()
                        .filter(|(_, reason)| reason.contains("TLS error"))
                        .count()
                        == 7
                });
                drop((client, late_client, cluster));
                DELAYS_EXIT.store(false, Ordering::SeqCst);
            });
        },
    );
}

/// A thread that has been joined may still be listed, with the flag `PF_EXITING`.
fn has_epochs_thread() -> bool {
    const FLAGS_INDEX: usize = 6;
    const PF_EXITING: u32 = 4;
    let tasks = std::fs::read_dir("/proc/self/task").unwrap().flatten();
    let mut stats = tasks.flat_map(|task| std::fs::read_to_string(task.path().join("stat")));
    stats.any(|stat| {
        stat.split_once(" (epochs) ").is_some_and(|(_, fields)| {
            let flags = fields.split(' ').nth(FLAGS_INDEX).unwrap();
            flags.parse::<u32>().unwrap() & PF_EXITING == 0
        })
    })
}

#[test]
fn end_a_fetch_of_epochs_when_the_client_is_dropped() {
    run_in_child("end_a_fetch_of_epochs_when_the_client_is_dropped", || {
        let cluster = MockCluster::start_replicas([Behavior::Honest; 7]);
        let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut config = cluster.config.clone();
        // A listener with another replica's key makes the client fetch epoch proofs.
        config.replicas[0].address = config.replicas[1].address.clone();
        config.replicas[2].address = silent_listener.local_addr().unwrap().to_string();
        let client = Client::connect_bank(&config).unwrap();
        wait_until(has_epochs_thread);
        drop(client);
        assert!(!has_epochs_thread());
    });
}

/// Returns the signal handlers, the umask, the resource limits, the working directory and the environment.
fn read_process_settings() -> Vec<String> {
    let [status, limits] = ["status", "limits"]
        .map(|name| std::fs::read_to_string(format!("/proc/self/{name}")).unwrap());
    let mut settings = Vec::from_iter((1..32).map(|signal| {
        // SAFETY: all zeros are a valid `sigaction`, and without a new action the call only writes to it.
        let action = unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(signal, std::ptr::null(), &mut action);
            action
        };
        format!("{signal}: {:x} {:x}", action.sa_sigaction, action.sa_flags)
    }));
    let umask = status.lines().find(|line| line.starts_with("Umask:"));
    settings.push(umask.unwrap().to_owned());
    settings.push(limits);
    settings.push(format!("{:?}", std::env::current_dir().unwrap()));
    // A hash keeps the variables out of the message of a failure.
    let mut hasher = DefaultHasher::new();
    Vec::from_iter(std::env::vars_os()).hash(&mut hasher);
    settings.push(format!("environment_hash={}", hasher.finish()));
    settings
}

#[test]
fn change_no_setting_of_the_host_process() {
    run_in_child("change_no_setting_of_the_host_process", || {
        let expected = read_process_settings();
        let cluster = MockCluster::start_replicas([Behavior::Honest; 7]);
        let client = Client::connect_bank(&cluster.config).unwrap();
        block_on(client.execute_operation(Operation::GetAccount(AccountId(1)))).unwrap();
        assert_eq!(read_process_settings(), expected);
        drop(client);
        assert_eq!(read_process_settings(), expected);
    });
}
