"""Checks the replicas' own replies, metrics and recovery, and the operators' commands."""

import bisect
import collections

import history
from checker.base import CheckerBase
from checker.model import EPOCH_ACTIONS, INFINITY
from history import compute_digest
from network import REPLICA_COUNT


class ReplicaChecks(CheckerBase):
    def check_probes(self):
        """Checks by the answers of single replicas that none answers before it has recovered."""
        for connection in self.record["probe"]:
            requests, replica = connection["requests"], connection["replica"]
            if replica == REPLICA_COUNT:
                self.expect(
                    not any("replied_at" in request for request in requests),
                    "an observer answers no bank",
                    connection["start"],
                )
                continue
            for request in requests:
                state = "answered" if "replied_at" in request else "refused" if "refusal" in request else "unanswered"
                self.counts[f"probes {state}"] += 1
                if "replied_at" in request:
                    self.expect(
                        "balance" in request
                        and request["sequence"] >= self.get_saved_sequence(request["sent_at"])
                        or request["result"] == 73,
                        "a single replica's reply reflects saved writes",
                        replica,
                        request,
                    )
            # A process that has sent no reply has not been ready for long, so it refuses a prefix of its requests.
            first_reply_at = min(
                [request["replied_at"] for request in requests if "replied_at" in request], default=INFINITY
            )
            last_refusal = max(
                [
                    index
                    for index, request in enumerate(requests)
                    if request.get("refusal") == "not_ready" and request["refused_at"] < first_reply_at
                ],
                default=0,
            )
            if requests[0].get("refusal") == "not_ready":
                accepted = [
                    request
                    for request in requests[:last_refusal]
                    if request.get("refusal") != "not_ready" and "is_dropped" not in request
                ]
                self.expect(
                    not accepted,
                    "a recovering replica refuses every request",
                    replica,
                    connection["start"],
                    accepted[:2],
                    requests[last_refusal],
                )
        for isolation in self.record["isolation"]:
            for replica in isolation["victims"]:
                self.check_refusals(
                    replica,
                    isolation["start"],
                    isolation["end"],
                    "a replica that starts without peers refuses every request",
                )

    def check_refusals(self, replica, start, end, name):
        """Requires not_ready, and no reply, from a process that ran from start and had not recovered at end."""
        for connection in self.record["probe"]:
            if connection["replica"] == replica and start <= connection["start"] < end:
                for request in connection["requests"]:
                    if request["sent_at"] < end:
                        is_refused = (
                            request.get("refusal") == "not_ready"
                            or "is_dropped" in request
                            or request["sent_at"] > end - 0.3
                            or connection["end"] < end
                        )
                        self.expect(
                            is_refused and request.get("replied_at", INFINITY) > end, name, replica, end, request
                        )

    def check_replicas(self):
        samples = self.record["metrics"]
        for sample in samples:
            values = sample["values"]
            self.expect(not values.get("equivocating_replicas"), "no equivocation evidence", sample)
            for name, value in values.items():
                if name.startswith("alarm") and value:
                    self.counts[name] += 1
                    self.expect(
                        not any(kind in name for kind in ("diverged", "fork", "epoch_conflict")),
                        "no divergence",
                        sample,
                    )
        processes = collections.defaultdict(list)
        for sample in samples:
            processes[sample["replica"], sample["values"].get("start_time_seconds")].append(sample)
        for (replica, start_time), process in processes.items():
            recovering_until = 0
            earlier = [
                sample["values"].get("stable_checkpoint", 0)
                for sample in samples[: bisect.bisect_left(samples, start_time or 0, key=lambda sample: sample["end"])][
                    -30:
                ]
            ]
            for sample, following in zip(process, process[1:], strict=False):
                if sample["values"].get("ready"):
                    self.expect(
                        sample["values"].get("stable_checkpoint", 0) >= max(earlier, default=0) - 1,
                        "a ready replica has a current checkpoint",
                        sample,
                        max(earlier, default=0),
                    )
                    break
                if not following["values"].get("ready"):
                    phase = next((name for name in sample["values"] if name.startswith("phase")), "")
                    if not any(
                        name in phase
                        for name in (
                            "no_quorum",
                            "no_commits",
                            "clock_skewed",
                            "not_voting",
                            "not_executing",
                            "retired",
                        )
                    ):
                        # A replica whose state has matched a certificate is in catching_up until its first vote.
                        recovering_until = recovering_until if "catching_up" in phase else sample["start"]
                        self.expect(
                            not sample["values"].get("request_seconds_count"),
                            "no request is served before readiness",
                            sample,
                        )
            if start_time and not self.has_clock_faults:
                self.check_refusals(
                    replica, start_time, recovering_until, "a replica in a phase of recovery refuses every request"
                )
        for stall in self.record["stall"]:
            for index in range(7):
                window = [
                    sample["values"]
                    for sample in samples
                    if sample["replica"] == index and stall["start"] < sample["start"] < stall["end"]
                ]
                sizes = [values["wal_size_bytes"] for values in window]
                self.counts["blocks committed without a stable checkpoint"] += int(
                    window[-1]["committed_height"] - window[0]["committed_height"]
                ) * (index == 0)
                self.expect(
                    window[0]["stable_checkpoint"] == window[-1]["stable_checkpoint"],
                    "four signatures make no checkpoint stable",
                    stall,
                    index,
                )
                self.expect(
                    sizes == sorted(sizes), "no log is discarded without a stable checkpoint", stall, index, sizes
                )
        for entry in self.record["recovered"]:
            self.expect(entry["is_ready"], "every replica becomes ready", entry)
        for entry in self.record["unexpected_exit"]:
            self.expect(False, "no unexpected exit", entry)
        for entry in self.record["operator"]:
            self.expect(
                entry["status"] == 0 and not entry["body"].get("missing_segments"),
                f"the command {entry['name']} succeeds",
                entry,
            )
        for replica in self.record["status"][0]["body"]["replicas"]:
            self.expect(not replica.get("evidence"), "no equivocation evidence", replica)

    def check_history_copies(self) -> None:
        last_write_index = max(index for index, entry in enumerate(self.history) if entry[0] == history.WRITE)
        digests = {
            count: compute_digest(self.history[:count])
            for count in {copy["record_count"] for copy in self.record["history_copy"]}
        }
        for copy in self.record["history_copy"]:
            is_equal = copy["digest"] == digests[copy["record_count"]] and copy["record_count"] > last_write_index
            self.expect(is_equal, "each voter and the observer stores the same history", copy)

    def check_observers(self) -> None:
        for entry in self.record["observer_recovered"]:
            self.expect(entry["is_ready"], "the observer becomes ready", entry)
            is_diverged = any(
                kind in name for kind in ("diverged", "fork", "epoch_conflict") for name in entry["alarms"]
            )
            self.expect(not is_diverged, "the observer does not diverge", entry)
        for entry in self.record["promotion"]:
            self.expect(entry["is_ready"], "a promoted observer votes without a restart", entry)
        removals = [
            outcome
            for outcome in self.outcomes.values()
            if outcome["write"]["command"][1:2] == ["remove-observer"] and outcome["result"] == "ok"
        ]
        for entry, removal in zip(self.record["removed_observer"], removals, strict=False):
            is_known = entry["record_count"] is not None
            self.expect(
                is_known and self.history[entry["record_count"] - 1][2] <= removal["time"],
                "a removed observer gets no later block",
                entry,
                removal["record_index"],
            )

    def check_liveness(self):
        """Measures the longest time without a newly saved write, while at most two replicas were faulty."""
        progress = [
            time
            for position, time in enumerate(self.observed_times)
            if position == 0 or self.observed_maxima[position] > self.observed_maxima[position - 1]
        ]
        boundaries = sorted(self.record["fault_start"] + self.record["recovered"], key=lambda entry: entry["end"])
        for start, end in zip(self.record["fault_start"], self.record["fault_end"], strict=False):
            recovered = next(entry for entry in boundaries if entry["end"] > end["end"])
            self.counts["fault " + start["name"]] += 1
            first = start["end"] if len(start["victims"]) <= 2 else end["end"]
            times = (
                [first]
                + progress[bisect.bisect_left(progress, first) : bisect.bisect_right(progress, recovered["end"])]
                + [recovered["end"]]
            )
            gap = max((later - earlier for earlier, later in zip(times, times[1:], strict=False)), default=0)
            name = "longest commit gap in ms" + ("" if len(start["victims"]) <= 2 else " after a lost quorum")
            self.counts[name] = max(self.counts[name], int(gap * 1000))
            self.counts["longest recovery in ms"] = max(
                self.counts["longest recovery in ms"], int((recovered["end"] - end["end"]) * 1000)
            )
            self.expect(gap <= 5, "commits resume within 5 s", start, gap)
            if len(start["victims"]) >= 3 and start["name"].startswith(("kill", "pause")):
                window = [
                    sample
                    for sample in self.record["metrics"]
                    if start["end"] + 1.5 < sample["start"]
                    and sample["end"] < min(end["end"], start["end"] + start["duration"])
                ]
                numbers = [sample["values"].get("stable_checkpoint", 0) for sample in window]
                earlier = [
                    sample["values"].get("stable_checkpoint", 0)
                    for sample in self.record["metrics"]
                    if sample["start"] <= start["end"] + 1.5
                ]
                self.expect(max(numbers, default=0) <= max(earlier), "no stable checkpoint without a quorum", start)

    def check_totals(self):
        for tag, count in collections.Counter(entry[0] for entry in self.history).items():
            self.counts[f"write records with event tag {tag}"] = count
        for entry in self.record["epoch_change"]:
            self.counts[f"epoch change {(entry['results'] or ['not approved'])[-1]}"] += 1
            self.expect(entry["results"][-1:] in (["ok"], []), "an approved change is enacted", entry)
        epochs = {
            (replica.get("epoch"), replica.get("epoch_fingerprint"))
            for replica in self.record["status"][0]["body"]["replicas"]
        }
        self.expect(
            [epoch for epoch, _ in epochs] == [sum(self.counts[f"write {name} ok"] for name in EPOCH_ACTIONS)],
            "all replicas are in the last epoch",
            list(epochs),
        )
        for entry in self.record["bench"]:
            self.expect(entry["status"] == 0, "bench verifies its balances", entry)
        self.counts["longest feed lag in ms"] = int(
            1000 * max([lag for span in self.record["feed"] for _, lag in span.get("lags", [])], default=0)
        )
