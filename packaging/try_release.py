"""Takes what was built as a bank would: checks its sums and its bill of materials, runs five nodes from the image,
and calls them with the client's jar. The containers are read-only, with no root and no capabilities.

Usage: python3 packaging/try_release.py target
"""

import hashlib
import json
import os
import subprocess
import sys
import tempfile
import time
import zipfile
from ipaddress import IPv4Address
from pathlib import Path

NODES = range(5)
USER = 65532
PATIENCE_SECONDS = 300
# An address of loopback that no other run has, so that the usual ports are free.
HOST = IPv4Address("127.1.0.0") + os.getpid()
HUB = "/etc/ringwatch"
DATA = "/var/lib/ringwatch"


def run(*words: object, cwd: Path | None = None) -> str:
    return subprocess.run([str(word) for word in words], cwd=cwd, check=True, stdout=subprocess.PIPE, text=True).stdout


class Image:
    def __init__(self, file: Path, scratch: Path) -> None:
        self._scratch, self._started = scratch, list[subprocess.Popen[bytes]]()
        (scratch / "oci").mkdir()
        run("tar", "-xf", file, "-C", scratch / "oci")
        tag = run("umoci", "ls", "--layout", scratch / "oci").strip()
        run("umoci", "--log=error", "unpack", "--rootless", "--image", f"{scratch}/oci:{tag}", scratch / "bundle")
        self.root = scratch / "bundle/rootfs"
        self._process = json.loads((scratch / "bundle/config.json").read_text())["process"]

    def start(self, arguments: list[object], hub: Path, hub_mode: str, data: Path) -> subprocess.Popen[bytes]:
        """Inside, the caller is the image's user."""
        data.mkdir(exist_ok=True)
        java_options = "RINGWATCH_NODE_OPTS=-Xmx512m -XX:TieredStopAtLevel=1"
        line: list[object] = [
            "bwrap",
            "--unshare-user",
            "--unshare-pid",
            "--uid",
            USER,
            "--gid",
            USER,
            "--cap-drop",
            "ALL",
        ]
        line += [
            "--die-with-parent",
            "--bind",
            self.root,
            "/",
            "--proc",
            "/proc",
            "--dev",
            "/dev",
            "--ro-bind",
            "/sys",
            "/sys",
        ]
        line += [
            hub_mode,
            hub,
            HUB,
            "--bind",
            data,
            DATA,
            "--remount-ro",
            "/",
            "--chdir",
            self._process["cwd"],
            "--clearenv",
        ]
        for variable in [*self._process["env"], java_options]:
            line += ["--setenv", *variable.split("=", 1)]
        line += [self._process["args"][0], *arguments, "--dir", HUB]
        with self.log_of(data).open("ab") as log:
            self._started.append(subprocess.Popen([str(word) for word in line], stdout=log, stderr=log))
        return self._started[-1]

    def command(self, *arguments: object, hub: Path, hub_mode: str = "--ro-bind") -> str:
        data = self._scratch / "commands"
        self.log_of(data).unlink(missing_ok=True)
        status = self.start(list(arguments), hub, hub_mode, data).wait(PATIENCE_SECONDS)
        output = self.log_of(data).read_text()
        if status != 0:
            raise RuntimeError(f"{arguments} ended with {status}: {output}")
        return output

    def log_of(self, data: Path) -> Path:
        return data.with_suffix(".log")

    def stop(self) -> None:
        for process in self._started:
            process.kill()
            process.wait()


def check_the_bill(built: Path, release: Path) -> None:
    (bill,) = built.glob("ringwatch-*.cdx.json")
    assert bill.read_bytes() == (release / "bom.cdx.json").read_bytes()
    components = json.loads(bill.read_text())["components"]
    listed = {digest["content"] for component in components for digest in component.get("hashes", [])}
    unlisted = [
        jar.name for jar in release.glob("lib/*.jar") if hashlib.sha256(jar.read_bytes()).hexdigest() not in listed
    ]
    assert unlisted == ["ringwatch.jar"], unlisted


def class_path_of(client: Path, scratch: Path) -> str:
    """With only the libraries that its own POM names."""
    pom = zipfile.Path(client, "META-INF/maven/ringwatch/ringwatch-client/pom.xml").read_text()
    (scratch / "pom.xml").write_text(pom)
    goal = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath"
    run("mvn", "-B", "-q", goal, "-Dmdep.outputFile=libraries", cwd=scratch)
    missing = run(Path(os.environ["JAVA_HOME"], "bin/jdeps"), "--missing-deps", client)
    assert not [line for line in missing.splitlines() if "-> ringwatch." in line], missing
    return f"{client}:{(scratch / 'libraries').read_text()}"


def run_a_cluster(image: Image, class_path: str, scratch: Path) -> None:
    hub = scratch / "hub"
    hub.mkdir()
    image.command(
        "init", "--hosts", ",".join(str(HOST) for _ in NODES), "--deadline", "PT10S", hub=hub, hub_mode="--bind"
    )
    nodes = [
        image.start(["node", "--id", node, "--data", DATA], hub, "--ro-bind", scratch / f"node-{node}")
        for node in NODES
    ]
    deadline = time.monotonic() + PATIENCE_SECONDS
    # As the manual says for read-only settings.
    for node in NODES:
        data = scratch / f"node-{node}"
        while "create the file `found`" not in (said := image.log_of(data).read_text()):
            assert nodes[node].poll() is None and time.monotonic() < deadline, said
            time.sleep(0.5)
    for node in NODES:
        (scratch / f"node-{node}" / "found").touch()
    for node in NODES:
        ask = [
            "curl",
            "-sfo",
            os.devnull,
            "--noproxy",
            "*",
            "--cacert",
            str(hub / "authority.pem"),
            f"https://{HOST}:{7400 + 10 * node}/readyz",
        ]
        while subprocess.run(ask, check=False).returncode != 0:
            assert nodes[node].poll() is None and time.monotonic() < deadline, image.log_of(
                scratch / f"node-{node}"
            ).read_text()
            time.sleep(0.5)

    java = [Path(os.environ["JAVA_HOME"], "bin/java"), "--enable-native-access=ALL-UNNAMED", "-cp", class_path]
    told = run(
        *java,
        image.root / "opt/ringwatch/examples/Submit.java",
        f"https://{HOST}:7400",
        hub / "admin.token",
        hub / "authority.pem",
    )
    assert told.splitlines() == ["AB approve", "BC approve", "CA hold"], told
    image.command("audit", hub=hub)
    image.command("backup", "bäckup", hub=hub)
    assert (scratch / "commands/bäckup/shard-0.enc").exists()


def main(built: Path) -> None:
    (file,), (client,) = built.glob("ringwatch-*.oci.tar"), built.glob("ringwatch-client-*.jar")
    checked = run("sha256sum", "--check", "SHA256SUMS", cwd=built)
    assert all(made.name in checked for made in built.glob("ringwatch-*")), checked
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        class_path = class_path_of(client, scratch)
        image = Image(file, scratch)
        try:
            check_the_bill(built, image.root / "opt/ringwatch")
            run_a_cluster(image, class_path, scratch)
        finally:
            image.stop()
    print("Five nodes ran from the image, and the client's jar called them")


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
