"""Checks what each view reset has kept and imposed, and withdraws the observations of a dropped history."""

import collections
import itertools
import json
from typing import Any

import history
from checker.base import CheckerBase
from checker.model import INFINITY
from network import Entry
from record import LABEL_UNIT

READ_KINDS = (
    "account position scheme lookup payment hold holds queue directory statement day day_entries receipt "
    "end_receipt metrics"
)


def get_restriction(command: list[Any]) -> list[Any] | None:
    """Returns the start of the record by which a reset must impose a dropped proposal again."""
    _, name, subject, *fields = command
    if name == "set-suspended" and not fields[0] or name == "set-restriction" and not any(fields):
        return None
    kind = {
        "revoke-key": "revoke_key",
        "replace-keys": "revoke_all_keys",
        "delegate": "revoke_all_keys",
        "set-suspended": "suspend_bank",
        "set-quotas": "limit_quotas",
        "set-credit-limit": "limit_credit",
        "set-restriction": "restrict_bank",
        "release-holds": "release_holds",
    }.get(name)
    return (
        [kind, subject, *fields[: 0 if kind == "revoke_all_keys" else 1 if kind == "limit_credit" else 2]]
        if kind
        else None
    )


def covers_restriction(imposed: list[Any], required: list[Any]) -> bool:
    if imposed[:2] != required[:2]:
        return False
    pairs = list(zip(imposed[2:], required[2:], strict=False))
    if required[0] == "restrict_bank":
        return all(value >= minimum for value, minimum in pairs)
    return all(value <= maximum for value, maximum in pairs)


class ResetChecks(CheckerBase):
    def check_resets(self) -> None:
        """Runs before all other checks, which then see only observations of the kept history."""
        indexes = [index for index, entry in enumerate(self.history) if entry[0] == history.VIEW_RESET]
        resets = self.record["view_reset"]
        if not self.expect(len(indexes) == len(resets), "each reset has one record", indexes, resets):
            return
        previous_label = 0
        for index, reset in zip(indexes, resets, strict=True):
            self.label_ends[previous_label], previous_label = index, (self.history[index][3] - 1) % 89 + 1
            if not reset["is_lossy"]:
                continue
            _, kept_sequence, kept_time, *_ = self.history[index - 1]
            self.lossy_resets[index] = reset
            self.counts[f"lossy resets from {reset['source']}"] += 1
            self.expect(reset["plan"].get("last_sequence", INFINITY) <= kept_sequence, "last_sequence is kept", reset)
            # A checkpoint follows within a second, and a ready observer is under 5 s behind.
            is_recent = self.has_clock_faults or kept_time / 1e6 > reset["preserved_at"] - 5
            self.expect(is_recent, "a reset keeps the newest surviving state", reset, kept_time)
            start = kept_time / 1e6 - 20 * self.has_clock_faults
            self.check_imposed_restrictions(index, self.withdraw_writes(start, reset, kept_sequence))
            self.withdraw_reads(start, reset["end"])
        self.truncate_pages()
        proposal_ids = [entry[4] for entry in self.history if entry[0] == history.RESTRICTED and entry[4]]
        for proposal_id, count in collections.Counter(proposal_ids).items():
            self.expect(count == 1, "the kept history imposes a dropped proposal once", proposal_id, count)

    def withdraw_writes(self, start: float, reset: Entry, kept_sequence: int) -> list[Entry]:
        """Makes each answer unknown that may be about the dropped history. Returns the dropped confirmed writes."""
        dropped_writes = []
        for call in self.record["writes"]:
            if call["end"] < start or call["start"] > reset["end"]:
                continue
            for position, (write, answer) in enumerate(zip(call["writes"], call["answers"], strict=True)):
                sequence = answer.get("sequence") or INFINITY
                if sequence > kept_sequence or write["command"][0] in ("payment", "queue"):
                    call["answers"][position], call["status"] = {}, None
                if kept_sequence < sequence < INFINITY and answer["result"] == "ok" and call["end"] < reset["end"]:
                    dropped_writes.append(write)
        self.counts["confirmed writes dropped by resets"] += len(dropped_writes)
        return dropped_writes

    def withdraw_reads(self, start: float, end: float) -> None:
        for kind in READ_KINDS.split():
            self.record[kind] = [call for call in self.record[kind] if call["end"] < start or call["start"] > end]
        for call in self.record["action"] + self.record["iso_action"]:
            if call["end"] >= start and call["start"] <= end:
                call.update(status=None, body=None, iso=None)
        for connection in self.record["probe"]:
            if connection["start"] <= end:
                requests = connection["requests"]
                connection["requests"] = [request for request in requests if request.get("replied_at", 0) < start]
        self.record["probe"] = [connection for connection in self.record["probe"] if connection["requests"]]

    def check_imposed_restrictions(self, reset_index: int, dropped_writes: list[Entry]) -> None:
        entries = list(itertools.takewhile(lambda entry: entry[0] != history.WRITE, self.history[reset_index + 1 :]))
        imposed = [entry[5:] for entry in entries if entry[0] == history.RESTRICTED]
        imposed += [["release_holds", entry[3]] for entry in entries if entry[0] == history.HOLDS_EXPIRED]
        imposed += [["revoke_key", entry[3]] for entry in entries if entry[0] == history.UNKNOWN_KEY_REVOKED]
        for write in dropped_writes:
            if write["command"][0] == "govern" and (required := get_restriction(write["command"])):
                is_imposed = any(covers_restriction(restriction, required) for restriction in imposed)
                self.expect(is_imposed, "a dropped restriction is imposed before any request", write, imposed)

    def truncate_pages(self) -> None:
        """Removes the dropped end of each feed or inbox page. No page may continue from a dropped cursor."""
        for kind, field in (("feed", "events"), ("inbox", "messages")):
            kept_pages = []
            for page in self.record[kind]:
                label = page["cursor"] // LABEL_UNIT
                if self.is_dropped_cursor(page["first_cursor"]):
                    is_same_history = page["first_cursor"] // LABEL_UNIT == label
                    self.expect(
                        is_same_history, "a dropped cursor is refused", kind, page["first_cursor"], page["cursor"]
                    )
                    continue
                if self.is_dropped_cursor(page["cursor"]):
                    end_index = self.label_ends[label]
                    page["cursor"] = label * LABEL_UNIT + end_index
                    decode_entry = json.loads if kind == "feed" else dict
                    page[field] = [entry for entry in page[field] if decode_entry(entry)["record_index"] < end_index]
                if kind == "inbox" or page["cursor"] != page["first_cursor"]:
                    kept_pages.append(page)
            self.record[kind] = kept_pages
