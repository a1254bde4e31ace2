"""The Python half of BenchmarkRanking in bench/, which starts the servers and runs it. It needs redis and hiredis."""

import argparse
import asyncio
import contextlib
import functools
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeAlias

import hiredis  # type: ignore[import-not-found, unused-ignore]  # noqa: F401  # Without it, redis is far slower.
import numpy as np
import redis  # type: ignore[import-not-found, import-untyped, unused-ignore]
from numpy.typing import NDArray

from freshet import Reader

TURN_SECONDS = 0.3
ROW_BYTES = 256
KEYS_IN_MGET = 512
#: A row of ids for each table.
Request: TypeAlias = NDArray[np.int64]
#: A matrix of bytes for each table.
Answer: TypeAlias = list[NDArray[np.uint8]]


def row_names(request: Request) -> NDArray[np.uint32]:
    return np.asarray(np.arange(len(request))[:, None] << 16 | request, np.uint32)


def ask_freshet(reader: Reader, request: Request) -> Answer:
    return [rows.values for rows in reader.lookup_many({f"t{t}": ids for t, ids in enumerate(request)}).values()]


async def ask_async(reader: Reader, request: Request) -> Answer:
    tables = await reader.lookup_many_async({f"t{t}": ids for t, ids in enumerate(request)})
    return [rows.values for rows in tables.values()]


def connect_peer(addresses: str, tls: Path) -> list[Any]:
    """Returns a connection to each shard. As a Freshet reader does, it checks the authority and not the address."""
    return [
        redis.SSLConnection(
            host=host,
            port=int(port),
            protocol=2,
            socket_read_size=1 << 20,
            ssl_certfile=str(tls / "tls.crt"),
            ssl_keyfile=str(tls / "tls.key"),
            ssl_ca_certs=str(tls / "ca.crt"),
            ssl_check_hostname=False,
        )
        for host, port in (address.split(":") for address in addresses.split(","))
    ]


def ask_peer(shards: list[Any], request: Request) -> Answer:
    """Asks every shard before it reads any answer, so that they work side by side."""
    names = row_names(request).ravel()
    asked = []
    for number, shard in enumerate(shards):
        (places,) = np.nonzero(names % len(shards) == number)
        keys = names[places].view("V4").tolist()
        commands = [("MGET", *keys[first : first + KEYS_IN_MGET]) for first in range(0, len(keys), KEYS_IN_MGET)]
        if commands:
            shard.send_packed_command(shard.pack_commands(commands), check_health=False)
            asked.append((shard, places, len(commands)))
    values = np.empty((len(names), ROW_BYTES), np.uint8)
    for shard, places, count in asked:
        rows = b"".join([b"".join(shard.read_response()) for _ in range(count)])
        values[places] = np.frombuffer(rows, np.uint8).reshape(-1, ROW_BYTES)
    return list(values.reshape(*request.shape, ROW_BYTES))


def milliseconds(ask: Callable[[Request], Answer], request: Request) -> float:
    start = time.perf_counter()
    answer = ask(request)
    took = time.perf_counter() - start
    for values, names in zip(answer, row_names(request), strict=True):
        if not (values.view(np.uint32)[:, ::2] == names[:, None]).all():
            raise SystemExit("a lookup returned other rows than were published")
    return 1000 * took


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--relay", required=True)
    parser.add_argument("--tls", required=True)
    parser.add_argument("--peer", nargs=2, action="append", default=[], metavar=("NAME", "ADDRESSES"))
    for number in ("--tables", "--ids", "--rows", "--turns"):
        parser.add_argument(number, type=int, required=True)
    options = parser.parse_args()
    random, shape = np.random.default_rng(), (options.tables, options.ids)
    with Reader(options.relay, tls=options.tls) as reader, contextlib.closing(asyncio.new_event_loop()) as loop:
        servers: dict[str, Callable[[Request], Answer]] = {
            "freshet": functools.partial(ask_freshet, reader),
            "asyncio": lambda request: loop.run_until_complete(ask_async(reader, request)),
        }
        for name, addresses in options.peer:
            servers[name] = functools.partial(ask_peer, connect_peer(addresses, Path(options.tls)))
        took: dict[str, list[float]] = {name: [] for name in servers}
        for _ in range(options.turns):
            for name, ask in servers.items():
                end = time.monotonic() + TURN_SECONDS
                while time.monotonic() < end:
                    took[name].append(milliseconds(ask, random.integers(options.rows, size=shape)))
    for name, times in took.items():
        median, tail = np.quantile(times, [0.5, 0.99])
        print(f"Python {options.tables}x{options.ids} {name}: p50 {median:.3f}, p99 {tail:.3f} ms of {len(times)}")


if __name__ == "__main__":
    main()
