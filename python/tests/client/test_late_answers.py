"""An answer that may have passed the staleness bound counts as a refusal."""

import dataclasses
import time

import numpy as np
import pytest

from freshet import NotReadyError, UnansweredError
from freshet.arrays import as_ids
from freshet.lookup import Lookup
from freshet.results import Results

IDS = np.arange(100)
#: The default staleness bound, in seconds.
BOUND = 900


@pytest.mark.parametrize("held_up_before", ["_finish", "_end"], ids=["on its way", "while others are awaited"])
def test_an_answer_that_is_held_up_past_the_bound_is_refused(reader, eventually, monkeypatch, held_up_before):
    eventually(lambda: reader.lookup("users", IDS).answered.all())
    step, wall, delays = getattr(Lookup, held_up_before), time.time, []

    def delayed(*arguments):
        delays.append(BOUND)
        return step(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(Lookup, held_up_before, delayed)
        patch.setattr(time, "time", lambda: wall() + sum(delays))
        patch.setattr("freshet.lookup._MAX_COPIES", 1)
        with pytest.raises(UnansweredError) as raised:
            reader.lookup("users", IDS)
    assert not raised.value.rows.answered.any()
    assert any(isinstance(failure, NotReadyError) for failure in raised.value.failures)


def test_rows_that_expire_while_others_are_awaited_are_asked_for_again(reader, eventually, monkeypatch):
    eventually(lambda: reader.lookup("users", IDS).answered.all())
    end, waves = Lookup._end, []

    def delayed(lookup):
        if not waves:
            request, _ = lookup._taken[0]
            request.sent -= BOUND
        waves.append(lookup)
        return end(lookup)

    monkeypatch.setattr(Lookup, "_end", delayed)
    assert reader.lookup("users", IDS).answered.all()
    assert len(waves) == 2


def test_a_lookup_uses_hosts_that_became_known_while_it_waited(reader, eventually):
    eventually(lambda: reader.lookup("users", IDS).answered.all())
    rows, newest = Results([(reader.table("users"), as_ids(IDS))]), reader._routes
    earlier = dataclasses.replace(newest, holders=[() for _ in newest.holders])
    Lookup(rows, earlier, reader._hedge_delay).run(time.monotonic() + 60, lambda: newest)
    assert rows.answered.all()
