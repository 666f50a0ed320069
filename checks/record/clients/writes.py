"""The banks' transfers, payments, queue, holds, groups and account changes, with their retries."""

import json
import tempfile
import time

from banks import BANK_COUNT, PROBE_ACCOUNT_ID
from clients.base import BaseClient
from network import (
    Entry,
    format_amount,
    format_time,
    get_time,
    get_time_us,
    parse_time,
    run_command,
    run_concurrently,
    send_request,
)


class WriteLoad(BaseClient):
    def create_transfer(self, bank_id):
        terms = self.pick_terms(bank_id)
        if self.random.random() < 0.02:
            terms[1:3] = PROBE_ACCOUNT_ID, 1
        return self.create_write(bank_id, "transfer", *terms, self.pick_reference())

    def pick_details(self):
        lines = [
            f"line {self.random.getrandbits(32)} " + "x" * self.random.choice([1, 100])
            for _ in range(self.random.choice([0, 1, 1, 3]))
        ]
        return {
            "debtor": {"name": f"Debtor {self.random.getrandbits(32)}"},
            **({"remittance_information": lines} if lines else {}),
        }

    def create_payment(self, bank_id):
        terms = self.pick_terms(bank_id)
        credit_bank_id = terms[1] // 1000 if self.random.random() < 0.98 else self.pick_bank()
        details = self.pick_details() if self.random.random() < 0.85 else None
        return self.create_write(
            bank_id,
            "payment",
            *terms,
            self.pick_reference(),
            credit_bank_id,
            self.random.choice([1, 1, 2, 5, 20]),
            details,
        )

    def pick_queue_times(self):
        """Returns is_urgent, not_before and expires_at."""
        not_before = get_time_us() + int(self.random.uniform(-1, 6) * 1e6) if self.random.random() < 0.3 else None
        return [
            self.random.random() < 0.12,
            not_before,
            max(not_before or 0, get_time_us()) + int(self.random.choice([0.01, 0.3, 1.5, 4, 15]) * 1e6),
        ]

    def create_queued(self, bank_id):
        terms = self.pick_terms(bank_id)
        terms[2] *= self.random.choice([1, 5, 20])
        write = self.create_write(bank_id, "queue", *terms, self.pick_reference(), *self.pick_queue_times())
        self.queued = self.queued[-10:] + [write]
        return write

    def vary_write(self, write):
        """Returns the write unchanged, under another date, or with other terms."""
        draw, write = self.random.random(), json.loads(json.dumps(write))
        # After the id window, a write under a new date is a new payment.
        if (
            write["bank"]
            and draw < 0.5
            and get_time_us() < write.setdefault("first_at", write["at"]) + (self.id_retention - 35) * 1e6
        ):
            write["at"] = get_time_us() if draw < 0.4 else write["at"] - self.random.randrange(1, 3_000_000)
            if write["command"][0] == "queue" and self.random.random() < 0.5:
                write["command"][6:] = self.pick_queue_times()
            elif write["command"][0] == "payment" and write["command"][8] and self.random.random() < 0.2:
                write["command"][8] = self.pick_details()
        if 0 < write["bank"] <= BANK_COUNT and self.random.random() < 0.2:
            if write["command"][0] in ("transfer", "payment", "queue") and self.random.random() < 0.8:
                position = self.random.choice([3, 5])
                write["command"][position] += 1 if position == 3 else "x"
            else:
                write["command"] = self.create_transfer(write["bank"])["command"]
        return write

    def run_transfer(self):
        self.send_until_definite(self.create_transfer(self.pick_bank()), self.random.choice([1, 3]))

    def run_foreign_debit(self):
        bank_id = self.pick_bank()
        self.send_write(self.create_write(bank_id, "transfer", *self.pick_terms(bank_id % BANK_COUNT + 1), "foreign"))
        account_id = self.pick_account(bank_id % BANK_COUNT + 1)
        self.read_path("account", bank_id, f"/v1/accounts/{account_id}", account=account_id)

    def run_race(self):
        write = self.random.choice([self.create_transfer, self.create_payment, self.create_queued])(self.pick_bank())
        self.remember_write(write)
        run_concurrently(
            *[(self.send_write, variant) for variant in (write, self.vary_write(write), self.vary_write(write))]
        )

    def run_retry(self):
        if self.history:
            write = self.vary_write(self.random.choice(self.history))
            if self.send_write(write, command_probability=0.04) and self.random.random() < 0.3:
                self.remember_write(write)

    def run_batch(self, size=None):
        bank_id = self.pick_bank()
        queued_share = 0 if size else self.random.choice([0, 0.3])
        writes = [
            (self.create_queued if self.random.random() < queued_share else self.create_transfer)(bank_id)
            for _ in range(size or self.random.choice([3, 20, 100]))
        ]
        for write in writes[:3]:
            self.remember_write(write)
        old_writes = {
            write["id"]: write
            for write in self.random.sample(self.history, min(len(self.history), 30))
            if write["bank"] == bank_id
            and write["command"][0] in ("transfer", queued_share and "queue")
            and write not in writes[:3]
        }
        for write in old_writes.values():
            writes.insert(self.random.randrange(len(writes)), self.vary_write(write))
        self.send_batch(writes)
        if self.random.random() < 0.15:
            is_redated = self.random.random() < 0.5 and self.id_retention > 3600
            self.send_batch([{**write, "at": get_time_us()} for write in writes] if is_redated else writes)

    def read_payment(self, bank_id, payment):
        key, start = [payment["bank"], payment["id"]], get_time()
        status, view = self.read_path("payment", bank_id, f"/v1/payments/{key[0]}/{key[1]}", key=key)
        if (
            status == 200
            and view.get("end_record_index", view["record_index"]) != view["record_index"]
            and self.random.random() < 0.05
        ):
            status, receipt = send_request(self.pick_port(bank_id), "GET", f"/v1/receipts/{view['end_record_index']}")
            if status == 200:
                with tempfile.NamedTemporaryFile("w", dir=self.root) as file:
                    json.dump(receipt, file)
                    file.flush()
                    receipt = run_command(
                        "receipt", "verify", file.name, "--genesis", f"{self.root}/network/genesis.json"
                    )[1][-1]
            self.recorder.write_entry("end_receipt", start=start, bank=bank_id, key=key, status=status, body=receipt)

    def accept_with_expiry(self, bank_id: int, payment: Entry) -> None:
        """States the expires_at of a look-up, or sometimes another time."""
        key = [payment["bank"], payment["id"]]
        status, view = self.read_path("payment", bank_id, f"/v1/payments/{key[0]}/{key[1]}", key=key)
        expires_at = parse_time(view["expires_at"]) if status == 200 and "expires_at" in view else get_time_us()
        offset_us = self.random.choice([-1, 1, 1_000_000]) if self.random.random() < 0.15 else 0
        self.send_action(bank_id, "accept", payment, expires_at=format_time(expires_at + offset_us))

    def pick_action(self, payment, actions):
        """Returns a call of send_action or read_path, mostly by the bank that may make it."""
        action, (_, _, credit_id, amount, currency, *_) = self.random.choice(actions), payment["command"]
        bank_id = (
            payment["bank"]
            if action == "recall" or action == "read" and self.random.random() < 0.5
            else min(credit_id // 1000, BANK_COUNT)
        )
        bank_id = self.pick_bank() if self.random.random() < 0.04 else bank_id
        if action == "read":
            return (self.read_payment, bank_id, payment)
        if action == "accept" and self.random.random() < 0.4:
            return (self.accept_with_expiry, bank_id, payment)
        fields = {} if action == "accept" else {"reason": self.random.choice(["AC04", "DUPL"])}
        if action == "return" and self.random.random() < 0.4:
            fields["amount"] = format_amount(self.random.choice([1, amount // 2 + 1, amount, amount + 1]), currency)
        return (lambda: self.send_action(bank_id, action, payment, **fields),)

    def run_payment(self):
        write = self.create_payment(self.pick_bank())
        self.payments = self.payments[-20:] + [write]
        answers = [
            self.pick_action(write, ["accept", "accept", "reject", "read"])
            for _ in range(self.random.choice([0, 1, 1, 2, 3]))
        ]
        if self.random.random() < 0.15:
            run_concurrently((self.send_until_definite, write), *answers)
        elif self.send_until_definite(write) == "offered":
            time.sleep(0.99 if write["command"][7] == 1 and self.random.random() < 0.1 else 0)
            run_concurrently(*answers)

    def run_payment_action(self):
        writes = (
            self.payments + self.queued[-3:]
            if self.random.random() < 0.5
            else self.history[: self.random.choice([40, 3000])]
        )
        if writes := [write for write in writes if write["command"][0] in ("payment", "queue", "transfer")]:
            write = self.random.choice(writes)
            actions = self.random.choice(
                [
                    ["return"],
                    ["return", "read", "recall"],
                    ["read"],
                    ["accept", "reject", "read"],
                    ["recall", "refuse-recall"],
                ]
            )
            run_concurrently(*[self.pick_action(write, actions) for _ in range(self.random.choice([1, 1, 3]))])

    def run_mode_change(self):
        self.send_action(
            self.pick_bank(), "receiving", mode=self.random.choices(["automatic", "answer", "offline"], [4, 8, 1])[0]
        )

    def run_queue(self):
        self.send_until_definite(self.create_queued(self.pick_bank()))

    def run_queue_cycle(self):
        """Queues transfers that only offsetting can settle."""
        account_ids = [
            bank_id * 1000 + self.random.randrange(15, 20)
            for bank_id in self.random.sample(range(1, BANK_COUNT + 1), self.random.choice([2, 3, 4]))
        ]
        amount = self.random.randrange(10**7, 10**8)
        for debit_id, credit_id in zip(account_ids, account_ids[1:] + account_ids, strict=False):
            write = self.create_write(
                debit_id // 1000,
                "queue",
                debit_id,
                credit_id,
                amount + self.random.randrange(2000),
                "EUR",
                "cycle",
                self.random.random() < 0.1,
                None,
                get_time_us() + 3_000_000,
            )
            self.queued.append(write)
            self.send_until_definite(write)

    def run_queue_change(self):
        if not self.queued:
            return
        write, draw = self.random.choice(self.queued), self.random.random()
        if draw < 0.08:
            is_incoming = self.random.random() < 0.5
            self.read_path(
                "queue", write["bank"], f"/v1/queue?is_incoming={str(is_incoming).lower()}", is_incoming=is_incoming
            )
        elif draw < 0.3:
            self.send_write(write)
        else:
            command = ["cancel", write["id"]] if draw < 0.7 else ["priority", write["id"], self.random.random() < 0.5]
            self.send_until_definite(self.create_write(write["bank"], *command))

    def run_hold(self):
        bank_id = self.pick_bank()
        write = self.create_write(
            bank_id,
            "hold",
            *self.pick_terms(bank_id),
            self.pick_reference(),
            self.random.choice([1, 1, 2, 5, 30]),
            None,
        )
        self.holds = self.holds[-30:] + [write]
        self.send_until_definite(write)

    def run_hold_end(self):
        if not self.holds:
            return
        hold, draw = self.random.choice(self.holds), self.random.random()
        if draw < 0.02:
            self.read_path("holds", hold["bank"], "/v1/holds")
        elif draw < 0.25:
            self.read_path("hold", hold["bank"], f"/v1/holds/{hold['id']}", id=hold["id"])
        elif draw < 0.45:
            self.send_until_definite(self.create_write(hold["bank"], "void", hold["id"]))
        else:
            amount = self.random.choice([None, 1 + self.random.randrange(hold["command"][3] + 20)])
            self.send_until_definite(
                self.create_write(
                    hold["bank"], "post", hold["id"], amount, self.pick_reference(), currency=hold["command"][4]
                )
            )

    def run_group(self):
        bank_id, legs, consents = self.pick_bank(), [], []
        for _ in range(self.random.choice([1, 2, 2, 3, 5, 16])):
            debit_bank_id = self.random.choice([bank_id, bank_id, self.pick_bank()])
            terms = self.pick_terms(debit_bank_id)
            terms[2] = terms[2] // 8 + 1
            needs_hold = self.random.random() < (0.97 if debit_bank_id != bank_id else 0.1)
            hold = (
                self.create_write(debit_bank_id, "hold", *terms, "consent", self.random.choice([1, 10]), legs)
                if needs_hold
                else None
            )
            legs.append([*terms, hold and hold["id"]])
            consents += [hold] if hold else []
        for hold in consents:
            self.holds.append(hold)
            self.send_until_definite(hold)
        if self.random.random() < 0.1:
            legs = self.random.choice([legs[::-1], legs[:1], (legs + legs)[:16]])
        for _ in range(self.random.choice([1, 1, 2])):
            self.send_until_definite(self.create_write(bank_id, "group", legs, self.pick_reference()))

    def run_account_change(self):
        bank_id, draw = self.pick_bank(), self.random.random()
        new_account_id = bank_id * 1000 + 100 + int(get_time() / 10) % 200 * 4 + self.random.randrange(4)
        if draw < 0.3:
            command = ["open", new_account_id, self.random.choice(["EUR", "EUR", "EUR", "JPY", "CHF"])]
        elif draw < 0.45:
            command = ["close", new_account_id]
        else:
            command = ["blocks", self.pick_account(bank_id), self.random.random() < 0.08, self.random.random() < 0.08]
        self.send_until_definite(self.create_write(bank_id, *command))
