"""A slow origin node delays only its own rows."""

import math
import threading
import time
from unittest.mock import Mock

import grpc
import numpy as np
import pytest

from freshet import Publisher
from freshet.batch import new_stamp
from freshet.lane import Lane, Part
from freshet.node_stream import CallError
from freshet.packed_rows import PackedRows
from freshet.v1.publish_pb2 import ClockReading, PublishToGroupResponse
from freshet.window import FIRST_WINDOW, LEAST_WINDOW, SEQUENCES, Pace, Turn


def test_later_batches_pass_a_stuck_node(cluster, hold_requests, eventually):
    released = threading.Event()
    hold_requests(lambda _, request: request.group == 0 and request.HasField("rows") and not released.wait())
    ids = np.arange(100)
    with Publisher(cluster.origin_addresses, "trainer", tls=cluster.credentials("trainer")) as publisher:
        try:
            receipts = [publisher.submit("users", ids, np.full((100, 8), step, np.float32)) for step in range(100)]
            eventually(lambda: bool(receipts[-1].acknowledged().any()))
            early = receipts[-1].acknowledged()
            assert not early.all()
        finally:
            released.set()
        versions = np.array([receipt.wait() for receipt in receipts])
    assert (versions[1:] > versions[:-1]).all()
    assert np.array_equal(early[early > 0], versions[-1][early > 0])


def test_one_stall_fails_no_batch_that_has_time_left(cluster, monkeypatch):
    """The parts that were in flight have all taken 7 s, which is as long as the others have left."""
    ids, weights = np.arange(1), np.ones((1, 8), np.float32)
    with Publisher(cluster.origin_addresses, "trainer", tls=cluster.credentials("trainer"), timeout=14) as publisher:
        publisher.publish("users", ids, weights)
        stall_ends, take_answer = time.monotonic() + 7, Lane.take_answer

        def take_after_the_stall(*arguments):
            time.sleep(max(stall_ends - time.monotonic(), 0))
            take_answer(*arguments)

        monkeypatch.setattr(Lane, "take_answer", take_after_the_stall)
        for receipt in [publisher.submit("users", ids, weights) for _ in range(50)]:
            receipt.wait()


def new_part(deadline=math.inf, turn=None, size=0):
    return Part(new_stamp("trainer", 1), PackedRows.of("users", values=bytes(size)), deadline, turn=turn)


def test_the_lanes_share_a_bound_on_what_waits():
    lanes = []
    lanes += [Lane(group, lambda: None, lambda: sum(lane.overflow() for lane in lanes)) for group in range(2)]

    def fill(lane):
        while len(lane._parts) < 100:
            part = new_part(size=1 << 20)
            if not lane._make_room(part, True):
                break
            lane.push(part, may_overflow=True)
        return len(lane._parts)

    assert [fill(lane) for lane in lanes] == [63, 16]


@pytest.mark.parametrize(
    ("pace", "expected"),
    [
        (Pace(), FIRST_WINDOW),
        (Pace(100), SEQUENCES),
        (Pace.shown_by(32, 8, math.inf), 8),
        (Pace.shown_by(1, 60, 90), LEAST_WINDOW),
    ],
)
def test_a_lane_sends_what_its_group_acknowledges_in_two_seconds(pace, expected):
    lane, call = Lane(0, lambda: None), Mock(number=1)
    for _ in range(100):
        lane.push(new_part(), may_overflow=True)
    lane.begin_call(call)
    lane._pace = pace
    assert len(list(iter(lambda: lane.next_request(call), None))) == expected


@pytest.mark.parametrize(("message", "expected"), [("overtaken: by another", SEQUENCES), ("expired", LEAST_WINDOW)])
def test_only_an_expiry_shrinks_the_window_and_not_another_writer(message, expected):
    lane, call = Lane(0, lambda: None), Mock(number=1)
    for _ in range(SEQUENCES):
        lane.push(new_part())
    lane.begin_call(call)
    lane._pace, lane._reading = Pace(SEQUENCES), ClockReading(clock=7, milliseconds=1)
    assert lane.next_request(call)
    trailer = [Mock(key="freshet-clock", value="7 2")]
    lane.end_call(
        call, Mock(code=lambda: grpc.StatusCode.ABORTED, details=lambda: message, trailing_metadata=lambda: trailer)
    )
    lane.begin_call(call)
    assert len(list(iter(lambda: lane.next_request(call), None))) == expected


@pytest.mark.parametrize("hours_to_answer", [(1.5, 0.5), (0.5, 1.5)])
def test_the_first_lane_decides_for_all_whether_a_batch_is_too_late(hours_to_answer):
    """Two batches have 1 and 2 hours left of 10."""
    deadlines = [time.monotonic() + 3600, time.monotonic() + 7200]
    turns = [Turn(time.monotonic() + 36000) for _ in deadlines]
    for hours in hours_to_answer:
        lane, call = Lane(0, lambda: None), Mock(number=1)
        parts = [new_part(*each) for each in zip(deadlines, turns, strict=True)]
        for part in parts:
            lane.push(part)
        lane.begin_call(call)
        lane._pace = Pace(round_trip=3600 * hours)
        assert lane.next_request(call)
        assert [part.was_sent for part in parts] == [hours_to_answer[0] < 1, hours_to_answer[0] > 1]


def test_a_group_with_no_room_is_sent_one_part_at_a_time():
    lane, call = Lane(0, lambda: None), Mock(number=1)
    lane.begin_call(call)
    for _ in range(3):
        lane.push(Part(new_stamp("trainer", 1), PackedRows.of("users"), math.inf))
        assert lane.next_request(call)
    lane.end_call(call, CallError(grpc.StatusCode.RESOURCE_EXHAUSTED, "no room"))
    lane.begin_call(call)
    assert lane.next_request(call)
    assert not lane.next_request(call)


def test_a_part_behind_others_that_were_nearly_through_does_not_widen_the_window(monkeypatch):
    """Three parts take 3 s. A fourth is sent just before their answers come, and takes 1 s."""
    clock = Mock(monotonic=Mock(return_value=100.0))
    monkeypatch.setattr("freshet.lane.time", clock)
    lane, call = Lane(0, lambda: None), Mock(number=1)
    lane.begin_call(call)
    for sent_at in (100.0, 100.0, 100.0, 103.0):
        clock.monotonic.return_value = sent_at
        lane.push(new_part())
        assert lane.next_request(call)
    for sequence, answered_at in enumerate((103.0, 103.0, 103.0, 104.0), 1):
        clock.monotonic.return_value = answered_at
        assert lane._acknowledge(PublishToGroupResponse(sequence=sequence))
    assert lane._pace.window == 2


def test_a_blocked_push_goes_on_once_another_lane_has_freed_the_room():
    lanes = []
    lanes += [Lane(group, lambda: None, lambda: sum(lane.overflow() for lane in lanes)) for group in range(2)]
    for lane, count in zip(lanes, (63, 16), strict=True):
        for _ in range(count):
            lane.push(new_part(size=1 << 20), may_overflow=True)
    pusher = threading.Thread(target=lambda: lanes[1].push(new_part(size=1 << 20), may_overflow=True), daemon=True)
    pusher.start()
    pusher.join(0.3)
    assert pusher.is_alive()
    lanes[0].close()
    pusher.join(20)
    assert len(lanes[1]._parts) == 17
