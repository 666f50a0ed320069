"""Checks the rules of keys, admission and receipts that the random load does not reach, one case at a time."""

import http.client
import os
import shutil
import sys
import tempfile
import time
import traceback
import uuid

from network import (
    REPLICA_COUNT,
    TOKEN,
    Network,
    enter_network_namespace,
    format_time,
    get_gateway_port,
    run_command,
    send_request,
)

failures: list[str] = []
cases: list[str] = []


def expect_value(name, actual, expected):
    cases.append(name)
    if actual != expected:
        failures.append(name)
    print(f"{'ok  ' if actual == expected else 'FAIL'} {name}: {actual}")


def get_result(*arguments):
    output = run_command(*arguments)[1][-1]
    return output.get("result", output.get("error"))


def create_key(name, bank_id, template_bank_id=None):
    """Returns the public key and a configuration that uses it."""
    public_key = run_command("keys", "bank", name, "--bank-id", bank_id)[1][-1]["descriptor"]["bank"]["public_key"]
    text = (
        open(f"network/bank-{template_bank_id or bank_id}/bank.toml")
        .read()
        .replace("../genesis.json", "../network/genesis.json")
    )
    with open(f"{name}/bank.toml", "w") as file:
        file.write(text.replace(f"bank_id = {template_bank_id}", f"bank_id = {bank_id}"))
    return public_key, f"{name}/bank.toml"


def enact_proposal(*action):
    name = uuid.uuid4().hex
    run_command("governance", "propose", name, *action)
    for index in range(5):
        run_command(
            "governance",
            "approve",
            name,
            "--config",
            f"network/replica-{index}/operator.toml",
            "--output",
            f"{name}-{index}",
        )
    return get_result(
        "governance",
        "submit",
        name,
        *[f"{name}-{index}" for index in range(5)],
        "--config",
        "network/replica-6/operator.toml",
    )


def send_transfer(config, debit_account=1):
    return get_result(
        "transfer",
        "--from",
        debit_account,
        "--to",
        2,
        "--amount",
        1,
        "--currency",
        "EUR",
        "--config",
        config,
        "--timeout",
        2,
    )


def post_write(bank_id, path, **fields):
    body = send_request(
        get_gateway_port(bank_id, 0),
        "POST",
        path,
        {"id": str(uuid.uuid4()), "created_at": format_time(time.time_ns() // 1000), **fields},
    )[1]
    return body.get("result", body.get("code"))


def run_cases(network):
    first_config, first_key = (
        "network/bank-1/bank.toml",
        run_command("keys", "show", "network/bank-1/bank.key")[1][-1]["public_key"],
    )
    network.start_gateway(1, 0, first_config)
    keys = [create_key(f"key-{index}", 1) for index in range(17)]
    expect_value("an unknown key gets no answer", send_transfer(keys[0][1]), "unknown")
    expect_value(
        "last key", get_result("bank", "retire-key", first_key, "--overlap", 0, "--config", first_config), "last_key"
    )
    proof = run_command("bank", "prove-key", "key-0/bank.key", "--config", "network/bank-2/bank.toml")[1][-1]["proof"]
    expect_value("proof for another bank", post_write(1, f"/v1/keys/{keys[0][0]}/add", proof=proof), "invalid_proof")
    expect_value("weak key", enact_proposal("replace-keys", "--bank-id", 1, "--public-key", "00" * 32), "weak_key")
    expect_value(
        "key of another bank",
        get_result("bank", "add-key", "network/bank-2/bank.key", "--config", first_config),
        "key_in_use",
    )
    results = [
        (
            get_result("bank", "add-key", f"key-{index}/bank.key", "--config", first_config),
            send_transfer(keys[index][1]),
        )
        for index in range(16)
    ]
    expect_value("16 keys, each valid at once", results, [("ok", "ok")] * 15 + [("quota_exceeded", "unknown")])
    get_result("bank", "retire-key", keys[0][0], "--overlap", 4, "--config", first_config)
    retired_at = time.time()
    network.stop_replicas(range(REPLICA_COUNT))
    network.wipe_replica(3)
    [network.start_replica(index) for index in range(REPLICA_COUNT)]
    network.wait_until_ready(indexes=(0, 1, 2, 4, 5))
    expect_value("a retired key lasts for its overlap, across a restart", send_transfer(keys[0][1]), "ok")
    time.sleep(max(0, retired_at + 4.2 - time.time()))
    expect_value("a retired key ends", send_transfer(keys[0][1]), "unknown")
    network.wait_until_ready()

    connection = http.client.HTTPConnection("127.0.0.1", get_gateway_port(1, 0), timeout=3)
    connection.request("GET", "/v1/feed", headers={"Authorization": f"Bearer {TOKEN}"})
    feed, times = connection.getresponse(), []
    while len(times) < 6:
        times += [time.time()] * feed.readline().startswith(b"id:")
    print(
        "     heartbeat intervals:",
        [round(later - earlier, 3) for earlier, later in zip(times, times[1:], strict=False)],
    )
    expect_value("replace-keys", enact_proposal("replace-keys", "--bank-id", 1, "--public-key", keys[16][0]), "ok")
    expect_value(
        "only the new key works",
        [send_transfer(config) for config in (first_config, keys[1][1], keys[2][1], keys[16][1])],
        ["unknown"] * 3 + ["ok"],
    )
    expect_value(
        "connections are closed",
        [network.read_metrics(index)["bank_connections"] for index in range(REPLICA_COUNT)],
        [0] * 7,
    )
    lines = []
    try:
        lines.extend(feed.readline() for _ in range(40))
    except TimeoutError:
        pass
    expect_value("the feed of an ended key gets no later transfer", any(b'"transfer"' in line for line in lines), False)

    new_key, new_config = create_key("bank-17", 17, 1)
    expect_value(
        "admit-bank",
        [enact_proposal("admit-bank", "--bank-id", 17, "--public-key", new_key) for _ in range(2)],
        ["ok", "bank_exists"],
    )
    expect_value("open", get_result("account", "open", 1700, "--currency", "EUR", "--config", new_config), "ok")
    expect_value("no opening credit", send_transfer(new_config, 1700), "insufficient_funds")
    expect_value(
        "bank 0 has no other write",
        get_result("account", "open", 1701, "--currency", "EUR", "--config", "network/replica-0/operator.toml"),
        "unauthorized",
    )
    record_index = run_command("feed", "--cursor", 0, "--config", new_config)[1][-2]["record_index"]
    expect_value(
        "receipt of another bank",
        run_command("receipt", "get", "--record-index", record_index, "--config", "network/bank-2/bank.toml")[0],
        1,
    )
    run_command("receipt", "get", "--record-index", record_index, "--config", new_config, "--output", "receipt.json")
    text, accepted_count = open("receipt.json").read(), 0
    start = text.index('"record_index"')
    positions = [position for position in range(start, len(text)) if text[position].isdigit()]
    for position in positions[:150] + positions[150::17]:
        with open("modified.json", "w") as file:
            file.write(text[:position] + str(int(text[position]) % 9 + 1) + text[position + 1 :])
        accepted_count += run_command("receipt", "verify", "modified.json", "--genesis", "network/genesis.json")[0] == 0
    expect_value(f"accepted among {len(positions[:150] + positions[150::17])} modified receipts", accepted_count, 0)


def main():
    enter_network_namespace()
    directory = tempfile.mkdtemp()
    os.chdir(directory)
    network = Network(os.path.abspath("network"), "--banks", 3, "--accounts", 9)
    try:
        [network.start_replica(index) for index in range(REPLICA_COUNT)]
        network.wait_until_ready()
        run_cases(network)
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        network.stop_all()
        shutil.rmtree(directory)
    print(f"case_count={len(cases)} failure_count={len(failures)}")
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
