"""A fence ends a call, and so leaves the requests behind the refused one unanswered."""

import math
import time
from unittest.mock import Mock

import grpc

from freshet.batch import new_stamp
from freshet.errors import FencedError
from freshet.lane import Lane, Part
from freshet.node_stream import CallError
from freshet.packed_rows import PackedRows


def test_closing_a_fenced_lane_waits_for_no_request_to_expire():
    lane, call = Lane(0, lambda: None), Mock(number=1)
    parts = [Part(new_stamp("trainer", 1), PackedRows.of("users"), math.inf) for _ in range(3)]
    lane.begin_call(call)
    for part in parts:
        lane.push(part)
        assert lane.next_request(call)
    lane.end_call(call, CallError(grpc.StatusCode.FAILED_PRECONDITION, "the writer has been replaced"))
    assert isinstance(parts[0].answer.exception(30), FencedError)

    began = time.monotonic()
    lane.stop_sending()
    lane.settle_all()
    assert time.monotonic() - began < 5
