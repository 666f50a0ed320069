"""Injects faults into processes, links, clocks and disks."""

import glob
import os
import shutil
import signal
import subprocess
import time

from control.epochs import EPOCH_FAULTS, EpochChanges
from control.lossy_resets import LossyResets
from control.observers import OBSERVER_FAULTS
from control.resets import ViewResets
from network import ALL_REPLICAS, BANK_SITE, REPLICA_COUNT, get_time, replace_file

FAULTS = (
    "kill kill terminate pause cut cut_peers cut_inbound cut_outbound cut_banks cut_partial stutter lossy split "
    "wipe old_copy old_copy backup damage kill_all kill_all_twice kill_many pause_many pause_all rolling_kill "
    "kill_all+wipe kill_all+old_copy kill_all_twice+damage wipe+kill_all wipe+rolling_kill wipe+split "
    "old_copy+kill_all damage+kill_many backup+pause_many kill+kill_all overlay_copy kill_all+overlay_copy "
    "kill_all+lose_state view_reset disks_return stall_history isolated_start isolated_start replace rotate move "
    "replace+kill_all rotate+kill_all replace+wipe rotate+old_copy replace+split rotate+pause_many "
    "replace&kill_all rotate&kill_all move&kill_all replace&kill rotate&pause replace&cut rotate&split "
    "replace&wipe rotate&old_copy replace&pause_all rotate&kill_many rotate&kill_all_and_wipe "
    "replace&kill_all_and_old_copy rotate&lossy rotate&rolling_kill observer_kill observer_wipe observer_pause "
    "observer_removal promote promote+kill_all observer_wipe+kill_all lossy_reset lossy_reset"
)


class Faults(EpochChanges, ViewResets, LossyResets):
    def inject_fault(self, name, faulty_index=None):
        """Returns whether all replicas became ready.

        faulty_index is a replica that already counts among the f faults.
        """
        name, _, second_name = name.partition("+")
        if name.startswith(EPOCH_FAULTS):
            faulty_index = self.change_epoch(*name.split("&"))
        elif name in OBSERVER_FAULTS:
            faulty_index = self.apply_observer_fault(name)
        elif name == "lossy_reset":
            self.reset_view_with_loss()
        else:
            self.apply_fault(name, second_name, faulty_index)
        if second_name and not name.startswith("kill_"):
            time.sleep(self.random.random() ** 2)
            return self.inject_fault(second_name, faulty_index)
        is_ready = self.network.wait_until_ready(90)
        self.recorder.write_entry("recovered", name=name, is_ready=is_ready)
        if is_ready and not self.options.no_observer:
            self.wait_for_observer()
        if any(part in name + second_name for part in ("lose_state", "view_reset", "lossy_reset")):
            # More than f copies of some segments are gone, and the next fault could destroy the last ones.
            self.wait_for_archives()
        return is_ready

    def apply_fault(self, name, second_name, faulty_index):
        network, draw = self.network, self.random
        leader = network.get_leader() if faulty_index is None else draw.randrange(REPLICA_COUNT)
        victims = draw.choice(
            [[leader], [leader, (leader + 1) % 7], draw.sample(ALL_REPLICAS, 2), draw.sample(ALL_REPLICAS, 1)]
        )
        if faulty_index is not None:
            victims = [draw.choice([index for index in ALL_REPLICAS if index != faulty_index])]
        # "kill_all+wipe" also changes the disks of at most two replicas. "wipe+kill_all" interrupts their recovery.
        disk_victims = draw.sample(ALL_REPLICAS, draw.randrange(3, 7)) if second_name == "lose_state" else victims
        if name in (
            "kill_all",
            "kill_all_twice",
            "pause_all",
            "split",
            "rolling_kill",
            "clock_all",
            "view_reset",
            "disks_return",
            "stall_history",
        ):
            victims = ALL_REPLICAS
        elif name in ("kill_many", "pause_many", "clock_many"):
            victims = draw.sample(ALL_REPLICAS, draw.randrange(3, 7))
        victims = [index for index in victims if index not in network.excluded_indexes]
        duration = draw.choice([0, 0.3, 1.5, 4, 8, self.options.max_outage])
        self.recorder.write_entry(
            "fault_start",
            name=name,
            second_name=second_name,
            victims=victims,
            disk_victims=disk_victims,
            duration=duration,
            leader=leader,
        )
        if name.startswith("clock"):
            offset = draw.choice([-3600, -60, -12, -8, 8, 12, 60, 86400])
            self.recorder.write_entry("clock", offset=offset, victims=victims)
            [network.step_clock(index, offset) for index in victims]
            time.sleep(max(duration, 3))
            [network.step_clock(index, 0) for index in victims]
            time.sleep(1)
        elif name in ("stutter", "cut_partial"):
            deadline, interval = get_time() + max(duration, 6), draw.choice([0.05, 0.12, 0.3, 0.7, 2])
            while get_time() < deadline:
                if name == "stutter":
                    [network.signal_replica(index, signal.SIGSTOP) for index in victims]
                    time.sleep(interval)
                    [network.signal_replica(index, signal.SIGCONT) for index in victims]
                    time.sleep(draw.choice([0.005, 0.03, interval]))
                else:
                    links = [
                        (index, other)
                        for index in victims
                        for other in ALL_REPLICAS + [BANK_SITE]
                        if other != index and draw.random() < 0.4
                    ]
                    network.set_cuts(links + [link[::-1] for link in links])
                    time.sleep(interval * 4)
            network.set_cuts([])
        elif name.startswith("pause"):
            [network.signal_replica(index, signal.SIGSTOP) for index in victims]
            time.sleep(duration)
            [network.signal_replica(index, signal.SIGCONT) for index in victims]
        elif name in ("cut", "cut_peers", "cut_inbound", "cut_outbound", "cut_banks", "lossy", "split"):
            group = draw.sample(ALL_REPLICAS, 3) if name == "split" else victims
            others = [] if name == "cut_banks" else [index for index in ALL_REPLICAS if index not in group]
            others += [] if name in ("cut_peers", "split") else [BANK_SITE]
            outbound = [] if name == "cut_inbound" else [(source, target) for source in group for target in others]
            inbound = [] if name == "cut_outbound" else [(source, target) for source in others for target in group]
            network.set_cuts(outbound + inbound, draw.choice([5, 20, 50]) if name == "lossy" else 100)
            time.sleep(max(duration, 2))
            network.set_cuts([])
        elif name == "isolated_start":
            network.stop_replicas(victims)
            [self.change_disk(draw.choice(["", "wipe", "old_copy"]), index) for index in victims]
            links = [(index, other) for index in victims for other in ALL_REPLICAS if other != index]
            network.set_cuts(links + [link[::-1] for link in links])
            start = get_time()
            [network.start_replica(index) for index in victims]
            time.sleep(max(duration, 3))
            self.recorder.write_entry("isolation", start=start, victims=victims)
            network.set_cuts([])
        elif name == "stall_history":
            self.stall_history(max(duration, 6))
        elif name == "view_reset":
            self.reset_view(faulty_index)
        elif name == "disks_return":
            indexes = draw.sample(ALL_REPLICAS, draw.randrange(3, 6))
            network.stop_replicas(indexes)
            [os.rename(network.get_data_directory(index), f"{self.root}/removed-{index}") for index in indexes]
            [network.start_replica(index) for index in indexes]
            time.sleep(max(duration, 2))
            for index in indexes[2:]:
                network.stop_replicas([index])
                network.wipe_replica(index)
                os.rename(f"{self.root}/removed-{index}", network.get_data_directory(index))
                network.start_replica(index)
            [shutil.rmtree(f"{self.root}/removed-{index}") for index in indexes[:2]]
        elif name == "rolling_kill":
            for _ in range(12):
                network.stop_replicas([index := draw.randrange(REPLICA_COUNT)])
                network.start_replica(index)
                time.sleep(draw.random() * 0.6)
        else:
            if name == "backup":
                for index in victims:
                    self.run_operator_command(
                        "backup create", f"{self.root}/backup-{index}", "--config", network.get_config(index)
                    )
            exit_codes = network.stop_replicas(victims, signal.SIGTERM if name == "terminate" else signal.SIGKILL)
            if set(exit_codes) != {0 if name == "terminate" else -signal.SIGKILL}:
                self.recorder.write_entry("unexpected_exit", name=f"replicas {victims}", exit_code=exit_codes)
            for index in set(disk_victims) & set(victims):
                self.change_disk(second_name if name.startswith("kill_") else name, index)
            time.sleep(duration)
            for index in draw.sample(victims, len(victims)):
                network.start_replica(index)
            if name in ("kill_all_twice", "wipe") and draw.random() < 0.7:
                time.sleep(draw.random() * 0.8)
                network.stop_replicas(victims)
                [network.start_replica(index) for index in victims]
        self.recorder.write_entry("fault_end", name=name)

    def stall_history(self, duration):
        """Delays the history syncs of three replicas, so that blocks commit but no checkpoint becomes stable.

        Then kills all.
        """
        network, tracers = self.network, []
        for index in self.random.sample(ALL_REPLICAS, 3):
            paths = glob.glob(f"/proc/{network.processes[f'replica-{index}'].pid}/task/*/comm")
            thread_id = next(path.split("/")[4] for path in paths if open(path).read().strip() == "history")
            tracers.append(
                subprocess.Popen(
                    [
                        "strace",
                        "-qq",
                        "-o",
                        os.devnull,
                        "-p",
                        thread_id,
                        "-e",
                        "trace=fsync,fdatasync",
                        "-e",
                        "inject=fsync,fdatasync:delay_enter=60s",
                    ],
                    stderr=subprocess.DEVNULL,
                )
            )
        time.sleep(2.5)
        start = get_time()
        time.sleep(duration)
        self.recorder.write_entry("stall", start=start)
        [network.signal_replica(index, signal.SIGKILL) for index in ALL_REPLICAS]
        for tracer in tracers:
            tracer.kill()
            tracer.wait()
        network.stop_replicas(ALL_REPLICAS)
        [network.start_replica(index) for index in ALL_REPLICAS]

    def change_disk(self, name, index):
        data = self.network.get_data_directory(index)
        copy = f"{self.root}/copy-{index}"
        if name in ("wipe", "backup"):
            self.network.wipe_replica(index)
        if name == "backup" and os.path.exists(f"{self.root}/backup-{index}"):
            self.run_operator_command(
                "backup restore", f"{self.root}/backup-{index}", "--config", self.network.get_config(index)
            )
            shutil.rmtree(f"{self.root}/backup-{index}")
        elif name == "old_copy" and os.path.exists(copy):
            self.network.wipe_replica(index)
            os.rename(copy, data)
        elif name == "overlay_copy" and os.path.exists(copy):
            part = self.random.choice(["", "", "/wal", "/state"])
            shutil.copytree(copy + part, data + part, dirs_exist_ok=True, copy_function=replace_file)
            shutil.rmtree(copy)
        elif name == "lose_state":
            shutil.rmtree(f"{data}/state")
        elif (
            name in ("old_copy", "overlay_copy", "kill", "")
            and not os.path.exists(copy)
            and "_copy" in self.options.faults
        ):
            subprocess.run(["cp", "-a", data, copy], check=True)
        elif name == "damage":
            listings = [glob.glob(f"{data}/{directory}/*") for directory in ("state", "archive", "wal")]
            paths = [path for files in listings for path in self.random.sample(files, min(len(files), 2))]
            for path in self.random.sample(paths, self.random.randrange(1, len(paths) + 1)):
                self.damage_file(path, self.random)

    def damage_file(self, path, draw):
        action, size = draw.choice(["remove", "truncate", "overwrite"]), os.path.getsize(path)
        self.recorder.write_entry("damage", path=path, action=action)
        if action == "remove":
            os.remove(path)
        elif action == "truncate":
            os.truncate(path, draw.randrange(size + 1))
        else:
            with open(path, "r+b") as file:
                file.seek(draw.randrange(size + 1))
                file.write(draw.randbytes(16))
