"""Sends a mixed load to a test network under faults, and records every call for check.py."""

import argparse
import itertools
import json
import multiprocessing
import os
import shutil
import signal
import sys
import tempfile
import threading
import time
import traceback

import check
from banks import BANK_COUNT, OPENING_ACCOUNTS, PROBE_ACCOUNT_ID, PROBE_BANK_ID, SUPERVISOR_ID
from clients.workers import Client, run_loop, run_worker
from control.faults import FAULTS, Faults
from network import (
    ALL_REPLICAS,
    DELEGATE_ROLES,
    Network,
    enter_network_namespace,
    format_amount,
    format_time,
    get_time,
    get_time_us,
    run_command,
    run_concurrently,
    set_clock_offset,
)
from probe import Probe
from record import list_unresolved, load_record


class Controller(Faults):
    def finish_run(self, feed_stop_event, readers):
        """Resolves every unknown write by look-up, then reads the whole final state."""
        client = self.client
        [self.restart_gateway(*gateway) for gateway in self.list_gateways()]
        # Every signed request expires within 30 s, after which not_found is final.
        time.sleep(31)
        self.recorder.write_entry("quiescent")
        pending = list_unresolved(load_record(f"{self.root}/record", "writes"))

        def resolve_ids(items):
            resolver = Client(self.root, self.recorder, len(items))
            for bank_id, write_id in items:
                for _ in range(20):
                    if resolver.read_path(
                        "lookup",
                        bank_id,
                        f"/v1/transfers/{write_id}?created_at={format_time(get_time_us())}",
                        id=write_id,
                    )[0] in (200, 404, 410):
                        break
                    time.sleep(0.3)

        run_concurrently(*[(resolve_ids, pending[offset::24]) for offset in range(24)])
        for bank_id, day in itertools.product(range(1, BANK_COUNT + 1), ["current", "previous"]):
            any(client.run_day_statement(bank_id, day) == 200 for _ in range(3))
        for account_id, bank_id, *_ in OPENING_ACCOUNTS[:-1]:
            client.read_path("account", bank_id, f"/v1/accounts/{account_id}", account=account_id)
            if account_id % 1000 in (5, 19, 21):
                any(client.run_statement(account_id, is_whole=True) == 200 for _ in range(3))
        feed_stop_event.set()
        for bank_id in [*range(BANK_COUNT + 1), SUPERVISOR_ID]:
            status, lines = run_command("feed", "--cursor", 0, "--config", client.get_config(bank_id), timeout=300)
            self.recorder.write_entry("final_feed", bank=bank_id, status=status, last=lines[-1], events=lines[:-1])
        [reader.join() for reader in readers]
        with open(f"{self.network.directory}/feed.log") as file:
            self.recorder.write_entry(
                "followed_feed",
                bank=SUPERVISOR_ID,
                status=self.network.processes["feed"].poll(),
                events=[json.loads(line) for line in file if line.startswith("{")],
            )
        self.recorder.write_entry("status", body=run_command("status", "--config", self.network.get_config(0))[1][-1])
        self.wait_for_archives()
        if self.network.observer_port:
            self.audit_observer()
        self.network.stop_replicas(ALL_REPLICAS, signal.SIGTERM)
        copies = (
            self.record_history_copy(
                f"replica {index}", self.network.get_config(index), self.network.get_data_directory(index)
            )
            for index in ALL_REPLICAS
        )
        self.recorder.write_entry("history", records=max(copies, key=len))


def run_load(root, options):
    for name in ("record", "proposals", "keys"):
        os.makedirs(f"{root}/{name}")
    with open(f"{root}/accounts.csv", "w") as file:
        file.write("account_id,bank_id,currency,balance,credit_limit\n")
        file.writelines(
            f"{account_id},{bank_id},{currency},{format_amount(balance, currency)},{format_amount(limit, currency)}\n"
            for account_id, bank_id, currency, balance, limit in OPENING_ACCOUNTS
        )
        file.writelines(
            f"{100000 + offset},{PROBE_BANK_ID + 1 + offset % options.bench_banks},USD,1000000000.00,0\n"
            for offset in range(options.bench_banks * 50)
        )
    id_options = [
        "--parameter",
        f"id_retention_us={options.id_retention * 1_000_000}",
        "--parameter",
        "id_span_segment_count=4",
    ] * (options.id_retention < 604800)
    network = Network(
        f"{root}/network",
        "--accounts-file",
        f"{root}/accounts.csv",
        "--retention",
        options.retention,
        "--parameter",
        f"min_retention_us={options.min_retention * 1_000_000}",
        "--replica-setting",
        'archive="keep"',
        "--replica-setting",
        "wal.segment_size=4194304",
        *id_options,
        *options.init.split(),
    )
    controller, workers = Controller(root, network, options), []
    stop_event, feed_stop_event = multiprocessing.Event(), multiprocessing.Event()
    try:
        threading.excepthook = lambda failure: controller.recorder.write_entry(
            "harness_error", text="".join(traceback.format_exception(failure.exc_value))
        )
        network.uses_faketime = "clock" in options.faults + options.first_faults
        controller.recorder.write_entry(
            "genesis",
            accounts=OPENING_ACCOUNTS,
            has_clock_faults=network.uses_faketime,
            id_retention=options.id_retention,
        )
        [network.step_clock(index, 0) for index in ALL_REPLICAS]
        [network.start_replica(index) for index in ALL_REPLICAS]
        assert network.wait_until_ready(), "the replicas did not become ready"
        for bank_id in range(BANK_COUNT + 1):
            if bank_id:
                config = f"{network.directory}/bank-{bank_id}/bank.toml"
                controller.use_config(
                    bank_id,
                    config,
                    controller.register_config(bank_id, config, config.replace(".toml", ".key"), is_genesis=True),
                )
            [controller.restart_gateway(bank_id, index) for index in range(2)]
        time.sleep(0.5)
        [controller.rotate_restricted_key(controller.client, bank_id) for bank_id in range(1, BANK_COUNT + 1)]
        [controller.delegate_role(controller.client, delegate_id) for delegate_id in DELEGATE_ROLES]
        if not options.no_observer:
            controller.wait_for_observer()
        for number, role in enumerate(["mixed", "mixed", "bulk", "feeds", "inboxes"]):
            workers.append(
                multiprocessing.Process(
                    target=run_worker,
                    args=(
                        root,
                        role,
                        options.seed * 10 + number,
                        feed_stop_event if role in ("feeds", "inboxes") else stop_event,
                        options,
                    ),
                )
            )
            workers[-1].start()
        network.start_process(
            "feed", "feed", "--follow", "--cursor", 0, "--json", "--config", controller.keys[SUPERVISOR_ID][0]
        )
        threads = [
            threading.Thread(target=controller.sample_metrics, args=(index, stop_event)) for index in ALL_REPLICAS
        ]
        threads.append(
            threading.Thread(
                target=run_loop,
                args=(
                    Client(root, controller.recorder, f"{options.seed}-rotation"),
                    stop_event,
                    {controller.run_rotation: 1},
                    6,
                ),
            )
        )
        threads.append(
            threading.Thread(
                target=Probe(network, controller.recorder, PROBE_BANK_ID, PROBE_ACCOUNT_ID).run_probe,
                args=(stop_event,),
            )
        )
        if not options.control:
            threads.append(
                threading.Thread(
                    target=run_loop,
                    args=(Client(root, controller.recorder, options.seed), stop_event, {controller.kill_gateway: 1}, 4),
                )
            )
        if options.bench_banks:
            threads.append(threading.Thread(target=controller.run_bench))
        [thread.start() for thread in threads]
        deadline = get_time() + options.duration
        required_faults = options.first_faults.split()
        while required_faults or get_time() < deadline:
            name = required_faults.pop(0) if required_faults else controller.random.choice(options.faults.split())
            time.sleep(controller.random.uniform(0.2, 3))
            if not options.control and not controller.inject_fault(name):
                break
        stop_event.set()
        [thread.join() for thread in threads + workers[:3]]
        controller.finish_run(feed_stop_event, workers[3:])
    finally:
        stop_event.set()
        feed_stop_event.set()
        [worker.kill() for worker in workers]
        network.stop_all()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=60, help="seconds of load")
    parser.add_argument("--rate", type=float, default=1000, help="background transfers per second")
    parser.add_argument("--bench-banks", type=int, default=0, help="further banks, which bench drives through the SDK")
    parser.add_argument(
        "--bench-rate", type=int, default=20000, help="the --rate of bench, of which these banks send their share"
    )
    parser.add_argument("--retention", default="1MB")
    parser.add_argument("--min-retention", type=int, default=4, help="seconds")
    parser.add_argument("--id-retention", type=int, default=Client.id_retention, help="seconds, at least 40")
    parser.add_argument("--max-outage", type=float, default=15, help="seconds")
    parser.add_argument(
        "--midnight", type=float, help="shift all clocks so that a UTC day ends after this many seconds"
    )
    parser.add_argument("--faults", default=FAULTS)
    parser.add_argument(
        "--first-faults", default="", help="faults to inject first and in this order, even beyond --duration"
    )
    parser.add_argument("--init", default="", help="more options of cluster init")
    parser.add_argument("--control", action="store_true", help="inject no fault")
    parser.add_argument(
        "--no-observer",
        action="store_true",
        help="admit no observer, so that the first epoch lasts until a fault ends it",
    )
    parser.add_argument("--keep", help="a new directory that keeps the record, the logs and the data")
    options = parser.parse_args()
    enter_network_namespace()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    Client.id_retention = options.id_retention
    if options.midnight:
        set_clock_offset(int(-(time.time() + options.midnight) % 86400))
    root = os.path.abspath(options.keep) if options.keep else tempfile.mkdtemp()
    try:
        run_load(root, options)
        return check.check_directory(f"{root}/record")
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        if not options.keep:
            shutil.rmtree(root)


if __name__ == "__main__":
    sys.exit(main())
