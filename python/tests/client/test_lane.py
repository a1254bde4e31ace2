import contextlib
import itertools
import math

from freshet.credentials import Credentials
from freshet.lane import Lane, Part
from freshet.leaders import Leaders
from freshet.v1.publish_pb2 import PublishToGroupRequest, Rows


def test_each_request_names_the_one_before_it_on_the_stream():
    """It matters only if a leader loses a request and takes the next, which killing nodes seldom brings about."""
    leaders = Leaders(["127.0.0.1:1"], Credentials(None))
    with contextlib.closing(Lane(0, leaders)) as lane, contextlib.closing(leaders):
        parts = [Part(PublishToGroupRequest(rows=Rows(table="users")), 0, math.inf) for _ in range(4)]
        for part in parts:
            lane.push(part)
        parts[1].deadline = 0
        requests = list(itertools.islice(lane._requests(0), 3))
    assert [(request.after, request.stamp.sequence) for request in requests] == [(0, 1), (1, 3), (3, 4)]
    assert isinstance(parts[1].answer.exception(), TimeoutError)


def test_the_origin_says_which_request_it_answers(cluster, publisher):
    receipt = publisher.submit("users", [1], [[0.0] * 8])
    receipt.wait()
    assert [answer.result().sequence for answer, _ in receipt._parts] == [1]
