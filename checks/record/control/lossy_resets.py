"""Loses every current copy of the ledger, and follows the procedure for a loss in docs/view-reset.md."""

import glob
import os
import shutil
import time

from banks import BANK_COUNT
from clients.workers import Client
from control.keys import KeyRotation
from control.observers import Observers
from network import ALL_REPLICAS, REPLICA_COUNT, Entry, get_time, get_time_us, run_command


class LossyResets(KeyRotation, Observers):
    def reset_view_with_loss(self) -> None:
        """The surviving state is a backup, the observer's, or that of two voters that were stopped early or late."""
        network, prefix = self.network, f"{self.root}/proposals/reset-{get_time_us()}"
        sources = ["backup", "early_voters", "late_voters"] + ["observer"] * bool(network.observer_port)
        source, holders = self.random.choice(sources), self.random.sample(ALL_REPLICAS, 2)
        self.wait_for_archives()
        with self.rotation_lock:
            # The surviving state must have every earlier key rotation.
            time.sleep(3)
            preserved_at = get_time()
            self.recorder.write_entry("fault_start", name="lossy_reset", victims=ALL_REPLICAS, duration=0)
            if source == "backup":
                self.run_operator_command(
                    "backup create", f"{prefix}-backup", "--config", network.get_config(holders[0])
                )
            elif source == "observer":
                self.stop_observer()
            elif source == "early_voters":
                network.stop_replicas(holders)
            self.write_restrictions()
            network.stop_replicas(ALL_REPLICAS)
            self.stop_observer()
            stopped_at = get_time()
            for index in set(ALL_REPLICAS) - set(holders if source.endswith("voters") else []):
                # The archives survive, as on volumes of their own.
                for name in ("state", "wal"):
                    shutil.rmtree(f"{network.get_data_directory(index)}/{name}")
            if source == "backup":
                self.run_operator_command(
                    "backup restore", f"{prefix}-backup", "--config", network.get_config(holders[1])
                )
            if network.observer_port and source != "observer":
                shutil.rmtree(f"{network.observer_directory}/data")
            plan = self.apply_lossy_plan(prefix, has_observer=source == "observer")
            self.recorder.write_entry(
                "view_reset", is_lossy=True, source=source, preserved_at=preserved_at, stopped_at=stopped_at, plan=plan
            )
            for index in self.random.sample(ALL_REPLICAS, REPLICA_COUNT):
                network.start_replica(index)
            if network.observer_port:
                self.start_observer()
            for path in (
                glob.glob(f"{self.root}/copy-*") + glob.glob(f"{prefix}-backup") + glob.glob(f"{prefix}-*.state")
            ):
                shutil.rmtree(path)
            self.recorder.write_entry("fault_end", name="lossy_reset")
            if network.wait_until_ready(90):
                self.restore_permissions()

    def write_restrictions(self) -> None:
        """Adds restrictions to the history that will be lost."""
        client = Client(self.root, self.recorder, self.random.random())
        time.sleep(1.5)
        self.rotate_encryption_key(client)
        client.run_restriction()
        bank_id = client.pick_bank()
        for is_suspended in (True, False):
            options = ["--bank-id", bank_id, "--suspended", str(is_suspended).lower()]
            client.enforce_proposal(["set-suspended", bank_id, is_suspended], "set-suspended", *options)
        if self.random.random() < 0.5:
            self.rotate_key(client)

    def apply_lossy_plan(self, prefix: str, has_observer: bool) -> Entry:
        network, reports = self.network, []
        configs = [network.get_config(index) for index in ALL_REPLICAS]
        for index, config in enumerate(configs + [self.get_observer_config()] * has_observer):
            os.makedirs(restrictions := f"{os.path.dirname(config)}/restrictions", exist_ok=True)
            reports.append(f"{prefix}-report-{index}")
            options = ["--restrictions", restrictions, "--output", reports[-1], "--config", config]
            self.run_operator_command("view-reset report", *options)
        plan: Entry = self.run_operator_command("view-reset plan", *reports, "--config", configs[0])
        approvals = [f"{prefix}-approval-{index}" for index in ALL_REPLICAS]
        for config, approval in zip(configs, approvals, strict=True):
            options = ["--accept-loss", "--output", approval, "--config", config]
            self.run_operator_command("view-reset approve", *reports, *options)
        for config in configs:
            self.run_operator_command("view-reset apply", *approvals, "--accept-loss", "--config", config)
        return plan

    def restore_permissions(self) -> None:
        """Lifts the imposed restrictions, and gives a key to each bank that has none."""
        time.sleep(1)
        for bank_id in range(1, BANK_COUNT + 1):
            arguments = ["bank", "list-keys", "--config", self.keys[bank_id][0], "--timeout", 4]
            if run_command(*arguments)[0] != 0:
                self.rotate_key(self.client, bank_id, "replace")
            subject = ["--bank-id", bank_id]
            self.client.enforce_proposal(
                ["set-suspended", bank_id, False], "set-suspended", *subject, "--suspended", "false"
            )
            options = ["--debits", "false", "--credits", "false"]
            self.client.enforce_proposal(
                ["set-restriction", bank_id, False, False], "set-restriction", *subject, *options
            )
