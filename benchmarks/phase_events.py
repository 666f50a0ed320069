"""Joins the log events of all processes into the phases of each sampled request."""

import re
from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime

EVENT = re.compile(r"^(\S+Z) +\w+ \S+: (phase changed|[a-z]+)((?: \w+=.*)?)$", re.M)
FIELD = re.compile(r"(\w+)=(\[.*\]|\S+)")
BLOCK_STEPS = ("received", "voted", "committed", "executed")


@dataclass
class Call:
    """The oldest call of a request. It stands for `weight` calls."""

    answered_at_ms: float
    weight: int
    phases_ms: dict[str, float]
    last_voter: str
    last_replier: str

    def get_latency_ms(self) -> float:
        return sum(self.phases_ms.values())


class Events:
    """Times are Unix times in ms. A replica is named by its index."""

    def __init__(self, logs: dict[str, bytearray]) -> None:
        self.answers: list[tuple[float, dict[str, str]]] = []
        # By digest and replica: when it was read, and when ordering got it.
        self.admissions: dict[str, dict[str, tuple[float, float]]] = defaultdict(dict)
        self.replies: dict[tuple[str, str], float] = {}
        self.heights: dict[tuple[str, str], int] = {}
        # A view change can repeat a height, so a step can have several times.
        self.steps: dict[tuple[str, int], list[tuple[float, str]]] = defaultdict(list)
        self.syncs: list[tuple[float, float]] = []
        self.replica_phases: dict[str, list[tuple[float, str]]] = defaultdict(list)
        for replica, log in logs.items():
            self.parse_log(replica, log.decode(errors="replace"))
        for times in self.steps.values():
            times.sort()

    def parse_log(self, replica: str, log: str) -> None:
        executing_heights: list[int] = []
        for timestamp, name, text in EVENT.findall(log):
            time_ms = datetime.fromisoformat(timestamp).timestamp() * 1000
            fields = dict(FIELD.findall(text))
            match name:
                case "answered":
                    self.answers.append((time_ms, fields))
                case "admitted":
                    times = (time_ms - int(fields["admission_us"]) / 1000, time_ms)
                    self.admissions[fields["digest"]].setdefault(replica, times)
                case "replied":
                    self.replies.setdefault((fields["digest"], replica), time_ms)
                case "synced":
                    self.syncs.append((time_ms, int(fields["sync_us"]) / 1000))
                case "phase changed":
                    phase = fields["phase"].strip('"')
                    self.replica_phases[replica].append((time_ms, phase))
                case "executed":
                    while executing_heights:
                        height = executing_heights.pop()
                        self.steps[name, height].append((time_ms, replica))
                case "proposed" | "received" | "voted" | "committed" | "executing":
                    height = int(fields["height"])
                    self.steps[name, height].append((time_ms, replica))
                    if name == "executing":
                        executing_heights.append(height)
                    for digest in re.findall(r"\w+", fields.get("digests", "")):
                        self.heights.setdefault((digest, replica), height)

    def find_step(self, name: str, height: int, end_ms: float, replica: str | None = None) -> tuple[float, str]:
        """Returns the last such step until `end_ms`, or raises IndexError."""
        times = self.steps.get((name, height), [])
        times = times[: bisect_right(times, end_ms, key=lambda step: step[0])]
        return [step for step in times if replica in (None, step[1])][-1]

    def build_call(self, answered_ms: float, fields: dict[str, str], delay_ms: float) -> Call:
        """Follows the reply that completed the quorum back to the request."""
        digest, replier = fields["digest"], fields["replica"]
        queue_ms, credit_ms, retry_ms, flight_ms = (
            int(fields[f"{name}_us"]) / 1000 for name in ("queue", "credit", "retry", "flight")
        )
        signed_ms = answered_ms - flight_ms
        height = self.heights[digest, replier]
        replied_ms = self.replies[digest, replier]
        executed_ms, _ = self.find_step("executed", height, replied_ms, replier)
        executing_ms, _ = self.find_step("executing", height, executed_ms, replier)
        committed_ms, _ = self.find_step("committed", height, executing_ms, replier)
        voted_ms, voter = self.find_step("voted", height, committed_ms - delay_ms)
        proposed_ms, leader = self.find_step("proposed", height, voted_ms)
        received_ms = proposed_ms
        if voter != leader:
            received_ms, _ = self.find_step("received", height, voted_ms, voter)
        # A follower may have relayed the request.
        admissions = self.admissions[digest]
        read_ms, admitted_ms = admissions.get(leader, (0, proposed_ms + 1))
        if admitted_ms > proposed_ms:
            read_ms, admitted_ms = sorted(admissions.values())[0]
        phases_ms = {
            "SDK: batching and window": queue_ms - credit_ms,
            "SDK: credit": credit_ms,
            "Earlier attempts": retry_ms,
            "Signing, link, replica's socket": read_ms - signed_ms,
            "Signature check, queue to ordering": admitted_ms - read_ms,
            "Pool, until the proposal": proposed_ms - admitted_ms,
            "Proposal: link and socket": received_ms - proposed_ms,
            "Bodies, sync, last vote": voted_ms - received_ms,
            "Votes: link, until the commit": committed_ms - voted_ms,
            "Queue to execution": executing_ms - committed_ms,
            "Execution": executed_ms - executing_ms,
            "Queue to the bank's connection": replied_ms - executed_ms,
            "Last reply: link and SDK": answered_ms - replied_ms,
        }
        weight = int(fields["operation_count"])
        return Call(answered_ms, weight, phases_ms, voter, replier)

    def list_block_steps(self, start_ms: float, end_ms: float) -> dict[str, list[list[float]]]:
        """Returns, by step and block, each replica's time since the proposal."""
        result = defaultdict(list)
        for (name, height), proposals in self.steps.items():
            proposed_ms = proposals[-1][0]
            if name == "proposed" and start_ms <= proposed_ms <= end_ms:
                for step_name in BLOCK_STEPS:
                    steps = self.steps.get((step_name, height), [])
                    steps = steps[bisect_left(steps, (proposed_ms, "")) :]
                    # The first time of each replica.
                    times = {replica: time_ms for time_ms, replica in reversed(steps)}
                    offsets = sorted(time - proposed_ms for time in times.values())
                    if offsets:
                        result[step_name].append(offsets)
        return result
