"""One Kafka broker beside the cluster, with a bridge and an export, and the faults that strike them."""

import asyncio
import os
import signal
import subprocess
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from kafka import BROKER, KCAT, bank_of, topics_of
from machines import Machines
from scenarios import Scenario, Scene, kill
from senders import enrol

# `run` writes it.
CLASSPATH = Path(__file__).resolve().parent.parent / ".build/kafka.classpath"
SETTINGS = f"""
process.roles=broker,controller
node.id=1
listeners=PLAINTEXT://{BROKER},CONTROLLER://127.0.0.1:9093
controller.listener.names=CONTROLLER
controller.quorum.voters=1@127.0.0.1:9093
num.partitions=3
offsets.topic.num.partitions=1
offsets.topic.replication.factor=1
transaction.state.log.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
log.cleaner.dedupe.buffer.size=4194304
"""
LOGGING = """<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%d %m%n</pattern></encoder>
  </appender>
  <root level="WARN"><appender-ref ref="out"/></root>
</configuration>"""


def start(machines: Machines, prefixes: str) -> None:
    settings = machines.cluster.with_name("kafka.properties")
    settings.write_text(f"{SETTINGS}log.dirs={settings.with_suffix('')}\n")
    java = [f"{os.environ['JAVA_HOME']}/bin/java", "-Xmx1g", "-XX:TieredStopAtLevel=1", "-cp", CLASSPATH.read_text()]
    settings.with_suffix(".xml").write_text(LOGGING)
    java.append(f"-Dlogback.configurationFile={settings.with_suffix('.xml')}")
    format = ["kafka.tools.StorageTool", "format", "--cluster-id=AAAAAAAAAAEAAAAAAAAAAQ", f"--config={settings}"]
    subprocess.run([*java, *format], check=True, capture_output=True)
    machines.start_beside("broker", [*java, "kafka.Kafka", str(settings)])

    def exists(topic: str) -> bool:
        """Asking for it creates it."""
        return b"partition 0" in subprocess.run([*KCAT, "-L", "-t", topic], capture_output=True).stdout

    for prefix in prefixes:
        asyncio.run(enrol(machines.target, bank_of(prefix)))
        for topic in topics_of(prefix):
            machines.wait(f"the topic {topic}", 240, partial(exists, topic))
    places = ["kafka", f"--dir={machines.cluster}", f"--brokers={BROKER}"]
    machines.start_beside("bridge", [str(machines.launcher), "bridge", *places])
    machines.start_beside("export", [str(machines.launcher), "export", *places, "--with=resolutions"])


def _kill(scene: Scene, programs: list[str]) -> Iterator[None]:
    """Beside the fault's nodes, if it has any."""
    commands = {name: scene.machines.kill_beside(name) for name in programs}
    yield from kill(scene)
    for name, command in commands.items():
        scene.machines.start_beside(name, command)


def _outlive(scene: Scene) -> Iterator[None]:
    """A second bridge takes over from a frozen one, which then thaws with its replies half written."""
    machines, first = scene.machines, scene.machines.beside["bridge"]
    first.send_signal(signal.SIGSTOP)
    machines.start_beside("second-bridge", first.args)
    yield
    first.send_signal(signal.SIGCONT)
    machines.let_pass(15)
    machines.kill_beside("second-bridge")


FAULTS = [
    Scenario(
        "kill the bridge, the export and the leader",
        "tolerated",
        "leader",
        partial(_kill, programs=["bridge", "export"]),
        rest_seconds=15,
    ),
    Scenario("kill the broker", "tolerated", "", partial(_kill, programs=["broker"]), rest_seconds=20),
    Scenario("a frozen bridge is replaced, and thaws", "tolerated", "", _outlive, 25),
]
