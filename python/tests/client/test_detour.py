import time

import numpy as np

from freshet import Publisher
from freshet.node import Node


def test_a_trainer_publishes_through_a_node_that_reaches_the_leader(cluster, monkeypatch):
    """It reaches one origin node only, so no node can find itself sick by the count of publishers."""
    reachable = cluster.origin_addresses[0]

    def behind_a_firewall(address, *rest):
        node = Node(address if address == reachable else "127.0.0.1:1", *rest)
        node.address = address
        return node

    monkeypatch.setattr("freshet.leaders.Node", behind_a_firewall)
    with Publisher(reachable, "trainer", timeout=60) as publisher:
        for _ in range(3):
            assert publisher.publish("users", np.arange(500), np.ones((500, 8))).all()
            time.sleep(1)
