"""A lane, against a stand-in for the origin that checks the rows' checksum."""

import contextlib
import itertools
import math
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import grpc
import numpy as np
import pytest
import xxhash

from freshet.batch import Batch, intact
from freshet.credentials import Credentials
from freshet.lane import Lane, Part
from freshet.leaders import Leaders
from freshet.v1.publish_pb2 import (
    CallAnswer,
    PublishToGroupRequest,
    PublishToGroupResponse,
    PublishToNodeResponse,
    WatchLeadersResponse,
)


@contextlib.contextmanager
def lane_to_origin():
    """A bit flips in the first request that the origin gets."""
    count = itertools.count()

    def watch(_, context):
        while context.is_active():
            yield WatchLeadersResponse(terms={0: 1}).SerializeToString()
            time.sleep(0.1)

    def publish(requests, context):
        for request in map(PublishToGroupRequest.FromString, requests):
            if next(count) == 0:
                request.rows.ids[0] ^= 1
            if not intact(request.rows):
                context.abort(grpc.StatusCode.DATA_LOSS, "damaged")
            version, sequence = request.rows.ids[0], request.stamp.sequence
            checksum = xxhash.xxh3_64_intdigest(struct.pack("<2Q", version, sequence))
            answer = PublishToGroupResponse(version=version, sequence=sequence, checksum=checksum + request.call)
            yield PublishToNodeResponse(answers=[CallAnswer(call=request.call, published=answer)]).SerializeToString()

    methods = {
        "WatchLeaders": grpc.unary_stream_rpc_method_handler(watch),
        "PublishToNode": grpc.stream_stream_rpc_method_handler(publish),
    }
    handler = grpc.method_handlers_generic_handler("freshet.v1.PublishService", methods)
    server = grpc.server(ThreadPoolExecutor(8), [handler])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    leaders = Leaders([f"127.0.0.1:{port}"], Credentials(None))
    with contextlib.closing(Lane(0, leaders)) as lane, contextlib.closing(leaders):
        yield lane
    server.stop(0).wait()


@pytest.mark.parametrize("own_copy_damaged", [False, True])
def test_rows_that_arrive_damaged_go_again_unless_our_copy_is_damaged(own_copy_damaged):
    request = PublishToGroupRequest()
    batch = Batch(SimpleNamespace(name="users"), np.array([7], np.uint64), np.array([[1, 2, 3, 4]], np.uint8))
    part = Part(request, batch.fill(request.rows, np.array([0])), math.inf)
    if own_copy_damaged:
        request.rows.values = bytes([1, 2, 3, 5])
    with lane_to_origin() as lane:
        lane.push(part)
        if own_copy_damaged:
            assert "damaged" in str(part.answer.exception(30))
        else:
            assert part.answer.result(30).version == 7


def test_a_bit_that_flips_while_a_part_is_copied_from_its_batch_fails_the_checksum():
    class FlipsOnce(np.ndarray):
        flipped = False

        def take(self, *arguments, **options):
            copy = np.asarray(self).take(*arguments, **options)
            if not self.flipped:
                self.flipped = True
                copy[0, 0] ^= 1
            return copy

    values = np.array([[1, 2, 3, 4]], np.uint8).view(FlipsOnce)
    request = PublishToGroupRequest()
    Batch(SimpleNamespace(name="users"), np.array([7], np.uint64), values).fill(request.rows, np.array([0]))
    assert not intact(request.rows)
