#!/usr/bin/env python3
"""Times changes of reference data over HTTP on a running cluster: bench/changes.py DIR."""

import http.client
import json
import statistics
import subprocess
import sys
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

HEADER = "Ringwatch-Position"
CHANGES, SENDERS, REQUESTS, LINES = 200, 8, 20, 10_000


class Admin:
    def __init__(self, url: str, token: str) -> None:
        self._connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=60)
        self._token = token
        self._position = "0"

    def post(self, path: str, body: str, form: str = "json", with_position: bool = False) -> tuple[int, bytes]:
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": f"application/{form}"}
        self._connection.request("POST", path, body, headers | ({HEADER: self._position} if with_position else {}))
        reply = self._connection.getresponse()
        self._position = reply.headers[HEADER]
        return reply.status, reply.read()

    def toggle(self, account: str, times: int) -> Counter[int]:
        """Each change is sent until it is saved."""
        statuses = Counter[int]()
        while statuses[200] < times:
            row = json.dumps({"subject": account, "flag": "mule", "remove": statuses[200] % 2 == 1})
            status, body = self.post("/v1/flags", row, with_position=True)
            if status not in (200, 412, 429):
                sys.exit(body.decode())
            statuses[status] += 1
        return statuses

    def seconds_to_add(self, accounts: int) -> float:
        rows = (json.dumps({"account": f"A{uuid.uuid4().hex}", "country": "DE"}) for _ in range(accounts))
        body = "\n".join(rows)
        began = time.monotonic()
        _, reply = self.post("/v1/accounts", body, "x-ndjson" if accounts > 1 else "json")
        if reply.count(b'"position"') != accounts:
            sys.exit(reply[:500].decode())
        return time.monotonic() - began


def main(folder: Path) -> None:
    status = subprocess.check_output([Path(__file__).parents[1] / "ringwatch", "status", "--dir", folder, "--json"])
    urls = [node["url"] for node in json.loads(status)["nodes"]]
    admins = [Admin(urls[i % len(urls)], (folder / "admin.token").read_text().strip()) for i in range(SENDERS)]
    for accounts, requests in (1, CHANGES), (LINES, REQUESTS):
        median = statistics.median(admins[0].seconds_to_add(accounts) for _ in range(requests))
        print(f"{accounts} new rows: {median * 1000:.1f} ms, the median of {requests} requests")
    account, began = f"A{uuid.uuid4().hex}", time.monotonic()
    with ThreadPoolExecutor(SENDERS) as pool:
        statuses = sum(pool.map(lambda admin: admin.toggle(account, CHANGES // SENDERS), admins), Counter[int]())
    print(f"{CHANGES} changes of one flag by {SENDERS} senders: {time.monotonic() - began:.2f} s, {dict(statuses)}")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
