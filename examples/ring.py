#!/usr/bin/env python3
"""Submits three transfers that form a ring, then follows the feed of alerts to the one that they raise.

Usage: examples/ring.py URL ADMIN_TOKEN_FILE
For a cluster with TLS, set SSL_CERT_FILE to its authority.pem.
"""

import json
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]
ATTEMPTS = 30


class Ringwatch:
    def __init__(self, url: str, token: str) -> None:
        self.url = url
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    def call(self, path: str, body: Json | None = None) -> Json:
        """Retries until there is an answer. A transfer keeps its id, so it is never saved twice."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, self.headers)
        for _ in range(ATTEMPTS):
            try:
                with urllib.request.urlopen(request, timeout=10) as response:
                    if response.status == 200:  # 202 means saved, and not decided yet.
                        answer: Json = json.load(response)
                        return answer
            except urllib.error.HTTPError as error:
                if error.code not in (429, 503, 504):
                    sys.exit(json.load(error)["detail"])
            except OSError as error:
                print(f"Trying again: {error}", file=sys.stderr)
            time.sleep(1)
        sys.exit(f"No answer from {self.url}")

    def follow(self, feed: str) -> Iterator[Json]:
        """Yields every item once, from the start, and waits for more."""
        cursor = ""
        while True:
            page = self.call(f"/v1/{feed}?" + urllib.parse.urlencode({"after": cursor}))
            yield from page["items"]
            cursor = page["next"]
            if not page["items"]:
                time.sleep(0.2)


def main() -> None:
    hub = Ringwatch(sys.argv[1], Path(sys.argv[2]).read_text().strip())
    run = uuid.uuid4().hex[:8]
    for payer, payee, amount in [("A", "B", "100.00"), ("B", "C", "95.00"), ("C", "A", "90.00")]:
        transfer = {"id": f"{run}-{payer}{payee}", "payer": run + payer, "payee": run + payee, "amount": amount}
        row = hub.call("/v1/transfers", transfer)
        print(row["id"], row["decision"], *row["reasons"])
    alert = next(alert for alert in hub.follow("alerts") if alert["transfer"] == row["id"])
    print("alert", alert["id"], "cites", *alert["transfers"])


if __name__ == "__main__":
    main()
