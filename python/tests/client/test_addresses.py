"""Lists of addresses, name servers that fail, and firewalls that forget."""

import json
import socket
import threading
from pathlib import Path

import pytest

from freshet import Publisher
from freshet.addresses import Names, list_addresses
from freshet.credentials import Credentials
from freshet.direct import Pool
from freshet.node import ClusterPin, Node, describe

LISTS = json.loads((Path(__file__).parents[3] / "api/testdata/address_lists.json").read_text())


@pytest.mark.parametrize("case", LISTS, ids=lambda case: repr(case["typed"]))
def test_lists_are_read_as_people_type_them(case):
    if "refusal" in case:
        with pytest.raises(ValueError, match=case["refusal"]):
            list_addresses(case["typed"])
    else:
        assert list_addresses(case["typed"]) == list_addresses(",".join(case["typed"])) == case["addresses"]


class Resolver:
    """Stands in for getaddrinfo."""

    def __init__(self, monkeypatch, *ips):
        self.ips, self.failure, self.answering = ips, None, threading.Event()
        self.answering.set()
        monkeypatch.setattr(socket, "getaddrinfo", self)

    def __call__(self, *_, **__):
        self.answering.wait(60)
        if self.failure:
            raise socket.gaierror(self.failure, "failed")
        return [(0, 0, 0, "", (ip, 0)) for ip in self.ips]


def test_only_a_name_servers_word_replaces_an_answer(monkeypatch, eventually):
    resolver, names = Resolver(monkeypatch, "10.0.0.1"), Names()
    eventually(lambda: names.look_up("origin:1") == "ipv4:10.0.0.1:1")
    resolver.answering.clear()
    assert names.look_up("origin:1") == "ipv4:10.0.0.1:1"
    resolver.failure = socket.EAI_AGAIN
    resolver.answering.set()
    names._lookups["origin:1"].join()
    assert names.look_up("origin:1") == "ipv4:10.0.0.1:1"
    resolver.ips, resolver.failure = ["10.0.0.2"], None
    eventually(lambda: names.look_up("origin:1") == "ipv4:10.0.0.2:1")
    resolver.failure = socket.EAI_NONAME
    eventually(lambda: names.look_up("origin:1") is None)


def test_a_node_is_reached_by_the_last_answer_of_either_family(cluster, monkeypatch, eventually):
    address = "localhost:" + cluster.origin_addresses[0].rpartition(":")[2]
    names = Names()
    with monkeypatch.context() as patch:
        Resolver(patch, "::1", "127.0.0.1")
        eventually(lambda: names.look_up(address))
    node = Node("localhost:1", "origin", None, target=names.last(address))
    assert describe([node], timeout=60, linger=0)
    node.close()


def test_a_publisher_keeps_the_answers_for_its_origin_nodes(cluster, eventually):
    address = "localhost:" + cluster.origin_addresses[0].rpartition(":")[2]
    with Publisher(f" {address},\n", "trainer") as publisher:
        eventually(lambda: publisher._names.last(address))


def test_a_direct_connection_is_probed_while_it_is_idle():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        pool = Pool(f"127.0.0.1:{listener.getsockname()[1]}", Credentials(None), ClusterPin())
        with pool._connect() as connection:
            idle = getattr(socket, "TCP_KEEPIDLE", None) or socket.TCP_KEEPALIVE
            assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
            assert connection.getsockopt(socket.IPPROTO_TCP, idle) <= 30
