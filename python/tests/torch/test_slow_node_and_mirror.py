"""A mirror's later rounds pass the rows that wait for a slow origin node."""

import threading

import numpy as np
import pytest
import torch
from torch import nn, optim

import freshet.torch
from freshet import Publisher


@pytest.mark.parametrize("times_out", [False, True])
def test_training_passes_a_stuck_node_and_no_row_goes_back(
    cluster, reader, hold_requests, eventually, caplog, times_out
):
    flowing, ids, sent = threading.Event(), np.arange(100), []
    flowing.set()

    def hold(_, request):
        if request.rows.table == "fp32" and len(request.rows.ids):
            rows = np.frombuffer(request.rows.values, np.float32).reshape(-1, 8)
            sent.extend(zip(request.rows.ids, rows[:, 0], [request.stamp.sequence] * len(rows), strict=True))
            if request.group == 0:
                flowing.wait()

    hold_requests(hold)
    items = nn.Embedding.from_pretrained(torch.zeros(100, 8), freeze=False, sparse=True)
    optimizer = optim.SGD(items.parameters(), lr=1)

    def served():
        return reader.lookup("fp32", ids).weights()[:, 0]

    with (
        Publisher(cluster.origin_addresses, "trainer", tls=cluster.credentials("trainer")) as publisher,
        freshet.torch.attach(publisher, optimizer, {"fp32": items}, every=0, other_run="replace") as mirror,
    ):
        mirror.flush()
        publisher.timeout = 5 if times_out else None
        flowing.clear()
        try:
            for step in range(1, 4):
                with mirror.step():
                    optimizer.zero_grad()
                    items(torch.arange(100)).sum().backward()
                    optimizer.step()
                eventually(lambda step=step: bool(served().min() == -step))
            assert served().max() == 0
            assert mirror.behind > 0.25
            if times_out:
                eventually(lambda: "published again" in caplog.text)
            publisher.timeout = None
        finally:
            flowing.set()
        eventually(lambda: mirror.behind == 0)
    eventually(lambda: bool((served() == -3).all()))
    for row in ids:
        values = [value for id, value, _ in sorted(sent, key=lambda each: each[2]) if id == row]
        assert values == sorted(values, reverse=True)
