"""Sends calls through gateways and commands, and records them."""

import csv
import json
import os
import random
import tempfile
import time
import uuid

from banks import BANK_COUNT, BANK_WEIGHTS
from clients.encoding import build_arguments, build_http_request
from network import DELEGATE_ROLES, REPLICA_COUNT, get_gateway_port, get_time, get_time_us, run_command, send_request


class BaseClient:
    id_retention = 604800

    def __init__(self, root, recorder, seed):
        self.root, self.recorder, self.random = root, recorder, random.Random(seed)
        self.history, self.holds, self.payments, self.queued, self.documents = [], [], [], [], []

    def get_config(self, bank_id):
        if bank_id == 0:
            return self.get_operator_config(self.random.randrange(REPLICA_COUNT))
        return os.path.realpath(f"{self.root}/network/bank-{bank_id}/current.toml")

    def get_operator_config(self, index):
        return os.path.realpath(f"{self.root}/network/voter-{index}/operator.toml")

    def pick_port(self, bank_id):
        if bank_id in DELEGATE_ROLES:
            return get_gateway_port(bank_id, 0)
        return get_gateway_port(bank_id, 2 if bank_id and self.random.random() < 0.06 else self.random.randrange(2))

    def create_write(self, bank_id, *command, **fields):
        at = get_time_us() // 1000 * 1000
        bits = self.random.getrandbits(128)
        if self.random.random() < 0.5:
            bits = (at // 1000) << 80 | 7 << 76 | (bits >> 64 & 0xFFF) << 64 | 2 << 62 | bits & (1 << 62) - 1
            write_id = str(uuid.UUID(int=bits))
        else:
            write_id = str(uuid.UUID(int=bits, version=4))
        return {"bank": bank_id, "id": write_id, "at": at, "command": list(command), **fields}

    def remember_write(self, write):
        if len(self.history) < 3000:
            self.history.append(write)
        else:
            self.history[self.random.randrange(300, 3000)] = write

    def send_write(self, write, command_probability=0.01, config=None):
        """Returns the result name if the ledger has recorded the write."""
        start, arguments = get_time(), build_arguments(write)
        if arguments and (config or self.random.random() < command_probability):
            config = config or self.get_config(write["bank"])
            status, output = run_command(*arguments, "--config", config, "--timeout", 4)
            via, answer = config, output[-1]
        else:
            via = self.pick_port(write["bank"])
            status, body = send_request(via, "POST", *build_http_request(write))
            if status == -1:
                time.sleep(0.05)
                return None
            answer = body.get("write", body) if isinstance(body, dict) else {"error": body}
            if write["command"][0] == "payment" and "result" not in answer and status in (200, 202, 409):
                answer = {"result": {200: "ok", 202: "offered"}.get(status) or answer["code"], "is_state": True}
        self.recorder.write_entry("writes", start=start, via=via, status=status, writes=[write], answers=[answer])
        return answer.get("result") if answer.get("sequence") or answer.get("is_state") else None

    def send_until_definite(self, write, attempt_count=3, **options):
        self.remember_write(write)
        for _ in range(attempt_count):
            if result := self.send_write(write, **options):
                return result
        return None

    def send_batch(self, writes):
        bank_id, start = writes[0]["bank"], get_time()
        if self.random.random() < 0.04 and all(write["command"][0] == "transfer" for write in writes):
            via = self.get_config(bank_id)
            with tempfile.TemporaryDirectory(dir=self.root) as directory:
                with open(f"{directory}/t.csv", "w") as file:
                    file.write("id,created_at,debit_account,credit_account,amount,currency,reference\n")
                    file.writelines(",".join(build_http_request(write)[1].values()) + "\n" for write in writes)
                status, output = run_command("submit", f"{directory}/t.csv", "--config", via, "--timeout", 4)
                rows = (
                    list(csv.DictReader(open(path))) if os.path.exists(path := f"{directory}/t.csv.results.csv") else []
                )
            answers = [
                {
                    "status": row["status"],
                    "result": row["result"],
                    "sequence": int(row["sequence"] or 0),
                    "is_file": True,
                }
                for row in rows
            ]
            error = None if rows else output[-1]
        else:
            via = self.pick_port(bank_id)
            status, body = send_request(
                via, "POST", "/v1/transfer-batches", {"transfers": [build_http_request(write)[1] for write in writes]}
            )
            if status == -1:
                return time.sleep(0.05)
            answers, error = (body["results"], None) if status == 200 else ([], body)
            for answer in answers:
                del answer["id"]
        self.recorder.write_entry(
            "writes",
            start=start,
            via=via,
            status=status,
            writes=writes,
            is_batch=True,
            error=error,
            answers=answers or [{}] * len(writes),
        )

    def read_path(self, kind, bank_id, path, **fields):
        start, port = get_time(), self.pick_port(bank_id)
        status, body = send_request(port, "GET", path)
        if status != -1:
            self.recorder.write_entry(kind, start=start, via=port, bank=bank_id, status=status, body=body, **fields)
        return status, body

    def record_feed_error(self, bank_id: int, cursor: int, status: int, body: str) -> int:
        """Returns the cursor at which to resume."""
        self.recorder.write_entry("feed_error", bank=bank_id, cursor=cursor, status=status, body=body)
        return int(json.loads(body).get("resume_cursor", cursor))

    def send_action(self, bank_id, action, payment=None, **fields):
        """Sends a write whose id the gateway selects."""
        start, port = get_time(), self.pick_port(bank_id)
        if payment and self.random.random() < 0.05:
            config, options = (
                self.get_config(bank_id),
                [text for name, value in fields.items() for text in ("--" + name.replace("_", "-"), value)],
            )
            status, output = run_command(
                "payment",
                action,
                payment["id"],
                "--from-bank",
                payment["bank"],
                *options,
                "--config",
                config,
                "--timeout",
                4,
            )
            return self.recorder.write_entry(
                "action",
                start=start,
                via=config,
                bank=bank_id,
                action=action,
                key=[payment["bank"], payment["id"]],
                fields=fields,
                status=status,
                body=output[-1],
            )
        path = f"/v1/payments/{payment['bank']}/{payment['id']}/{action}" if payment else "/v1/receiving"
        status, body = send_request(port, "POST", path, fields or None)
        if status != -1:
            self.recorder.write_entry(
                "action",
                start=start,
                via=port,
                bank=bank_id,
                action=action,
                key=payment and [payment["bank"], payment["id"]],
                fields=fields,
                status=status,
                body=body,
            )

    def pick_bank(self):
        return self.random.choices(range(1, BANK_COUNT + 1), BANK_WEIGHTS)[0]

    def pick_account(self, bank_id, currency="EUR"):
        draw = self.random.random()
        if draw < 0.03:
            return bank_id * 1000 + 100 + int(get_time() / 10) % 200 * 4 + self.random.randrange(4)
        if currency == "JPY" or draw < 0.035:
            return bank_id * 1000 + self.random.randrange(20, 24)
        return bank_id * 1000 + int(self.random.random() ** 2 * 20)

    def pick_terms(self, bank_id):
        currency = "JPY" if self.random.random() < 0.1 else "EUR"
        amount = 1 + int(self.random.random() ** 3 * 9000)
        return [self.pick_account(bank_id, currency), self.pick_account(self.pick_bank(), currency), amount, currency]

    def pick_reference(self):
        return "r" * self.random.choice([1, 1, 8, 30, 170]) + str(self.random.randrange(1000))
