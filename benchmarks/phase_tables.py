"""Prints the tables of `benchmarks/phases`."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from math import ceil
from typing import NamedTuple

from phase_events import Call, Events
from process_sampler import LOAD_NAME, Process, ProcessSampler

# A thread that is asleep for more of its time is left out.
MAX_IDLE_SHARE = 0.95
USAGE_HEADER = ["Computing", "In the kernel", "Awaiting a core", "On disk", "Asleep"]


class Usage(NamedTuple):
    """One thread's shares of an interval."""

    user: float
    system: float
    runnable: float
    disk: float

    def format_cells(self) -> list[str]:
        return [f"{share:.0%}" for share in (*self, max(0, 1 - sum(self)))]


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n| {' | '.join(header)} |\n{'|---' * len(header)}|")
    for row in rows:
        cells = (f"{cell:.1f}" if isinstance(cell, float) else cell for cell in row)
        print(f"| {' | '.join(map(str, cells))} |")


def get_percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, ceil(len(ordered) * share) - 1)]


def select_calls(calls: list[Call], start: float, end: float) -> list[Call]:
    """Returns the calls between two quantiles of the latency."""
    total_weight, weight, selection = sum(call.weight for call in calls), 0, []
    for call in sorted(calls, key=Call.get_latency_ms):
        if weight < end * total_weight and weight + call.weight > start * total_weight:
            selection.append(call)
        weight += call.weight
    return selection


def compute_mean(calls: list[Call], phase: str) -> float:
    total_ms = sum(call.phases_ms[phase] * call.weight for call in calls)
    return total_ms / sum(call.weight for call in calls)


def print_calls(calls: list[Call]) -> None:
    groups = [select_calls(calls, 0.4, 0.6), select_calls(calls, 0.99, 1)]
    means = {phase: [compute_mean(group, phase) for group in groups] for phase in calls[0].phases_ms}
    means["**In all**"] = [sum(column) for column in zip(*means.values(), strict=True)]
    print_table(
        ["Phase of a call, ms", "Typical", "Slowest 1%"],
        ([phase, *values] for phase, values in means.items()),
    )
    slowest, start_ms = groups[1], min(call.answered_at_ms for call in calls)
    for label, values in {
        "second": [int((call.answered_at_ms - start_ms) / 1000) for call in slowest],
        "last voter": [int(call.last_voter) for call in slowest],
        "last replier": [int(call.last_replier) for call in slowest],
    }.items():
        shares = (f"{value} ({count / len(slowest):.0%})" for value, count in Counter(values).most_common(3))
        print(f"\nThe slowest 1% by {label}: {', '.join(shares)}.", end="")
    print()


def print_blocks(events: Events, start_ms: float, end_ms: float) -> None:
    rows = []
    for step, blocks in events.list_block_steps(start_ms, end_ms).items():
        row = [step.capitalize()]
        for share in (0.5, 0.9, 1):
            # Rounded to the nearest replica, so that 90% of seven are six.
            times = [block[max(0, round(len(block) * share) - 1)] for block in blocks]
            typical_ms, slow_ms = (get_percentile(times, q) for q in (0.5, 0.99))
            row.append(f"{typical_ms:.1f}; {slow_ms:.1f}")
        rows.append(row)
    label = "Ms from the proposal: median; p99"
    print_table([label, "Half of the replicas", "90%", "The last"], rows)


def measure_threads(process: Process, start_ms: float, end_ms: float) -> dict[str, list[Usage]]:
    """Returns the usage of the threads with each name."""
    result = defaultdict(list)
    for (_, name), all_samples in process.threads.items():
        samples = [s for s in all_samples if start_ms <= s.time_s * 1000 <= end_ms]
        if len(samples) > 1:
            first, last = samples[0], samples[-1]
            duration_s = last.time_s - first.time_s
            result[name].append(
                Usage(
                    (last.user_s - first.user_s) / duration_s,
                    (last.system_s - first.system_s) / duration_s,
                    (last.runnable_s - first.runnable_s) / duration_s,
                    sum(sample.is_in_disk_wait for sample in samples) / len(samples),
                )
            )
    return result


def count_busy_cores(usages: Iterable[Usage]) -> float:
    return sum((usage.user + usage.system for usage in usages), 0.0)


def print_threads(processes: list[Process], start_ms: float, end_ms: float) -> None:
    """Prints the busiest thread of each name, of the processes that ran longest."""
    threads_by_name: dict[str, list[list[Usage]]] = defaultdict(list)
    busy_cores = {}
    for process in sorted(processes, key=lambda p: -count_samples(p, start_ms, end_ms)):
        if process.name not in busy_cores:
            threads = measure_threads(process, start_ms, end_ms)
            busy_cores[process.name] = sum(map(count_busy_cores, threads.values()))
            role = LOAD_NAME if process.name == LOAD_NAME else "replica"
            for name, usages in threads.items():
                threads_by_name[f"{role}: {name}"].append(usages)
    rows = []
    for name, groups in sorted(threads_by_name.items()):
        busiest = max((usage for usages in groups for usage in usages), key=sum)
        if sum(busiest) > 1 - MAX_IDLE_SHARE:
            core_count = sum(map(count_busy_cores, groups))
            rows.append([name, *busiest.format_cells(), core_count])
    print_table(["Busiest thread", *USAGE_HEADER, "Cores of all such"], rows)
    cores = (f"{name}: {count:.1f}" for name, count in sorted(busy_cores.items()))
    print(f"\nBusy cores: {', '.join(cores)}.")


def count_samples(process: Process, start_ms: float, end_ms: float) -> int:
    samples = next(iter(process.threads.values()), [])
    return sum(start_ms <= sample.time_s * 1000 <= end_ms for sample in samples)


def print_restart(events: Events, process: Process) -> None:
    start_ms = process.started_at_s * 1000
    changes = [(start_ms, "process start")]
    for time_ms, phase in events.replica_phases[process.name]:
        if time_ms > start_ms and changes[-1][1] != "ready":
            changes.append((time_ms, phase))
    rows = []
    for (first_ms, phase), (last_ms, _) in zip(changes, changes[1:], strict=False):
        threads = measure_threads(process, first_ms, last_ms)
        row = [phase, (last_ms - first_ms) / 1000]
        if threads:
            name = max(threads, key=lambda name: max(map(sum, threads[name])))
            row += [sum(map(count_busy_cores, threads.values())), name]
            row += max(threads[name], key=sum).format_cells()
        rows.append(row + [""] * (9 - len(row)))
    label = f"Restart of replica {process.name}"
    print_table([label, "Seconds", "Busy cores", "Busiest thread", *USAGE_HEADER], rows)
    # A start also repeats the last votes of the WAL.
    votes_ms = [
        time_ms
        for (name, height), proposals in events.steps.items()
        if name == "proposed" and proposals[-1][0] > start_ms
        for time_ms, replica in events.steps.get(("voted", height), [])
        if replica == process.name
    ]
    vote = f"{(min(votes_ms) - start_ms) / 1000:.1f} s" if votes_ms else "none"
    last_s = (changes[-1][0] - start_ms) / 1000
    print(f"\nPhase `{changes[-1][1]}` after {last_s:.1f} s. First vote: {vote}.")


def find_load_interval(processes: list[Process], answers: list[float]) -> tuple[float, float]:
    """The load's generator threads exist only between its opening and closing reads."""
    times_ms = [
        sample.time_s * 1000
        for process in processes
        for (_, name), samples in process.threads.items()
        if name == "bench-load"
        for sample in samples
    ] or answers
    return min(times_ms), max(times_ms)


def print_tables(sampler: ProcessSampler, delay_ms: float) -> None:
    events, processes = Events(sampler.logs), list(sampler.processes.values())
    if not events.answers:
        raise SystemExit("the logs have no event `answered`")
    answers_ms = [time_ms for time_ms, _ in events.answers]
    start_ms, end_ms = find_load_interval(processes, answers_ms)
    calls, request_count = [], 0
    for time_ms, fields in events.answers:
        age_us = sum(int(fields[f"{name}_us"]) for name in ("queue", "retry", "flight"))
        if start_ms <= time_ms - age_us / 1000 <= end_ms:
            request_count += 1
            # A killed or recovering replica may not have logged a step.
            with suppress(KeyError, IndexError):
                calls.append(events.build_call(time_ms, fields, delay_ms))
    syncs_ms = [ms for time_ms, ms in events.syncs if start_ms <= time_ms <= end_ms]
    sync_ms, slow_sync_ms = (get_percentile(syncs_ms, q) for q in (0.5, 0.99))
    print(
        f"\n{len(calls)} of {request_count} sampled requests have every step."
        f" A WAL sync takes {sync_ms:.1f} ms, and {slow_sync_ms:.1f} at the p99."
        f" Four one-way delays and two syncs take {4 * delay_ms + 2 * sync_ms:.1f} ms."
    )
    print_calls(calls)
    print_blocks(events, start_ms, end_ms)
    print_threads(processes, start_ms, end_ms)
    for process in processes:
        if process.name != LOAD_NAME and process.started_at_s * 1000 > start_ms:
            print_restart(events, process)
