"""A trainer that does not say which release it trains."""

import subprocess

import numpy as np
import pytest
import torch
from torch import nn

import freshet.torch
from freshet import FreshetError, Publisher, Reader
from freshet.local import Cluster


def attach(publisher):
    items = nn.Embedding(5, 4)
    return items, freshet.torch.attach(
        publisher, torch.optim.SGD(items.parameters(), lr=0.1), {"items": items}, other_run="replace"
    )


def test_after_a_switch_a_new_trainer_must_name_its_release(eventually):
    with Cluster([{"name": "items", "format": "fp32", "dimension": 4}]) as cluster:

        def run(*arguments):
            subprocess.run(["freshet", "release", *arguments, "--config", cluster.config], check=True)

        with Reader(cluster.relay_addresses) as reader, Publisher(cluster.origin_addresses, "old") as old:
            items, mirror = attach(old)
            with mirror:
                mirror.flush()
                run("create", "v2")
                run("complete", "v2", "--force")
                run("promote", "v2", "--when-ready")
                eventually(lambda: reader.live().release == "v2")
                with torch.no_grad():
                    items.weight.fill_(1)

            with Publisher(cluster.origin_addresses, "new") as new:
                before = new._origin(lambda: True).list_receipts(["items"])
                with pytest.raises(FreshetError, match="given no release"), attach(new)[1] as mirror:
                    mirror.flush()
                assert new._origin(lambda: True).list_receipts(["items"]) == before  # An open table blocks a promotion.
                with pytest.raises(FreshetError, match="given no release"):
                    new.delete("items", [0])
                new.delete("items@base", [4])
            eventually(lambda: reader.lookup("items", range(5)).found.tolist() == [True] * 4 + [False])
            eventually(lambda: (reader.lookup("items", range(4)).weights() == 1).all())

        with (
            Publisher(cluster.origin_addresses, "other", model="v2") as other,
            pytest.raises(ValueError, match="no model 'v2'"),
        ):
            other.publish("items", [0], np.ones((1, 4)))
