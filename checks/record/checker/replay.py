"""Replays the stored history on the model."""

import collections
import itertools
from typing import Any

import history
from checker.base import CheckerBase
from checker.model import INFINITY, Model, Rejection
from checker.offsetting import Edge, find_cyclic_indexes, find_funded_cycle_edges
from network import DELEGATE_ROLES, Entry, parse_amount


def may_grant_permission(action: list[Any]) -> bool:
    name, _, *fields = action
    return (
        name in ("replace-keys", "delegate", "set-quotas", "set-credit-limit")
        or name in ("set-suspended", "set-restriction")
        and not all(fields)
    )


class ReplayChecks(CheckerBase):
    def replay_history(self):
        """Replays each write, validates each event that no write causes, and compares each read with a state at its
        sequence.
        """
        model = self.model = Model(self.record["genesis"][0]["accounts"])
        for entry in self.record["config"]:
            if entry["is_genesis"]:
                model.banks[entry["bank"]]["keys"][entry["key"]] = INFINITY
        reads, unmatched = collections.defaultdict(list), {}
        for call in self.record["account"] + self.record["position"] + self.record["scheme"]:
            if call["status"] == 200:
                reads[call["body"]["sequence"]].append(call)
        for connection in self.record["probe"]:
            for request in connection["requests"]:
                if "balance" in request:
                    reads[request["sequence"]].append(
                        {
                            "kind": "probe",
                            "account": connection["account"],
                            "replica": connection["replica"],
                            "body": request,
                        }
                    )

        def compare_reads():
            unmatched[model.sequence] = [
                call
                for call in unmatched.get(model.sequence, reads.get(model.sequence, ()))
                if not self.matches_state(call)
            ]

        self.last_loss_time = 0
        self.carried_proposal_ids: set[str] = set()
        index, self.offset_time, has_offset, has_writes = 0, 0, False, False
        compare_reads()
        while index < len(self.history):
            tag, sequence, time, *fields = self.history[index]
            if time != model.time:
                self.expect(time > model.time, "block time never decreases", index)
                if not has_offset and has_writes:
                    self.check_block_end(index)
                has_offset = has_writes = False
            self.expect(
                sequence == model.sequence + (tag <= history.WRITE), "each write takes the next sequence", index
            )
            model.record_index, model.sequence, model.time = index, sequence, time
            if tag == history.WRITE:
                if not has_writes:
                    self.check_block_start(index)
                has_writes = True
                self.replay_write(self.outcomes[sequence])
            elif tag == history.QUEUE_OFFSET:
                has_offset = True
                self.replay_offset()
            else:
                self.replay_event(tag, *fields)
            index = model.record_index + 1
            compare_reads()
        for sequence, calls in reads.items():
            for call in calls:
                name = (
                    "a single replica's reply equals the model" if call["kind"] == "probe" else "read equals the model"
                )
                self.expect(call not in unmatched.get(sequence, calls), name, call)
        self.expect(
            not model.holds and not model.offers and not model.queue,
            "every hold, offer and queued transfer ends",
            [*model.holds, *model.offers, *model.queue],
        )

    def check_block_start(self, index):
        model = self.model
        overdue = [
            key
            for table in (model.holds, model.offers, model.queue)
            for key, entry in table.items()
            if entry["expires_at"] < model.time
        ]
        self.expect(not overdue, "nothing outlives its expiry", index, overdue)
        overdue = [
            key
            for key, payment in model.queue.items()
            if payment["state"] == "scheduled" and payment["not_before"] <= model.time
        ]
        self.expect(not overdue, "a transfer is due at not_before", index, overdue)

    def check_block_end(self, index):
        model = self.model
        firsts = [model.find_first_queued(account_id) for account_id, keys in model.due_keys.items() if keys]
        funded = [payment for payment in firsts if model.get_available(payment["terms"][0]) >= payment["terms"][2]]
        self.expect(not funded, "funded transfers settle after each block", index, funded)
        self.expect(
            sum(map(len, model.due_keys.values())) < 2 or model.time < self.offset_time + 1_000_000,
            "offsetting runs once a second",
            index,
        )

    def replay_event(self, tag, *fields):
        model, key = self.model, tuple(fields[:2])
        evidence = (model.record_index, fields)
        if tag == history.RETENTION_ADVANCED:
            model.first_retained_index = fields[0]
        elif tag == history.VIEW_RESET and model.record_index in self.lossy_resets:
            self.last_loss_time = self.lossy_resets[model.record_index]["stopped_at"] * 1e6
            for bank_id in model.banks:
                model.expire_authorizations(bank_id)
        elif tag == history.RESTRICTED:
            model.impose_restriction(*fields)
        elif tag == history.PROPOSAL_CARRIED:
            self.carried_proposal_ids.add(fields[0])
        elif tag == history.HOLDS_EXPIRED:
            model.expire_entries(fields[0], model.holds, model.queue)
        elif tag == history.HOLD_RELEASED:
            if self.expect(
                fields[2] == "hold_expired" and key in model.holds and model.holds[key]["expires_at"] <= model.time,
                "expiry of an open hold after its timeout",
                *evidence,
            ):
                model.release_hold(key, "hold_expired")
        elif tag == history.PAYMENT_DUE:
            if self.expect(
                key in model.queue and model.queue[key]["not_before"] <= model.time,
                "no transfer is due before not_before",
                *evidence,
            ):
                model.start_queued(model.queue[key])
        elif tag == history.PAYMENT_ENDED:
            payment = model.offers.get(key) or model.queue.get(key)
            if not self.expect(payment, "a payment ends once", *evidence):
                return
            if payment["expires_at"] <= model.time:
                expected = ("expired", None)
            else:
                is_funded = (
                    payment is model.find_first_queued(payment["terms"][0])
                    and model.get_available(payment["terms"][0]) >= payment["terms"][2]
                )
                rejection = model.find_rejection(payment)
                expected = is_funded and ("refused" if rejection else "settled", rejection)
            self.counts[f"write end of {payment['state']} payment {fields[2]}"] += 1
            self.expect(fields[2:] == expected, "the end of a payment equals the model", *evidence, expected, payment)
            model.end_payment(payment, *fields[2:])
        else:
            self.expect(tag != history.POSTING, "no posting without a write", *evidence)

    def find_blocker(self, payment: Entry) -> Entry | None:
        """Returns an urgent transfer of the same account that is still queued and precedes payment."""
        first: Entry | None = self.model.find_first_queued(payment["terms"][0])
        if not first or not first["is_urgent"] or first is payment:
            return None
        return None if payment["is_urgent"] and payment["record_index"] < first["record_index"] else first

    def replay_offset(self) -> None:
        model, self.offset_time = self.model, self.model.time
        due = [
            payment
            for payment in model.queue.values()
            if payment["state"] == "queued" and model.time < payment["expires_at"] and not model.find_rejection(payment)
        ]
        candidates = [due[index] for index in find_cyclic_indexes([Edge(*payment["terms"][:3]) for payment in due])]
        unblocked = [payment for payment in candidates if not self.find_blocker(payment)]
        changes: collections.Counter[int] = collections.Counter()
        for debit_id, credit_id, amount, *_ in (payment["terms"] for payment in candidates):
            changes.update({debit_id: -amount, credit_id: amount})
        is_balanced = unblocked == candidates and all(
            model.get_available(account_id) + change >= 0 for account_id, change in changes.items()
        )
        settled = []
        # A link precedes each end.
        for tag, _, time, *fields in self.history[
            model.record_index + 2 : model.record_index + 1 + 2 * len(candidates) : 2
        ]:
            is_settlement = tag == history.PAYMENT_ENDED and time == model.time and fields[2] == "settled"
            payment = model.queue.get(tuple(fields[:2])) if is_settlement else None
            if not payment or payment not in candidates or self.history[model.record_index + 1][0] != history.LINK:
                break
            model.record_index += 2
            model.end_payment(payment, "settled")
            settled.append(payment)
        self.counts["transfers settled by offsetting"] += len(settled)
        self.expect(
            all(model.get_available(payment["terms"][0]) >= 0 for payment in settled),
            "offsetting overdraws no account",
            model.record_index,
        )
        self.expect(
            not any(map(self.find_blocker, settled)), "offsetting overtakes no urgent transfer", model.record_index
        )
        self.expect(
            not is_balanced or len(settled) == len(candidates), "offsetting resolves a balanced set", model.record_index
        )
        remaining = [Edge(*payment["terms"][:3]) for payment in unblocked if payment["state"] == "queued"]
        missed = find_funded_cycle_edges(remaining, model.get_available)
        self.expect(not missed, "offsetting leaves no cycle that can settle by itself", model.record_index, missed)

    def check_links(self) -> None:
        for index, (previous, entry) in enumerate(itertools.pairwise(self.history), 1):
            is_return = entry[0] == history.WRITE and entry[6] == "ok" and entry[7][0] == "return"
            if (is_linked := is_return or entry[0] == history.PAYMENT_ENDED) or previous[0] == history.LINK:
                self.expect(
                    is_linked == (previous[0] == history.LINK),
                    "a link precedes exactly each end and each return",
                    index,
                )

    def replay_write(self, outcome):
        model, write, observed = self.model, outcome["write"], outcome["result"]
        (name, *fields), model.write_id, model.effects, index = write["command"], write["id"], [], model.record_index
        self.counts[f"write {fields[0] if name == 'govern' else name} {observed}"] += 1
        if not outcome["senders"] and not (fields or name in ("marker", "encryption_key")):
            return
        if name == "govern":
            self.expect(write["approval_count"] >= 5, "a quorum of approvals", write)
            if write["id"] in self.carried_proposal_ids:
                return self.expect(
                    observed == "proposal_expired", "a proposal that a reset has carried is not enacted again", write
                )
            if may_grant_permission(fields) and write["at"] < self.last_loss_time:
                return self.expect(
                    observed == "proposal_expired",
                    "a lossy reset ends the proposals that may grant a permission",
                    write,
                    observed,
                )
            if observed == "proposal_expired":
                if any(
                    write["at"] < reset["end"] * 1e6 < outcome["time"] for reset in self.lossy_resets.values()
                ) and may_grant_permission(fields):
                    return
                return self.expect(
                    outcome["end"] * 1e6 > write["expires_at"] or self.has_clock_faults, "no early expiry", write
                )
            self.expect(
                outcome["start"] * 1e6 <= write["expires_at"] + 1e6 or self.has_clock_faults,
                "no enactment after expiry",
                write,
            )
        elif name == "cancel_id":
            self.expect(
                (outcome["cancelled_write"]["command"][9] or INFINITY) < outcome["time"],
                "no rejection before the deadline",
                outcome["cancelled_write"],
                outcome["time"],
            )
        elif name in ("return", "notice") and not self.check_original(outcome, name, fields):
            return
        elif observed == "beyond_id_window":
            original = self.outcomes[self.sequence_of[tuple(fields[5:7])]]
            return self.expect(
                outcome["time"] >= original["time"] + self.id_retention * 1e6, "no early beyond_id_window", write
            )
        try:
            expected = getattr(model, "apply_" + name)(write["bank"], *fields) or "ok"
        except Rejection as rejection:
            expected = rejection.args[0]
        self.expect(expected == observed, "result equals the model", index, write, expected, observed)
        stored = [entry[:1] + entry[3:] for entry in self.history[index + 1 : model.record_index + 1]]
        self.expect(stored == model.effects, "the effects of a write equal the model", index, stored, model.effects)

    def check_original(self, outcome, name, fields):
        """Checks the payment that a return or a notice names."""
        *key, record_index = fields[5:8] if name == "return" else fields[1:4]
        original = self.model.payments.get(tuple(key))
        if not self.expect(
            original and original["state"] == "settled" and original["record_index"] == record_index,
            "a return or recall names a settled payment",
            outcome["write"],
        ):
            return False
        if name == "return":
            debit_id, credit_id, amount, *_ = original["terms"]
            is_requested = any(
                parse_amount(call["fields"].get("amount", str(amount))) == fields[2] for call in outcome["senders"]
            )
            self.expect(
                fields[:2] == [credit_id, debit_id] and fields[2] <= amount and is_requested,
                "a return mirrors its payment",
                outcome["write"],
                original,
            )
            self.expect(
                "returns" not in original or outcome["result"] in ("already_settled", "beyond_id_window"),
                "a payment is returned at most once",
                outcome["write"],
                original,
            )
        else:
            self.expect(
                fields not in original.setdefault("notices", []), "a repeated notice is stored once", outcome["write"]
            )
            original["notices"].append(fields)
        return True

    def matches_state(self, call):
        body, model = call["body"], self.model
        if call["kind"] == "probe":
            return body["balance"] == model.accounts[call["account"]]["balance"]
        if call["kind"] == "account":
            account = model.accounts.get(call["account"], {})
            return account == dict(
                bank=account.get("bank")
                if DELEGATE_ROLES.get(call["bank"]) in ("supervisor", "controller")
                else call["bank"],
                currency=body["currency"],
                balance=parse_amount(body["balance"]),
                limit=parse_amount(body["credit_limit"]),
                held=parse_amount(body["held"]),
                blocks=(body["is_debit_blocked"], body["is_credit_blocked"]),
                is_closed=body["is_closed"],
            )
        accounts = [account for account in model.accounts.values() if account["currency"] == call["currency"]]

        def compute_total(name, bank_id):
            return sum(account[name] for account in accounts if bank_id in (0, account["bank"]))

        if call["kind"] == "position" and call["bank"] in DELEGATE_ROLES:
            is_permitted = DELEGATE_ROLES[call["bank"]] != "funder" or call["currency"] == "EUR"
            return is_permitted and parse_amount(body["balance"]) == -compute_total("balance", 0)
        if call["kind"] == "position":
            return parse_amount(body["balance"]) == compute_total("balance", call["bank"]) * (1 if call["bank"] else -1)
        expected = {
            bank_id: [
                compute_total("balance", bank_id),
                compute_total("held", bank_id),
                compute_total("limit", bank_id),
                sum(
                    payment["terms"][2]
                    for key, payment in model.queue.items()
                    if key[0] == bank_id and payment["terms"][3] == call["currency"]
                ),
                model.banks[bank_id]["is_suspended"],
                *model.banks[bank_id]["restrictions"],
            ]
            for bank_id in {account["bank"] for account in accounts}
        }
        observed = {
            entry["bank_id"]: [parse_amount(entry[name]) for name in ("balance", "held", "credit_limit", "queued")]
            + [entry["status"][name] for name in ("is_suspended", "is_debit_restricted", "is_credit_restricted")]
            for entry in body["positions"]
        }
        is_permitted = call["bank"] == 0 or DELEGATE_ROLES.get(call["bank"]) in ("supervisor", "controller")
        return (
            is_permitted
            and parse_amount(body["issuance_balance"]) == -compute_total("balance", 0)
            and all(observed.get(bank_id) == figures for bank_id, figures in expected.items())
            and not any(any(observed[bank_id][:4]) for bank_id in observed.keys() - expected.keys())
        )
