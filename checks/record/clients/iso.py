"""Sends ISO 20022 payments and the messages that name them, and follows the inbox."""

import json
import time
import uuid
from multiprocessing.synchronize import Event
from typing import Any

from banks import BANK_COUNT
from clients.iso_messages import (
    build_action_document,
    build_amount,
    build_element,
    build_payment_document,
    build_summary,
    derive_text_id,
    parse_statuses,
    summarize_message,
)
from clients.writes import WriteLoad
from network import Entry, format_amount, format_time, get_time, get_time_us, run_concurrently, send_request
from record import DEFERRALS

# The JSON load uses none of these, so a notice is a repeat exactly if its reason is.
ISO_REASONS = {"reject": ["AC06"], "return": ["FOCR"], "recall": ["CUST", "FRAD"], "refuse-recall": ["LEGL", "NOAS"]}


class IsoLoad(WriteLoad):
    def create_iso_payment(self, bank_id: int, message: Entry) -> Entry:
        currency = "JPY" if self.random.random() < 0.1 else "EUR"
        offsets = self.random.sample(range(20, 24) if currency == "JPY" else range(20), 2)
        credit_bank_id, amount = self.pick_bank(), 1 + int(self.random.random() ** 3 * 9000)
        terms = [bank_id * 1000 + offsets[0], credit_bank_id * 1000 + offsets[1], amount, currency]
        end_to_end_id = f"E2E-{self.random.getrandbits(48)}"
        details = build_summary(message["type"], terms, end_to_end_id, f"invoice {self.random.getrandbits(32)}")
        deadline = get_time_us() + int(self.random.uniform(-0.3, 2) * 1e6) if self.random.random() < 0.15 else None
        text_id = f"TX-1{self.random.getrandbits(64)}" if self.random.random() < 0.5 else None
        return {
            "bank": bank_id,
            "id": derive_text_id(text_id) if text_id else str(uuid.UUID(int=self.random.getrandbits(128), version=4)),
            "at": message["at"],
            "first_at": message["at"],
            "command": ["payment", *terms, end_to_end_id, credit_bank_id, 20, details, deadline],
            "iso": {"type": message["type"], "message_id": message["message_id"], "text_id": text_id},
        }

    def post_document(self, bank_id: int, document: str) -> tuple[Entry, list[Entry]]:
        """Returns the fields of the call, and the status of each transaction if the gateway has sent a report."""
        start, port = get_time(), self.pick_port(bank_id)
        status, body = send_request(port, "POST", "/v1/iso20022", document)
        statuses = parse_statuses(body) if isinstance(body, str) and "<TxInfAndSts>" in body else []
        return {"start": start, "via": port, "http_status": status, "error": None if statuses else body}, statuses

    def send_payment_document(self, writes: list[Entry]) -> list[Entry]:
        call, statuses = self.post_document(writes[0]["bank"], build_payment_document(writes))
        answers = [
            {"iso": status, "result": next((name for name in DEFERRALS if name in status["text"]), None)}
            for status in statuses
        ]
        # A payment with a deadline may move to the end of its document.
        is_batch = not any(write["command"][9] for write in writes)
        if call["http_status"] != -1:
            answers = answers or [{}] * len(writes)
            self.recorder.write_entry("writes", **call, status=None, writes=writes, answers=answers, is_batch=is_batch)
        return statuses

    def vary_document(self, writes: list[Entry]) -> list[Entry]:
        """Returns the message unchanged, or a new one with its payments, of which some have another amount."""
        is_in_id_window = get_time_us() < writes[0]["first_at"] + (self.id_retention - 35) * 1e6
        if self.random.random() < 0.5 or not is_in_id_window:
            return writes
        copies: list[Entry] = json.loads(json.dumps(writes))
        created_at, message_id = get_time_us(), uuid.uuid4().hex
        for write in copies:
            write["at"], write["iso"]["message_id"] = created_at, message_id
            write["command"][3] += self.random.random() < 0.15
        return copies

    def run_iso_payments(self) -> None:
        message_type, bank_id = self.random.choice(["pacs.008", "pacs.008", "pacs.009"]), self.pick_bank()
        message = {"type": message_type, "message_id": uuid.uuid4().hex, "at": get_time_us()}
        writes = [self.create_iso_payment(bank_id, message) for _ in range(self.random.choice([1, 1, 2, 8]))]
        self.documents.append(writes)
        if self.random.random() < 0.15:
            run_concurrently(*[(self.send_payment_document, copy) for copy in (writes, self.vary_document(writes))])
            return
        for write, status in zip(writes, self.send_payment_document(writes), strict=False):
            if status["text"].startswith("offered:") and self.random.random() < 0.7:
                self.send_named_action(self.random.choice(["accept", "accept", "reject"]), write)

    def pick_document(self) -> list[Entry]:
        document: list[Entry] = self.random.choice(self.documents[self.random.choice([-5, 0]) :])
        return document

    def run_iso_retry(self) -> None:
        if self.documents:
            self.send_payment_document(self.vary_document(self.pick_document()))

    def send_iso_action(self, action: str, key: list[Any], credit_bank_id: int, original: str, fields: Entry) -> None:
        bank_id = key[0] if action in ("recall", "status") else credit_bank_id
        if action in ISO_REASONS:
            fields = {**fields, "reason": self.random.choice(ISO_REASONS[action])}
            # Two messages can ask for one return, and only one of them may be confirmed.
            suffix = self.random.randrange(2) if action == "return" else fields["reason"]
            fields["id"] = f"1-{key[1][-12:]}-{suffix}-{fields.get('amount')}"
        document = build_action_document(action, original, (key[0], credit_bank_id), fields)
        call, statuses = self.post_document(bank_id, document)
        if call["http_status"] != -1:
            call |= {"bank": bank_id, "action": action, "key": key, "fields": fields, "status": None}
            self.recorder.write_entry("iso_action", **call, iso=statuses[0] if statuses else None)

    def send_named_action(self, action: str, write: Entry) -> None:
        """Names the payment as its sender did. Some messages state another payment's amount, and must do nothing."""
        _, _, credit_id, amount, currency, *_ = write["command"]
        if text_id := write.get("iso", {}).get("text_id"):
            original = build_element("OrgnlTxId", text_id)
        elif write["id"][14] == "4":
            original = build_element("OrgnlUETR", write["id"])
        else:
            original = build_element("OrgnlTxId", write["id"].replace("-", ""))
        fields: Entry = {"is_contradicting": action in ("return", "recall") and self.random.random() < 0.1}
        if fields["is_contradicting"]:
            original += build_amount("OrgnlIntrBkSttlmAmt", amount + 1000, currency)
        if action == "return":
            returned_amount = self.random.choice([amount, amount, amount // 2 + 1, amount + 1])
            fields |= {"amount": format_amount(returned_amount, currency), "currency": currency}
        self.send_iso_action(action, [write["bank"], write["id"]], min(credit_id // 1000, BANK_COUNT), original, fields)

    def run_iso_action(self) -> None:
        """Names a payment of either interface, while the other interface may act on it too."""
        if not self.documents or not self.payments:
            return
        write = self.random.choice(self.pick_document() if self.random.random() < 0.7 else self.payments)
        actions = self.random.choice([["return"], ["accept", "reject"], ["recall", "refuse-recall"], ["status"]])
        calls = [
            (self.send_named_action, self.random.choice(actions), write) for _ in range(self.random.choice([1, 2]))
        ]
        if self.random.random() < 0.4:
            calls.append(self.pick_action(write, ["read"] if actions == ["status"] else actions))
        run_concurrently(*calls)

    def answer_message(self, bank_id: int, message: Entry) -> None:
        """Answers an offer with the identifiers that the inbox has delivered."""
        identifiers = message["identifiers"]
        original = "".join(build_element("Orgnl" + name, identifiers[name]) for name in sorted(identifiers))
        action = self.random.choice(["accept", "accept", "reject"])
        self.send_iso_action(action, [message["debit_bank_id"], message["id"]], bank_id, original, {})

    def poll_inbox(self, bank_id: int, message_types: list[str], stop_event: Event) -> None:
        """Reads the inbox from cursor 0 on random gateways, and after stop_event up to its end."""
        cursor, failure_count = 0, 0
        while failure_count < 50:
            is_last, start = stop_event.is_set(), get_time()
            path = f"/v1/inbox?cursor={cursor}&wait=1&types={','.join(message_types)}"
            status, page = send_request(self.pick_port(bank_id), "GET", path)
            if status != 200:
                if status > 200:
                    cursor = self.record_feed_error(bank_id, cursor, status, json.dumps(page))
                failure_count += is_last
                time.sleep(0.2)
                continue
            messages = [summarize_message(message) for message in page["messages"]]
            samples = {message["message_type"]: message.get("xml") for message in page["messages"]}
            self.recorder.write_entry(
                "inbox",
                start=start,
                bank=bank_id,
                types=message_types,
                first_cursor=cursor,
                cursor=page["next_cursor"],
                messages=messages,
                samples=samples,
            )
            cursor = page["next_cursor"]
            if is_last and not page["has_more"]:
                return
            offers = [message for message in messages if message.get("answer_by", "") > format_time(get_time_us())]
            if offers:
                self.answer_message(bank_id, self.random.choice(offers))
            time.sleep(0 if page["has_more"] else 0.3)
