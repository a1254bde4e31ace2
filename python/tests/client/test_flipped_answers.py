"""A bit flips in an answer where TLS does not cover it. The checksums are those of real nodes."""

import numpy as np
import pytest

from freshet import node
from freshet.v1.lookup_pb2 import LookupManyResponse
from freshet.v1.publish_pb2 import ReadResponse


def flip_value(answer):
    answer.values = bytes([answer.values[0] ^ 1]) + answer.values[1:]


def flip_version(answer):
    answer.versions = bytes([answer.versions[0] ^ 1]) + answer.versions[1:]


def flip_found(answer):
    answer.found = bytes([answer.found[0] ^ 1]) + answer.found[1:]


def lose_checksum(answer):
    answer.checksum = 0
    (flip_value if isinstance(answer, LookupManyResponse) else flip_read_value)(answer)


def flip_read_value(answer):
    answer.values[0] = bytes([answer.values[0][0] ^ 1]) + answer.values[0][1:]


def damage_next(monkeypatch, kind, flip):
    """Returns a list that is empty once an answer has been damaged."""
    method, left = node._method, [flip]

    def damaging(name, answer):
        path, serialize, parse = method(name, answer)

        def parse_and_flip(data):
            message = parse(data)
            if isinstance(message, kind) and left:
                left.pop()(message)
            return message

        return path, serialize, parse_and_flip

    monkeypatch.setattr(node, "_method", damaging)
    return left


@pytest.mark.parametrize("flip", [flip_value, flip_version, flip_found, lose_checksum])
@pytest.mark.parametrize("table", ["users", "tower"])
def test_a_lookup_asks_again_for_an_answer_that_is_damaged(publisher, reader, eventually, monkeypatch, table, flip):
    monkeypatch.setattr("freshet.direct._MOST_CONNECTIONS", 0)  # test_direct.py flips those
    weights = np.arange(8, dtype=np.float32).reshape(1, 8)
    [version] = publisher.publish(table, [7], weights)
    eventually(lambda: all(reader.lookup(table, [7]).versions[0] == version for _ in range(30)))  # on both its hosts
    left = damage_next(monkeypatch, LookupManyResponse, flip)
    rows = reader.lookup(table, [7])
    assert not left
    assert rows.versions[0] == version
    assert rows.found[0]
    assert np.array_equal(rows.weights(), weights)


@pytest.mark.parametrize("flip", [flip_read_value, lose_checksum])
def test_a_read_asks_again_for_an_answer_that_is_damaged(publisher, monkeypatch, flip):
    weights = np.arange(8, dtype=np.float32)
    publisher.publish("items", [7], weights.reshape(1, 8))
    left = damage_next(monkeypatch, ReadResponse, flip)
    assert np.array_equal(publisher._read(publisher.table("items"), 7, lambda: True), weights)
    assert not left
