"""Follows and polls the banks' feeds."""

import http.client
import json
import time

from clients.base import BaseClient
from network import TOKEN, get_time, parse_time, send_request


class FeedLoad(BaseClient):
    def poll_feed(self, bank_id, stop_event):
        cursor = 0
        while not stop_event.wait(0.5):
            status, page = send_request(
                self.pick_port(bank_id),
                "GET",
                f"/v1/feed-pages?cursor={cursor}&limit={self.random.choice([7, 1000, 1000])}&wait=1",
            )
            if status == 200 and page["next_cursor"] != cursor:
                self.recorder.write_entry(
                    "feed",
                    bank=bank_id,
                    name="pages",
                    first_cursor=cursor,
                    cursor=page["next_cursor"],
                    events=list(map(json.dumps, page["events"])),
                )
                cursor = page["next_cursor"]
            elif status > 200:
                cursor = self.record_feed_error(bank_id, cursor, status, json.dumps(page))

    def follow_feed(self, bank_id, name, stop_event, end_cursor=None):
        """Follows the feed from cursor 0, and resumes on a random gateway after each error or random interval."""
        cursor = 0
        while not stop_event.is_set() and (end_cursor is None or cursor < end_cursor):
            connection = http.client.HTTPConnection("127.0.0.1", self.pick_port(bank_id), timeout=15)
            deadline, events, lags, fields, first_cursor = get_time() + self.random.uniform(1, 30), [], [], {}, cursor
            resume_cursor = None
            try:
                connection.request("GET", f"/v1/feed?cursor={cursor}", headers={"Authorization": f"Bearer {TOKEN}"})
                response = connection.getresponse()
                if response.status != 200:
                    resume_cursor = self.record_feed_error(bank_id, cursor, response.status, response.read().decode())
                    time.sleep(0.2)
                    continue
                for line in response:
                    if line != b"\n":
                        key, _, value = line.decode().rstrip("\n").partition(": ")
                        fields[key] = value
                        continue
                    if fields.get("event") == "error":
                        resume_cursor = self.record_feed_error(bank_id, cursor, 200, fields["data"])
                        break
                    elif "id" in fields:
                        cursor = int(fields["id"])
                        if "event" not in fields:
                            events.append(fields["data"])
                            if name == "live" and len(events) % 50 == 1:
                                lags.append(
                                    (get_time(), get_time() - parse_time(json.loads(events[-1])["executed_at"]) / 1e6)
                                )
                    fields = {}
                    if get_time() > deadline or stop_event.is_set() or end_cursor is not None and cursor >= end_cursor:
                        break
            except (OSError, http.client.HTTPException):
                time.sleep(0.1)
            finally:
                connection.close()
                if cursor != first_cursor:
                    self.recorder.write_entry(
                        "feed",
                        bank=bank_id,
                        name=name,
                        first_cursor=first_cursor,
                        cursor=cursor,
                        events=events,
                        lags=lags,
                    )
                cursor = cursor if resume_cursor is None else resume_cursor
