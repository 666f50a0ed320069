"""The mix of the load, and the processes that send it."""

import threading
import traceback

from banks import BANK_COUNT, SUPERVISOR_ID
from clients.feeds import FeedLoad
from clients.governance import GovernanceLoad
from clients.iso import IsoLoad
from clients.reads import ReadLoad
from record import Recorder


class Client(IsoLoad, ReadLoad, FeedLoad, GovernanceLoad):
    """Sends every kind of call."""


def run_loop(client, stop_event, actions, interval):
    while not stop_event.is_set():
        try:
            client.random.choices(list(actions), list(actions.values()))[0](client)
        except Exception:
            client.recorder.write_entry("harness_error", text=traceback.format_exc())
        stop_event.wait(client.random.random() * 2 * interval)


def run_worker(root, role, seed, stop_event, options):
    recorder = Recorder(f"{root}/record/{role}-{seed}.jsonl")
    mixed = {
        Client.run_transfer: 30,
        Client.run_race: 4,
        Client.run_retry: 20,
        Client.run_batch: 2,
        Client.run_hold: 8,
        Client.run_hold_end: 10,
        Client.run_group: 4,
        Client.run_account_change: 4,
        Client.run_read: 20,
        Client.run_lookup: 10,
        Client.run_statement: 0.6,
        Client.run_foreign_debit: 0.5,
        Client.run_payment: 25,
        Client.run_payment_action: 20,
        Client.run_mode_change: 1,
        Client.run_queue: 15,
        Client.run_queue_cycle: 1,
        Client.run_queue_change: 10,
        Client.run_funding: 3,
        Client.run_supervision: 2,
        Client.run_day_statement: 0.1,
        Client.run_iso_payments: 8,
        Client.run_iso_retry: 5,
        Client.run_iso_action: 10,
    }
    if role == "mixed":
        jobs = [(run_loop, stop_event, mixed, 0.02)] * 8
    elif role == "bulk":
        jobs = [
            (
                run_loop,
                stop_event,
                {lambda client: client.run_batch(300): 40, lambda client: client.run_batch(9000): 1},
                2 * 512 / options.rate,
            )
        ] * 2
        jobs.append(
            (
                run_loop,
                stop_event,
                {Client.run_governance: 2, Client.run_restriction: 0.4, Client.run_retry: 2, Client.run_lookup: 1},
                0.3,
            )
        )
    elif role == "inboxes":
        # Only the bank with the fewest transfers reads a camt.054 for each.
        message_types = ["pacs.008", "pacs.009", "pacs.002", "pacs.004", "camt.056", "camt.029"]
        jobs = [
            (Client.poll_inbox, bank_id, message_types + ["camt.054"] * (bank_id == BANK_COUNT), stop_event)
            for bank_id in range(1, BANK_COUNT + 1)
        ]
    else:
        jobs = [
            (Client.follow_feed, bank_id, "live", stop_event) for bank_id in [*range(BANK_COUNT + 1), SUPERVISOR_ID]
        ] + [(Client.poll_feed, bank_id, stop_event) for bank_id in (2, 4)]
    threads = [
        threading.Thread(target=job[0], args=(Client(root, recorder, f"{seed}-{role}-{index}"), *job[1:]))
        for index, job in enumerate(jobs)
    ]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
