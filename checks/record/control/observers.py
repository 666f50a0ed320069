"""Admits, disturbs, removes and promotes an observer, by docs/runbook.md."""

import re
import shutil
import signal
import time
import uuid

from control.base import BaseController
from network import REPLICA_COUNT, get_time, run_command, send_request

OBSERVER_FAULTS = ("observer_kill", "observer_wipe", "observer_pause", "observer_removal", "promote")
OBSERVER_INDEX = 100


class Observers(BaseController):
    def enact_change(self, name: str, index: int, *options: str) -> bool:
        """Returns False if the operators have refused to approve the change."""
        write = self.client.create_proposal([name, index], name, "--index", index, *options)
        results = [self.client.send_until_definite(write, 100)] if write else []
        self.recorder.write_entry("epoch_change", name=name, index=index, results=results)
        return results == ["ok"]

    def admit_observer(self) -> None:
        network, port = self.network, self.find_free_port()
        directory = f"{network.directory}/observer-{uuid.uuid4().hex[:8]}"
        run_command("keys", "replica", directory)
        options = ["--descriptor", f"{directory}/descriptor.json", "--address", f"127.0.0.1:{port}"]
        if self.enact_change("admit-observer", OBSERVER_INDEX, *options):
            self.join_replica(directory, port, port + 1)
            network.observer_directory, network.observer_port = directory, port
            self.start_observer()

    def get_observer_config(self) -> str:
        return f"{self.network.observer_directory}/replica.toml"

    def start_observer(self) -> None:
        self.network.start_process("observer", "replica", "run", "--config", self.get_observer_config())

    def stop_observer(self, signal_number: int = signal.SIGKILL) -> None:
        exit_codes = self.network.stop_processes(["observer"], signal_number)
        if exit_codes not in ([], [0 if signal_number == signal.SIGTERM else -signal_number]):
            self.recorder.write_entry("unexpected_exit", name="observer", exit_code=exit_codes)

    def wait_for_observer(self, timeout: float = 90) -> None:
        """Admits an observer if there is none, and records whether it becomes ready."""
        if not self.network.observer_port:
            self.admit_observer()
        if not (port := self.network.observer_port):
            return
        start = get_time()
        while (answer := send_request(port + 1, "GET", "/readyz", timeout=1))[
            0
        ] != 200 and get_time() < start + timeout:
            time.sleep(0.1)
        metrics = send_request(port + 1, "GET", "/metrics", timeout=1)[1] or ""
        alarms = re.findall(r"^heronfield_(alarm\S+) 1", metrics, re.M)
        self.recorder.write_entry(
            "observer_recovered", start=start, is_ready=answer[0] == 200, body=answer[1], alarms=alarms
        )

    def apply_observer_fault(self, name: str) -> int | None:
        """Returns the index of the voter that the observer has replaced, if any."""
        network, duration = self.network, self.random.choice([0.3, 4, self.options.max_outage])
        if not network.observer_port:
            return None
        index = self.random.choice([network.get_leader(), self.random.randrange(REPLICA_COUNT)])
        self.recorder.write_entry("fault_start", name=name, victims=[index] * (name == "promote"), duration=duration)
        if name == "promote":
            self.promote_observer(index)
        elif name == "observer_removal":
            self.remove_observer()
        elif name == "observer_pause":
            network.processes["observer"].send_signal(signal.SIGSTOP)
            time.sleep(duration)
            network.processes["observer"].send_signal(signal.SIGCONT)
        else:
            self.stop_observer()
            if name == "observer_wipe":
                shutil.rmtree(f"{network.observer_directory}/data")
            time.sleep(duration)
            self.start_observer()
        self.recorder.write_entry("fault_end", name=name)
        return index if name == "promote" else None

    def remove_observer(self) -> None:
        if self.enact_change("remove-observer", OBSERVER_INDEX):
            time.sleep(4)
            self.audit_observer(is_removed=True)
            shutil.rmtree(self.network.observer_directory)

    def audit_observer(self, is_removed: bool = False) -> None:
        """Stops the observer for good, and records a digest of its history."""
        config, data_directory = self.get_observer_config(), f"{self.network.observer_directory}/data"
        if not is_removed:
            self.run_operator_command("archive status", "--config", config, "--wait", 60)
        self.network.observer_port = None
        self.stop_observer(signal.SIGTERM)
        if is_removed:
            # Its archive may have gaps that it can no longer refill.
            audit = run_command("audit", "--config", config)[1][-1]
            self.recorder.write_entry("removed_observer", record_count=audit.get("record_count"), body=audit)
        else:
            self.record_history_copy("observer", config, data_directory)

    def promote_observer(self, index: int) -> None:
        network, directory, port = self.network, self.network.observer_directory, self.network.observer_port
        self.run_operator_command("archive status", "--config", self.get_observer_config(), "--wait", 60)
        network.observer_port = None
        options = ["--descriptor", f"{directory}/descriptor.json", "--address", network.get_address(index, port)]
        if not self.enact_change("replace-replica", index, *options):
            network.observer_port = port
            return
        old_data_directory = network.get_data_directory(index)
        network.stop_replicas([index])
        network.processes[f"replica-{index}"] = network.processes.pop("observer")
        network.set_voter_directory(index, directory)
        network.ports[index], network.monitoring_ports[index] = port, port + 1
        for path in (old_data_directory, f"{self.root}/copy-{index}"):
            shutil.rmtree(path, ignore_errors=True)
        if index < 2:
            self.restart_gateway(0, index)
        self.recorder.write_entry("promotion", index=index, is_ready=network.wait_until_ready(90, [index]))
        time.sleep(2)
        # Only a process in the voter's group is subject to the cuts of its links.
        network.stop_replicas([index], signal.SIGTERM)
        network.start_replica(index)
