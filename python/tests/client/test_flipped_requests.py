"""A bit flips in a batch or a stamp, before the origin has logged it."""

import dataclasses

import numpy as np
import pytest

from freshet import FreshetError, Publisher
from freshet.batch import Batch
from freshet.grid import Grid

ROW = np.ones((1, 8), np.float32)


@pytest.mark.parametrize("column", ["values", "ids"])
def test_a_batch_that_was_damaged_while_it_waited_is_not_published(publisher, column):
    batch = Batch.writing(publisher.table("items"), [100], ROW.copy(), None, Grid())
    getattr(batch, column).flat[0] ^= 1
    with pytest.raises(FreshetError, match="has changed since it was rounded"):
        publisher.submit_batch(dataclasses.replace(batch, bulk=True)).wait()


def test_a_flipped_epoch_does_not_let_a_fenced_trainer_publish(cluster, publisher):
    with Publisher(cluster.origin_addresses[0], "trainer", tls=cluster.credentials("trainer")) as successor:
        publisher._stamp.epoch = successor._stamp.epoch  # two epochs may differ in one bit
        with pytest.raises(FreshetError):
            publisher.publish("items", [200], ROW)
        assert successor._read(successor.table("items"), 200, lambda: True) is None
