"""The state that all checks share, and the sequences that a call may have seen."""

import bisect
import collections
from typing import Any

import history
from checker.model import INFINITY, Model
from network import Entry, parse_amount
from record import LABEL_UNIT


def parse_terms(terms):
    return (
        int(terms["debit_account"]),
        int(terms["credit_account"]),
        parse_amount(terms["amount"]),
        terms["currency"],
        terms["reference"],
    )


class CheckerBase:
    # The state after the last record, from the replay on.
    model: Model

    def __init__(self, record):
        self.record, self.violations, self.counts = record, collections.defaultdict(list), collections.Counter()
        self.outcomes, self.attempts, self.sequence_of, self.state_answers = {}, collections.defaultdict(list), {}, []
        self.history, self.has_clock_faults = record["history"][0]["records"], record["genesis"][0]["has_clock_faults"]
        self.refused_submissions, self.ended_lookups, self.target_answers = [], [], []
        self.id_retention = record["genesis"][0].get("id_retention", 604800)
        # The index of each lossy reset's record with its entry, and the index of the reset that ends each cursor label.
        self.lossy_resets, self.label_ends = {}, {}
        self.retention_records = [entry for entry in self.history if entry[0] == history.RETENTION_ADVANCED]
        self.actions, self.action_outcomes = collections.defaultdict(list), collections.defaultdict(list)

    def expect(self, condition, name, *evidence):
        self.counts["checked " + name] += 1
        if not condition:
            self.violations[name].append(evidence)
        return condition

    def is_beyond_id_window(self, call, key):
        return call["end"] > self.outcomes[self.sequence_of[key]]["time"] / 1e6 + self.id_retention

    def is_hold_untraceable(self, call: Entry, key: tuple[Any, ...]) -> bool:
        """Returns whether the write is a post or a void that clients may report as `too_old`."""
        outcome = self.outcomes[self.sequence_of[key]]
        if outcome["result"] != "unknown_hold":
            return False
        creation = self.outcomes.get(self.sequence_of.get((key[0], outcome["write"]["command"][1])))
        if (
            creation
            and creation["sequence"] < outcome["sequence"]
            and creation["result"] == "ok"
            and creation["write"]["command"][0] == "hold"
        ):
            return True
        # docs/known-issues.md lists the other case: the id index has dropped ids, and lacks that of the hold.
        first_time = (creation or {"time": self.history[0][2]})["time"]
        return bool(call["end"] > first_time / 1e6 + self.id_retention)

    def is_dropped_cursor(self, cursor: int) -> bool:
        label, record_index = divmod(cursor, LABEL_UNIT)
        return bool(record_index > self.label_ends.get(label, INFINITY))

    def get_saved_sequence(self, time):
        """Returns the highest sequence that any client had seen before time."""
        position = bisect.bisect_left(self.observed_times, time)
        return self.observed_maxima[position - 1] if position else 0

    def get_possible_sequence(self, time):
        """Returns an upper bound of the sequence that the ledger had reached at time."""
        position = bisect.bisect_right(self.start_maxima, time)
        return self.sorted_sequences[position] - 1 if position < len(self.sorted_sequences) else float("inf")

    def get_window(self, call):
        return self.get_saved_sequence(call["start"]), self.get_possible_sequence(call["end"])

    def may_be_open(self, entry, low, high):
        return entry["sequence"] <= high and low < entry.get("closed_sequence", INFINITY)

    def may_have_ended(self, entry, high):
        """A read reports an expiry that is due, also before the next block has recorded it."""
        return (
            entry.get("end_sequence", INFINITY) <= high
            or entry.get("state") in ("expired", "hold_expired")
            and entry["sequence"] <= high
            and any(
                self.outcomes[sequence]["time"] >= entry["expires_at"]
                for sequence in [min(high, self.sorted_sequences[-1])]
                if sequence in self.outcomes
            )
        )
