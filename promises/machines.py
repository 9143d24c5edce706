"""A cluster of real processes on this machine, each with a network namespace of its own and TLS.

The launcher script has put this program into private namespaces, so its routes and mounts touch nothing else. Its own
network namespace is the router between the nodes, and the clients live there.
"""

import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import distance
import harm
from record import NO_REPLY, Json
from wire import Target

CORES = len(os.sched_getaffinity(0))
ROOMY = "size=64g"
# The routes between sites. Rules that are added later, as those of cuts are, come before them.
FAR_TABLE, FAR_PRIORITY = 7, 30000


class Stuck(Exception):
    """The cluster did not do in time what a scenario waited for."""


def shell(command: str) -> None:
    subprocess.run(["sh", "-ec", command], check=True)


def call(target: Target, node: int, path: str, body: Json | None = None, after: int | None = None) -> tuple[int, Json]:
    host, port = target.addresses[node]
    url = f"{'https' if target.tls else 'http'}://{host}:{port}{path}"
    request = urllib.request.Request(url, json.dumps(body).encode() if body else None)
    request.add_header("Content-Type", "application/json")
    request.add_header("Authorization", f"Bearer {target.token}")
    if after is not None:
        request.add_header("Ringwatch-Position", str(after))
    direct = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=target.tls)
    )
    try:
        with direct.open(request, timeout=2) as reply:
            return reply.status, {"text": reply.read().decode()} if path == "/metrics" else dict(json.load(reply))
    except urllib.error.HTTPError as error:
        return error.code, {}
    except OSError:
        return NO_REPLY, {}


class Machines:
    def __init__(
        self,
        launcher: Path,
        folder: Path,
        count: int,
        options: list[str],
        gentle: bool,
        sites: int = 0,
        founder: Path | None = None,
    ) -> None:
        """With sites, node I is in site I mod their number. Another release may found and run the cluster."""
        self.nodes = list(range(count))
        self.sites = [self.nodes[site::sites] for site in range(sites)]
        # Nodes that ended by themselves, with their exit status. They are started again, as the systemd unit would.
        self.exits: list[tuple[int, int]] = []
        self.launcher, self._folder, self._gentle = founder or launcher, folder, gentle
        self.launchers = dict.fromkeys(self.nodes, self.launcher)
        # Programs that run beside the nodes, by name.
        self.beside: dict[str, subprocess.Popen[bytes]] = {}
        self._running: dict[int, subprocess.Popen[bytes]] = {}
        self._cuts: list[str] = []
        self._line: subprocess.Popen[bytes] | None = None
        # More variables for a node's next start.
        self.environments: dict[int, dict[str, str]] = {}
        self.found("cluster", options)
        self.launcher = launcher
        shell("ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")
        self._networks = [_plug_in(node) for node in self.nodes]
        # The last three disks can be filled.
        self.fillable = self.nodes[-3:]
        for node in self.nodes:
            self.data(node).mkdir()
        self._in_memory: list[int] = []
        self.keep_in_memory(self.fillable)

    def keep_in_memory(self, nodes: list[int]) -> None:
        """Gives each an empty disk that no other program can hold up."""
        self._in_memory += nodes
        for node in nodes:
            subprocess.run(["mount", "-t", "tmpfs", "-o", ROOMY, "disk", self.data(node)], check=True)

    def found(self, name: str, options: list[str]) -> None:
        """From now on the machines belong to a new cluster, whose folder has this name."""
        self.cluster, sites = self._folder / name, len(self.sites)
        hosts = ",".join(_address(node) + (f"@site{node % sites}" if sites else "") for node in self.nodes)
        self.command("init", "--hosts", hosts, *options)
        self.target = Target(self.cluster)

    def log(self, node: int) -> Path:
        return self._folder / f"node-{node}.log"

    def data(self, node: int) -> Path:
        return self._folder / f"data-{node}"

    def start(self, *nodes: int) -> None:
        for node in nodes:
            enter = ["nsenter", "--net", "--target", str(self._networks[node].pid)]
            run = [
                str(self.launchers[node]),
                "node",
                f"--dir={self.cluster}",
                f"--id={node}",
                f"--data={self.data(node)}",
            ]
            env = self.share() | self.environments.get(node, {})
            with self.log(node).open("ab") as log:
                self._running[node] = subprocess.Popen(
                    enter + run, stdout=log, stderr=log, env=env, start_new_session=True
                )

    def start_beside(self, name: str, command: Any) -> None:
        env = {"RINGWATCH_JAVA_OPTS": "-Xmx512m -XX:TieredStopAtLevel=1"} | os.environ
        with (self._folder / f"{name}.log").open("ab") as log:
            self.beside[name] = subprocess.Popen(command, stdout=log, stderr=log, env=env, start_new_session=True)

    def kill_beside(self, name: str) -> Any:
        """Returns its command."""
        process = self.beside.pop(name)
        process.kill()
        process.wait()
        return process.args

    def command(self, *words: str | Path, seconds: float = 300) -> None:
        """Runs one of the operator's commands, on this cluster unless the words name a folder."""
        where: list[str | Path] = [] if "--dir" in words else ["--dir", self.cluster]
        try:
            done = subprocess.run(
                [self.launcher, *words, *where], capture_output=True, text=True, timeout=seconds, env=self.share()
            )
        except subprocess.TimeoutExpired as expired:
            raise Stuck(str(expired)) from expired
        if done.returncode:
            raise Stuck(f"`{words[0]}` ended with status {done.returncode}: {done.stderr[-600:]}")

    def kill(self, *nodes: int) -> None:
        self.signal(signal.SIGKILL, *nodes)
        for node in nodes:
            self._running.pop(node).wait()

    def stop(self, node: int) -> None:
        process = self._running.pop(node)
        process.terminate()
        self.wait(f"node {node} to end after SIGTERM", 60, lambda: process.poll() is not None)

    def signal(self, number: signal.Signals, *nodes: int) -> None:
        for node in nodes:
            self._running[node].send_signal(number)

    def running(self) -> list[int]:
        return sorted(self._running)

    def pid(self, node: int) -> int:
        return self._running[node].pid

    def site_of(self, node: int) -> list[int]:
        return next(site for site in self.sites if node in site)

    def move_sites_apart(self, round_trip_ms: float) -> None:
        self._line = subprocess.Popen(
            [sys.executable, distance.__file__, str(round_trip_ms / 2000)],
            stdout=subprocess.PIPE,
            start_new_session=True,
        )
        assert self._line.stdout
        self._line.stdout.readline()
        shell(f"""
            echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter > /dev/null
            ip link set {distance.DEVICE} txqueuelen 10000 up
            ip route add default dev {distance.DEVICE} table {FAR_TABLE}""")
        for near, far in itertools.permutations(self.nodes, 2):
            if far not in self.site_of(near):
                shell(f"ip rule add priority {FAR_PRIORITY} iif node{near} to {_address(far)} table {FAR_TABLE}")

    def cut(self, senders: Iterable[int], receivers: list[int]) -> None:
        """Silently drops the packets that go one way. Clients still reach every node."""
        self._drop([f"from {_address(a)} to {_address(b)}" for a in senders for b in receivers if a != b])

    def block_messages(self, callers: Iterable[int], listeners: list[int]) -> None:
        """Drops the connections to the listeners' port for messages, and leaves the log's alone."""
        addresses = self.target.addresses
        for caller, listener in itertools.product(callers, listeners):
            self._drop(harm.connections(addresses[caller], addresses[listener], harm.MESSAGE_PORT))

    def _drop(self, packets: list[str]) -> None:
        self._cuts += packets
        harm.route("add", packets)

    def heal(self) -> None:
        harm.route("del", self._cuts)
        self._cuts = []

    def fill(self, node: int) -> None:
        """Shrinks the disk to what it holds, and takes what is left."""
        self._resize(node, f"size={shutil.disk_usage(self.data(node)).used + 2**25}")
        with (self.data(node) / "ballast").open("wb") as ballast:
            subprocess.run(["cat", "/dev/zero"], stdout=ballast, stderr=subprocess.DEVNULL)

    def make_room(self, node: int) -> None:
        (self.data(node) / "ballast").unlink(missing_ok=True)
        self._resize(node, ROOMY)

    def ask(self, node: int, path: str, body: Json | None = None) -> Json:
        """Empty if the node gives no good answer."""
        return self.call(node, path, body)[1]

    def metric(self, node: int, name: str) -> float:
        """The sum of its series, or 0 if the node gives no good answer."""
        lines = self.ask(node, "/metrics").get("text", "").splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name))

    def call(self, node: int, path: str, body: Json | None = None, after: int | None = None) -> tuple[int, Json]:
        return call(self.target, node, path, body, after)

    def settled(self, node: int, path: str, body: Json | None = None, after: int | None = None) -> tuple[int, Json]:
        """Calls until the answer is final."""
        answers: list[tuple[int, Json]] = []

        def is_final() -> bool:
            answers.append(self.call(node, path, body, after))
            return answers[-1][0] in (200, 404, 410)

        self.wait(f"node {node} to answer {path}", 240, is_final)
        return answers[-1]

    def wait(self, what: str, seconds: float, done: Callable[[], object]) -> None:
        deadline = time.monotonic() + seconds
        while not done():
            if time.monotonic() > deadline:
                raise Stuck(f"waited {seconds:.0f} s for {what}")
            for node, process in list(self._running.items()):
                if process.poll() is not None:
                    self.exits.append((node, process.returncode))
                    self.start(node)
            for name, process in self.beside.items():
                if process.poll() is not None:
                    raise Stuck(f"the {name} ended with status {process.returncode}")
            time.sleep(0.2)

    def let_pass(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        self.wait("time to pass", seconds + 5, lambda: time.monotonic() > end)

    def wait_until_ready(self) -> None:
        self.wait("all nodes to be ready", 240, lambda: all(self.ask(node, "/readyz") for node in self._running))

    def close(self) -> None:
        self.kill(*self._running)
        for name in list(self.beside):
            self.kill_beside(name)
        if self._line:
            self._line.kill()
            self._line.wait()
            shell(f"ip rule flush table {FAR_TABLE}")
        for node, network in enumerate(self._networks):
            shell(f"ip link del node{node}")
            network.kill()
            network.wait()
        for node in self._in_memory:
            subprocess.run(["umount", self.data(node)], check=True)

    def _resize(self, node: int, size: str) -> None:
        subprocess.run(["mount", "--options-mode=ignore", "-o", f"remount,{size}", self.data(node)], check=True)

    def share(self) -> dict[str, str]:
        """Each node takes itself for the only one on its machine, so it is told its share."""
        flags = f"-Xmx2g -XX:ActiveProcessorCount={min(max(CORES // len(self.nodes), 2), 4)}"
        # On a small machine, the optimising compilers of restarted nodes would take the whole machine.
        return {"RINGWATCH_NODE_OPTS": flags + (" -XX:TieredStopAtLevel=1" if self._gentle else "")} | os.environ


def _address(node: int) -> str:
    return f"10.0.{node}.2"


def _plug_in(node: int) -> subprocess.Popen[bytes]:
    """Returns a process that keeps the node's namespace alive across restarts."""
    holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    assert holder.stdout
    holder.stdout.readline()
    inside = f"nsenter --net --target {holder.pid} ip"
    shell(f"""
        ip link add name node{node} type veth peer name eth0 netns {holder.pid}
        ip address add 10.0.{node}.1/24 dev node{node}
        ip link set node{node} up
        {inside} address add {_address(node)}/24 dev eth0
        {inside} link set eth0 up
        {inside} link set lo up
        {inside} route add default via 10.0.{node}.1""")
    return holder
