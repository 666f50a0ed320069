"""Replaces, re-keys and moves voters."""

import glob
import os
import shutil
import signal
import threading
import time
import uuid

from control.base import BaseController
from network import ALL_REPLICAS, REPLICA_COUNT, get_time, run_command

EPOCH_FAULTS = ("replace", "rotate", "move")


class EpochChanges(BaseController):
    def change_epoch(self, name, concurrent_fault=None):
        """Follows docs/epochs.md for one voter, and returns its index. concurrent_fault starts with the submission."""
        network, draw, client = self.network, self.random, self.client
        index, directory = (
            draw.choice([network.get_leader(), draw.randrange(REPLICA_COUNT)]),
            f"{network.directory}/replica-{uuid.uuid4().hex[:8]}",
        )
        old_directory, is_dead = network.get_voter_directory(index), name == "replace" and draw.random() < 0.5
        port = network.ports[index] if name == "rotate" or is_dead and draw.random() < 0.5 else self.find_free_port()
        descriptor = f"{old_directory if name == 'move' else directory}/descriptor.json"
        if name != "move":
            run_command("keys", "replica", directory)
        elif not os.path.exists(descriptor):
            return self.change_epoch("rotate", concurrent_fault)
        self.recorder.write_entry("fault_start", name=name, victims=[index], duration=0, is_dead=is_dead, port=port)
        write = client.create_proposal(
            ["replace-replica", index],
            "replace-replica",
            "--index",
            index,
            "--descriptor",
            descriptor,
            "--address",
            network.get_address(index, port),
        )
        results = []

        def submit_proposal():
            deadline = get_time() + 120
            while write and not any(results) and get_time() < deadline:
                time.sleep(0.1 * bool(results))
                results.append(client.send_write(write, command_probability=0.15))

        if is_dead:
            network.stop_replicas([index])
            network.excluded_indexes.add(index)
        self.recorder.write_entry("fault_end", name=name)
        (thread := threading.Thread(target=submit_proposal)).start()
        if concurrent_fault:
            # A gateway answers between the seal and the epoch proof.
            thread.join(draw.choice([draw.random() ** 2 * 0.12, 3, 3]))
            self.apply_fault(*concurrent_fault.partition("_and_")[::2], index)
        thread.join()
        network.excluded_indexes.discard(index)
        self.recorder.write_entry("epoch_change", name=name, index=index, results=results)
        if results[-1:] != ["ok"]:
            return network.start_replica(index) if is_dead else None
        client.remember_write(write)
        time.sleep(draw.choice([0, 0, 1, 3]))
        if name == "replace":
            self.join_replica(
                directory, port, network.monitoring_ports[index] if port == network.ports[index] else port + 1
            )
            # The retired replica runs until the next replacement.
            network.stop_processes(["retired"])
            [
                shutil.rmtree(path)
                for path in [*glob.glob(f"{self.root}/copy-{index}"), *glob.glob(f"{network.directory}/replica-*/data")]
                if os.path.dirname(path) not in map(network.get_voter_directory, ALL_REPLICAS)
            ]
            if not is_dead:
                network.processes["retired"] = network.processes.pop(f"replica-{index}")
            network.set_voter_directory(index, directory)
        elif name == "rotate":
            self.run_operator_command("status", "--config", network.get_config(index))
            [
                os.replace(path, f"{old_directory}/{os.path.basename(path)}")
                for path in glob.glob(f"{directory}/*.key") + [descriptor]
            ]
        else:
            with open(network.get_config(index)) as file:
                text = (
                    file.read()
                    .replace(f"0.0.0.0:{network.ports[index]}", f"0.0.0.0:{port}")
                    .replace(f"127.0.0.1:{network.monitoring_ports[index]}", f"127.0.0.1:{port + 1}")
                )
            with open(network.get_config(index), "w") as file:
                file.write(text)
        network.stop_replicas([index], draw.choice([signal.SIGKILL, signal.SIGTERM]))
        if port != network.ports[index]:
            network.ports[index], network.monitoring_ports[index] = port, port + 1
        network.start_replica(index)
        if index < 2:
            self.restart_gateway(0, index)
        return index
