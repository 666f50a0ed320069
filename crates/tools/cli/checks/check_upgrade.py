"""Upgrades a loaded network one replica at a time, as the runbook says.

Usage: check_upgrade.py OLD_PROGRAM NEW_PROGRAM BASE_PORT

It rolls one replica back, and activates the new rules. All the while, an old and a
new gateway of each bank race to send the same transfers, payments and returns.
"""

import json
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

REPLICA_COUNT = 7
QUORUM_SIZE = 5
# Segments and their payment details leave the state within seconds.
INIT_OPTIONS = """--banks 2 --accounts 8 --parameter segment_record_count=1024
    --parameter retention_bytes=500000 --parameter min_retention_us=0"""
OPENING_BALANCE = Decimal(1_000_000_000)
BATCH_SIZE = 50
PHASE_PAYMENT_COUNT = 6
MAX_COMMIT_GAP_SECONDS = 5
TIMEOUT_SECONDS = 120


def run_command(program: str, command: str) -> Any:
    result = subprocess.run(
        [program, "--json", *command.split()], capture_output=True, text=True
    )
    assert result.returncode == 0, f"{program} {command}: {result}"
    return json.loads(result.stdout.splitlines()[-1])


def build_transfer(debit_account: int, credit_account: int) -> dict[str, Any]:
    return {
        "id": str(uuid.uuid4()),
        "created_at": datetime.now(UTC).isoformat(),
        "debit_account": str(debit_account),
        "credit_account": str(credit_account),
        "amount": "1.00",
        "currency": "EUR",
    }


class Gateway:
    def __init__(self, program: str, bank_id: int, port: int) -> None:
        self.url = f"http://127.0.0.1:{port}"
        command = f"gateway --json --config net/bank-{bank_id}/bank.toml"
        self.process = subprocess.Popen(
            [program, *command.split(), "--listen", f"127.0.0.1:{port}"],
            stdout=subprocess.PIPE,
            stderr=Path(f"gateway-{port}.log").open("w"),
        )
        assert self.process.stdout and self.process.stdout.readline(), f"port={port}"
        self.token = Path(f"net/bank-{bank_id}/gateway.token").read_text().strip()

    def send_request(self, path: str, body: object = None) -> Any:
        """Repeats the request while its outcome is unknown. It must succeed."""
        headers = {
            "Authorization": f"Bearer {self.token}",
            "Content-Type": "application/json",
        }
        data = None if body is None else json.dumps(body).encode()
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                request = Request(self.url + path, data, headers)
                with urlopen(request, timeout=TIMEOUT_SECONDS) as response:
                    return json.load(response)
            except HTTPError as error:
                is_unknown = error.code in (429, 503, 504)
                if not is_unknown or time.monotonic() > deadline:
                    raise AssertionError(
                        f"{self.url}{path}: {error.read()!r}"
                    ) from None
            time.sleep(0.1)


class Load:
    """Bank 1 pays from account 1 to 2. Bank 2 pays from 4 to 3, and gets it back."""

    def __init__(self, gateways: dict[int, list[Gateway]]) -> None:
        self.gateways = gateways
        self.executor = ThreadPoolExecutor(8)
        self.is_stopped = threading.Event()
        self.transfer_count = 0
        self.payment_ids: list[str] = []
        self.answer_times: list[float] = []
        self.loops = [
            self.executor.submit(self.repeat_step, step)
            for step in (self.send_batch, self.send_payment)
        ]

    def repeat_step(self, step: Callable[[], None]) -> None:
        while not self.is_stopped.wait(0.02):
            step()

    def race_gateways(self, bank_id: int, path: str, body: object) -> list[Any]:
        return list(
            self.executor.map(
                lambda gateway: gateway.send_request(path, body),
                self.gateways[bank_id],
            )
        )

    def send_batch(self) -> None:
        batch = {"transfers": [build_transfer(1, 2) for _ in range(BATCH_SIZE)]}
        answers = self.race_gateways(1, "/v1/transfer-batches", batch)
        old, new = (
            [(entry["result"], entry.get("sequence")) for entry in answer["results"]]
            for answer in answers
        )
        assert old == new and all(result == "ok" for result, _ in old), answers
        self.transfer_count += BATCH_SIZE
        self.answer_times.append(time.monotonic())

    def send_payment(self) -> None:
        """Returns every second payment at once, and leaves the others for later."""
        payment = build_transfer(4, 3)
        details = {"remittance_information": [payment["id"]]}
        terms = payment | {"credit_bank_id": 1, "details": details}
        self.race_gateways(2, "/v1/payments", terms)
        if len(self.payment_ids) % 2 == 0:
            self.return_payment(payment["id"])
        self.payment_ids.append(payment["id"])
        time.sleep(0.2)

    def return_payment(self, payment_id: str) -> None:
        path = f"/v1/payments/2/{payment_id}/return"
        self.race_gateways(1, path, {"reason": "AC04"})

    def wait_for_payments(self) -> None:
        expected_count = len(self.payment_ids) + PHASE_PAYMENT_COUNT
        while len(self.payment_ids) < expected_count:
            for loop in self.loops:
                assert not loop.done(), loop.result()
            time.sleep(0.1)

    def verify_answers(self) -> None:
        self.is_stopped.set()
        for loop in self.loops:
            loop.result()
        for payment_id in self.payment_ids:
            self.return_payment(payment_id)
            for gateway in self.gateways[1]:
                payment = gateway.send_request(f"/v1/payments/2/{payment_id}")
                assert payment["details"]["remittance_information"] == [payment_id]
        changes = {1: -self.transfer_count, 2: self.transfer_count, 3: 0, 4: 0}
        for account_id, change in changes.items():
            for gateway in self.gateways[2 - account_id % 2]:
                account = gateway.send_request(f"/v1/accounts/{account_id}")
                assert Decimal(account["balance"]) == OPENING_BALANCE + change, account
        times = self.answer_times
        gap = max(end - start for start, end in zip(times, times[1:], strict=False))
        assert gap < MAX_COMMIT_GAP_SECONDS, f"no answer for gap={gap} s"
        print(
            f"{self.transfer_count} transfers and {len(self.payment_ids)} returned "
            f"payments, with answers at most {gap:.2f} s apart"
        )


def install_program(
    replicas: dict[int, subprocess.Popen[bytes]], index: int, program: str
) -> None:
    config = f"--config net/replica-{index}/replica.toml"
    if index in replicas:
        installed_program = str(Path(f"/proc/{replicas[index].pid}/exe").resolve())
        run_command(
            installed_program, f"replica can-stop {config} --spare 1 --wait 120"
        )
        replicas[index].terminate()
        assert replicas[index].wait() == 0, f"index={index}"
    replicas[index] = subprocess.Popen(
        [program, "replica", "run", *config.split()],
        stderr=Path(f"replica-{index}.log").open("a"),
    )


def activate_rules(program: str, version: int) -> None:
    action = f"activate-rules --rules-version {version}"
    run_command(program, f"governance propose activate.json {action}")
    paths = [f"approval-{index}.json" for index in range(QUORUM_SIZE)]
    for index, path in enumerate(paths):
        options = f"--config net/replica-{index}/operator.toml --output {path}"
        run_command(program, f"governance approve activate.json {options}")
    options = f"{' '.join(paths)} --config net/replica-0/operator.toml"
    run_command(program, f"governance submit activate.json {options}")


def main() -> None:
    old_program, new_program, base_port = sys.argv[1:]
    run_command(old_program, f"cluster init net --base-port {base_port} {INIT_OPTIONS}")
    replicas: dict[int, subprocess.Popen[bytes]] = {}
    gateways: dict[int, list[Gateway]] = {1: [], 2: []}
    load = None

    def wait_until_ready(program: str) -> Any:
        command = f"status --cluster net --wait-ready {TIMEOUT_SECONDS}"
        return run_command(program, command)["replicas"]

    try:
        for index in range(REPLICA_COUNT):
            install_program(replicas, index, old_program)
        wait_until_ready(old_program)
        for bank_id, bank_gateways in gateways.items():
            for offset, program in enumerate([old_program, new_program]):
                port = int(base_port) + 100 + 2 * bank_id + offset
                bank_gateways.append(Gateway(program, bank_id, port))
        load = Load(gateways)
        steps = [(index, new_program) for index in range(REPLICA_COUNT)]
        for index, program in [*steps, (3, old_program), (3, new_program)]:
            load.wait_for_payments()
            install_program(replicas, index, program)
            wait_until_ready(program)
        version = wait_until_ready(new_program)[0]["rules_version"] + 1
        activate_rules(new_program, version)
        load.wait_for_payments()
        install_program(replicas, 0, new_program)
        load.wait_for_payments()
        load.verify_answers()
        for index, report in enumerate(wait_until_ready(new_program)):
            assert report["rules_version"] == version, report
            options = "--genesis net/genesis.json --accounts-file net/accounts.csv"
            replicas[index].terminate()
            replicas[index].wait()
            run_command(new_program, f"audit net/replica-{index}/data {options}")
    except BaseException:
        for path in sorted(Path().glob("*.log")):
            print(path, *path.read_text().splitlines()[-10:], sep="\n", file=sys.stderr)
        raise
    finally:
        if load:
            load.is_stopped.set()
        all_gateways = gateways[1] + gateways[2]
        for process in [*replicas.values(), *(each.process for each in all_gateways)]:
            process.kill()


if __name__ == "__main__":
    main()
