"""An answer that may have passed the staleness bound counts as a refusal."""

import time

import numpy as np
import pytest

from freshet import NotReadyError, UnansweredError
from freshet.lookup import Lookup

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
