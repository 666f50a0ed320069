"""Compares each ISO 20022 status with the model, by the tables of docs/iso20022.md and docs/inbox.md."""

import collections
from typing import Any

from checker.payments import PaymentChecks
from network import Entry, parse_amount
from record import PAYMENT_COMMANDS

REASON_CODES = {
    "insufficient_funds": ["AM04"],
    "unknown_account": ["AC01"],
    "account_closed": ["AC04"],
    "account_blocked": ["AC06"],
    "same_account": ["AG01"],
    "currency_mismatch": ["AM03"],
    "bank_suspended": ["AG10"],
    "bank_restricted": ["AG10"],
    "receiver_offline": ["AB08"],
    "payment_expired": ["TM01"],
    "cancelled": ["TM01", "NARR"],
}


def list_reason_codes(payment: Entry) -> list[str]:
    """Returns the codes that a `RJCT` may have for a payment that has ended without settling."""
    if payment["state"] == "refused":
        return REASON_CODES.get(payment["reason"], [payment["reason"]])
    if payment["state"] != "expired" or "is_urgent" in payment:
        return ["NARR", "AB05", "DS02"]
    return [payment["expiry_cause"]]


class IsoChecks(PaymentChecks):
    def check_iso_statuses(self) -> None:
        for call in self.record["writes"] + self.record["iso_action"]:
            if "http_status" in call:
                self.counts[f"answer to a document: {call['http_status']}"] += 1
                self.expect(call["http_status"] not in (400, 422, 500), "a valid document is read", call)
        for key, attempts in self.attempts.items():
            for call, write, answer in attempts:
                if status := answer.get("iso"):
                    self.counts[f"answer to a payment message: {status['status']} {status['reason']}"] += 1
                    self.check_payment_status({**call, "writes": [write], "answers": [answer]}, key, write, status)
        confirmations = collections.defaultdict(list)
        for call in self.record["iso_action"]:
            if status := call["iso"]:
                self.counts[f"answer to a message to {call['action']}: {status['status']} {status['reason']}"] += 1
                self.check_action_status(call, tuple(call["key"]), status)
                if call["action"] == "return" and status["status"] == "ACSC":
                    confirmations[tuple(call["key"])].append(call)
        for calls in confirmations.values():
            first_count = sum(not call["iso"]["text"].startswith("duplicate:") for call in calls)
            is_single = len({call["fields"]["id"] for call in calls}) == 1 and first_count <= 1
            self.expect(is_single, "one pacs.004 makes a return", calls)

    def check_state_status(self, call: Entry, outcome: Entry, status: Entry) -> None:
        """Requires that status describes the stored payment at some time during the call."""
        key, payment = outcome["key"], self.model.payments.get(outcome["key"])
        if status["status"] == "ACSC":
            self.check_state(call, key, ("settled",))
        elif status["status"] == "RJCT":
            if payment:
                self.check_state(call, key, ("refused", "expired", "cancelled"))
            reason_codes = list_reason_codes(payment) if payment else REASON_CODES.get(outcome["result"], ["NARR"])
            is_unread = bool(payment) and payment["state"] == "expired" and status["text"].startswith("expired:")
            is_expected = status["reason"] in reason_codes or is_unread
            self.expect(is_expected, "RJCT has the reason of the model", call, outcome["result"], payment)
        elif status["text"].startswith("offered:"):
            self.check_state(call, key, ("pending",))

    def check_payment_status(self, call: Entry, key: tuple[Any, ...], write: Entry, status: Entry) -> None:
        outcome = self.outcomes.get(self.sequence_of.get(key))
        if not outcome or outcome["sequence"] > self.get_window(call)[1]:
            is_open = status["status"] == "PDNG" and not status["text"].startswith("offered:")
            self.expect(is_open, "a final status or an offer is stored", call)
            return
        stored = outcome.get("cancelled_write", outcome["write"])
        if status["sequence"]:
            self.expect(status["sequence"] == outcome["sequence"], "ClrSysRef is the write's sequence", call)
        if stored["command"] != write["command"]:
            # A copy of a payment that was rejected as late has the same deadline.
            reason_codes = ["AM05", *REASON_CODES["cancelled"] * ("cancelled_write" in outcome)]
            is_conflict = status["status"] == "RJCT" and status["reason"] in reason_codes
            is_open = status["status"] == "PDNG" and not status["text"].startswith("offered:")
            self.expect(is_conflict or is_open, "another payment with a used id is not confirmed", call, stored)
            return
        self.expect(status["reason"] != "AM05", "a resent payment gets its first outcome", call, stored)
        self.check_state_status(call, outcome, status)
        if status["status"] == "ACSC":
            is_repeat = stored["iso"]["message_id"] != write["iso"]["message_id"]
            is_marked = status["text"].startswith("duplicate:")
            self.expect(is_marked == is_repeat, "exactly a repeat in another message is marked", call, stored)
        if status["text"].startswith("refused:"):
            is_saved = outcome["sequence"] <= self.get_window(call)[0] and not self.is_beyond_id_window(call, key)
            self.expect(not is_saved, "a refusal gives way to an earlier outcome", call, stored)

    def check_action_status(self, call: Entry, key: tuple[Any, ...], status: Entry) -> None:
        action, (low, high), payment = call["action"], self.get_window(call), self.model.payments.get(key)
        outcome = self.outcomes.get(self.sequence_of.get(key))
        is_visible = outcome and outcome["write"]["command"][0] in (*PAYMENT_COMMANDS, "cancel_id")
        is_visible = is_visible and (call["bank"] == key[0] or payment and call["bank"] == payment["credit_bank"])
        if call["fields"].get("is_contradicting") or not is_visible:
            is_other_write = action == "status" and outcome and status["reason"] == "AM05"
            self.expect(status["status"] == "PDNG" or is_other_write, "a message names only its payment", call)
        elif status["reason"] == "AG09":
            is_unknown = low < outcome["sequence"] or self.is_beyond_id_window(call, key)
            is_unknown |= action != "status" and (
                not payment or "is_urgent" in payment and action in ("accept", "reject")
            )
            self.expect(is_unknown, "a message finds a saved payment", call, payment)
        elif action in ("status", "accept", "reject"):
            self.check_state_status(call, outcome, status)
        elif action == "return":
            self.check_return_status(call, payment, status)
        elif status["status"] != "PDNG":
            notices = self.action_outcomes[call["bank"], action, *key]
            is_stored = any(
                call in notice["senders"]
                or notice["sequence"] <= high
                and notice["write"]["command"][-1] == call["fields"]["reason"]
                for notice in notices
            )
            self.expect(status["status"] == "RCVD" and is_stored, "a confirmed notice is stored", call)

    def check_return_status(self, call: Entry, payment: Entry | None, status: Entry) -> None:
        amount, (low, high) = parse_amount(call["fields"]["amount"]), self.get_window(call)
        attempts = self.action_outcomes[call["bank"], "return", *call["key"]]
        settled = next((entry for entry in attempts if entry["result"] == "ok" and entry["sequence"] <= high), None)
        sender_ids = {sender["fields"].get("id") for sender in settled["senders"]} if settled else set()
        if status["status"] != "PDNG":
            is_expected = status["status"] == "ACSC" and call["fields"]["id"] in sender_ids
            is_expected = is_expected and settled is not None and settled["write"]["command"][3] == amount
        elif status["reason"] == "ARDT":
            is_expected = bool(sender_ids - {call["fields"]["id"]})
        elif status["reason"] == "AM09":
            is_expected = payment is not None and amount > payment["terms"][2]
        elif status["text"].startswith("refused:") and status["reason"] != "NARR":
            recent_results = [entry["result"] for entry in attempts if low < entry["sequence"] <= high]
            is_expected = any(status["reason"] in REASON_CODES.get(result, ()) for result in recent_results)
        else:
            return
        self.expect(is_expected, "the status of a pacs.004 equals the model", call, payment)
