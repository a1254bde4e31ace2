"""A fence ends a stream, and so leaves the requests behind the refused one unanswered."""

import contextlib
import math
import threading
import time
from types import SimpleNamespace

import grpc

from freshet.errors import FencedError
from freshet.lane import Lane, Part
from freshet.v1.publish_pb2 import PublishToGroupRequest, Rows


class FenceError(grpc.RpcError):
    def code(self):
        return grpc.StatusCode.FAILED_PRECONDITION

    def details(self):
        return "the writer has been replaced"

    def trailing_metadata(self):
        return ()


def test_closing_a_fenced_lane_waits_for_no_request_to_expire():
    closed = threading.Event()

    def publish_to_group(requests):
        for _ in range(3):
            next(requests)
        raise FenceError

    nodes = [SimpleNamespace(publish_to_group=publish_to_group)]

    def wait_for(_group):
        if nodes:
            return nodes.pop()
        closed.wait()
        return None

    lane = Lane(0, SimpleNamespace(wait_for=wait_for, is_detoured=lambda _: False))
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(lane.close)
        cleanup.callback(closed.set)
        parts = [Part(PublishToGroupRequest(rows=Rows(table="users")), 0, math.inf) for _ in range(3)]
        for part in parts:
            lane.push(part)
        assert isinstance(parts[0].answer.exception(30), FencedError)

        began = time.monotonic()
        lane.stop_sending()
        lane.settle_all()
        assert time.monotonic() - began < 5
