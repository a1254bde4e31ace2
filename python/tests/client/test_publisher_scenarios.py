"""The routing and retries that every publisher must have. The Go client runs the same file."""

import contextlib
import json
import math
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest
import xxhash

import freshet.lane
import freshet.leaders
from freshet import FencedError
from freshet.backoff import Backoff
from freshet.batch import new_stamp
from freshet.credentials import Credentials
from freshet.lane import Part
from freshet.leaders import Leaders
from freshet.packed_rows import PackedRows
from freshet.router import Router
from freshet.silence import SilenceLimit
from freshet.v1.publish_pb2 import (
    CallAnswer,
    CallRefusal,
    ClockReading,
    PublishToGroupRequest,
    PublishToGroupResponse,
    PublishToNodeResponse,
    WatchLeadersResponse,
)

FILE = json.loads((Path(__file__).parents[3] / "api/testdata/publisher_scenarios.json").read_text("utf-8"))


class ScriptedOrigin:
    def __init__(self, number, nodes, term=0, reaches=0, named=False, faults=None):
        self.number, self.nodes, self.term, self.reaches, self.named = number, nodes, term, reaches, named
        self.faults = {int(sequence): list(listed) for sequence, listed in (faults or {}).items()}
        self.resigned, self.clock, self.published = False, 0, [0]
        methods = {
            "WatchLeaders": grpc.unary_stream_rpc_method_handler(self.watch),
            "PublishToNode": grpc.stream_stream_rpc_method_handler(self.publish_to_node),
            "PublishToGroup": grpc.stream_stream_rpc_method_handler(self.publish_to_group),
        }
        handler = grpc.method_handlers_generic_handler("freshet.v1.PublishService", methods)
        self.server = grpc.server(ThreadPoolExecutor(8), [handler])
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def watch(self, _, context):
        while context.is_active():
            terms, reached = ({0: term} if term else {} for term in (self.term, self.reaches))
            origins = [node.address for node in self.nodes]
            yield WatchLeadersResponse(terms=terms, reached=reached, origins=origins).SerializeToString()
            time.sleep(0.02)

    def publish_to_node(self, messages, context):
        for message in map(PublishToGroupRequest.FromString, messages):
            for request in message, *message.more:
                if answer := self.answer(request, context, passed_on=False):
                    yield PublishToNodeResponse(answers=[answer]).SerializeToString()

    def publish_to_group(self, requests, context):
        for request in map(PublishToGroupRequest.FromString, requests):
            request.call = 0
            answer = self.answer(request, context, passed_on=request.pass_on and self.reaches)
            if not answer or not answer.HasField("published"):
                context.abort(grpc.StatusCode.UNAVAILABLE, "it was not passed on")
            yield answer.published.SerializeToString()

    def answer(self, request, context, passed_on):
        sequence = request.stamp.sequence

        def refusal(code, now=None):
            why = CallRefusal(code=grpc.StatusCode[code].value[0], message="refused", sequence=sequence, now=now)
            return CallAnswer(call=request.call, refusal=why)

        if self.resigned:
            return None
        if not self.term and not passed_on:
            return refusal("UNAVAILABLE")
        if request.expires.clock != self.clock:
            return refusal("ABORTED", ClockReading(clock=self.clock))
        if request.after > max(self.published):
            return refusal("ABORTED")
        if sequence < max(self.published) and sequence not in self.published:
            return refusal("OUT_OF_RANGE")

        fault = self.faults[sequence].pop(0) if self.faults.get(sequence) else ""
        if fault.isupper():
            return refusal(fault)
        if fault == "break":
            context.abort(grpc.StatusCode.INTERNAL, "stream terminated by RST_STREAM")
        if fault == "expired":
            self.clock = 7
            return refusal("ABORTED", ClockReading(clock=self.clock))
        if fault == "resign":
            self.resigned = True
            self.nodes[self.number].term = self.term + 1
            return None

        self.published.append(sequence)
        version = 100 * self.number + sequence
        checksum = xxhash.xxh3_64_intdigest(struct.pack("<2Q", version, sequence)) + self.clock
        answer = PublishToGroupResponse(version=version, sequence=sequence, now=ClockReading(clock=self.clock))
        answer.checksum = request.call if fault == "unsummed" else checksum + request.call
        if fault in ("flip", "unsummed"):
            answer.version ^= 1 << 20
        return None if fault == "lose" else CallAnswer(call=request.call, published=answer)


def outcome(part):
    error = part.answer.exception(60)
    if error is None:
        return part.answer.result().version
    if isinstance(error, FencedError):
        return "fenced"
    return "refused" if "the origin refused: refused" in str(error) else error


@pytest.mark.parametrize("scenario", FILE["scenarios"], ids=lambda scenario: scenario["name"])
def test_scenario(scenario, monkeypatch):
    monkeypatch.setattr(freshet.lane, "_STALL_TIMEOUT", 2)
    monkeypatch.setattr(freshet.leaders, "_DETOUR_AFTER", 0.5)
    nodes = []
    with contextlib.ExitStack() as cleanup:
        for number, script in enumerate(scenario["nodes"], 1):
            nodes.append(ScriptedOrigin(number, nodes, **script))
            cleanup.callback(nodes[-1].server.stop, 0)
        leaders = Leaders([node.address for node in nodes if not node.named], Credentials(None))
        router = Router(leaders, 1)
        cleanup.callback(router.close)
        cleanup.callback(leaders.close)
        parts = [Part(new_stamp("trainer", 1), PackedRows.of("users"), math.inf) for _ in range(3)]
        for part in parts:
            router.lanes[0].push(part)
        assert [outcome(part) for part in parts] == scenario["outcomes"]


@pytest.mark.parametrize("failure", FILE["pauses"])
def test_pauses_grow_with_jitter_and_start_again_after_a_calm(failure):
    backoff, now, last_pauses = Backoff(), 0, set()
    for _ in range(20):
        for least, most in FILE["pauses"][failure]:
            if failure == "redial":
                pause = backoff.redial_pause(now)
            else:
                pause = backoff.pause(now, overloaded=failure == "overloaded")
            assert least <= 1000 * pause <= most
            now += pause
        last_pauses.add(pause)
        now += 5
    assert len(last_pauses) >= 10


def test_a_slow_node_is_allowed_a_longer_silence():
    limit = SilenceLimit()
    for gap, allowed in FILE["silences"]:
        limit.note_answer(gap / 1000)
        assert limit.seconds == pytest.approx(allowed / 1000)
