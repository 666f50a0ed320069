"""Loses more than f disks, and follows docs/view-reset.md."""

import glob
import os
import shutil
import signal
import time

from control.base import BaseController
from network import ALL_REPLICAS, REPLICA_COUNT, get_time_us, replace_file, run_command


class ViewResets(BaseController):
    def reset_view(self, faulty_index):
        """Loses three or four disks under load, and follows docs/view-reset.md without faulty_index.

        Only a lossless plan is approved.
        """
        network, prefix = self.network, f"{self.root}/proposals/reset-{get_time_us()}"
        indexes = [index for index in ALL_REPLICAS if index != faulty_index]
        lost_indexes = self.random.sample(indexes, self.random.choice([3, len(indexes) - 3]))
        network.stop_replicas(lost_indexes)
        [network.wipe_replica(index) for index in lost_indexes]
        if self.random.random() < 0.5:
            [network.start_replica(index) for index in lost_indexes]
            time.sleep(self.random.random() * 3)
        network.stop_replicas(ALL_REPLICAS, self.random.choice([signal.SIGKILL, signal.SIGTERM]))
        for attempt in range(3):
            if proofs := glob.glob(f"{network.directory}/voter-*/epochs.json"):
                newest = shutil.copy(max(proofs, key=os.path.getsize), f"{prefix}-epochs.json")
                [replace_file(newest, f"{network.get_voter_directory(index)}/epochs.json") for index in indexes]
            reports = {index: f"{prefix}-report-{attempt}-{index}" for index in indexes}
            outputs = [
                run_command("view-reset", "report", "--output", reports[index], "--config", network.get_config(index))
                for index in indexes
            ]
            outputs.append(
                run_command("view-reset", "plan", *reports.values(), "--config", network.get_config(indexes[0]))
            )
            errors = [output[-1] for status, output in outputs if status]
            if not any("reach" in str(error) for error in errors):
                break
            self.recorder.write_entry("repeated_report", errors=errors)
            [network.start_replica(index) for index in ALL_REPLICAS]
            time.sleep(5)
            network.stop_replicas(ALL_REPLICAS)
        self.recorder.write_entry(
            "operator",
            name="view-reset plan",
            status=len(errors),
            body={**outputs[-1][1][-1], "errors": errors},
            lost_indexes=lost_indexes,
        )
        intact_indexes = self.random.sample(
            [index for index in indexes if index not in lost_indexes], len(indexes) - len(lost_indexes)
        )
        approvers = (intact_indexes[:3] + lost_indexes + intact_indexes[3:])[
            : self.random.choice([5, 7]) if faulty_index is None else 6
        ]
        for index in approvers:
            self.run_operator_command(
                "view-reset approve",
                *reports.values(),
                "--output",
                f"{prefix}-approval-{index}",
                "--config",
                network.get_config(index),
            )
        for index in approvers:
            self.run_operator_command(
                "view-reset apply",
                *[f"{prefix}-approval-{other}" for other in approvers],
                "--config",
                network.get_config(index),
            )
        self.recorder.write_entry("view_reset", is_lossy=False)
        [network.start_replica(index) for index in self.random.sample(ALL_REPLICAS, REPLICA_COUNT)]
        [shutil.rmtree(path) for path in glob.glob(f"{self.root}/copy-*")]
