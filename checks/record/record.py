"""Writes and reads the record: one JSON line per call or event."""

import collections
import glob
import json
import threading

from network import Entry, get_time

# The entries of each kind, in the order of their ends.
Record = dict[str, list[Entry]]
# A cursor is label * LABEL_UNIT + record_index.
LABEL_UNIT = 10**14
ENTRY_FIELDS = (
    "record_index",
    "sequence",
    "executed_at",
    "id",
    "counterparty_account",
    "amount",
    "balance",
    "reference",
    "details",
)
DEFERRALS = {"throttled", "too_new", "missing_role", "limit_exceeded", "skipped"}
INDEFINITE = {
    None,
    "unknown",
    "no_reply",
    "unauthorized",
    "malformed",
    "too_old",
    "index_behind",
    "not_approved",
    "not_found",
    "id_used",
    "history_unavailable",
    *DEFERRALS,
}
PAYMENT_COMMANDS = ("transfer", "payment", "queue")


def load_record(directory, kind=None):
    prefix, record = '{"kind":"' + (kind + '"' if kind else ""), collections.defaultdict(list)
    for path in glob.glob(f"{directory}/*.jsonl"):
        for line in open(path):
            if line.startswith(prefix) and line.endswith("\n"):
                entry = json.loads(line)
                record[entry["kind"]].append(entry)
    for entries in record.values():
        entries.sort(key=lambda entry: entry["end"])
    return record


def list_unresolved(record):
    """Returns the (bank, id) pairs for which no attempt had its own outcome."""
    is_resolved = {}
    for call in record["writes"]:
        for write, answer in zip(call["writes"], call["answers"], strict=False):
            key = (write["bank"], write["id"])
            is_resolved[key] = is_resolved.get(key) or answer.get("result") not in INDEFINITE | {"id_conflict"}
    return [key for key, value in is_resolved.items() if not value]


class Recorder:
    def __init__(self, path):
        self.file, self.lock = open(path, "a", buffering=1), threading.Lock()

    def write_entry(self, kind, **fields):
        line = json.dumps({"kind": kind, "end": get_time(), **fields}, separators=(",", ":")) + "\n"
        with self.lock:
            self.file.write(line)
