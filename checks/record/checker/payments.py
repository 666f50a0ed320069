"""Compares the reported states of payments, holds and the queue with the model."""

import collections
import uuid

from checker.base import CheckerBase, parse_terms
from checker.model import INFINITY, LATE_RESULTS, OPEN_STATES
from network import Entry, parse_amount, parse_time
from record import PAYMENT_COMMANDS

# The states that a result may stand for, once an offer or a queued transfer is recorded. Any other result is the reason
# of a refusal.
RESULT_STATES = {
    "offered": ("pending",),
    "queued": ("queued", "scheduled"),
    "ok": ("settled",),
    **{result: (state,) for state, result in LATE_RESULTS.items()},
}


def parse_id_time(write_id: str) -> float:
    """Returns the Unix time in a UUIDv7, or 0 for any other id."""
    value = uuid.UUID(write_id)
    return (value.int >> 80) / 1000 if value.version == 7 else 0


class PaymentChecks(CheckerBase):
    def check_state(self, call, key, states, reason=None):
        """Requires that the payment was in one of states at some time during the call."""
        payment, (low, high) = self.model.payments.get(key), self.get_window(call)
        if not payment:
            is_possible = False
        elif states[0] in OPEN_STATES:
            is_possible = (
                self.may_be_open(payment, low, high)
                and ("is_urgent" in payment) == (states[0] != "pending")
                and (states != ("scheduled",) or low <= payment.get("due_sequence", INFINITY))
                and (states != ("queued",) or payment.get("due_sequence", INFINITY) <= high)
            )
        else:
            is_possible = (
                payment["state"] in states
                and reason in (None, payment["reason"])
                and self.may_have_ended(payment, high)
            )
        self.expect(
            is_possible,
            "a reported state held during the call",
            states,
            reason,
            low,
            high,
            payment,
            {**call, "writes": None, "answers": None},
        )

    def check_result_state(self, call, key, result):
        self.check_state(
            call, key, RESULT_STATES.get(result, ("refused",)), None if result in RESULT_STATES else result
        )

    def get_max_retained_index(self, sequence: float) -> int:
        """Returns an upper bound of the first retained record while the ledger was at sequence."""
        return max((entry[3] for entry in self.retention_records if entry[1] <= sequence), default=0)

    def check_target_answers(self) -> None:
        """A record that says unknown_payment or unknown_hold must not hide a transfer or a hold that had ended."""
        for call, outcome, result in self.target_answers:
            key = (outcome["key"][0], outcome["write"]["command"][1])
            target, payment, expected = (
                self.outcomes.get(self.sequence_of.get(key)),
                self.model.payments.get(key),
                {outcome["result"]},
            )
            if target and target["sequence"] < outcome["sequence"]:
                if outcome["result"] == "unknown_hold" and key in self.model.hold_history:
                    expected = {self.model.hold_history[key]["state"]}
                elif outcome["result"] == "unknown_payment" and target["write"]["command"][0] in PAYMENT_COMMANDS:
                    is_ended = not payment or payment["end_index"] < outcome["record_index"]
                    expected = {LATE_RESULTS[payment["state"] if payment else "refused"]} if is_ended else expected
                if self.is_beyond_id_window(call, key):
                    expected.add(outcome["result"])
            self.expect(
                result in expected,
                "a late change says how its target had ended",
                outcome["write"],
                result,
                expected,
                call["start"],
                call["via"],
                target and target["write"],
            )

    def is_ambiguous_acceptance(self, call: Entry, payment: Entry, reset_times: list[float]) -> bool:
        """Returns whether call must not settle the offer, after lossy resets with reports from reset_times."""
        if "expires_at" in call["fields"]:
            return bool(parse_time(call["fields"]["expires_at"]) != payment.get("expires_at"))
        return any(parse_id_time(call["key"][1]) < reset_time for reset_time in reset_times)

    def check_ambiguous_offer(self, call: Entry, payment: Entry | None) -> None:
        # The reports precede the end of the reset's entry.
        reset_times = [reset["end"] for reset in self.lossy_resets.values() if reset["end"] < call["end"]]
        self.expect(
            payment
            and (call["action"], call["bank"]) == ("accept", payment["credit_bank"])
            and self.is_ambiguous_acceptance(call, payment, reset_times),
            "ambiguous_offer only for another expires_at or after a loss",
            call,
            payment,
        )
        self.check_state(call, tuple(call["key"]), ("pending",))

    def check_stored_acceptances(self) -> None:
        for key, outcomes in self.action_outcomes.items():
            for outcome in outcomes:
                if key[1] != "accept" or outcome["result"] != "ok" or not outcome["senders"]:
                    continue
                # The reports follow the stop of the replicas.
                reset_times = [
                    reset["stopped_at"] for index, reset in self.lossy_resets.items() if index < outcome["record_index"]
                ]
                self.expect(
                    any(
                        call["kind"] == "iso_action"
                        or not self.is_ambiguous_acceptance(call, self.model.payments[key[2:]], reset_times)
                        for call in outcome["senders"]
                    ),
                    "no ambiguous acceptance settles an offer",
                    outcome["write"],
                    outcome["senders"][:2],
                )

    def check_payments(self):
        for call, key, result in self.state_answers:
            self.check_result_state(call, key, result)
        for call, key in self.ended_lookups:
            body, payment = call["body"], self.model.payments[key]
            expected = (
                [None, None]
                if body["write"]["result"] in ("offered", "queued")
                else [payment["end_index"], payment["end_time"]]
            )
            self.expect(
                [body.get("end_record_index"), body.get("ended_at") and parse_time(body["ended_at"])] == expected,
                "a look-up names the end of its payment",
                call,
                payment,
            )
        for call in self.record["payment"] + [call for call in self.record["action"] if call["key"]]:
            key, body, (low, high) = tuple(call["key"]), call["body"], self.get_window(call)
            payment, outcome, action = (
                self.model.payments.get(key),
                self.outcomes.get(self.sequence_of.get(key)),
                call.get("action", "read"),
            )
            code = body.get("code") if isinstance(body, dict) else None
            self.counts[f"answer to {action}: {call['status']} {code or ''}"] += 1
            is_party = call["bank"] == key[0] or payment and call["bank"] == payment["credit_bank"]
            if isinstance(call["via"], str):
                self.check_payment_command(call, payment, high)
            elif call["status"] not in (200, 404, 409, 422):
                self.expect(code != "missing_key_file", "details are readable", call)
            elif not outcome or outcome["write"]["command"][0] not in PAYMENT_COMMANDS or not is_party:
                self.expect(code == "unknown_payment", "only a party finds a payment", call)
            elif code in ("unknown_payment", "beyond_id_window") and self.is_beyond_id_window(call, key):
                self.counts["payments beyond the id window"] += 1
            elif code == "unknown_payment":
                is_queued = (
                    action in ("accept", "reject")
                    and payment
                    and "is_urgent" in payment
                    and self.may_be_open(payment, low, high)
                )
                self.expect(low < outcome["sequence"] or is_queued, "a party finds a saved payment", call, payment)
            elif not payment:
                is_equal = (
                    [body.get("state"), body.get("reason")] == ["refused", outcome["result"]]
                    if action == "read"
                    else call["status"] != 200
                )
                self.expect(is_equal, "a rejected payment stays rejected", call, outcome["result"])
            elif code == "wrong_party":
                self.expect(
                    call["bank"] != (key[0] if action == "recall" else payment["credit_bank"]),
                    "wrong_party only for the other bank",
                    call,
                )
            elif code == "not_settled":
                self.expect(
                    payment["state"] != "settled" or self.may_be_open(payment, low, high),
                    "not_settled only before settlement",
                    call,
                    payment,
                )
            elif code == "ambiguous_offer":
                self.check_ambiguous_offer(call, payment)
            elif action == "read":
                self.check_payment_view(call, body, payment, low)
            elif action in ("accept", "reject"):
                self.expect(call["bank"] == payment["credit_bank"], "only the credited bank answers", call)
                if call["status"] == 200:
                    self.expect(
                        (body["state"] == "settled") == (action == "accept"),
                        "an answer succeeds only with its effect",
                        call,
                    )
                    self.check_state(call, key, (body["state"],), body.get("reason"))
                else:
                    self.check_result_state(call, key, code)
            elif action == "return":
                self.check_return(call, payment, code, low, high)
            else:
                notice = self.outcomes.get(body.get("sequence"))
                self.expect(
                    notice in self.action_outcomes[call["bank"], action, *key]
                    and notice["write"]["command"][-1] == call["fields"]["reason"],
                    "a confirmed notice is stored",
                    call,
                )
        for key, outcomes in self.action_outcomes.items():
            for outcome in outcomes:
                if outcome["result"] == "ok" and outcome["senders"]:

                    def is_refused(call):
                        return call["status"] in (
                            (1, 2) if isinstance(call["via"], str) else (400, 403, 404, 409, 410, 422)
                        ) or (call.get("iso") or {}).get("text", "").startswith("refused:")

                    self.expect(
                        not all(map(is_refused, outcome["senders"])),
                        "a call with an effect is not reported as refused",
                        outcome["write"],
                        outcome["senders"][:2],
                    )
            if key[1] == "receiving":
                for mode, count in collections.Counter(outcome["write"]["command"][1] for outcome in outcomes).items():
                    self.expect(
                        count <= sum(call["fields"]["mode"] == mode for call in self.actions[key]),
                        "a call selects a mode at most once",
                        key,
                        mode,
                        count,
                    )
        for call in self.record["action"]:
            if not call["key"] and call["status"] == (0 if isinstance(call["via"], str) else 200):
                self.expect(
                    any(call in outcome["senders"] for outcome in self.action_outcomes[call["bank"], call["action"]]),
                    "a confirmed setting is stored",
                    call,
                )

    def check_payment_command(self, call, payment, high):
        if call["status"] == 1:
            is_unanswered = any(
                text in call["body"].get("error", "")
                for text in ("no matching replies", "history_unavailable", "throttled")
            )
            self.expect(not is_unanswered, "a payment command without an answer exits 3", call)
            if "accept it with its expires_at" in call["body"].get("error", ""):
                self.counts["answer to accept: ambiguous offer in a command"] += 1
                self.check_ambiguous_offer(call, payment)
        elif call["status"] == 0 and call["action"] in ("accept", "reject"):
            self.expect(
                (call["body"]["state"] == "settled") == (call["action"] == "accept"),
                "an answer succeeds only with its effect",
                call,
            )
            if payment or call["action"] == "accept":
                self.check_state(call, tuple(call["key"]), (call["body"]["state"],), call["body"].get("reason"))
        elif call["status"] == 0:
            outcomes = self.action_outcomes[call["bank"], call["action"], *call["key"]]
            self.expect(
                any(outcome["result"] == "ok" and outcome["sequence"] <= high for outcome in outcomes),
                "a confirmed return or notice is stored",
                call,
            )

    def check_payment_view(self, call, view, payment, low):
        self.check_state(call, payment["key"], (view["state"],), view.get("reason"))
        self.expect(
            view.get("details") == payment["details"] and "details_error" not in view,
            "details are readable",
            call,
            payment,
        )
        is_equal = (
            parse_terms(view) == tuple(payment["terms"])
            and view["record_index"] == payment["record_index"]
            and view["credit_bank_id"] == payment["credit_bank"]
        )
        is_end_equal = view.get("end_record_index") == (None if view["state"] in OPEN_STATES else payment["end_index"])
        is_end_equal &= ("ended_at" in view and parse_time(view["ended_at"])) == (
            view["state"] not in OPEN_STATES and payment["end_time"]
        )
        self.expect(is_equal and is_end_equal, "a payment's view equals the model", call, payment)
        returns = [self.model.payments[key] for key in payment.get("returns", [])]
        is_equal = (
            view["return_id"] in [entry["key"][1] for entry in returns]
            if "return_id" in view
            else all(low < entry["sequence"] for entry in returns)
        )
        self.expect(
            is_equal or "return_error" in view and self.is_beyond_id_window(call, payment["key"]),
            "a payment's view shows its return",
            call,
            returns,
        )

    def check_return(self, call, payment, code, low, high):
        amount = parse_amount(call["fields"].get("amount", str(payment["terms"][2])))
        returned = next((self.model.payments[key] for key in payment.get("returns", [])), None)
        if call["status"] == 200:
            view = call["body"]["payment"]
            is_expected = (
                returned
                and (view["id"], parse_terms(view), view["return_reason"])
                == (returned["key"][1], tuple(returned["terms"]), returned["return_reason"])
                and (amount == returned["terms"][2] and returned["sequence"] <= high)
            )
            if is_expected and not call["body"]["is_repeat"]:
                self.expect(
                    low < returned["sequence"] and returned.setdefault("first_call", call["start"]) == call["start"],
                    "only one call makes a return",
                    call,
                )
        elif code == "already_returned":
            is_expected = returned and returned["sequence"] <= high and amount != returned["terms"][2]
        elif code == "invalid_request":
            is_expected = amount > payment["terms"][2]
        else:
            is_expected = any(
                outcome["result"] == code and low < outcome["sequence"] <= high
                for outcome in self.action_outcomes[call["bank"], "return", *payment["key"]]
            )
        self.expect(is_expected, "the answer to a return equals the model", call, payment, returned)

    def check_list(self, call, listed_keys, entries, name):
        low, high = self.get_window(call)
        surplus = [key for key in listed_keys if key not in entries or not self.may_be_open(entries[key], low, high)]
        missing = [
            key
            for key, entry in entries.items()
            if entry["sequence"] <= low and key not in listed_keys and not self.may_have_ended(entry, high)
        ]
        self.expect(not surplus and not missing, name, call["bank"], call["start"], surplus, missing)

    def check_unsequenced_reads(self):
        model = self.model
        for call in self.record["hold"]:
            hold, (low, high) = model.hold_history.get((call["bank"], call["id"])), self.get_window(call)
            if call["status"] == 200:
                self.expect(
                    hold
                    and self.may_be_open(hold, low, high)
                    and parse_amount(call["body"]["amount"]) == hold["terms"][2],
                    "read of an open hold",
                    call,
                )
            elif call["status"] == 404 and call["body"]["code"].startswith("hold_"):
                self.expect(
                    hold and hold.get("state") == call["body"]["code"] and self.may_have_ended(hold, high),
                    "read of an ended hold",
                    call,
                    hold,
                )
            elif call["status"] == 404:
                self.expect(not hold or low < hold["sequence"], "read of an absent hold", call, hold)
            elif call["status"] == 410:
                is_dropped = hold and hold.get("end_index", INFINITY) < self.get_max_retained_index(high)
                self.expect(
                    not hold or low < hold["sequence"] or is_dropped,
                    "no too_old for a hold that is open or whose end is in the state",
                    call,
                    hold,
                )
        for call in self.record["holds"]:
            if call["status"] == 200 and "next_after" not in call["body"]:
                self.check_list(
                    call,
                    {(call["bank"], hold["hold_id"]) for hold in call["body"]["holds"]},
                    {key: hold for key, hold in model.hold_history.items() if key[0] == call["bank"]},
                    "list of holds",
                )
        queued = {key: payment for key, payment in model.payments.items() if "is_urgent" in payment}
        for call in self.record["queue"]:
            if call["status"] == 200 and not call["body"]["has_more"]:
                self.check_list(
                    call,
                    {(entry["debit_bank_id"], entry["id"]) for entry in call["body"]["transfers"]},
                    {
                        key: payment
                        for key, payment in queued.items()
                        if call["bank"] == (payment["credit_bank"] if call["is_incoming"] else key[0])
                    },
                    "list of the queue",
                )
        for call in self.record["directory"]:
            if call["status"] == 200:
                low, high = self.get_window(call)
                entries = [(0, None, call["member"] * 1000)] + model.directory_history[call["member"]]
                allowed = [entry[1:] for entry in entries if entry[0] <= low][-1:] + [
                    entry[1:] for entry in entries if low < entry[0] <= high
                ]
                self.expect(
                    (call["body"].get("bic"), int(call["body"]["settlement_account"])) in allowed,
                    "directory read",
                    call,
                    allowed,
                )
