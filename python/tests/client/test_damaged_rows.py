"""A bit flips in the publisher's own copy of some rows."""

import math
from unittest.mock import Mock

import grpc
import numpy as np
import pytest

from freshet import Format, FreshetError
from freshet.batch import Batch, new_stamp
from freshet.lane import Lane, Part
from freshet.node_stream import CallError
from freshet.table import Table

USERS = Table("users", Format.FP32, 1)


@pytest.mark.parametrize("own_copy_damaged", [False, True])
def test_rows_that_arrive_damaged_go_again_unless_our_copy_is_damaged(own_copy_damaged):
    [(_, _, rows)] = Batch(USERS, np.array([7], np.uint64), np.array([[1, 2, 3, 4]], np.uint8)).pack(1, 1)
    lane, part = Lane(0, lambda: None), Part(new_stamp("trainer", 1), rows, math.inf)
    if own_copy_damaged:
        rows.pieces[-1][3] ^= 1
    first, second = Mock(number=1), Mock(number=2)
    lane.push(part)
    lane.begin_call(first)
    assert lane.next_request(first)
    lane.end_call(first, CallError(grpc.StatusCode.DATA_LOSS, "damaged"))
    lane.begin_call(second)
    if own_copy_damaged:
        assert "damaged" in str(part.answer.exception(0))
        assert lane.next_request(second) is None
    else:
        assert b"".join(lane.next_request(second)).endswith(bytes([1, 2, 3, 4]))


def test_a_bit_that_flips_while_a_part_is_copied_from_its_batch_is_noticed():
    class FlipsWhenCopied(np.ndarray):
        def take(self, *arguments, **options):
            copy = np.asarray(self).take(*arguments, **options)
            copy[0, 0] ^= 1
            return copy

    values = np.array([[1, 2, 3, 4]], np.uint8).view(FlipsWhenCopied)
    with pytest.raises(FreshetError, match="has changed since it was rounded"):
        next(Batch(USERS, np.array([7], np.uint64), values).pack(1, 1))
