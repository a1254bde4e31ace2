"""A thousand trainers may start together, so each begins few handshakes at a time."""

import contextlib
import socket

import freshet.publisher
import freshet.silence
from freshet import Publisher
from freshet.credentials import Credentials
from freshet.dial_window import DialWindow
from freshet.leaders import Leaders
from freshet.node import Node


def test_a_new_publisher_asks_one_node_for_the_tables(cluster, monkeypatch):
    asked, describe = [], Node.describe
    monkeypatch.setattr(freshet.publisher, "_NEXT_NODE_AFTER", 60)
    monkeypatch.setattr(Node, "describe", lambda node, timeout: asked.append(node) or describe(node, timeout))
    Publisher(cluster.origin_addresses, "trainer").close()
    assert len(asked) == 1


def test_nodes_that_do_not_answer_are_dialled_a_few_at_a_time(monkeypatch, eventually):
    monkeypatch.setattr(freshet.silence, "_HANDSHAKE_TIMEOUT", 60)
    monkeypatch.setattr("freshet.leaders.SILENCE", 60)
    with contextlib.ExitStack() as cleanup:
        listeners = [cleanup.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(12)]
        leaders = Leaders([f"127.0.0.1:{each.getsockname()[1]}" for each in listeners], Credentials(None))
        cleanup.callback(leaders.close)
        eventually(lambda: len(leaders._watches) >= 4)
        assert len(leaders._watches) == 4


def test_a_node_that_never_answers_takes_no_place_in_the_window():
    window = DialWindow()
    for ended, begun in (2, 7), (0, 7), (6, 11):
        window.end(ended)
        assert sum(map(window.may_begin, range(24))) == begun
