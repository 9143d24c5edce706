"""Nodes with little memory, which imports fill until their edges go cold and they refuse. They are told their limit."""

import json
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from history import History, describe
from machines import Machines, Stuck
from record import Call, CallLog, Json
from scenarios import Scenario, Scene, cut, freeze, kill, load, swap_disks

SMALL, LARGE = 800 << 20, 2048 << 20
STEP_ROWS, MOST_STEPS = 400_000, 25
SAMPLED_ONE_IN = 9973
IMPORT_SECONDS = 600


def limit(machines: Machines, most_bytes: int = SMALL) -> None:
    """From their next start on. Their whole heaps are resident, as on machines of their own."""
    flags = (
        f"-Dringwatch.memory.bytes={most_bytes} -Xms384m -Xmx384m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
    )
    machines.environments = dict.fromkeys(machines.nodes, {"RINGWATCH_NODE_OPTS": flags})


def _note(scene: Scene, notes: list[tuple[int, str, int, Json]]) -> None:
    log, now = CallLog(scene.record, f"memory-{time.time_ns()}"), time.monotonic()
    for node, path, status, reply in notes:
        log.add(Call(node, path, "", now, now, status, json.dumps(reply)))
    log.close()


def _weigh(scene: Scene) -> None:
    notes = []
    for node in scene.machines.running():
        status = Path(f"/proc/{scene.machines.pid(node)}/status").read_text()
        peak = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) << 10
        notes.append((node, "/memory", 200, {"peak": peak, "limit": SMALL}))
    print(f"The nodes' peaks are {[note[3]['peak'] >> 20 for note in notes]} of {SMALL >> 20} MiB", flush=True)
    _note(scene, notes)


def _import_until(scene: Scene, done: Callable[[], bool]) -> tuple[subprocess.Popen[bytes], range]:
    """Returns the last import, which may still run, and its rows. Each row is between two new accounts."""
    machines = scene.machines
    while (step := len(list(machines.cluster.parent.glob("filling-*")))) < MOST_STEPS:
        folder, rows = machines.cluster.with_name(f"filling-{step}"), range(step * STEP_ROWS, (step + 1) * STEP_ROWS)
        folder.mkdir()
        with (folder / "history.csv").open("w") as file:
            print("id,payer,payee,amount,time", file=file)
            file.writelines(f"ONCE{row},FROM{row},TO{row},25.00,2020-01-01T00:00:00Z\n" for row in rows)
        importing = subprocess.Popen([machines.launcher, "import", f"--dir={machines.cluster}", folder])
        machines.wait("an import to end", IMPORT_SECONDS, lambda i=importing: i.poll() is not None or done())  # type: ignore[misc]
        if done():
            return importing, rows
        _look_up(scene, importing, rows)
    raise Stuck(f"{MOST_STEPS * STEP_ROWS} rows did not fill the nodes")


def _look_up(scene: Scene, importing: subprocess.Popen[bytes], rows: range) -> None:
    """An import that ends with 1 has said which rows it did not save."""
    machines = scene.machines
    machines.wait("an import to end", IMPORT_SECONDS, lambda: importing.poll() is not None)
    if importing.returncode != 1:
        asked = [(row % len(machines.nodes), row) for row in (*rows[::SAMPLED_ONE_IN], rows[-1])]
        _note(
            scene,
            [(node, f"/imported/{row}", *machines.settled(node, f"/v1/transfers/ONCE{row}")) for node, row in asked],
        )


def _chill(scene: Scene) -> Iterator[None]:
    machines = scene.machines

    def is_cold() -> bool:
        return all(machines.metric(node, "ringwatch_cold_edge_bytes") > 0 for node in machines.nodes)

    _look_up(scene, *_import_until(scene, is_cold))
    yield
    _weigh(scene)


def _fill(scene: Scene) -> Iterator[None]:
    """Then each node in turn gets more memory."""
    machines = scene.machines

    def all_refuse() -> bool:
        """Three full nodes stop the imports, so the others may never fill."""
        full = sum("Memory is nearly full" in machines.log(node).read_text() for node in machines.nodes)
        return full >= 3 and all(machines.call(node, "/readyz")[0] == 503 for node in machines.nodes)

    last = _import_until(scene, all_refuse)
    yield
    _weigh(scene)
    limit(machines, LARGE)
    for node in machines.nodes:
        machines.stop(node)
        machines.start(node)
        machines.wait(f"node {node} to read", 240, partial(machines.ask, node, "/readyz?for=reads"))
    _look_up(scene, *last)


FAULTS = [
    Scenario("import hubs", "degraded", "", partial(load, size="small", hub_edges=2_000, seconds=2), 2),
    Scenario("imports make the edges cold", "degraded", "", _chill, 10),
    Scenario("cold: kill the leader", "tolerated", "leader", kill),
    Scenario("cold: cut off two", "tolerated", "leader follower", cut, stalls="victims"),
    Scenario("cold: a follower loses its disk", "tolerated", "follower", partial(swap_disks, disks_after="empty")),
    Scenario("cold: freeze two", "tolerated", "leader follower", freeze),
    Scenario("imports fill the memory, and the nodes get more", "outage", "", _fill, 10, rest_seconds=10),
]


def no_node_passes_its_memory(history: History) -> Iterator[str]:
    for call, use in history.replies("/memory"):
        if use["peak"] > use["limit"]:
            yield f"node {call.node} took {use['peak'] >> 20} MiB of {use['limit'] >> 20}"


def an_import_that_succeeds_has_saved_its_rows(history: History) -> Iterator[str]:
    for call in history.record.calls:
        if call.path.startswith("/imported/") and json.loads(call.reply).get("payer") != f"FROM{call.path[10:]}":
            yield f"{describe(call)} gave {call.reply}"


CHECKS = [no_node_passes_its_memory, an_import_that_succeeds_has_saved_its_rows]
