import math
from unittest.mock import Mock

from freshet.batch import new_stamp
from freshet.lane import Lane, Part
from freshet.packed_rows import PackedRows
from freshet.v1.publish_pb2 import PublishToGroupRequest


def test_each_request_names_the_one_before_it_on_the_stream():
    """It matters only if a leader loses a request and takes the next, which killing nodes seldom brings about."""
    lane, call = Lane(0, lambda: None), Mock(number=1)
    parts = [Part(new_stamp("trainer", 1), PackedRows.of("users"), math.inf) for _ in range(4)]
    for part in parts:
        lane.push(part)
    parts[1].deadline = 0
    lane.begin_call(call)
    requests = [PublishToGroupRequest.FromString(b"".join(lane.next_request(call))) for _ in range(3)]
    assert [(request.after, request.stamp.sequence) for request in requests] == [(0, 1), (1, 3), (3, 4)]
    assert isinstance(parts[1].answer.exception(), TimeoutError)


def test_the_origin_says_which_request_it_answers(cluster, publisher):
    receipt = publisher.submit("users", [1], [[0.0] * 8])
    receipt.wait()
    assert [part.answer.result().sequence for _, part, _ in receipt._parts] == [1]
