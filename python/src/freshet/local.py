"""Runs a real cluster as processes on this machine, for tests and examples. It needs the freshet command."""

import contextlib
import json
import os
import random
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self

from freshet.credentials import Credentials
from freshet.errors import FreshetError
from freshet.node import Node, NodeRole, describe

#: Ports come from below the range for outgoing connections, which could take a node's port while it is down.
_PORTS = range(10_000, 32_000)
#: A UDP socket stays open on each port that was handed out, so that no other local cluster takes it too.
_reservations = contextlib.ExitStack()


class Process:
    """One node. It keeps its address and its data from one start to the next."""

    def __init__(self, role: str, name: str, folder: Path) -> None:
        self.name, self.address, self.log = name, _free_address(), folder / f"{name}.log"
        self.arguments = [role, "--name", name, "--data", str(folder / name), "--listen", self.address]
        self.running: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        with self.log.open("ab") as log:
            self.running = subprocess.Popen([_command(), *self.arguments], stdout=log, stderr=log)

    def kill(self) -> None:
        if self.running:
            self.running.kill()
            self.running.wait()
            self.running = None


class Cluster:
    """Three origin nodes, and in each region two relays and some copies of each shard. Starts ready to use.

    tables and settings are as in docs/configuration.md. With tls, credentials names each role's folder.
    """

    def __init__(
        self,
        tables: Sequence[Mapping[str, object]],
        *,
        settings: Mapping[str, object] | None = None,
        budget: str = "1Gbps",
        regions: Sequence[str] = ("region",),
        shards: int = 1,
        copies: int = 1,
        # tls has a program meet the roles and handshakes of a real cluster; that gain has no figure. It is off by
        # default because this cluster listens only on loopback. Turn it on to try credentials. See
        # journal/tls-within-the-budget.md.
        tls: bool = False,
    ) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="freshet-"))
        self.origins = [Process("origin", f"origin-{i}", self.folder) for i in range(3)]
        self.relays = [Process("relay", f"relay-{i}", self.folder) for i in range(2 * len(regions))]
        self.hosts = [Process("host", f"host-{i}", self.folder) for i in range(shards * copies * len(regions))]
        self._relays_of = {region: self.relays[2 * i : 2 * i + 2] for i, region in enumerate(regions)}
        each = shards * copies
        self._hosts_of = {region: self.hosts[each * i : each * (i + 1)] for i, region in enumerate(regions)}
        self.origin_addresses = [origin.address for origin in self.origins]
        #: Those of the first region.
        self.relay_addresses = self.relays_of(regions[0])
        self.config = self.folder / "freshet.yaml"
        self._tls = tls
        try:
            self._configure({"tables": tables, **(settings or {})}, budget, shards)
            for process in self.processes():
                process.start()
            self.init()
            self.wait_until_ready()
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Kills every node, and removes its data."""
        for process in self.processes():
            process.kill()
        shutil.rmtree(self.folder, ignore_errors=True)

    def processes(self) -> list[Process]:
        return self.origins + self.relays + self.hosts

    def relays_of(self, region: str) -> list[str]:
        return [relay.address for relay in self._relays_of[region]]

    def credentials(self, role: str) -> Path | None:
        return self.folder / "certs" / role if self._tls else None

    def init(self) -> None:
        """Runs `freshet init`, which a cluster on empty folders waits for."""
        command = [_command(), "init", "--config", str(self.config)]
        if self._tls:
            command += ["--tls", str(self.credentials("operator"))]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode:
            raise FreshetError(f"{done.stderr}{self.origins[0].name} says: {self.origins[0].log.read_text()[-2000:]}")

    def wait_until_ready(self, timeout: float = 120) -> None:
        """Waits until every host is ready, by its own word and by both relays', which is a second or two old."""
        deadline = time.monotonic() + timeout
        while not (
            all(self._ready_hosts(relay, "relay") == len(self.hosts) // len(self._hosts_of) for relay in self.relays)
            and all(self._ready_hosts(host, "host") for host in self.hosts)
        ):
            for process in self.processes():
                if process.running and process.running.poll() is not None:
                    raise FreshetError(f"{process.name} has stopped: {process.log.read_text()[-2000:]}")
            if time.monotonic() > deadline:
                raise TimeoutError(f"the hosts are not ready: {self.hosts[0].log.read_text()[-2000:]}")
            time.sleep(0.1)

    def _ready_hosts(self, process: Process, role: NodeRole) -> int:
        credentials = Credentials(self.credentials("reader")).current()
        with contextlib.closing(Node(process.address, role, credentials)) as node:
            try:
                return sum(host.ready for host in describe([node], timeout=5, linger=0)[0].hosts)
            except FreshetError:
                return 0

    def _configure(self, settings: Mapping[str, object], budget: str, shards: int) -> None:
        def listed(processes: list[Process]) -> list[dict[str, str]]:
            return [{"name": process.name, "address": process.address} for process in processes]

        layout = {
            "cluster": "local",
            "origin": {"site": "training", "nodes": listed(self.origins)},
            "regions": [{"name": region, "relays": listed(relays)} for region, relays in self._relays_of.items()],
            "links": [{"from": "training", "to": region, "budget": budget} for region in self._relays_of],
        }
        self.config.write_text(json.dumps({**layout, **settings}, indent=2))  # JSON is YAML
        for process in self.origins + self.relays:
            process.arguments += ["--config", str(self.config)]
        holders = {process: f"{process.arguments[0]}/{process.name}" for process in self.origins + self.relays}
        for region, hosts in self._hosts_of.items():
            for i, host in enumerate(hosts):
                host.arguments += ["--region", region, "--shard", f"{i % shards}/{shards}"]
                host.arguments += ["--relay", ",".join(self.relays_of(region))]
                holders[host] = f"host/{region}"
        if self._tls:
            certs = [_command(), "certs", "--config", str(self.config), "--out", str(self.folder / "certs")]
            subprocess.run(certs, check=True, stdout=subprocess.DEVNULL)
            for process, holder in holders.items():
                process.arguments += ["--tls", str(self.credentials(holder))]


def _command() -> str:
    command = shutil.which("freshet", path=os.pathsep.join([*os.get_exec_path(), "bin"]))
    if not command:
        raise FreshetError("found no freshet command on the PATH or in bin/: run `make build`")
    return os.path.abspath(command)


def _free_address() -> str:
    for port in random.SystemRandom().sample(_PORTS, 1000):
        with (
            socket.socket(type=socket.SOCK_DGRAM) as reservation,
            socket.socket() as probe,
            contextlib.suppress(OSError),
        ):
            reservation.bind(("127.0.0.1", port))
            if probe.connect_ex(("127.0.0.1", port)) != 0:
                _reservations.enter_context(reservation.dup())
                return f"127.0.0.1:{port}"
    raise FreshetError("found no free port on 127.0.0.1")
