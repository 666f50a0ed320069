"""A sequential model of docs/ledger.md, payments.md, queue.md and controls.md."""

import collections
import uuid
from typing import Any

from banks import SUPERVISOR_ID
from history import HOLD_RELEASED, LINK, PAYMENT_ENDED, POSTING

INFINITY = float("inf")
DAY_US = 86_400_000_000
EPOCH_ACTIONS = ("replace-replica", "admit-observer", "remove-observer")
OPEN_STATES = ("pending", "queued", "scheduled")
# The result of an answer or a cancellation that follows each end.
LATE_RESULTS = {
    "settled": "already_settled",
    "refused": "already_refused",
    "expired": "payment_expired",
    "cancelled": "payment_cancelled",
}

Movement = collections.namedtuple(
    "Movement", "record_index sequence time id counterparty amount balance reference details"
)


class Rejection(Exception):
    pass


def require_condition(condition, result):
    if not condition:
        raise Rejection(result)


def join_reference(reference, details):
    return " ".join(filter(None, [reference, *(details or {}).get("remittance_information", [])]))


class Model:
    """Each apply method returns None for `ok` or another result with an effect, or raises Rejection before it changes
    anything.
    """

    def __init__(self, accounts):
        self.accounts = {
            row[0]: dict(
                bank=row[1],
                currency=row[2],
                balance=row[3],
                limit=row[4],
                held=0,
                blocks=(False, False),
                is_closed=False,
            )
            for row in accounts
        }
        self.opening_balances, self.account_spans = (
            {row[0]: row[3] for row in accounts},
            {row[0]: [0, INFINITY] for row in accounts},
        )
        self.banks = {
            row[1]: dict(
                is_suspended=False,
                restrictions=(False, False),
                mode="automatic",
                account_quota=10024,
                hold_quota=10000,
                hold_count=0,
                keys={},
                bic=None,
                settlement={"EUR": row[1] * 1000},
            )
            for row in accounts
        }
        self.currencies, self.holds, self.hold_history, self.delegates = {row[2] for row in accounts}, {}, {}, {}
        self.payments, self.offers, self.queue, self.due_keys = {}, {}, {}, collections.defaultdict(set)
        self.feeds, self.movements = collections.defaultdict(list), collections.defaultdict(list)
        self.key_ends, self.key_permissions, self.directory_history, self.funder_totals = (
            {},
            {},
            collections.defaultdict(list),
            [],
        )
        self.record_index = self.first_retained_index = self.sequence = self.time = 0
        self.write_id, self.effects, self.notices = None, [], []

    def start_effect(self, *effect):
        """Expects a further record of the present write."""
        self.record_index += 1
        self.effects.append(list(effect))

    def emit_event(self, bank_ids, event_type, event_id=None, detail=None, payment=None, original=None):
        for bank_id in {*bank_ids, SUPERVISOR_ID}:
            details = payment["details"] if payment and bank_id != SUPERVISOR_ID else None
            shown_detail = (*detail[:3], join_reference(detail[3], details)) if event_type == "transfer" else detail
            if event_type == "transfer" and bank_id == SUPERVISOR_ID and payment and "expires_at" in payment:
                # The record of an end has no reference, and only a party's feed adds it.
                shown_detail = (*detail[:3], "")
            self.feeds[bank_id].append(
                (
                    self.record_index,
                    self.sequence,
                    self.time,
                    event_type,
                    event_id or self.write_id,
                    shown_detail,
                    details,
                    original,
                )
            )

    def get_account(self, account_id, bank_id=None):
        require_condition(account_id in self.accounts, "unknown_account")
        require_condition(bank_id in (None, self.accounts[account_id]["bank"]), "unauthorized")
        return self.accounts[account_id]

    def get_available(self, account_id):
        account = self.accounts[account_id]
        return account["balance"] - account["held"] + account["limit"]

    def check_parties(self, debit_id, credit_id, amount, currency):
        debit = self.get_account(debit_id)
        require_condition(amount > 0, "invalid_amount")
        require_condition(debit_id != credit_id, "same_account")
        credit = self.get_account(credit_id)
        require_condition(debit["currency"] == credit["currency"] == currency, "currency_mismatch")
        require_condition(not debit["is_closed"] and not credit["is_closed"], "account_closed")
        require_condition(not debit["blocks"][0] and not credit["blocks"][1], "account_blocked")
        payer, payee = self.banks[debit["bank"]], self.banks[credit["bank"]]
        require_condition(not payer["is_suspended"] and not payee["is_suspended"], "bank_suspended")
        require_condition(not payer["restrictions"][0] and not payee["restrictions"][1], "bank_restricted")

    def find_rejection(self, payment):
        try:
            return self.check_parties(*payment["terms"][:4])
        except Rejection as rejection:
            return rejection.args[0]

    def check_funds(self, account_id, amount):
        require_condition(self.get_available(account_id) >= amount, "insufficient_funds")

    def check_transfer(self, bank_id, debit_id, credit_id, amount, currency):
        self.get_account(debit_id, bank_id)
        self.check_parties(debit_id, credit_id, amount, currency)
        self.check_funds(debit_id, amount)

    def move_amount(self, debit_id, credit_id, amount, reference, payment=None, issuer_id=0, original=None):
        bank_ids, event_id, details = (
            [],
            payment["key"][1] if payment else self.write_id,
            payment and payment["details"],
        )
        # A return has the details of its original in a statement.
        shown_details = self.payments[original[:2]]["details"] if original else details
        for account_id, other_id, change in ((debit_id, credit_id, -amount), (credit_id, debit_id, amount)):
            bank_ids.append(self.accounts[account_id]["bank"] if account_id else issuer_id)
            if account_id:
                self.accounts[account_id]["balance"] += change
                self.movements[account_id].append(
                    Movement(
                        self.record_index,
                        self.sequence,
                        self.time,
                        event_id,
                        other_id,
                        change,
                        self.accounts[account_id]["balance"],
                        join_reference(reference, details),
                        shown_details,
                    )
                )
        self.emit_event(bank_ids, "transfer", event_id, (debit_id, credit_id, amount, reference), payment, original)

    def add_payment(self, bank_id, terms, state, details=None, **fields):
        key = (bank_id, self.write_id)
        self.payments[key] = dict(
            key=key,
            terms=terms,
            details=details,
            credit_bank=self.accounts[terms[1]]["bank"],
            record_index=self.record_index,
            sequence=self.sequence,
            state=state,
            reason=None,
            **fields,
        )
        return self.payments[key]

    def settle_at_once(self, bank_id, terms, details=None, original=None):
        payment = self.add_payment(
            bank_id,
            terms,
            "settled",
            details,
            end_index=self.record_index,
            end_time=self.time,
            end_sequence=self.sequence,
            closed_sequence=self.sequence,
        )
        self.move_amount(*terms[:3], terms[4], payment, original=original)

    def end_payment(self, payment, state, reason=None, is_effect=False):
        """closed_sequence is the first sequence at which no read may show the payment as open."""
        key, (debit_id, credit_id, amount, _, reference) = payment["key"], payment["terms"]
        if is_effect:
            self.start_effect(LINK)
            self.start_effect(PAYMENT_ENDED, *key, state, reason)
        if self.offers.pop(key, None):
            self.accounts[debit_id]["held"] -= amount
        self.queue.pop(key, None)
        self.due_keys[debit_id].discard(key)
        payment.update(
            state=state,
            reason=reason,
            end_index=self.record_index,
            end_time=self.time,
            end_sequence=self.sequence,
            closed_sequence=self.sequence + (not is_effect),
        )
        if state == "settled":
            self.move_amount(debit_id, credit_id, amount, reference, payment)
        else:
            self.emit_event(
                [key[0], payment["credit_bank"]],
                "payment_" + state,
                key[1],
                (debit_id, credit_id, amount, reason),
                payment,
            )

    def get_open_payment(self, table, key, is_party):
        """The record says `unknown_payment` for an end that has left the state, which a client must resolve."""
        payment = self.payments.get(key)
        require_condition(payment and "expires_at" in payment and is_party(payment), "unknown_payment")
        if key not in table:
            raise Rejection(
                LATE_RESULTS[payment["state"]]
                if payment.get("end_index", -1) >= self.first_retained_index
                else "unknown_payment"
            )
        require_condition(self.time < payment["expires_at"], "payment_expired")
        return payment

    def find_first_queued(self, account_id):
        payments = (self.queue[key] for key in self.due_keys[account_id])
        return min(
            payments,
            key=lambda payment: (0 if payment["is_urgent"] else payment["terms"][2], payment["record_index"]),
            default=None,
        )

    def start_queued(self, payment):
        payment.update(state="queued", due_sequence=self.sequence)
        self.due_keys[payment["terms"][0]].add(payment["key"])

    def apply_transfer(self, bank_id, *terms):
        self.check_transfer(bank_id, *terms[:4])
        self.settle_at_once(bank_id, terms)

    def apply_payment(
        self, bank_id, debit_id, credit_id, amount, currency, reference, credit_bank_id, timeout, details, deadline=None
    ):
        terms = (debit_id, credit_id, amount, currency, reference)
        require_condition(self.time < (deadline or INFINITY), "payment_expired")
        self.check_transfer(bank_id, *terms[:4])
        require_condition(self.accounts[credit_id]["bank"] == credit_bank_id, "unknown_bank")
        require_condition(self.banks[credit_bank_id]["mode"] != "offline", "receiver_offline")
        if self.banks[credit_bank_id]["mode"] == "automatic":
            return self.settle_at_once(bank_id, terms, details)
        expires_at, cause = min((self.time + timeout * 1_000_000, "AB05"), (deadline or INFINITY, "TM01"))
        payment = self.offers[bank_id, self.write_id] = self.add_payment(
            bank_id, terms, "pending", details, expires_at=expires_at, answer_by=expires_at, expiry_cause=cause
        )
        self.accounts[debit_id]["held"] += amount
        self.emit_event([bank_id, credit_bank_id], "payment_offered", None, (*terms[:3], None), payment)
        return "offered"

    def apply_answer(self, bank_id, debit_bank_id, payment_id, refusal):
        require_condition((debit_bank_id, payment_id) not in self.queue, "unknown_payment")
        payment = self.get_open_payment(
            self.offers, (debit_bank_id, payment_id), lambda payment: payment["credit_bank"] == bank_id
        )
        rejection = None if refusal else self.find_rejection(payment)
        self.end_payment(
            payment, "refused" if refusal or rejection else "settled", refusal or rejection, is_effect=True
        )
        return rejection

    def apply_return(
        self,
        bank_id,
        debit_id,
        credit_id,
        amount,
        currency,
        reference,
        debit_bank_id,
        payment_id,
        record_index,
        attempt,
        reason,
    ):
        require_condition("returns" not in self.payments[debit_bank_id, payment_id], "already_settled")
        self.check_transfer(bank_id, debit_id, credit_id, amount, currency)
        self.payments[debit_bank_id, payment_id].setdefault("returns", []).append((bank_id, self.write_id))
        self.settle_at_once(
            bank_id, (debit_id, credit_id, amount, currency, reference), original=(debit_bank_id, payment_id, reason)
        )
        self.payments[bank_id, self.write_id]["return_reason"] = reason

    def apply_notice(self, bank_id, kind, debit_bank_id, payment_id, record_index, credit_bank_id, reason):
        self.notices.append(
            (
                self.record_index,
                kind,
                (debit_bank_id, payment_id),
                credit_bank_id if kind == "recall" else debit_bank_id,
                reason,
            )
        )
        self.emit_event([debit_bank_id, credit_bank_id], kind, original=(debit_bank_id, payment_id, reason))

    def apply_receiving(self, bank_id, mode):
        self.banks[bank_id]["mode"] = mode
        self.emit_event([bank_id], "bank_changed")

    def apply_encryption_key(self, bank_id):
        self.emit_event([bank_id], "bank_changed")

    def apply_marker(self, bank_id):
        pass

    def apply_cancel_id(self, bank_id: int) -> str:
        return "cancelled"

    def apply_queue(self, bank_id, debit_id, credit_id, amount, currency, reference, is_urgent, not_before, expires_at):
        terms = (debit_id, credit_id, amount, currency, reference)
        self.get_account(debit_id, bank_id)
        self.check_parties(*terms[:4])
        require_condition(self.time < expires_at, "payment_expired")
        require_condition(expires_at - self.time <= 5 * DAY_US and (not_before or 0) < expires_at, "invalid_timeout")
        is_due, first = (not_before or 0) <= self.time, self.find_first_queued(debit_id)
        if is_due and not (first and first["is_urgent"]) and self.get_available(debit_id) >= amount:
            return self.settle_at_once(bank_id, terms)
        payment = self.queue[bank_id, self.write_id] = self.add_payment(
            bank_id, terms, "scheduled", is_urgent=is_urgent, not_before=not_before or 0, expires_at=expires_at
        )
        if is_due:
            self.start_queued(payment)
        self.emit_event([bank_id, payment["credit_bank"]], "payment_queued", None, (*terms[:3], None), payment)
        return "queued"

    def get_own_queued(self, bank_id, transfer_id):
        require_condition((bank_id, transfer_id) not in self.offers, "unknown_payment")
        return self.get_open_payment(self.queue, (bank_id, transfer_id), lambda payment: True)

    def apply_cancel(self, bank_id, transfer_id):
        payment = self.get_own_queued(bank_id, transfer_id)
        self.emit_event([bank_id], "write_applied")
        self.end_payment(payment, "cancelled", is_effect=True)

    def apply_priority(self, bank_id, transfer_id, is_urgent):
        self.get_own_queued(bank_id, transfer_id)["is_urgent"] = is_urgent
        self.emit_event([bank_id], "write_applied")

    def release_hold(self, key, event_type):
        if event_type != "hold_expired":
            self.start_effect(HOLD_RELEASED, *key, event_type)
        hold = self.holds.pop(key)
        self.accounts[hold["terms"][0]]["held"] -= hold["terms"][2]
        self.banks[key[0]]["hold_count"] -= 1
        hold.update(
            state=event_type,
            end_index=self.record_index,
            end_sequence=self.sequence,
            closed_sequence=self.sequence + (event_type == "hold_expired"),
        )
        self.emit_event([key[0], self.accounts[hold["terms"][1]]["bank"]], event_type, key[1], hold["terms"][:3])

    def get_open_hold(self, key):
        hold = self.hold_history.get(key)
        require_condition(hold, "unknown_hold")
        if key not in self.holds:
            raise Rejection(hold["state"] if hold["end_index"] >= self.first_retained_index else "unknown_hold")
        require_condition(self.time < hold["expires_at"], "hold_expired")
        return hold

    def apply_hold(self, bank_id, debit_id, credit_id, amount, currency, reference, timeout, legs):
        self.check_transfer(bank_id, debit_id, credit_id, amount, currency)
        require_condition(self.banks[bank_id]["hold_count"] < self.banks[bank_id]["hold_quota"], "quota_exceeded")
        self.banks[bank_id]["hold_count"] += 1
        self.accounts[debit_id]["held"] += amount
        self.holds[bank_id, self.write_id] = self.hold_history[bank_id, self.write_id] = dict(
            terms=(debit_id, credit_id, amount, currency),
            legs=legs,
            expires_at=self.time + timeout * 1_000_000,
            sequence=self.sequence,
        )
        self.emit_event(
            [bank_id, self.accounts[credit_id]["bank"]], "hold_created", None, (debit_id, credit_id, amount)
        )

    def apply_post(self, bank_id, hold_id, amount, reference):
        debit_id, credit_id, held, currency = self.get_open_hold((bank_id, hold_id))["terms"]
        amount = held if amount is None else amount
        require_condition(amount <= held, "invalid_amount")
        self.check_parties(debit_id, credit_id, amount, currency)
        self.emit_event([bank_id], "write_applied")
        self.release_hold((bank_id, hold_id), "hold_posted")
        self.start_effect(POSTING)
        self.move_amount(debit_id, credit_id, amount, reference)

    def apply_void(self, bank_id, hold_id):
        self.get_open_hold((bank_id, hold_id))
        self.emit_event([bank_id], "write_applied")
        self.release_hold((bank_id, hold_id), "hold_voided")

    def apply_group(self, bank_id, legs, reference):
        keys, available = [], collections.Counter()
        for debit_id, credit_id, amount, _, hold_id in legs:
            key = (self.get_account(debit_id)["bank"], hold_id)
            hold = self.holds.get(key)
            is_consent = (
                hold
                and self.time < hold["expires_at"]
                and hold["legs"] == legs
                and hold["terms"][:3] == (debit_id, credit_id, amount)
                and key not in keys
            )
            require_condition(is_consent if hold_id else key[0] == bank_id, "consent_missing")
            keys.append(key)
        for debit_id, credit_id, amount, currency, hold_id in legs:
            self.check_parties(debit_id, credit_id, amount, currency)
            if not hold_id:
                self.check_funds(debit_id, amount - available[debit_id])
                available[debit_id] -= amount
            available[credit_id] += amount
        self.emit_event([bank_id], "write_applied")
        for leg, key in zip(legs, keys, strict=False):
            if key[1]:
                self.release_hold(key, "hold_posted")
            self.start_effect(POSTING)
            self.move_amount(*leg[:3], reference)

    def apply_open(self, bank_id, account_id, currency):
        require_condition(not self.banks[bank_id]["is_suspended"], "bank_suspended")
        require_condition(account_id not in self.accounts, "account_exists")
        require_condition(currency in self.currencies, "unknown_currency")
        require_condition(
            sum(account["bank"] == bank_id for account in self.accounts.values())
            < self.banks[bank_id]["account_quota"],
            "quota_exceeded",
        )
        self.accounts[account_id] = dict(
            bank=bank_id, currency=currency, balance=0, limit=0, held=0, blocks=(False, False), is_closed=False
        )
        self.account_spans[account_id] = [self.time, INFINITY]
        self.emit_event([bank_id], "account_opened", None, account_id)

    def apply_blocks(self, bank_id, account_id, *blocks):
        require_condition(not self.get_account(account_id, bank_id)["is_closed"], "account_closed")
        self.accounts[account_id]["blocks"] = blocks
        self.emit_event([bank_id], "account_changed", None, account_id)

    def apply_close(self, bank_id, account_id):
        account = self.get_account(account_id, bank_id)
        require_condition(not account["is_closed"], "account_closed")
        is_credited = any(entry["terms"][1] == account_id for entry in (*self.holds.values(), *self.offers.values()))
        require_condition(account["balance"] == account["held"] == 0 and not is_credited, "account_not_empty")
        account["is_closed"], self.account_spans[account_id][1] = True, self.time
        self.emit_event([bank_id], "account_closed", None, account_id)

    def list_valid_keys(self, bank_id):
        return {
            key: end
            for key, end in (self.banks.get(bank_id) or self.delegates[bank_id])["keys"].items()
            if end > self.time
        }

    def end_key(self, bank_id, key, end_time):
        keys = (self.banks.get(bank_id) or self.delegates[bank_id])["keys"]
        keys[key] = min(keys[key], end_time)
        self.key_ends.setdefault(key, []).append((self.sequence, keys[key]))

    def expire_entries(self, bank_id, *tables, is_selected=lambda entry: True):
        for table in tables:
            for key, entry in table.items():
                if key[0] == bank_id and is_selected(entry) and self.time < entry["expires_at"]:
                    entry.update(expires_at=self.time, expiry_cause="DS02")

    def expire_authorizations(self, bank_id):
        self.expire_entries(bank_id, self.offers, self.queue)
        self.expire_entries(bank_id, self.holds, is_selected=lambda hold: hold["legs"])

    def apply_add_key(self, bank_id, key, proof, permissions):
        require_condition(key not in self.banks[bank_id]["keys"], "key_in_use")
        require_condition(len(self.list_valid_keys(bank_id)) < 16, "quota_exceeded")
        self.banks[bank_id]["keys"][key], self.key_permissions[key] = INFINITY, permissions
        self.emit_event([bank_id], "bank_changed")

    def apply_retire_key(self, bank_id, key, overlap):
        keys = self.list_valid_keys(bank_id)
        require_condition(key in keys, "unknown_key")
        require_condition(
            any(
                other != key and end == INFINITY and not self.key_permissions.get(other) for other, end in keys.items()
            ),
            "last_key",
        )
        self.end_key(bank_id, key, self.time + overlap * 1_000_000)
        self.emit_event([bank_id], "bank_changed")

    def apply_restrict(self, delegate_id, bank_id, movements):
        debits, credits = self.banks[bank_id]["restrictions"]
        self.banks[bank_id]["restrictions"] = (debits or movements != "credits", credits or movements != "debits")
        self.emit_event([delegate_id, bank_id], "bank_changed")

    def check_funding(self, is_credit, account_id, amount, currency):
        account = self.get_account(account_id)
        require_condition(account["currency"] == currency, "currency_mismatch")
        require_condition(not account["is_closed"], "account_closed")
        require_condition(is_credit or account["balance"] - account["held"] >= amount, "insufficient_funds")
        return account

    def apply_fund(self, delegate_id, account_id, amount, currency, reference, is_credit=True):
        funder = self.delegates[delegate_id]
        total = funder["totals"][self.time // DAY_US] + amount
        require_condition(currency == "EUR" and total <= funder["daily_limit"], "limit_exceeded")
        bank = self.banks[self.check_funding(is_credit, account_id, amount, currency)["bank"]]
        require_condition(not bank["is_suspended"], "bank_suspended")
        require_condition(not bank["restrictions"][is_credit], "bank_restricted")
        funder["totals"][self.time // DAY_US] = total
        self.funder_totals.append((self.sequence, self.time // DAY_US, funder["daily_limit"] - total))
        self.move_amount(
            *((None, account_id) if is_credit else (account_id, None)), amount, reference, issuer_id=delegate_id
        )

    def apply_defund(self, *fields):
        self.apply_fund(*fields, is_credit=False)

    def impose_restriction(self, bank_id: int, proposal_id: str | None, kind: str, subject: Any, *fields: Any) -> None:
        """Applies a restriction of a lossy view reset, which can only withdraw a permission."""
        bank, account_id = self.banks.get(bank_id, {}), None
        if kind in ("revoke_key", "revoke_all_keys"):
            for key in [subject] if kind == "revoke_key" else self.list_valid_keys(bank_id):
                self.end_key(bank_id, key, 0)
            self.expire_authorizations(bank_id)
        elif kind == "retire_key":
            self.end_key(bank_id, *fields)
        elif kind == "suspend_bank":
            bank["is_suspended"] = True
        elif kind == "limit_quotas":
            bank.update(
                account_quota=min(bank["account_quota"], fields[0]), hold_quota=min(bank["hold_quota"], fields[1])
            )
        elif kind == "restrict_bank":
            bank["restrictions"] = tuple(map(max, bank["restrictions"], fields))
        elif kind == "limit_credit":
            account_id = subject
            self.accounts[account_id]["limit"] = min(self.accounts[account_id]["limit"], fields[0])
        else:
            account_id = fields[0]
            self.accounts[account_id]["blocks"] = tuple(map(max, self.accounts[account_id]["blocks"], fields[1:]))
        self.write_id = proposal_id or str(uuid.UUID(int=0))
        self.emit_event([bank_id], "account_changed" if account_id else "bank_changed", None, account_id)

    def apply_govern(self, _, name, subject, *fields):
        if name == "set-credit-limit":
            account = self.check_funding(True, subject, *fields)
            account["limit"] = fields[0]
            return self.emit_event([0, account["bank"]], "account_changed", None, subject)
        if name in ("fund", "defund"):
            self.check_funding(name == "fund", subject, *fields)
            return self.move_amount(*((None, subject) if name == "fund" else (subject, None)), fields[0], "")
        if name in ("add-currency", *EPOCH_ACTIONS):
            self.currencies.update([subject] * (name == "add-currency"))
            return self.emit_event([0], "bank_changed")
        if name == "revoke-key":
            owners = [bank_id for bank_id in self.banks if subject in self.banks[bank_id]["keys"]]
            require_condition(owners, "unknown_key")
            self.end_key(owners[0], subject, 0)
            self.expire_authorizations(owners[0])
            return self.emit_event([0, owners[0]], "bank_changed")
        if name == "delegate":
            key, expires_at, daily_limit = fields
            require_condition(self.time < expires_at, "invalid_timeout")
            for old_key in self.list_valid_keys(subject) if subject in self.delegates else ():
                self.end_key(subject, old_key, 0)
            self.delegates[subject] = dict(keys={key: INFINITY}, daily_limit=daily_limit, totals=collections.Counter())
            self.end_key(subject, key, expires_at - 1)
            self.funder_totals += [(self.sequence, self.time // DAY_US, daily_limit)] * bool(daily_limit)
            return self.emit_event([0, subject], "bank_changed")
        bank = self.banks[subject]
        if name == "set-suspended":
            bank["is_suspended"] = fields[0]
        elif name == "set-restriction":
            bank["restrictions"] = fields
        elif name == "release-holds":
            self.expire_entries(subject, self.holds, self.queue)
        elif name == "set-quotas":
            bank["account_quota"], bank["hold_quota"] = fields
        elif name == "replace-keys":
            for key in self.list_valid_keys(subject):
                self.end_key(subject, key, 0)
            bank["keys"][fields[0]] = INFINITY
            self.expire_authorizations(subject)
        else:
            require_condition(
                all(other is bank or other["bic"] != fields[0] for other in self.banks.values()), "bic_in_use"
            )
            account = self.get_account(fields[1])
            require_condition(account["bank"] == subject, "unknown_account")
            require_condition(not account["is_closed"], "account_closed")
            bank["bic"], bank["settlement"][account["currency"]] = fields[0], fields[1]
            self.directory_history[subject].append((self.sequence, bank["bic"], bank["settlement"]["EUR"]))
        self.emit_event([0, subject], "bank_changed")
