//! The CPU time of the local replicas and of this process during a run.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{fs, io};

use crossbeam_channel::{RecvTimeoutError, Sender};
use rustix::param::clock_ticks_per_second;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

/// A replica that exits has used its CPU for at most this long without being counted.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// CPU time from the first call to the last answer, divided by the duration of the load.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct CpuCores {
    /// Of the replicas on this machine, across their restarts.
    pub replicas: f64,
    /// Of this process, SDK included.
    pub generator: f64,
    /// Their sum.
    pub total: f64,
}

/// Samples the replicas' CPU time on a thread.
pub(super) struct CpuMeter {
    opening_own_time: Duration,
    stop_sender: Sender<()>,
    sampler: JoinHandle<u64>,
}

impl CpuMeter {
    /// Follows the processes that the files at `pid_paths` name at any time.
    pub(super) fn start_sampling(pid_paths: Vec<PathBuf>) -> io::Result<Self> {
        let read_sample =
            move || BTreeMap::from_iter(pid_paths.iter().filter_map(|path| read_cpu_ticks(path)));
        let opening_ticks = read_sample();
        let (stop_sender, stop_receiver) = crossbeam_channel::bounded(0);
        let count_ticks = move || {
            let mut ticks = opening_ticks.clone();
            while stop_receiver.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                ticks.extend(read_sample());
            }
            ticks.extend(read_sample());
            ticks
                .values()
                .sum::<u64>()
                .saturating_sub(opening_ticks.values().sum())
        };
        Ok(Self {
            opening_own_time: read_own_cpu_time(),
            stop_sender,
            sampler: thread::Builder::new()
                .name("bench-cpu".into())
                .spawn(count_ticks)?,
        })
    }

    /// Returns the CPU time since the start, divided by `duration_us`.
    pub(super) fn finish_sampling(self, duration_us: u64) -> CpuCores {
        drop(self.stop_sender);
        let tick_count = self.sampler.join().expect("the sampler does not panic");
        let replica_seconds = tick_count as f64 / clock_ticks_per_second() as f64;
        let own_seconds = (read_own_cpu_time() - self.opening_own_time).as_secs_f64();
        let [replicas, generator, total] =
            [replica_seconds, own_seconds, replica_seconds + own_seconds]
                .map(|seconds| (seconds * 1e8 / duration_us.max(1) as f64).round() / 100.0);
        CpuCores {
            replicas,
            generator,
            total,
        }
    }
}

fn read_own_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime)
        .try_into()
        .unwrap_or_default()
}

/// Returns the id in `pid_path` and the user and system ticks of that process, if it is a replica.
fn read_cpu_ticks(pid_path: &Path) -> Option<(u32, u64)> {
    let process_id = fs::read_to_string(pid_path).ok()?.trim().parse().ok()?;
    // A killed replica leaves its file, and another program can get its id.
    let command_line = fs::read(format!("/proc/{process_id}/cmdline")).ok()?;
    command_line
        .split(|&byte| byte == 0)
        .find(|argument| argument == b"replica")?;
    let status = fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    // proc_pid_stat(5): field 2 is the name in parentheses, 14 is utime and 15 is stime.
    let fields = status.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let tick_count = fields
        .map(|field| field.parse::<u64>().ok())
        .sum::<Option<u64>>()?;
    Some((process_id, tick_count))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn add_the_cpu_time_of_a_replica_across_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let pid_path = directory.path().join("replica.pid");
        let meter = CpuMeter::start_sampling(vec![pid_path.clone()]).unwrap();
        for _ in 0..2 {
            // The kernel kills the shell after one second of CPU time.
            let script = "echo $$ > \"$1\"; ulimit -t 1; while :; do :; done";
            Command::new("sh")
                .args(["-c", script, "replica"])
                .arg(&pid_path)
                .status()
                .unwrap();
        }
        let cores = meter.finish_sampling(1_000_000);
        assert!((1.2..2.5).contains(&cores.replicas), "{cores:?}");
    }
}
