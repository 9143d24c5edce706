#!/usr/bin/env python3
"""Times each way to submit transfers, from a plain HTTP/1.1 client, on a running cluster: bench/ways_in.py DIR."""

import http.client
import json
import random
import statistics
import subprocess
import sys
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

REQUESTS_BY_SIZE = {1: 200, 100: 40, 10_000: 5}


def iban() -> str:
    return f"DE{random.randrange(10**19, 10**20)}"


def lines(transfers: int) -> str:
    return "\n".join(
        json.dumps({"id": str(uuid.uuid4()), "payer": iban(), "payee": iban(), "amount": "80.00"})
        for _ in range(transfers)
    )


def message(transfers: int, id_element: str) -> str:
    transactions = "".join(
        f"<CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId><{id_element}>{uuid.uuid4()}</{id_element}></PmtId>"
        f'<IntrBkSttlmAmt Ccy="EUR">80.00</IntrBkSttlmAmt><DbtrAcct><Id><IBAN>{iban()}</IBAN></Id></DbtrAcct>'
        f"<CdtrAcct><Id><IBAN>{iban()}</IBAN></Id></CdtrAcct></CdtTrfTxInf>"
        for _ in range(transfers)
    )
    header = f"<GrpHdr><MsgId>{uuid.uuid4().hex}</MsgId><CreDtTm>2027-01-05T10:00:00Z</CreDtTm></GrpHdr>"
    return f"<FIToFICstmrCdtTrf>{header}{transactions}</FIToFICstmrCdtTrf>"


WAYS: dict[str, tuple[str, Callable[[int], str]]] = {
    "NDJSON": ("x-ndjson", lines),
    "pacs.008 with TxId": ("xml", lambda transfers: message(transfers, "TxId")),
    "pacs.008 with UETR": ("xml", lambda transfers: message(transfers, "UETR")),
}


def main(folder: Path) -> None:
    status = subprocess.check_output([Path(__file__).parents[1] / "ringwatch", "status", "--dir", folder, "--json"])
    connection = http.client.HTTPConnection(urlsplit(json.loads(status)["nodes"][-1]["url"]).netloc, timeout=120)
    token = (folder / "admin.token").read_text().strip()

    def timed(form: str, body: str) -> tuple[float, int]:
        headers = {"Authorization": f"Bearer {token}", "Content-Type": f"application/{form}"}
        began = time.monotonic()
        connection.request("POST", "/v1/transfers", body.encode(), headers)
        reply = connection.getresponse().read()
        return time.monotonic() - began, reply.count(b'"decision"')

    for size, requests in REQUESTS_BY_SIZE.items():
        # The ways take turns, so that the cluster's moods hit all alike.
        rounds = [[timed(form, make(size)) for form, make in WAYS.values()] for _ in range(requests)]
        for name, results in zip(WAYS, zip(*rounds, strict=True), strict=True):
            median = statistics.median(seconds for seconds, _ in results)
            decided = sum(count for _, count in results)
            print(f"{name:18} of {size:6,}: median {median * 1000:7.1f} ms, {decided:,} of {size * requests:,} decided")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
