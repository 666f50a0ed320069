"""Checks a record of load.py against a sequential model of the ledger.

Usage: check.py RECORD_DIRECTORY [--self-test]"""

import functools
import json
import multiprocessing
import sys
import traceback
from collections.abc import Callable

from checker.corruptions import CORRUPTIONS, change_observer_history
from checker.inbox import InboxChecks
from checker.iso import IsoChecks
from checker.keys import KeyChecks
from checker.outcomes import OutcomeChecks
from checker.replay import ReplayChecks
from checker.replicas import ReplicaChecks
from checker.reports import ReportChecks
from checker.resets import ResetChecks
from record import Record, load_record

SELF_TEST_PROCESS_COUNT = 3


class Checker(ResetChecks, OutcomeChecks, ReplayChecks, IsoChecks, InboxChecks, KeyChecks, ReportChecks, ReplicaChecks):
    def run_checks(self):
        for step in (
            self.check_resets,
            self.check_answer_forms,
            self.collect_outcomes,
            self.check_real_time_order,
            self.replay_history,
            self.check_links,
            self.check_payments,
            self.check_stored_acceptances,
            self.check_target_answers,
            self.check_unsequenced_reads,
            self.check_iso_statuses,
            self.check_inboxes,
            self.check_schemas,
            self.check_history_copies,
            self.check_observers,
            self.check_keys,
            self.check_feeds,
            self.check_statements,
            self.check_days,
            self.check_day_entries,
            self.check_probes,
            self.check_receipts,
            self.check_replicas,
            self.check_liveness,
            self.check_totals,
        ):
            try:
                step()
            except (KeyError, IndexError, TypeError):
                # After a violation the model can lack what a later step looks up.
                if not self.violations:
                    raise
                self.violations[f"{step.__name__} stopped after another violation"].append(
                    [traceback.format_exc()[-600:]]
                )
        return self


def check_directory(directory):
    record = load_record(directory)
    checker = Checker(record).run_checks()
    with open(f"{directory}/counts.json", "w") as file:
        json.dump(checker.counts, file, indent=1, sort_keys=True)
    print(
        "; ".join(
            f"{name}={count}"
            for name, count in sorted(checker.counts.items())
            if not name.startswith(("checked", "write ", "answer"))
        )
    )
    for name, cases in checker.violations.items():
        print(f"VIOLATION {name}: {len(cases)}")
        for case in cases[:2]:
            print("   ", json.dumps(case, default=str)[:900])
    for entry in record["harness_error"][:3]:
        print(entry["text"])
    violation_count = sum(map(len, checker.violations.values()))
    print(
        f"write_count={len(checker.outcomes)} fault_count={len(record['fault_start'])} "
        f"violation_count={violation_count} harness_error_count={len(record['harness_error'])}"
    )
    return 1 if violation_count else 2 if record["harness_error"] else 0


def list_violations(directory: str, corrupt_record: Callable[[Record], None]) -> set[str]:
    """Returns the kinds of violation after the corruption, or none if the record lacks the observation for it."""
    record = load_record(directory)
    if corrupt_record is not change_observer_history:
        # The digests would reveal every change of the history, and so hide a gap in the other checks.
        record["history_copy"] = []
    try:
        corrupt_record(record)
    except (IndexError, StopIteration):
        print(f"{corrupt_record.__name__}: the record has no such observation")
        return set()
    return {name for name in Checker(record).run_checks().violations if " stopped after " not in name}


def run_self_test(directory):
    """Returns 0 if every corruption adds a kind of violation that the record does not have."""
    baseline, missed_count = set(Checker(load_record(directory)).run_checks().violations), 0
    with multiprocessing.Pool(SELF_TEST_PROCESS_COUNT) as pool:
        results = pool.imap(functools.partial(list_violations, directory), CORRUPTIONS)
        for corrupt_record, names in zip(CORRUPTIONS, results, strict=True):
            missed_count += not names - baseline
            print(f"{corrupt_record.__name__}: {'; '.join(sorted(names - baseline)) or 'MISSED'}", flush=True)
    print(f"corruption_count={len(CORRUPTIONS)} missed_count={missed_count}")
    return int(missed_count > 0)


if __name__ == "__main__":
    sys.exit((run_self_test if "--self-test" in sys.argv else check_directory)(sys.argv[1]))
