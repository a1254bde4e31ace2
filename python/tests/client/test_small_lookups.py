"""Lookups of a few rows, which as a rule do without a Lookup."""

import time

import numpy as np
import pytest

from freshet import Reader, UnansweredError, encode
from freshet.direct import DirectCall
from freshet.lookup import Lookup

#: The default staleness bound, in seconds.
BOUND = 900


@pytest.fixture
def takeovers(monkeypatch):
    """Lists the small lookups that a Lookup has taken over."""
    taken, take_over = [], Lookup.take_over
    monkeypatch.setattr(Lookup, "take_over", lambda lookup, small: taken.append(small) or take_over(lookup, small))
    return taken


@pytest.fixture
def patient_reader(cluster):
    with Reader(cluster.relay_addresses, tls=cluster.credentials("reader"), timeout=60, hedge=60) as reader:
        yield reader


def test_each_table_gets_its_own_rows(publisher, patient_reader, eventually, takeovers):
    random = np.random.default_rng(1)
    ids = random.integers(2**64, size=12, dtype=np.uint64)  # The last two are never published.
    weights = {name: random.standard_normal((10, 8)) for name in ["users", "int8", "fp16", "items"]}
    versions = {name: publisher.publish(name, ids[:10], each) for name, each in weights.items()}
    picks = {name: np.append(random.integers(12, size=14), 11) for name in weights}
    asked = {name: ids[picked] for name, picked in picks.items()} | {"fp32": []}

    def check():
        takeovers.clear()
        tables = patient_reader.lookup_many(asked)
        assert not takeovers
        assert list(tables) == list(asked)
        assert tables.pop("fp32").values.shape == (0, 32)
        for name, rows in tables.items():
            published = picks[name][picks[name] < 10]
            assert rows.answered.all()
            assert np.array_equal(rows.found, picks[name] < 10)
            assert np.array_equal(rows.versions[rows.found], versions[name][published])
            assert np.array_equal(rows.values[rows.found], encode(rows.table.format, weights[name])[published])
            assert not rows.values[~rows.found].any()

    eventually(check)


def test_an_answer_that_is_held_up_past_the_bound_is_not_returned(patient_reader, eventually, takeovers, monkeypatch):
    receive, wall, delays = DirectCall._receive, time.time, []

    def is_refused_after_all_was_sent():
        patient_reader.lookup("users", [1])  # which has a direct connection made
        takeovers.clear()
        delays.clear()
        with monkeypatch.context() as patch:
            patch.setattr(DirectCall, "_receive", lambda call: receive(call) or delays.append(BOUND))
            patch.setattr(time, "time", lambda: wall() + sum(delays))
            patch.setattr(Lookup, "_send", lambda *_, **__: None)
            with pytest.raises(UnansweredError) as raised:
                patient_reader.lookup("users", [1])
        return bool(takeovers[0].calls) and "staleness bound" in str(raised.value)

    eventually(is_refused_after_all_was_sent)
