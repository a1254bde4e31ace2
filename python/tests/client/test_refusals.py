"""A refusal keeps its code, and costs only the request that it is for."""

import contextlib

import grpc
import numpy as np
import pytest

from freshet import FreshetError, Publisher
from freshet.local import Cluster
from freshet.node import Node
from freshet.v1.lookup_pb2 import LookupManyRequest
from freshet.v1.publish_pb2 import PublishToGroupRequest, Rows, Stamp

SHAPE = {"format": "fp32", "dimension": 8}


def test_a_batch_for_another_model_fails_none_beside_it():
    models = [{"name": "ads", "tables": [{"name": "items", **SHAPE}]}]
    with (
        Cluster([{"name": "users", **SHAPE}], settings={"models": models}, tls=True) as cluster,
        Publisher(cluster.origin_addresses, "ads/0", tls=cluster.credentials("trainer@ads"), model="ads") as publisher,
    ):
        weights = np.ones((100, 8), np.float32)
        for _ in range(5):
            good = publisher.submit("items", np.arange(100), weights)
            bad = publisher.submit("users@base", [1], weights[:1])
            assert good.wait().all()
            with pytest.raises(FreshetError, match="PERMISSION_DENIED"):
                bad.wait()


def test_an_unknown_table_has_its_code_among_hundreds():
    with (
        Cluster([{"name": f"a_feature_with_a_long_name_{i}", **SHAPE} for i in range(800)]) as cluster,
        contextlib.closing(Node(cluster.hosts[0].address, "host", None)) as host,
        contextlib.closing(Node(cluster.origin_addresses[0], "origin", None)) as origin,
    ):
        assert host.lookup(LookupManyRequest(tables=["none"], counts=[0])).code() == grpc.StatusCode.NOT_FOUND
        stamp = Stamp(writer="trainer", epoch=1, sequence=1)
        request = PublishToGroupRequest(stamp=stamp, rows=Rows(table="none", ids=[1]), pass_on=True)
        request.expires.milliseconds = 1
        with pytest.raises(grpc.RpcError, match=r'no table .?"none') as raised:
            next(iter(origin.publish_to_group(iter([request.SerializeToString()]))))
        assert raised.value.code() == grpc.StatusCode.INVALID_ARGUMENT


@pytest.mark.parametrize("nested", [False, True])
def test_a_message_of_too_many_requests_is_refused(cluster, nested):
    message = PublishToGroupRequest(more=[PublishToGroupRequest()] * 100_000)
    if nested:
        message = PublishToGroupRequest(more=[message])
    with (
        contextlib.closing(Node(cluster.origin_addresses[0], "origin", None)) as origin,
        pytest.raises(grpc.RpcError, match="has `more` too" if nested else "more: a message may have at most 65536"),
    ):
        next(iter(origin.publish_to_node(iter([message.SerializeToString()]))))
