"""Runs the formula of docs/api.md as it is written, and holds it to what real hosts say."""

import re
import subprocess
from pathlib import Path

import grpc
import xxhash

from freshet.local import Cluster
from freshet.v1.directory_pb2 import FORMAT_FP16
from freshet.v1.lookup_pb2 import LookupRequest

PAGE = (Path(__file__).parents[3] / "docs" / "api.md").read_text()
FORMULA = re.findall(r"^    (\w+) += (.+)$", PAGE.split("## Finding a row's host")[1].split("\n#")[0], re.MULTILINE)
PARTITIONS, SHARDS = 24, 2


def documented_partition(name, row_id):
    known = {"xxh3_64": lambda text: xxhash.xxh3_64_intdigest(text.encode()), "without_suffix": str.removesuffix}
    known |= {"name": name, "id": row_id, "format": FORMAT_FP16, "dimension": 16, "partitions": PARTITIONS, "groups": 6}
    for variable, expression in FORMULA:
        value = eval(expression, known)
        known[variable] = value % 2**64 if isinstance(value, int) else value
    return known["partition"]


def test_the_documented_formula_finds_each_rows_partition(eventually):
    tables = [{"name": "users", "format": "fp16", "dimension": 16}]
    with Cluster(tables, settings={"partitions": PARTITIONS}, shards=SHARDS) as cluster:
        for arguments in (["create", "v2"], ["complete", "v2", "--force"]):
            subprocess.run(["freshet", "release", *arguments, "--config", cluster.config], check=True)
        channels = [grpc.insecure_channel(host.address) for host in cluster.hosts]

        def refusal(shard, name, row_id):
            call = channels[shard].unary_unary("/freshet.v1.LookupService/Lookup")
            return call.future(LookupRequest(table=name, ids=[row_id]).SerializeToString(), 5).exception()

        for name in ("users", "users@base", "users@v2"):
            for row_id in [*range(40), 2**63, 2**64 - 1]:
                partition = documented_partition(name, row_id)
                shard = partition * SHARDS // PARTITIONS

                def is_placed(name=name, row_id=row_id, partition=partition, shard=shard):
                    elsewhere = str(refusal(1 - shard, name, row_id))
                    return refusal(shard, name, row_id) is None and f"is in partition {partition}," in elsewhere

                eventually(is_placed)  # A host may not have heard of v2 yet.
        for channel in channels:
            channel.close()
