"""An embedding may gain rows more often than its mirror goes round it."""

import torch
from torch import nn

from freshet.changes import size_of_copy
from freshet.formats import Format
from freshet.table import Table
from freshet.torch.sources import EmbeddingRows


def test_a_growing_table_is_read_to_its_end_and_is_behind_until_then():
    items = nn.Embedding(1000, 8)
    source, room = EmbeddingRows(Table("items", Format.FP32, 8), items), size_of_copy(100, 8)
    source.mark_all()
    first_mark, unread = source.marked_since(), set(range(1000))

    def copied(copies):
        return {row for copy in copies for row in copy.read()[0].tolist()}

    unread -= copied(source.copy_backlog(room))
    for _ in range(20):
        items.weight = nn.Parameter(torch.zeros(len(items.weight) + 20, 8))
        source.look()
        recent = copied(source.copy_recent(room))
        unread -= copied(source.copy_backlog(room))
        assert not unread or source.marked_since() == first_mark
    assert not unread
    assert source.marked_since() > first_mark
    assert recent == set(range(1380, 1400))  # New rows do not wait for their turn.
