#!/usr/bin/env python3
"""Flags and clears a holder of a wide identifier, and a busy payee, while `ringwatch bench` loads a running cluster.

The cluster must hold `meridian` at the given seed and scale. This adds 100,000 holders of one device and 2 million
payers of one account, pays in and around both crowds, and checks each answer against the flags at its position.
The exit status is 0 if bench passes, and none of these answers is wrong or refused.
"""

import argparse
import csv
import json
import random
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

RINGWATCH = str(Path(__file__).resolve().parent.parent / "ringwatch")
HOLDERS = 100_000
PAYERS = 2_000_000
FRIENDS = 10_000
TOUCHING_RATE = 100
START_SECONDS = 15
PHASES = [None, "HOLDER0", None, "HOLDER0", None, "BUSY", None, "BUSY", None]
# How each kind of payee's name starts, how many there are, and whose flag brings it near a mule.
PAYEES = [
    ("HOLDER", HOLDERS, "HOLDER0"),
    ("PAID-BY-HOLDER", FRIENDS, "HOLDER0"),
    ("KIN-OF-HOLDER", FRIENDS, "HOLDER0"),
    ("PAYER", PAYERS, "BUSY"),
    ("PAID-BY-PAYER", FRIENDS, "BUSY"),
    ("KIN-OF-PAYER", FRIENDS, "BUSY"),
]

Json = dict[str, Any]


@dataclass
class Phase:
    flagged: str | None
    position: int
    sent: list[tuple[str, Future[Json]]]


class Cluster:
    def __init__(self, folder: Path) -> None:
        status = subprocess.run([RINGWATCH, "status", "--dir", folder, "--json"], capture_output=True, check=True)
        self.urls = [str(node["url"]) for node in json.loads(status.stdout)["nodes"]]
        token = (folder / "admin.token").read_text().strip()
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    def post(self, path: str, body: Json) -> Json:
        """Empty if it was refused."""
        request = urllib.request.Request(random.choice(self.urls) + path, json.dumps(body).encode(), self.headers)
        try:
            with urllib.request.urlopen(request, timeout=30) as reply:
                return dict(json.load(reply))
        except urllib.error.HTTPError:
            return {}

    def flag(self, account: str, remove: bool) -> int:
        for _ in range(300):
            if saved := self.post("/v1/flags", {"subject": account, "flag": "mule", "remove": remove}):
                return int(saved["position"])
            time.sleep(0.1)
        sys.exit(f"The flag of {account} was refused for 30 s")

    def pay(self, payee: str) -> Json:
        name = uuid.uuid4().hex
        return self.post("/v1/transfers", {"id": name, "payer": name, "payee": payee, "amount": "1.00"})


def write(file: Path, header: str, *parts: Iterable[str]) -> None:
    with file.open("w") as out:
        out.write(header + "\n")
        for part in parts:
            out.writelines(row + "\n" for row in part)


def import_crowds(cluster: Path, data: Path) -> None:
    """A friend is paid by one of a crowd, and a kin shares a phone with one. So each is two steps from the mule."""
    friends = [(kind, i) for kind in ("HOLDER", "PAYER") for i in range(1, FRIENDS)]
    owners = [f"HOLDER{i}" for i in range(HOLDERS)] + [f"PAYER{i}" for i in range(1, FRIENDS)]
    owners += [f"KIN-OF-{kind}{i}" for kind, i in friends]
    write(data / "accounts.csv", "account,customer", (f"{account},of-{account}" for account in owners))
    write(
        data / "identifiers.csv",
        "customer,kind,value",
        (f"of-HOLDER{i},device,kiosk" for i in range(HOLDERS)),
        (f"of-{kin}{kind}{i},phone,+1{len(kind)}{i}" for kind, i in friends for kin in ("", "KIN-OF-")),
    )
    write(
        data / "history.csv",
        "id,payer,payee,amount,time",
        (
            f"busy-{i},PAYER{i},BUSY,{1 + i % 997},2026-03-01T{i % 24:02}:{i % 59:02}:00.{i // 2:06}Z"
            for i in range(PAYERS)
        ),
        (f"friend-{kind}{i},{kind}{i},PAID-BY-{kind}{i},5,2026-03-02T00:00:00Z" for kind, i in friends),
    )
    subprocess.run([RINGWATCH, "import", "--dir", cluster, data], check=True, stdout=sys.stderr)


def play(cluster: Cluster, began: float, seconds: int) -> list[Phase]:
    phases: list[Phase] = []
    with ThreadPoolExecutor(64) as pool:
        for number, flagged in enumerate(PHASES):
            time.sleep(max(0, began + number * seconds - time.time()))
            changed = flagged or (phases[-1].flagged if phases else None)
            phases.append(Phase(flagged, cluster.flag(changed, remove=not flagged) if changed else 0, []))
            for tick in range(seconds * TOUCHING_RATE):
                time.sleep(max(0, began + number * seconds + tick / TOUCHING_RATE - time.time()))
                kind, count, mule = random.choice(PAYEES)
                phases[-1].sent.append((mule, pool.submit(cluster.pay, f"{kind}{random.randrange(1, count)}")))
    return phases


def outcome(phases: list[Phase], mule: str, row: Json) -> str:
    if "reasons" not in row:
        return "refused"
    if "timeout" in row["reasons"]:
        return "timeout"
    flagged = [phase.flagged for phase in phases if phase.position < row["position"]][-1]
    return "right" if row["reasons"] == (["near_mule"] if flagged == mule else []) else "wrong"


def report(phases: list[Phase], seconds_file: Path, length: int) -> bool:
    seconds = [row for row in csv.DictReader(seconds_file.read_text().splitlines()) if row["warm_up"] == "false"]
    print("flagged   bench: worst p99 ms, timeouts, refusals   crowds: right, timeouts, refused, wrong")
    sound = True
    for number, phase in enumerate(phases):
        own = seconds[number * length : (number + 1) * length]
        p99 = max((float(second["p99_ms"]) for second in own), default=0)
        bench = "".join(f"{sum(int(second[name]) for second in own):8}" for name in ("timeouts", "refusals"))
        outcomes = [outcome(phases, mule, row.result()) for mule, row in phase.sent]
        crowds = "".join(f"{outcomes.count(name):6}" for name in ("right", "timeout", "refused", "wrong"))
        print(f"{phase.flagged or '-':8}{p99:8.0f}{bench}  |{crowds}")
        sound &= not {"wrong", "refused"} & set(outcomes)
    return sound


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's folder")
    parser.add_argument("--seed", required=True)
    parser.add_argument("--scale", required=True)
    parser.add_argument("--rate", default="8000", help="of bench (default: %(default)s)")
    parser.add_argument("--warm-up", type=int, default=40, help="seconds (default: %(default)s)")
    parser.add_argument("--phase", type=int, default=6, help="seconds between two flags (default: %(default)s)")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as work:
        import_crowds(options.dir, Path(work))
        cluster = Cluster(options.dir)
        seconds_file = Path(work, "seconds.csv")
        start = int(time.time()) + START_SECONDS
        line = [RINGWATCH, "bench", "--dir", options.dir, "--seed", options.seed, "--scale", options.scale]
        line += ["--rate", options.rate, "--warm-up", options.warm_up, "--seconds", options.phase * len(PHASES)]
        line += ["--approvals", 0, "--start-at", start, "--csv", seconds_file]
        with subprocess.Popen(list(map(str, line))) as bench:
            phases = play(cluster, start + options.warm_up, options.phase)
        return 0 if report(phases, seconds_file, options.phase) and bench.returncode == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
