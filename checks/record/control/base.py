"""Runs the gateways and the operators' commands of the test network."""

import itertools
import json
import os
import random
import signal
import threading
import uuid
from typing import Any

from banks import PROBE_BANK_ID, SUPERVISOR_ID
from clients.workers import Client
from history import compute_digest, iterate_history
from network import ALL_REPLICAS, BASE_PORT, DELEGATE_ROLES, get_gateway_port, get_time, run_command, run_concurrently
from record import Recorder


class BaseController:
    def __init__(self, root, network, options):
        self.root, self.network, self.options = root, network, options
        self.recorder = Recorder(f"{root}/record/controller.jsonl")
        self.random, self.client = random.Random(options.seed), Client(root, self.recorder, f"{options.seed}-keys")
        self.rotation_lock = threading.Lock()
        self.gateway_lock, self.keys, self.restricted_keys = threading.Lock(), {}, {}
        self.free_ports = itertools.cycle(range(BASE_PORT + 50, BASE_PORT + 100, 2))

    def register_config(self, bank_id, config, key_file, is_genesis=False):
        public_key = run_command("keys", "show", key_file)[1][-1]["public_key"]
        self.recorder.write_entry("config", bank=bank_id, config=config, key=public_key, is_genesis=is_genesis)
        return public_key

    def create_key(self, bank_id):
        """Returns the configuration, the public key and the file of a new key in the bank's directory."""
        name, directory = uuid.uuid4().hex, f"{self.network.directory}/bank-{bank_id}"
        run_command("keys", "bank", f"{self.root}/keys/{name}", "--bank-id", bank_id)
        os.makedirs(directory, exist_ok=True)
        os.rename(f"{self.root}/keys/{name}/bank.key", f"{directory}/{name}.key")
        with (
            open(f"{self.network.directory}/bank-1/bank.toml") as template,
            open(f"{directory}/{name}.toml", "w") as file,
        ):
            file.write(
                template.read().replace('"bank.key"', f'"{name}.key"').replace("bank_id = 1", f"bank_id = {bank_id}")
            )
        return (
            f"{directory}/{name}.toml",
            self.register_config(bank_id, f"{directory}/{name}.toml", f"{directory}/{name}.key"),
            f"{directory}/{name}.key",
        )

    def use_config(self, bank_id, config, public_key):
        self.keys[bank_id] = (config, public_key)
        link = f"{self.network.directory}/bank-{bank_id}/current.toml"
        os.symlink(config, link + ".new")
        os.replace(link + ".new", link)

    def list_gateways(self):
        return [
            (bank_id, index)
            for bank_id in [0, *self.keys]
            for index in range(1 if bank_id in DELEGATE_ROLES else 3 if bank_id in self.restricted_keys else 2)
        ]

    def restart_gateway(self, bank_id, index, signal_number=signal.SIGKILL):
        with self.gateway_lock:
            exit_codes = [
                process.poll()
                for name, process in list(self.network.processes.items())
                if name == f"gateway-{bank_id}-{index}"
            ]
            if exit_codes and exit_codes[0] is not None:
                self.recorder.write_entry("unexpected_exit", name=f"gateway-{bank_id}-{index}", exit_code=exit_codes[0])
            self.network.stop_processes([f"gateway-{bank_id}-{index}"], signal_number)
            config, public_key = (
                (self.restricted_keys if index == 2 else self.keys)[bank_id]
                if bank_id
                else (self.client.get_operator_config(index), None)
            )
            self.recorder.write_entry("gateway", port=get_gateway_port(bank_id, index), key=public_key)
            self.network.start_gateway(bank_id, index, config)

    def kill_gateway(self, client):
        self.restart_gateway(
            *client.random.choice(self.list_gateways()),
            client.random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]),
        )

    def sample_metrics(self, index, stop_event):
        while not stop_event.wait(0.1):
            start = get_time()
            if metrics := self.network.read_metrics(index):
                self.recorder.write_entry("metrics", start=start, replica=index, values=metrics)

    def run_bench(self):
        """Sends SDK load among further banks. bench verifies their balances, and the testkit checks their history."""
        options, history = self.options, f"{self.root}/bench-history.csv"
        status, output = run_command(
            "bench",
            "--cluster",
            self.network.directory,
            "--rate",
            options.bench_rate,
            "--duration",
            int(options.duration),
            "--feeds",
            "--bank-range",
            f"{PROBE_BANK_ID + 1}-{PROBE_BANK_ID + options.bench_banks}",
            "--history",
            history,
            timeout=options.duration + 200,
        )
        self.recorder.write_entry("bench", status=status, body=output[-1])

    def join_replica(self, directory: str, port: int, monitoring_port: int) -> None:
        network = self.network
        self.run_operator_command(
            "replica join",
            directory,
            "--genesis",
            f"{network.directory}/genesis.json",
            "--fingerprint",
            network.fingerprint,
            "--addresses",
            ",".join(map(network.get_address, ALL_REPLICAS)),
            "--listen",
            f"0.0.0.0:{port}",
            "--monitoring",
            f"127.0.0.1:{monitoring_port}",
        )
        with open(f"{directory}/replica.toml", "a") as file:
            file.write("\n[wal]\nsegment_size = 4194304\n")

    def record_history_copy(self, name: str, config: str, data_directory: str) -> list[list[Any]]:
        """Audits a stopped replica, records the digest of its history, and returns that history."""
        audit = self.run_operator_command(
            "audit", "--config", config, "--accounts-file", f"{self.root}/accounts.csv", replica=name
        )
        with open(f"{self.network.directory}/genesis.json") as file:
            segment_record_count = json.load(file)["parameters"]["segment_record_count"]
        stored = iterate_history(data_directory, audit.get("record_count", 0), segment_record_count)
        # The writes of bench's banks keep only their position.
        records = [
            [-1, *entry[1:3]] if entry[0] == 0 and PROBE_BANK_ID < entry[3] < SUPERVISOR_ID else entry
            for entry in stored
        ]
        self.recorder.write_entry("history_copy", name=name, record_count=len(records), digest=compute_digest(records))
        return records

    def wait_for_archives(self):
        run_concurrently(
            *[
                (self.run_operator_command, "archive status", "--config", self.network.get_config(index), "--wait", 60)
                for index in ALL_REPLICAS
            ]
        )

    def find_free_port(self):
        return next(port for port in self.free_ports if port not in (*self.network.ports, self.network.observer_port))

    def run_operator_command(self, name, *arguments, **fields):
        status, output = run_command(*name.split(), *arguments)
        self.recorder.write_entry("operator", name=name, status=status, body=output[-1], **fields)
        return output[-1]
