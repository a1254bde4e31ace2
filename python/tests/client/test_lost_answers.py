"""A lane, against a stand-in for the origin that loses an answer on a connection that lives on."""

import contextlib
import itertools
import math
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
import xxhash

import freshet.lane
from freshet.credentials import Credentials
from freshet.lane import Lane, Part
from freshet.leaders import Leaders
from freshet.v1.publish_pb2 import (
    CallAnswer,
    CallRefusal,
    PublishToGroupRequest,
    PublishToGroupResponse,
    PublishToNodeResponse,
    Rows,
    WatchLeadersResponse,
)


@contextlib.contextmanager
def lane_to_origin(lost, refused=None, flip=0, unsummed=False):
    """The origin gives each request the version 100 + its sequence. It loses one answer of the first stream."""
    streams = itertools.count()

    def watch(_, context):
        while context.is_active():
            yield WatchLeadersResponse(terms={0: 1}).SerializeToString()
            time.sleep(0.1)

    def publish(requests, context):
        first_stream = next(streams) == 0
        for request in map(PublishToGroupRequest.FromString, requests):
            first = first_stream and request.call == 1
            sequence = request.stamp.sequence
            if sequence == refused:
                refusal = CallRefusal(
                    code=grpc.StatusCode.INVALID_ARGUMENT.value[0], message="refused", sequence=sequence
                )
                yield PublishToNodeResponse(
                    answers=[CallAnswer(call=request.call, refusal=refusal)]
                ).SerializeToString()
                continue
            answer = PublishToGroupResponse(version=100 + sequence, sequence=sequence)
            if not (first and unsummed):
                answer.checksum = xxhash.xxh3_64_intdigest(struct.pack("<2Q", answer.version, sequence)) + request.call
            if first:
                answer.version ^= flip
            if not (first and sequence == lost):
                yield PublishToNodeResponse(
                    answers=[CallAnswer(call=request.call, published=answer)]
                ).SerializeToString()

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


@pytest.mark.parametrize(("lost", "refused"), [(1, None), (1, 2), (3, None)])
def test_each_part_gets_its_own_answer(monkeypatch, lost, refused):
    monkeypatch.setattr(freshet.lane, "_STALL_TIMEOUT", 1, raising=False)
    parts = [Part(PublishToGroupRequest(rows=Rows(table="users")), 0, math.inf) for _ in range(3)]
    with lane_to_origin(lost, refused) as lane:
        for part in parts:
            lane.push(part)
        for part in parts:
            if part.sequence == refused:
                assert "refused" in str(part.answer.exception(30))
            else:
                assert part.answer.result(30).version == 100 + part.sequence


@pytest.mark.parametrize("unsummed", [False, True])
def test_a_version_that_flips_in_an_acknowledgement_is_noticed(unsummed):
    parts = [Part(PublishToGroupRequest(rows=Rows(table="users")), 0, math.inf) for _ in range(3)]
    with lane_to_origin(None, flip=1 << 20, unsummed=unsummed) as lane:
        for part in parts:
            lane.push(part)
        assert [part.answer.result(30).version for part in parts] == [101, 102, 103]
