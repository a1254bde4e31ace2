"""A publisher, against stand-ins for origin nodes of which the quickest has not heard of a new table."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from freshet import Publisher
from freshet.v1 import directory_pb2


@contextlib.contextmanager
def origin_node(knows):
    def describe(*_):
        description = directory_pb2.DescribeResponse(role=directory_pb2.ROLE_ORIGIN, partitions=1, groups=1)
        if knows.is_set():
            time.sleep(0.2)
            description.tables.add(name="added", format="FORMAT_FP32", dimension=4)
        return description.SerializeToString()

    methods = {"Describe": grpc.unary_unary_rpc_method_handler(describe)}
    handler = grpc.method_handlers_generic_handler("freshet.v1.DirectoryService", methods)
    server = grpc.server(ThreadPoolExecutor(4), [handler])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    yield f"127.0.0.1:{port}"
    server.stop(0).wait()


def test_a_table_is_not_unknown_because_the_quickest_origin_node_is_cut_off(monkeypatch):
    monkeypatch.setattr(Publisher, "_open", lambda *_: None)
    knows = threading.Event()
    with (
        origin_node(threading.Event()) as cut_off,
        origin_node(knows) as other,
        Publisher([cut_off, other], "trainer") as publisher,
    ):
        knows.set()
        assert publisher.table("added").dimension == 4
        with pytest.raises(ValueError, match="misspelt"):
            publisher.table("misspelt")
