"""One lookup of many tables, from a thread and from asyncio."""

import asyncio
from concurrent.futures import Future

import numpy as np
import pytest

from freshet import Reader, encode
from freshet.node import Node
from freshet.results import Results

NAMES = ["users", "int8", "fp16", "items", "bf16"]


@pytest.mark.parametrize("wave", [None, ("_WAVE_ROWS", 70), ("_WAVE_BYTES", 1000), ("_WAVE_TABLES", 2)])
@pytest.mark.parametrize("asynchronous", [False, True])
def test_each_table_gets_its_own_rows(publisher, reader, eventually, monkeypatch, asynchronous, wave):
    if wave:
        monkeypatch.setattr(f"freshet.results.{wave[0]}", wave[1])
    random = np.random.default_rng(1)
    weights = {name: random.standard_normal((50, 8)) for name in NAMES} | {"tower": random.standard_normal((1, 33))}
    versions = {name: publisher.publish(name, np.arange(len(each)), each) for name, each in weights.items()}
    asked = {name: random.integers(60, size=40 + 9 * i) for i, name in enumerate(NAMES)}
    asked |= {"tower": np.array([0]), "fp32": []}

    def check():
        tables = asyncio.run(reader.lookup_many_async(asked)) if asynchronous else reader.lookup_many(asked)
        assert list(tables) == list(asked)
        assert tables.pop("fp32").values.shape == (0, 32)
        for name, rows in tables.items():
            ids = asked[name]
            assert np.array_equal(rows.found, ids < 50)
            assert np.array_equal(rows.versions[rows.found], versions[name][ids[ids < 50]])
            assert np.array_equal(rows.values[rows.found], encode(rows.table.format, weights[name])[ids[ids < 50]])
            assert not rows.values[~rows.found].any()

    eventually(check)
    assert reader.lookup_many({}) == {}


def test_each_shard_gets_one_call(cluster, eventually, monkeypatch):
    calls, question = [], Results.question
    monkeypatch.setattr(Results, "question", lambda *arguments: calls.append(question(*arguments)) or calls[-1])

    def check():
        calls.clear()
        reader.lookup_many({name: np.arange(100) for name in NAMES})
        assert [sorted(call.tables) for call in calls] == [sorted(NAMES)] * 2

    with Reader(cluster.relay_addresses, tls=cluster.credentials("reader"), hedge=60) as reader:
        eventually(check)


def test_a_lookup_leaves_the_event_loop_running_and_can_be_cancelled(reader, monkeypatch):
    async def main():
        calls = []
        monkeypatch.setattr(Node, "lookup", lambda *_: calls.append(Future()) or calls[-1])  # never answered
        task = asyncio.create_task(reader.lookup_async("users", [1]))
        while len(calls) < 2:  # The second is the hedge.
            await asyncio.sleep(0.01)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task
        assert all(call.cancelled() for call in calls)

    asyncio.run(main())
