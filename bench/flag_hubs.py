#!/usr/bin/env python3
"""Flags and clears a holder of a wide identifier, and a hub, while `ringwatch bench` loads a running cluster.

The cluster must hold `meridian` at the given seed and scale. This adds 100,000 holders of one device and 2 million
payers of one account, pays in and around both groups, and checks each answer against the flags at its position.
It also sends money to a high-risk country, with that account as the payee or the middle, and checks those answers.
The exit status is 0 if bench passes, and none of these answers is wrong or refused.
"""

import argparse
import csv
import json
import os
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
from dataclasses import dataclass, field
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
HIGH_RISK = "AQ"
# A payer, a payee, the transfer's other fields, and whether it ends a chain. BUSY got 1 to 997, and a carrier got 5.
FLOWS = [
    ("BUSY", "ABROAD{new}", {"amount": "900.00"}, True),
    ("BUSY", "ABROAD{new}", {"amount": "997.01"}, False),
    ("BUSY", "ABROAD{new}", {"amount": "500.00", "time": "2026-03-01T00:00:00Z"}, False),
    ("CARRIER{number}", "BUSY", {"amount": "4.50"}, True),
    ("CARRIER{number}", "BUSY", {"amount": "5.01"}, False),
]
OUTCOMES = ("right", "timeout", "refused", "wrong")

Json = dict[str, Any]


@dataclass
class Sent:
    """A transfer, the reasons that it always has, and the one that it has while a certain mule is flagged."""

    always: list[str]
    mule: str
    if_flagged: str
    row: Future[Json]


@dataclass
class Phase:
    flagged: str | None
    # The position of the flag or its removal, and the seconds that its request took.
    change: Future[tuple[int, float]]
    cores: float = 0
    groups: list[Sent] = field(default_factory=list)
    flows: list[Sent] = field(default_factory=list)


class Cluster:
    def __init__(self, folder: Path) -> None:
        status = subprocess.run([RINGWATCH, "status", "--dir", folder, "--json"], capture_output=True, check=True)
        self.nodes: list[Json] = json.loads(status.stdout)["nodes"]
        self.urls = [str(node["url"]) for node in self.nodes]
        token = (folder / "admin.token").read_text().strip()
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    def post(self, path: str, body: Json, after: str | None = None) -> Json:
        """Empty if it was refused."""
        headers = self.headers | ({"Ringwatch-Position": after} if after else {})
        request = urllib.request.Request(random.choice(self.urls) + path, json.dumps(body).encode(), headers)
        try:
            with urllib.request.urlopen(request, timeout=30) as reply:
                return dict(json.load(reply))
        except urllib.error.HTTPError:
            return {}

    def position(self) -> str | None:
        request = urllib.request.Request(random.choice(self.urls) + "/v1/committed", headers=self.headers)
        try:
            with urllib.request.urlopen(request, timeout=30) as reply:
                return str(reply.headers["Ringwatch-Position"])
        except urllib.error.HTTPError:
            return None

    def flag(self, account: str | None, remove: bool) -> tuple[int, float]:
        if not account:
            return 0, 0
        began = time.time()
        for _ in range(300):
            if saved := self.post("/v1/flags", {"subject": account, "flag": "mule", "remove": remove}, self.position()):
                return int(saved["position"]), time.time() - began
            time.sleep(0.1)
        sys.exit(f"The flag of {account} was refused for 30 s")

    def pay(self, payer: str, payee: str, rest: Json) -> Json:
        began = time.time()
        row = self.post("/v1/transfers", {"id": uuid.uuid4().hex, "payer": payer, "payee": payee} | rest)
        return row | {"ms": 1000 * (time.time() - began)}

    def cpu_seconds(self) -> float:
        """Of the nodes on this machine."""
        stats = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in self.nodes if node["pid"]]
        return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def restart_without_filters(folder: Path) -> None:
    nodes = Cluster(folder).nodes
    subprocess.run([RINGWATCH, "down", "--dir", folder], check=True, stdout=sys.stderr)
    for node in nodes:
        next(Path(node["data"]).rglob("mules")).unlink()
    subprocess.run([RINGWATCH, "up", "--dir", folder], check=True, stdout=sys.stderr)


def write(file: Path, header: str, *parts: Iterable[str]) -> None:
    with file.open("w") as out:
        out.write(header + "\n")
        for part in parts:
            out.writelines(row + "\n" for row in part)


def import_groups(cluster: Path, data: Path) -> None:
    """A friend is paid by one of a group, and a kin shares a phone with one. So each is two steps from the mule."""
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
        (f"carried-{i},SOURCE{i},CARRIER{i},5,2026-03-02T00:00:00Z" for i in range(FRIENDS)),
    )
    write(data / "high_risk.csv", "country", [HIGH_RISK])
    subprocess.run([RINGWATCH, "import", "--dir", cluster, data], check=True, stdout=sys.stderr)


def send_to_group(cluster: Cluster, pool: ThreadPoolExecutor) -> Sent:
    kind, count, mule = random.choice(PAYEES)
    row = pool.submit(cluster.pay, uuid.uuid4().hex, f"{kind}{random.randrange(1, count)}", {"amount": "1.00"})
    return Sent([], mule, "near_mule", row)


def send_flow(cluster: Cluster, pool: ThreadPoolExecutor) -> Sent:
    *ends, rest, is_chain = random.choice(FLOWS)
    payer, payee = (end.format(new=uuid.uuid4().hex, number=random.randrange(FRIENDS)) for end in ends)
    row = pool.submit(cluster.pay, payer, payee, rest | {"payee_country": HIGH_RISK})
    return Sent(["high_risk_flow"] if is_chain else [], "BUSY", "mule" if payee == "BUSY" else "near_mule", row)


def play(cluster: Cluster, began: float, seconds: int) -> list[Phase]:
    phases: list[Phase] = []
    with ThreadPoolExecutor(64) as pool, ThreadPoolExecutor(1) as flagger:
        for number, flagged in enumerate(PHASES):
            time.sleep(max(0, began + number * seconds - time.time()))
            changed = flagged or (phases[-1].flagged if phases else None)
            phases.append(Phase(flagged, flagger.submit(cluster.flag, changed, remove=not flagged)))
            cpu_before = cluster.cpu_seconds()
            for tick in range(seconds * TOUCHING_RATE):
                time.sleep(max(0, began + number * seconds + tick / TOUCHING_RATE - time.time()))
                phases[-1].groups.append(send_to_group(cluster, pool))
                if tick % 2 == 0:
                    phases[-1].flows.append(send_flow(cluster, pool))
            phases[-1].cores = (cluster.cpu_seconds() - cpu_before) / seconds
    return phases


def outcome(phases: list[Phase], sent: Sent) -> str:
    row = sent.row.result()
    if "reasons" not in row:
        return "refused"
    if "timeout" in row["reasons"]:
        return "timeout"
    flagged = [phase.flagged for phase in phases if phase.change.result()[0] < row["position"]][-1]
    expected = ([sent.if_flagged] if flagged == sent.mule else []) + sent.always
    return "right" if sorted(row["reasons"] + row["weak_reasons"]) == sorted(expected) else "wrong"


def report(phases: list[Phase], seconds_file: Path, length: int) -> bool:
    seconds = [row for row in csv.DictReader(seconds_file.read_text().splitlines()) if row["warm_up"] == "false"]
    print(f"{'':21}|{' bench':24}|{' groups':30}| flows")
    print("flagged   after cores| p99 ms timeouts refused" + "| right  late  ref. wrong maxms" * 2)
    sound = True
    for number, phase in enumerate(phases):
        own = seconds[number * length : (number + 1) * length]
        p99 = max((float(second["p99_ms"]) for second in own), default=0)
        bench = "".join(f"{sum(int(second[name]) for second in own):8}" for name in ("timeouts", "refusals"))
        line = f"{phase.flagged or '-':8}{phase.change.result()[1]:5.1f} s{phase.cores:6.1f}|{p99:8.0f}{bench}"
        for group in (phase.groups, phase.flows):
            outcomes = [outcome(phases, sent) for sent in group]
            line += "|" + "".join(f"{outcomes.count(name):6}" for name in OUTCOMES)
            line += f"{max(sent.row.result()['ms'] for sent in group):6.0f}"
            sound &= not {"wrong", "refused"} & set(outcomes)
        print(line)
    return sound


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's folder")
    parser.add_argument("--seed", required=True)
    parser.add_argument("--scale", required=True)
    parser.add_argument("--rate", default="8000", help="of bench (default: %(default)s)")
    parser.add_argument("--warm-up", type=int, default=40, help="seconds (default: %(default)s)")
    parser.add_argument("--phase", type=int, default=6, help="seconds between two flags (default: %(default)s)")
    parser.add_argument("--no-filters", action="store_true", help="first restart the nodes without stored mule filters")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as work:
        import_groups(options.dir, Path(work))
        if options.no_filters:
            restart_without_filters(options.dir)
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
