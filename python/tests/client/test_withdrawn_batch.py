"""Like any other error, a withdrawal is raised only once nothing of the batch can land."""

import math
import threading
import time
from unittest.mock import Mock

import numpy as np
import pytest

from freshet import FreshetError, Receipt
from freshet.batch import new_stamp
from freshet.lane import Lane, Part
from freshet.packed_rows import PackedRows


def test_the_wait_for_a_withdrawn_batch_outlasts_the_copies_that_were_sent():
    lane, call, withdrawn = Lane(0, lambda: None), Mock(number=1), threading.Event()
    part = Part(new_stamp("trainer", 1), PackedRows.of("users"), math.inf, withdrawn)
    receipt = Receipt(Mock(ids=[]), math.inf)
    lane.begin_call(call)
    receipt._push(lane, part, np.arange(0))
    assert lane.next_request(call)
    part.expired_at = time.monotonic() + 0.5
    withdrawn.set()
    lane.end_call(call)
    with pytest.raises(FreshetError, match="withdrawn"):
        receipt.wait()
    assert time.monotonic() >= part.expired_at
