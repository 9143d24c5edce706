#!/usr/bin/env python3
"""A small payment switch. It has each pacs.008 checked for its bank, and prints what to do with each payment.

Usage: examples/switch.py URL SWITCH_TOKEN_FILE BANK=PACS008_FILE...
It ends once no payment waits. For a cluster with TLS, set SSL_CERT_FILE to its authority.pem.
"""

import json
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from collections import deque
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

Json = dict[str, Any]
ATTEMPTS = 30
SEND_AGAIN = (202, 429, 503, 504)
# An instant payment has ten seconds in all.
WAIT_SECONDS = 5


class Ringwatch:
    def __init__(self, url: str, token: str) -> None:
        self.url, self.token = url, token

    def call(self, path: str, headers: dict[str, str], body: bytes | None = None) -> bytes:
        """Retries until there is an answer. A payment keeps its id, so it is never saved twice."""
        request = urllib.request.Request(self.url + path, body, headers | {"Authorization": f"Bearer {self.token}"})
        for _ in range(ATTEMPTS):
            try:
                with urllib.request.urlopen(request, timeout=WAIT_SECONDS + 15) as response:
                    return bytes(response.read())
            except urllib.error.HTTPError as error:
                if error.code not in SEND_AGAIN:
                    sys.exit(json.load(error)["detail"])
            except OSError as error:
                print(f"Trying again: {error}", file=sys.stderr)
            time.sleep(1)
        sys.exit(f"No answer from {self.url}")

    def check(self, bank: str, pacs008: bytes) -> list[Json]:
        """A line for each payment. A timeout's may have its resolution, and a resend's has its present state."""
        headers = as_bank(bank) | {"Content-Type": "application/xml", "Prefer": f"wait={WAIT_SECONDS}"}
        for _ in range(ATTEMPTS):
            lines = [json.loads(line) for line in self.call("/v1/transfers", headers, pacs008).splitlines()]
            if not any(line["status"] in SEND_AGAIN for line in lines):
                return lines
            time.sleep(1)
        sys.exit(f"{bank}'s message was not decided")

    def status(self, bank: str, id: str, query: str = "") -> bytes:
        """What has become of a payment. For one that waits, the answer comes when that ends, or after a second."""
        path = f"/v1/transfers/{urllib.parse.quote(id, safe='')}{query}"
        return self.call(path, as_bank(bank) | {"Prefer": "wait=1"})


def as_bank(bank: str) -> dict[str, str]:
    return {"Ringwatch-Bank": urllib.parse.quote(bank, safe="")}


def step_for(payment: Json) -> str:
    """An outcome outranks a resolution, and that a decision. Where an answer has `money`, that sums up all three."""
    if payment.get("status", 200) != 200:
        return "invalid"
    if payment.get("outcome") in ("settled", "returned"):
        return "done"
    if "money" in payment:
        return {"paid": "pay", "undone": "reject", "waiting": "wait"}[payment["money"]]
    if "resolution" in payment:
        return "pay" if payment["resolution"]["action"] == "release" else "reject"
    return "pay" if payment["decision"] == "approve" else "wait"


def main() -> None:
    hub = Ringwatch(sys.argv[1], Path(sys.argv[2]).read_text().strip())
    # A real switch stores these, and what it has paid, in the transaction that pays or rejects.
    waiting: deque[tuple[str, str]] = deque()
    for bank, file in (argument.split("=", 1) for argument in sys.argv[3:]):
        for line in hub.check(bank, Path(file).read_bytes()):
            print(step := step_for(line), bank, line.get("id"), *line.get("reasons", [line.get("detail")]), flush=True)
            if step == "wait":
                waiting.append((bank, line["id"]))
    while waiting:
        bank, id = waiting.popleft()
        step = step_for(json.loads(hub.status(bank, id)))
        if step == "wait":
            waiting.append((bank, id))
        else:
            report = ElementTree.fromstring(hub.status(bank, id, "?format=xml"))
            names = (report.findtext(f".//{{*}}{name}") for name in ("TxSts", "OrgnlMsgId", "OrgnlEndToEndId"))
            print(step, bank, id, *names, flush=True)


if __name__ == "__main__":
    main()
