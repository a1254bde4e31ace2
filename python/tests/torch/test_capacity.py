"""What a Publisher and a mirror do when the origin has reached its capacity."""

import json
import pickle

import numpy as np
import pytest
import torch
from torch import nn, optim

import freshet.torch
from freshet import CapacityError, Publisher, Reader, UnansweredError, mirror
from freshet.local import Cluster

TABLES = [{"name": name, "format": "fp32", "dimension": 4} for name in ("users", "filler")]


def set_capacity(cluster, capacity):
    config = json.loads(cluster.config.read_text())
    config["origin"]["capacity"] = capacity
    cluster.config.write_text(json.dumps(config))


def fill(cluster, publisher, eventually):
    """Returns once every group refuses new ids."""
    publisher.publish("filler", range(1000), np.ones((1000, 4), np.float32))
    set_capacity(cluster, "4kB")

    def refuses_all():
        publisher.delete("filler", range(5000, 5100))
        try:
            publisher.publish("filler", range(5000, 5100), np.ones((100, 4), np.float32))
        except CapacityError as refusal:
            return len(refusal.ids) == 100
        return False

    eventually(refuses_all)


def test_a_publisher_is_told_the_refused_ids_and_can_go_on(eventually):
    with Cluster(TABLES) as cluster, Publisher(cluster.origin_addresses, "trainer") as publisher:
        fill(cluster, publisher, eventually)
        for bulk in False, True:
            with pytest.raises(CapacityError, match="refused 2 new ids, such as 2000") as raised:
                publisher.publish("filler", [7, 2000, 8, 2001], np.zeros((4, 4), np.float32), bulk=bulk)
            error = pickle.loads(pickle.dumps(raised.value))
            assert (error.table, error.ids.tolist()) == ("filler", [2000, 2001])
            assert (error.versions != 0).tolist() == [True, False, True, False]
        assert publisher.publish("filler", [7], np.ones((1, 4), np.float32)).all()


def test_a_mirror_trains_its_old_rows_and_publishes_the_refused_ones_once_there_is_room(eventually, monkeypatch):
    monkeypatch.setattr(mirror, "_SWEEP_PERIOD", 1.0)
    users = nn.Embedding(200, 4, sparse=True)
    optimizer = optim.SGD(users.parameters(), lr=0.1)

    def step():
        optimizer.zero_grad()
        users(torch.arange(100)).sum().backward()
        optimizer.step()

    with (
        Cluster(TABLES) as cluster,
        Publisher(cluster.origin_addresses, "trainer") as publisher,
        Reader(cluster.relay_addresses) as reader,
    ):

        def serves(ids):
            try:
                return np.array_equal(reader.lookup("users", ids).weights(), users.weight.detach().numpy()[ids])
            except UnansweredError:
                return False

        def trains_and_serves(ids):
            step()
            return serves(ids)

        publisher.publish("users", range(100), users.weight.detach().numpy()[:100])
        fill(cluster, publisher, eventually)
        with freshet.torch.attach(publisher, optimizer, {"users": users}) as attached:
            for _ in range(2):
                step()
                with pytest.raises(CapacityError) as raised:
                    attached.flush()
                assert raised.value.ids.tolist() == list(range(100, 200))
            assert not publisher._origin(lambda: True).list_receipts(["users"])["users"].options

            # No step touches the refused rows, and there is no flush.
            set_capacity(cluster, "off")
            eventually(lambda: trains_and_serves(range(100, 200)))
        eventually(lambda: serves(range(200)))
