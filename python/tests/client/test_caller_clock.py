import time
from unittest.mock import Mock

import numpy as np

import freshet.direct
import freshet.results
from freshet.v1.lookup_pb2 import LookupManyRequest


def test_a_lookup_carries_the_callers_clock_and_is_answered_though_that_is_wrong(reader, eventually, monkeypatch):
    ids = np.arange(100)
    eventually(lambda: reader.lookup("users", ids).answered.all())
    sent, began = [], time.monotonic_ns() // 1000

    def record(**fields):
        sent.append(LookupManyRequest(**fields))
        return sent[-1]

    in_an_hour = time.time_ns() + 3600 * 10**9
    monkeypatch.setattr(freshet.results, "LookupManyRequest", record)
    monkeypatch.setattr(time, "time_ns", lambda: in_an_hour)
    assert reader.lookup("users", ids).answered.all()
    assert {request.caller_time_us for request in sent} == {in_an_hour // 1000}
    assert len({request.caller_id for request in sent} - {0}) == 1
    assert all(began <= request.caller_uptime_us <= time.monotonic_ns() // 1000 for request in sent)


def test_a_process_takes_a_new_name_only_when_it_may_have_been_restored_from_a_snapshot(monkeypatch):
    def name_at(wall_hours, uptime_hours):
        clock = Mock(time_ns=lambda: wall_hours * 3600 * 10**9, monotonic_ns=lambda: uptime_hours * 3600 * 10**9)
        monkeypatch.setattr(freshet.direct, "time", clock)
        request = LookupManyRequest()
        freshet.direct.set_caller_clocks(request)
        return request.caller_id

    monkeypatch.setattr(freshet.direct, "_caller_name", (0, 0))
    first = name_at(100, 1)
    assert name_at(101, 2) == name_at(90, 3) == first != 0
    assert name_at(110, 3) == name_at(111, 4) != first
