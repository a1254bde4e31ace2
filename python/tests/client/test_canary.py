"""A host that has lost the origin answers from a release that is not live only if the caller shows its revision."""

import subprocess

import grpc

from freshet import Reader
from freshet.local import Cluster
from freshet.v1.lookup_pb2 import LookupRequest


def test_a_reader_keeps_its_canary_while_the_region_is_cut_off(eventually):
    with Cluster([{"name": "items", "format": "fp32", "dimension": 4}]) as cluster:
        for arguments in (["create", "v2"], ["complete", "v2", "--force"]):
            subprocess.run(["freshet", "release", *arguments, "--config", cluster.config], check=True)

        def refusal_of_a_direct_call(node):
            with grpc.insecure_channel(node.address) as channel:
                call = channel.unary_unary("/freshet.v1.LookupService/Lookup")
                return call.future(LookupRequest(table="items@v2", ids=[1]).SerializeToString(), 5).exception()

        serving = cluster.hosts + cluster.relays
        eventually(lambda: not any(map(refusal_of_a_direct_call, cluster.hosts)))
        with Reader(cluster.relay_addresses) as reader:
            for origin in cluster.origins:
                origin.kill()
            eventually(lambda: all(map(refusal_of_a_direct_call, serving)))
            assert "has not heard from the origin" in refusal_of_a_direct_call(cluster.hosts[0]).details()
            for rows in (1, 1000):  # Small lookups have a path of their own.
                for _ in range(20):
                    assert reader.in_release("v2").lookup("items", range(rows)).answered.all()
