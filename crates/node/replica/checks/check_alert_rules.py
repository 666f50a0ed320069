"""Runs every alert rule through promtool at several scrape and evaluation intervals.

Usage: check_alert_rules.py RULE_FILE METRICS_FILE

METRICS_FILE is a scrape of a replica, from which the histogram's bounds are taken.
"""

import json
import re
import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

SCRAPE_INTERVALS = [5, 15, 30, 45, 60]
EVALUATION_INTERVALS = [15, 60]
FAULT_START = 360


@dataclass
class Replica:
    """What a scrape finds. The defaults are those of a healthy replica."""

    is_up: bool = True
    phase: str = "ready"
    ready_peer_count: int = 6
    is_committing: bool = True
    is_checkpointing: bool = True
    view: int = 100
    start_time: int = 0
    sync_seconds: float = 0.001
    used_disk_bytes: float = 0
    # None means that the archive is unavailable.
    missing_segment_count: int | None = 0
    is_archive_slow: bool = False
    alarm_kind: str | None = None
    equivocator_count: int = 0


@dataclass
class Scenario:
    name: str
    # Takes the seconds since FAULT_START. None means that Prometheus does not scrape.
    get_replica: Callable[[int], Replica | None]
    # Each alert must fire without a gap from this many seconds after FAULT_START.
    # No other alert may ever fire.
    deadlines: dict[str, int] = field(default_factory=dict)


def build_stalled_replica(**fields: Any) -> Replica:
    return Replica(is_committing=False, is_checkpointing=False, **fields)


def build_restarting_replica(seconds: int) -> Replica:
    if seconds >= 240:
        return Replica(start_time=1)
    return build_stalled_replica(
        is_up=seconds >= 10, phase="verifying", view=0, start_time=1
    )


SCENARIOS = [
    Scenario("healthy", lambda _: Replica()),
    Scenario("one peer is down", lambda _: Replica(ready_peer_count=5)),
    Scenario("restart", build_restarting_replica),
    Scenario("no scrapes", lambda seconds: None if seconds < 200 else Replica()),
    Scenario(
        "quorum is lost for one second",
        lambda seconds: (
            Replica() if seconds else Replica(phase="no_quorum", ready_peer_count=0)
        ),
    ),
    Scenario(
        "five view changes", lambda seconds: Replica(view=100 + min(seconds // 60, 5))
    ),
    Scenario("syncs of 18 ms", lambda _: Replica(sync_seconds=0.018)),
    Scenario("down", lambda _: Replica(is_up=False), {"ReplicaDown": 120}),
    Scenario(
        "endless recovery",
        lambda _: build_stalled_replica(phase="transferring"),
        {"ReplicaNotReady": 600},
    ),
    Scenario(
        "crashes before it is ready",
        lambda seconds: build_stalled_replica(
            is_up=seconds % 180 > 0, phase="verifying", start_time=seconds // 60
        ),
        {"ReplicaNotReady": 660, "ReplicaRestarting": 420},
    ),
    Scenario(
        "no quorum",
        lambda _: build_stalled_replica(phase="no_quorum", ready_peer_count=3),
        {"NoQuorum": 120, "ReplicaNotReady": 600},
    ),
    Scenario(
        "restart without a quorum",
        lambda _: build_stalled_replica(phase="handshake", ready_peer_count=3),
        {"NoQuorum": 120, "ReplicaNotReady": 600},
    ),
    Scenario(
        "two peers are down",
        lambda _: Replica(ready_peer_count=4),
        {"QuorumAtRisk": 120},
    ),
    Scenario(
        "no commits",
        lambda _: build_stalled_replica(phase="no_commits"),
        {"NoCommits": 120, "ReplicaNotReady": 600},
    ),
    Scenario(
        "one long view change",
        lambda seconds: Replica(phase="ready" if seconds else "no_commits"),
    ),
    Scenario(
        "no checkpoints",
        lambda _: Replica(is_checkpointing=False),
        {"CheckpointStalled": 120},
    ),
    Scenario(
        "stuck",
        lambda _: build_stalled_replica(phase="not_voting"),
        {"ReplicaImpaired": 120, "ReplicaNotReady": 600},
    ),
    Scenario(
        "one late vote",
        lambda seconds: Replica(phase="ready" if seconds else "not_voting"),
    ),
    Scenario(
        "archive refills", lambda seconds: Replica(missing_segment_count=9999 - seconds)
    ),
    Scenario(
        "archive gap",
        lambda _: Replica(missing_segment_count=1),
        {"ArchiveIncomplete": 600},
    ),
    Scenario(
        "archive hangs",
        lambda _: Replica(missing_segment_count=None),
        {"ArchiveUnavailable": 360},
    ),
    Scenario(
        "archive is slow",
        lambda _: Replica(is_archive_slow=True),
        {"ArchiveUnavailable": 360},
    ),
    Scenario(
        "archive hangs briefly",
        lambda seconds: Replica(missing_segment_count=None if seconds < 120 else 0),
    ),
    Scenario("alarm", lambda _: Replica(alarm_kind="fork"), {"Alarm": 0}),
    Scenario(
        "duplicate peer",
        lambda _: Replica(alarm_kind="duplicate_peer"),
        {"DuplicatePeer": 0},
    ),
    Scenario(
        "equivocation", lambda _: Replica(equivocator_count=1), {"Equivocation": 0}
    ),
    Scenario(
        "burst of view changes",
        lambda seconds: Replica(view=100 + min(seconds // 5, 20)),
        {"FrequentViewChanges": 120},
    ),
    Scenario(
        "syncs of 22 ms", lambda _: Replica(sync_seconds=0.022), {"SlowWalSync": 720}
    ),
    Scenario(
        "disk fills",
        lambda seconds: Replica(used_disk_bytes=1e8 * seconds),
        {"DiskFilling": 2100},
    ),
]


def list_samples(replica: Replica, time: int, bounds: list[str]) -> dict[str, float]:
    """Returns the series of one scrape at `time` seconds."""
    if not replica.is_up:
        return {'up{job="heronfield"}': 0}
    healthy_time = min(time, FAULT_START)
    samples: dict[str, float] = {
        "ready": replica.phase == "ready",
        f'phase{{phase="{replica.phase}"}}': 1,
        "view": replica.view,
        "start_time_seconds": replica.start_time,
        "committed_height": 10 * (time if replica.is_committing else healthy_time),
        "stable_checkpoint": time if replica.is_checkpointing else healthy_time,
        'directory_free_bytes{directory="wal"}': 1e9,
        'directory_free_bytes{directory="archive"}': 1e12 - replica.used_disk_bytes,
        "equivocating_replicas": replica.equivocator_count,
    }
    if replica.missing_segment_count is not None:
        samples["archive_missing_segments"] = replica.missing_segment_count
    if replica.missing_segment_count != 0 or replica.is_archive_slow:
        samples['alarm{kind="archive_incomplete"}'] = 1
    if replica.alarm_kind:
        samples[f'alarm{{kind="{replica.alarm_kind}"}}'] = 1
    for peer in range(6):
        samples[f'peer_ready{{peer="{peer}"}}'] = 1
        samples[f'peer_connected{{peer="{peer}"}}'] = peer < replica.ready_peer_count
    for bound in bounds:
        count = healthy_time * (Replica().sync_seconds <= float(bound))
        count += (time - healthy_time) * (replica.sync_seconds <= float(bound))
        samples[f'stage_seconds_bucket{{stage="wal",le="{bound}"}}'] = count
    prefixed = {f"heronfield_{name}": float(value) for name, value in samples.items()}
    return {'up{job="heronfield"}': 1, **prefixed}


def build_series(
    scenario: Scenario, times: range, bounds: list[str]
) -> list[dict[str, str]]:
    scrapes = []
    for time in times:
        is_healthy = time < FAULT_START
        replica = Replica() if is_healthy else scenario.get_replica(time - FAULT_START)
        scrapes.append(list_samples(replica, time, bounds) if replica else {})
    return [
        {
            "series": name,
            "values": " ".join(
                str(scrape.get(name, "stale")) if scrape else "_" for scrape in scrapes
            ),
        }
        for name in sorted({name for scrape in scrapes for name in scrape})
    ]


def build_assertion(selector: str, time: int, names: list[str]) -> dict[str, Any]:
    return {
        "expr": f"group by (alertname) ({selector})",
        "eval_time": f"{time}s",
        "exp_samples": [
            {"labels": f'{{alertname="Heronfield{name}"}}', "value": 1}
            for name in names
        ],
    }


def build_test(scenario: Scenario, interval: int, bounds: list[str]) -> dict[str, Any]:
    end = FAULT_START + max(scenario.deadlines.values(), default=720) + 180
    # promtool prints only the failed expression, so a matcher names the test.
    matchers = (
        f'alertstate="firing", test!="{scenario.name}, scraped every {interval} s"'
    )
    selector = f"count_over_time(ALERTS{{{matchers}}}[1d])"
    assertions = [build_assertion(selector, end, list(scenario.deadlines))]
    for name, deadline in scenario.deadlines.items():
        selector = f'ALERTS{{{matchers}, alertname="Heronfield{name}"}}'
        times = range(FAULT_START + deadline, end, min(EVALUATION_INTERVALS))
        assertions += [build_assertion(selector, time, [name]) for time in times]
    return {
        "interval": f"{interval}s",
        "input_series": build_series(scenario, range(0, end + 1, interval), bounds),
        "promql_expr_test": assertions,
    }


def main() -> None:
    rule_file, metrics = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).read_text()
    bounds = re.findall(r'stage_seconds_bucket\{le="([^"]+)",stage="wal"', metrics)
    assert bounds, "the metrics have no histogram of the WAL stage"
    names = set(re.findall(r"alert: Heronfield(\w+)", rule_file.read_text()))
    untested_names = names.difference(*(scenario.deadlines for scenario in SCENARIOS))
    assert not untested_names, f"no scenario raises {untested_names}"
    tests = [
        build_test(scenario, interval, bounds)
        for scenario in SCENARIOS
        for interval in SCRAPE_INTERVALS
    ]
    for interval in EVALUATION_INTERVALS:
        with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
            settings = {
                "rule_files": [str(rule_file)],
                "evaluation_interval": f"{interval}s",
            }
            json.dump({**settings, "tests": tests}, file)
            file.flush()
            subprocess.run(["promtool", "test", "rules", file.name], check=True)


if __name__ == "__main__":
    main()
