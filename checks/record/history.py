"""Decodes a replica's segment files, in the format of docs/ledger.md."""

import glob
import hashlib
import json
import re
import uuid
from collections.abc import Iterable
from typing import Any

WRITE, RETENTION_ADVANCED, POSTING, HOLD_RELEASED = 0, 2, 4, 5
VIEW_RESET, RESTRICTED, AUTHORIZATIONS_ENDED, HOLDS_EXPIRED, UNKNOWN_KEY_REVOKED = range(20, 25)
PROPOSAL_CARRIED = 26
PAYMENT_ENDED, LINK, PAYMENT_DUE, QUEUE_OFFSET = 40, 41, 95, 96
RESULT_NAMES = dict(
    enumerate(
        "ok insufficient_funds unknown_account currency_mismatch same_account invalid_amount balance_overflow "
        "account_blocked account_closed bank_suspended account_exists account_not_empty unknown_currency "
        "quota_exceeded unknown_hold hold_exists invalid_timeout consent_missing unknown_key key_in_use last_key "
        "unknown_bank bank_exists proposal_expired bic_in_use weak_key invalid_proof cancelled hold_posted "
        "hold_voided hold_expired".split()
    )
)
RESULT_NAMES.update(
    enumerate(
        "answer_required receiver_offline unknown_payment already_settled already_refused payment_expired "
        "beyond_id_window".split(),
        86,
    )
)
RESULT_NAMES.update(
    {
        100: "wrong_epoch",
        101: "invalid_committee",
        102: "unsafe_change",
        112: "bank_restricted",
        121: "payment_cancelled",
    }
)
COMMAND_NAMES = {
    0: "transfer",
    1: "open",
    2: "blocks",
    3: "close",
    4: "hold",
    5: "post",
    6: "void",
    7: "group",
    8: "add_key",
    9: "retire_key",
    10: "govern",
    11: "marker",
    12: "cancel_id",
    13: "marker",
    14: "post",
    40: "payment",
    41: "answer",
    42: "return",
    43: "notice",
    44: "encryption_key",
    45: "receiving",
    80: "add_key",
    81: "restrict",
    82: "fund",
    83: "defund",
    95: "queue",
    96: "cancel",
    97: "priority",
}


class Reader:
    """Reads values in the compact encoding."""

    def __init__(self, data):
        self.data, self.offset = data, 0

    def read_bytes(self, length):
        self.offset += length
        return self.data[self.offset - length : self.offset]

    def read_byte(self):
        return self.read_bytes(1)[0]

    def read_unsigned(self):
        first = self.data[self.offset]
        if first == 0:
            return int.from_bytes(self.read_bytes(9)[1:], "little")
        length = (first & -first).bit_length()
        return int.from_bytes(self.read_bytes(length), "little") >> length

    def read_signed(self):
        value = self.read_unsigned()
        return value >> 1 ^ -(value & 1)

    def read_option(self, read_value):
        return read_value() if self.read_byte() else None

    def read_id(self):
        return str(uuid.UUID(bytes=self.read_bytes(16)))

    def read_reason(self):
        return self.read_bytes(4).decode().strip()

    def read_payment_key(self):
        return [self.read_unsigned(), self.read_id()]

    def read_transfer(self):
        return [
            self.read_unsigned(),
            self.read_unsigned(),
            self.read_signed(),
            self.read_option(lambda: self.read_bytes(3).decode()),
            self.read_bytes(self.read_unsigned()).decode(),
        ]

    def read_hold_key(self):
        """Reads the terms of a hold, and returns its bank and id."""
        key = self.read_payment_key()
        (
            [self.read_unsigned() for _ in range(4)],
            self.read_bytes(3),
            self.read_unsigned(),
            self.read_option(lambda: self.read_bytes(32)),
        )
        return key

    def read_command(self):
        """Returns the name, and the fields of the commands whose ids or times the load cannot know."""
        name = COMMAND_NAMES[self.read_byte()]
        fields = self.read_transfer() if name in ("transfer", "payment", "queue", "return") else []
        if name == "queue":
            fields += [bool(self.read_byte()), self.read_option(self.read_unsigned), self.read_unsigned()]
        elif name == "answer":
            fields += [*self.read_payment_key(), self.read_option(self.read_reason)]
        elif name == "return":
            fields += [*self.read_payment_key(), self.read_unsigned(), self.read_unsigned(), self.read_reason()]
        elif name == "notice":
            fields += [
                ("recall", "recall_refused")[self.read_byte()],
                *self.read_payment_key(),
                self.read_unsigned(),
                self.read_unsigned(),
                self.read_reason(),
            ]
        elif name == "receiving":
            fields += [("automatic", "answer", "offline")[self.read_byte()]]
        return [name, *fields]

    def read_restriction(self) -> list[Any]:
        """Returns the restricted bank, the proposal's id, the kind of a reset's restriction and its fields."""
        bank_id, tag = self.read_unsigned(), self.read_byte()
        # Each letter of a layout is a key, an unsigned integer or a Boolean.
        kind, layout = {
            0: ("revoke_key", "k"),
            1: ("revoke_all_keys", "u"),
            2: ("suspend_bank", "u"),
            3: ("limit_quotas", "uuu"),
            4: ("limit_credit", "uu"),
            5: ("retire_key", "uku"),
            6: ("block_account", "uubb"),
            80: ("restrict_bank", "ubbb"),
        }[tag]
        readers = {"k": lambda: self.read_bytes(32).hex(), "u": self.read_unsigned, "b": lambda: bool(self.read_byte())}
        fields = [readers[letter]() for letter in layout]
        return [bank_id, self.read_option(self.read_id), kind, *fields]

    def read_record(self):
        end = self.read_unsigned() + self.offset
        sequence, time, tag, fields = self.read_unsigned(), self.read_unsigned(), self.read_byte(), []
        if tag == WRITE:
            fields = [*self.read_payment_key(), time - self.read_signed(), RESULT_NAMES[self.read_byte()]]
            self.read_option(self.read_unsigned)
            if self.data[self.offset] in (128, 129):
                self.read_bytes(8 if self.read_byte() == 128 else self.read_unsigned() * 4 + 8)
            if self.data[self.offset] == 131:
                self.read_bytes(33), self.read_unsigned(), self.read_unsigned()
            fields.append(self.read_command())
            fields[3] = {("ok", "payment"): "offered", ("ok", "queue"): "queued"}.get(
                (fields[3], fields[4][0]), fields[3]
            )
        elif tag in (RETENTION_ADVANCED, VIEW_RESET, AUTHORIZATIONS_ENDED, HOLDS_EXPIRED):
            fields = [self.read_unsigned()]
        elif tag == RESTRICTED:
            fields = self.read_restriction()
        elif tag == PROPOSAL_CARRIED:
            fields = [self.read_id()]
        elif tag == UNKNOWN_KEY_REVOKED:
            fields = [self.read_bytes(32).hex()]
        elif tag == HOLD_RELEASED:
            fields = [*self.read_hold_key(), ("hold_posted", "hold_voided", "hold_expired")[self.read_byte()]]
        elif tag == PAYMENT_ENDED:
            fields = self.read_hold_key()
            self.read_unsigned()
            end_tag = self.read_byte()
            fields += [
                {0: "settled", 1: "refused", 2: "refused", 3: "expired", 95: "cancelled"}[end_tag],
                self.read_reason() if end_tag == 1 else RESULT_NAMES[self.read_byte()] if end_tag == 2 else None,
            ]
        elif tag == PAYMENT_DUE:
            fields = self.read_payment_key()
        self.offset = end
        return [tag, sequence, time, *fields]


def iterate_history(data_directory, record_count, segment_record_count):
    """Yields [event_tag, sequence, time, *fields] per record.

    The fields of a write are bank_id, id, created_at, result and command.
    """
    paths = {
        int(re.search(r"segment-(\d+)", path)[1]): path
        for name in ("archive", "state")
        for path in glob.glob(f"{data_directory}/{name}/segment-*.v1")
    }
    for first_index in range(0, record_count, segment_record_count):
        with open(paths[first_index // segment_record_count], "rb") as file:
            reader = Reader(file.read())
        for _ in range(min(segment_record_count, record_count - first_index)):
            yield reader.read_record()


def compute_digest(records: Iterable[list[Any]]) -> str:
    return hashlib.sha256(json.dumps(list(records)).encode()).hexdigest()
