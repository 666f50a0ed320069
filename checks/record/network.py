"""Starts a seven-replica test network in a private network namespace, and injects faults into it."""

import glob
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from datetime import UTC, datetime
from typing import Any

REPLICA_COUNT = 7
ALL_REPLICAS = list(range(REPLICA_COUNT))
TOKEN = "checker-token-0123456789abcdef0123456789abcdef"
BINARY = os.path.abspath(os.path.join(os.environ.get("HERONFIELD_BIN", "target/release"), "heronfield"))
BASE_PORT = int(os.environ.get("BASE_PORT", "7400"))
EXPONENTS = {"EUR": 2, "JPY": 0, "KWD": 3, "CHF": 2}
BANK_SITE = 100
FIRST_GROUP_ID = 5000
DELEGATE_ROLES = {9001: "supervisor", 9002: "controller", 9003: "funder"}
clock_offset = 0
# One line of the record, or another JSON object.
Entry = dict[str, Any]


def set_clock_offset(seconds):
    """Shifts the clock of this process's records, and that of every program that it starts afterwards."""
    global clock_offset
    clock_offset = seconds


def get_time():
    return time.time() + clock_offset


def build_environment(timestamp_file=None):
    if not timestamp_file and not clock_offset:
        return None
    source = (
        {"FAKETIME_TIMESTAMP_FILE": timestamp_file, "FAKETIME_CACHE_DURATION": "1"}
        if timestamp_file
        else {"FAKETIME": f"{clock_offset:+d}"}
    )
    return {
        **os.environ,
        **source,
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }


def enter_network_namespace():
    """Runs this script again in a new network namespace, so that nftables rules affect nothing else."""
    if os.environ.get("HARNESS_NAMESPACE") != "1":
        os.environ["HARNESS_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def format_time(microseconds):
    seconds, fraction = divmod(microseconds, 1_000_000)
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%S") + f".{fraction:06d}Z"


def parse_time(text):
    head, _, fraction = text.rstrip("Z").partition(".")
    return int(datetime.fromisoformat(head + "+00:00").timestamp()) * 1_000_000 + int(fraction.ljust(6, "0"))


def format_amount(minor_units, currency):
    exponent = EXPONENTS[currency]
    return f"{minor_units // 10**exponent}.{minor_units % 10**exponent:0{exponent}d}" if exponent else str(minor_units)


def parse_amount(text):
    return int(text.replace(".", ""))


def send_request(port, method, path, body=None, timeout=40):
    """Returns (http_status, body). http_status is -1 if the connection was refused, and 0 after another error."""
    headers = {"Authorization": f"Bearer {TOKEN}"}
    if body is not None:
        headers["Content-Type"] = "application/xml" if isinstance(body, str) else "application/json"
        body = (body if isinstance(body, str) else json.dumps(body)).encode()
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        text = response.read().decode()
        return response.status, json.loads(text) if "json" in response.getheader("Content-Type", "") else text
    except ConnectionRefusedError:
        return -1, None
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


def run_command(*arguments, timeout=120):
    """Returns (exit_code, JSON objects of standard output). exit_code is None after the timeout."""
    try:
        result = subprocess.run(
            [BINARY, *map(str, arguments), "--json"],
            capture_output=True,
            text=True,
            timeout=timeout,
            env=build_environment(),
        )
    except subprocess.TimeoutExpired:
        return None, [{}]
    lines = [json.loads(line) for line in result.stdout.splitlines() if line.startswith("{")]
    return result.returncode, lines or [{"stderr": result.stderr[-500:]}]


def get_gateway_port(bank_id, index):
    return BASE_PORT + 20 + (bank_id - 8996 if bank_id in DELEGATE_ROLES else bank_id) * 3 + index


class Network:
    def __init__(self, directory, *init_options):
        self.directory, self.processes, self.uses_faketime = directory, {}, False
        exit_code, output = run_command("cluster", "init", directory, "--base-port", BASE_PORT, *init_options)
        if exit_code:
            raise RuntimeError(f"cluster init failed: {output}")
        with open(os.open(f"{directory}/token", os.O_CREAT | os.O_WRONLY, 0o600), "w") as file:
            file.write(TOKEN)
        self.excluded_indexes, self.observer_directory, self.observer_port = set(), None, None
        self.fingerprint = output[-1]["fingerprint"]
        self.ports = [BASE_PORT + index for index in range(REPLICA_COUNT)]
        self.monitoring_ports = [port + REPLICA_COUNT for port in self.ports]
        for path in glob.glob(f"{directory}/*/*.toml"):
            with open(path) as file:
                text = file.read().replace('listen_address = "127.0.0.1', 'listen_address = "0.0.0.0')
            with open(path, "w") as file:
                file.write(
                    re.sub(
                        r'(?m)^address = "127.0.0.1:(\d+)"',
                        lambda match: f'address = "{self.get_address(int(match[1]) - BASE_PORT)}"',
                        text,
                    )
                )
        for index in range(REPLICA_COUNT):
            self.set_voter_directory(index, f"{directory}/replica-{index}")
        # Replica S runs in group FIRST_GROUP_ID + S. Its connections to replica R go to 127.1.S.(R + 1), so that one
        # address identifies each link.
        self.apply_rules(
            "sites",
            "type nat hook output priority -100",
            [
                f"{'' if site == BANK_SITE else f'meta skgid {FIRST_GROUP_ID + site}'} "
                f"ip daddr 127.2.0.{index + 1} dnat to 127.1.{site}.{index + 1}"
                for site in [*range(REPLICA_COUNT), BANK_SITE]
                for index in range(REPLICA_COUNT)
            ],
        )

    def get_address(self, index, port=None):
        return f"127.2.0.{index + 1}:{port or self.ports[index]}"

    def set_voter_directory(self, index, target):
        os.symlink(target, f"{self.directory}/voter.new")
        os.replace(f"{self.directory}/voter.new", f"{self.directory}/voter-{index}")

    def get_voter_directory(self, index):
        return os.path.realpath(f"{self.directory}/voter-{index}")

    @staticmethod
    def apply_rules(table, hook, rules):
        assert os.environ.get("HARNESS_NAMESPACE") == "1", "nftables rules need the private network namespace"
        script = (
            f"table ip {table}\ndelete table ip {table}\ntable ip {table} {{ chain main {{ {hook};\n"
            + "\n".join(rules)
            + "\n}\n}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def set_cuts(self, cuts, loss_percent=100):
        """Drops the packets of each (source, target) pair. BANK_SITE stands for all banks."""
        rules = []
        condition = "" if loss_percent == 100 else f"numgen random mod 100 < {loss_percent}"
        for source, target in cuts:
            if target != BANK_SITE:
                rules.append(f"ip daddr 127.1.{source}.{target + 1} {condition} drop")
            if source != BANK_SITE:
                rules.append(f"ip saddr 127.1.{target}.{source + 1} {condition} drop")
        self.apply_rules("cuts", "type filter hook input priority 0", rules)

    def get_config(self, index):
        return f"{self.get_voter_directory(index)}/replica.toml"

    def get_data_directory(self, index):
        return f"{self.get_voter_directory(index)}/data"

    def start_process(self, name, *arguments, timestamp_file=None, group_id=None):
        with open(f"{self.directory}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [BINARY, *map(str, arguments)],
                stdout=log,
                stderr=log,
                env=build_environment(timestamp_file),
                group=group_id,
            )

    def step_clock(self, index, seconds):
        """Steps the wall clock of a replica that runs under libfaketime, within a second."""
        path = f"{self.directory}/clock-{index}"
        with open(path + ".new", "w") as file:
            file.write(f"{seconds + clock_offset:+d}\n")
        os.replace(path + ".new", path)

    def stop_processes(self, names, signal_number=signal.SIGKILL):
        """Returns the exit codes."""
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
        return [process.wait() for process in processes]

    def start_replica(self, index):
        if index in self.excluded_indexes:
            return
        self.start_process(
            f"replica-{index}",
            "replica",
            "run",
            "--config",
            self.get_config(index),
            timestamp_file=self.uses_faketime and f"{self.directory}/clock-{index}",
            group_id=FIRST_GROUP_ID + index,
        )

    def stop_replicas(self, indexes, signal_number=signal.SIGKILL):
        return self.stop_processes([f"replica-{index}" for index in indexes], signal_number)

    def signal_replica(self, index, signal_number):
        self.processes[f"replica-{index}"].send_signal(signal_number)

    def wipe_replica(self, index):
        shutil.rmtree(self.get_data_directory(index))

    def start_gateway(self, bank_id, index, config, timeout=4):
        self.start_process(
            f"gateway-{bank_id}-{index}",
            "gateway",
            "--config",
            config,
            "--listen",
            f"127.0.0.1:{get_gateway_port(bank_id, index)}",
            "--token-file",
            f"{self.directory}/token",
            "--timeout",
            timeout,
            "--threads",
            2,
            "--allow-key-changes",
        )

    def read_metrics(self, index):
        status, text = send_request(self.monitoring_ports[index], "GET", "/metrics", timeout=0.5)
        pairs = (
            re.findall(r"^heronfield_(?!stage_|request_seconds_[bs]|peer_)(\S+) (\S+)$", text, re.M)
            if status == 200
            else []
        )
        return {name: float(value) for name, value in pairs}

    def get_leader(self):
        return max(range(REPLICA_COUNT), key=lambda index: self.read_metrics(index).get("leader", 0))

    def wait_until_ready(self, timeout=60, indexes=range(REPLICA_COUNT)):
        deadline = time.time() + timeout
        while time.time() < deadline:
            if all(
                send_request(self.monitoring_ports[index], "GET", "/readyz", timeout=1)[0] == 200 for index in indexes
            ):
                return True
            time.sleep(0.1)
        return False

    def stop_all(self):
        self.stop_processes(list(self.processes))


def get_time_us():
    return int(get_time() * 1e6)


def replace_file(source, target):
    shutil.copy2(source, target + ".new")
    os.replace(target + ".new", target)


def run_concurrently(*calls):
    """Each call is a function followed by its arguments."""
    threads = [threading.Thread(target=call[0], args=call[1:]) for call in calls]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
