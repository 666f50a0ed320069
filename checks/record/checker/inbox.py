"""Compares each page of an inbox with the messages that docs/inbox.md derives from the model."""

import bisect
import collections
import itertools
import os
import subprocess
import tempfile
from typing import Any
from xml.etree import ElementTree

from checker.base import CheckerBase
from checker.iso import list_reason_codes
from clients.iso_messages import derive_text_id
from network import Entry, format_amount, parse_time
from record import LABEL_UNIT


class InboxChecks(CheckerBase):
    def list_messages(self, bank_id: int) -> list[Entry]:
        """Returns the bank's messages in ledger order. Each element of `values` lists the permitted texts."""
        messages = []

        def add_message(
            record_index: int, message_type: str, key: tuple[Any, ...], *values: Any, **fields: Any
        ) -> None:
            identity = {
                "record_index": record_index,
                "message_type": message_type,
                "debit_bank_id": key[0],
                "id": key[1],
            }
            messages.append({**identity, "values": list(values), **fields})

        for key, payment in self.model.payments.items():
            amount = format_amount(*payment["terms"][2:4])
            is_offer = "answer_by" in payment
            if payment["credit_bank"] == bank_id and (is_offer or payment["details"]):
                write = self.outcomes[payment["sequence"]]["write"]
                text = (payment["details"] or {}).get("remittance_information", [])
                if "iso" not in write:
                    text = [payment["terms"][4], *text]
                fields = {"answer_by": payment["answer_by"]} if is_offer else {}
                message_type = write.get("iso", {}).get("type", "pacs.008")
                add_message(payment["record_index"], message_type, key, [amount], text, **fields)
            if is_offer and bank_id in (key[0], payment["credit_bank"]) and "end_index" in payment:
                status = [["ACSC"], []] if payment["state"] == "settled" else [["RJCT"], list_reason_codes(payment)]
                add_message(payment["end_index"], "pacs.002", key, *status)
            for returned in map(self.model.payments.get, payment.get("returns", []) if key[0] == bank_id else []):
                returned_amount = format_amount(*returned["terms"][2:4])
                add_message(returned["record_index"], "pacs.004", key, [returned_amount], [returned["return_reason"]])
        for record_index, kind, key, receiver_id, reason in self.model.notices:
            if receiver_id == bank_id:
                add_message(record_index, "camt.056" if kind == "recall" else "camt.029", key, [reason])
        entries = collections.defaultdict(list)
        for account_id, movements in self.model.movements.items():
            account = self.model.accounts[account_id]
            for movement in movements if account["bank"] == bank_id else []:
                amount = format_amount(abs(movement.amount), account["currency"])
                side = "CRDT" if movement.amount > 0 else "DBIT"
                entries[movement.record_index, movement.id].append((str(account_id), amount, side))
        for (record_index, write_id), sides in entries.items():
            columns = zip(*sorted(sides, key=lambda side: side[2] == "CRDT"), strict=True)
            add_message(record_index, "camt.054", (None, write_id), *map(list, columns))
        return sorted(messages, key=lambda message: message["record_index"])

    def check_inboxes(self) -> None:
        pages_of = collections.defaultdict(list)
        for page in self.record["inbox"]:
            pages_of[page["bank"]].append(page)
        for bank_id, pages in pages_of.items():
            expected = [
                message for message in self.list_messages(bank_id) if message["message_type"] in pages[0]["types"]
            ]
            indexes = [message["record_index"] for message in expected]
            for page in pages:
                low, high = (
                    bisect.bisect_left(indexes, page[name] % LABEL_UNIT) for name in ("first_cursor", "cursor")
                )
                for observed, message in itertools.zip_longest(page["messages"], expected[low:high]):
                    if not self.check_message(bank_id, observed, message):
                        break
            end_index = pages[-1]["cursor"] % LABEL_UNIT
            self.expect(max(indexes, default=-1) < end_index, "the inbox reaches its end", bank_id, end_index)

    def check_message(self, bank_id: int, observed: Entry | None, expected: Entry | None) -> bool:
        name = "the inbox equals the model"
        if observed is None or expected is None:
            return bool(self.expect(False, name, bank_id, observed, expected))
        message_type = observed["message_type"]
        self.counts[f"inbox messages {message_type}"] += 1
        fields = ["record_index", "message_type", "id"] + ["debit_bank_id"] * (message_type != "camt.054")
        is_equal = all(observed.get(field) == expected.get(field) for field in fields)
        is_equal &= (observed.get("answer_by") and parse_time(observed["answer_by"])) == expected.get("answer_by")
        if message_type == "pacs.002" and observed["values"][0] == ["RJCT"] == expected["values"][0]:
            is_equal &= len(observed["values"][1]) == 1 and observed["values"][1][0] in expected["values"][1]
        else:
            # A long reference is split into several lines.
            is_equal &= list(map("".join, observed["values"])) == list(map("".join, expected["values"]))
        if error := observed.get("error"):
            self.counts["inbox messages with an error"] += 1
            is_unverified = message_type in ("pacs.004", "camt.056", "camt.029") and "throttled" in error
            self.expect(is_unverified, "an inbox message is complete", bank_id, observed)
        if message_type != "camt.054":
            identifier = observed["identifiers"].get("UETR") or observed["identifiers"].get("TxId", "TX-")
            named_id = derive_text_id(identifier) if identifier.startswith("TX-") else identifier
            is_named = named_id.replace("-", "") == observed["id"].replace("-", "")
            self.expect(is_named, "the identifiers of an inbox message name its payment", bank_id, observed)
        return bool(self.expect(is_equal, name, bank_id, observed, expected))

    def check_schemas(self) -> None:
        """Validates the last message of each type on each page, if ISO20022_SCHEMAS names the schemas' directory."""
        if not (schema_directory := os.environ.get("ISO20022_SCHEMAS")):
            return
        documents = collections.defaultdict(list)
        for page in self.record["inbox"]:
            for document in filter(None, page["samples"].values()):
                documents[ElementTree.fromstring(document).tag.split("}")[0].rpartition(":")[2]].append(document)
        for message_name, texts in documents.items():
            with tempfile.TemporaryDirectory() as directory:
                for index, text in enumerate(texts):
                    with open(f"{directory}/{index}", "w") as file:
                        file.write(text)
                schema = os.path.abspath(f"{schema_directory}/{message_name}.xsd")
                command = ["xmllint", "--noout", "--schema", schema, *map(str, range(len(texts)))]
                result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
            errors = [line for line in result.stderr.splitlines() if not line.endswith(" validates")]
            self.counts["inbox messages validated"] += len(texts)
            self.expect(result.returncode == 0, "inbox messages are valid under their schemas", errors[:2])
