"""A step of a TorchRec model fails half way, as when another rank dies. test_torchrec_untracked.py runs it."""

import contextlib
import sys
import time

import torch
import torch.distributed as dist
from torchrec_untracked import Model, shard

import freshet.torchrec


def check(publisher, sharded, then):
    tower, seen = torch.nn.ParameterList([torch.zeros(4), torch.zeros(4)]), []
    note = lambda batch, _: seen.append(set(freshet.decode(batch.table.format, batch.values).flat))  # noqa: E731
    mirror = freshet.torchrec.attach(
        publisher, sharded, {"halved": tower}, every=3600, on_published=note, other_run="replace"
    )
    mirror.flush()
    with contextlib.suppress(ConnectionError), mirror.step():
        tower[0].data += 1
        raise ConnectionError
    with contextlib.suppress(SystemExit), mirror:
        if then == "mark":
            mirror.mark("halved")
        elif then != "exit":
            with contextlib.suppress(ConnectionError), mirror.step():
                if then == "fail":
                    raise ConnectionError
                tower[1].data += 1
        sys.exit(3)
    assert seen == ([{0}, {1}] if then == "finish" else [{0}]), (then, seen)


def check_the_end_of_an_epoch(publisher, sharded):
    tower = torch.nn.ParameterList([torch.zeros(4), torch.zeros(4)])
    with freshet.torchrec.attach(
        publisher, sharded, {"halved": tower}, every=0.01, dense_every=0.01, other_run="replace"
    ) as mirror:
        with contextlib.suppress(StopIteration), mirror.step():
            raise StopIteration
        for weight in tower:
            weight.data += 7
        mirror.mark("halved")
        deadline = time.monotonic() + 60
        while set(publisher._read(publisher.table("halved"), 0, lambda: True)) != {7}:
            assert time.monotonic() < deadline
            time.sleep(0.05)


def main(folder, origins):
    dist.init_process_group("gloo", init_method=f"file://{folder}/store", rank=0, world_size=1)
    sharded = shard(Model(managed=False))
    with freshet.Publisher(origins, "rank-0") as publisher:
        for then in ("exit", "mark", "fail", "finish"):
            check(publisher, sharded, then)
        check_the_end_of_an_epoch(publisher, sharded)
    dist.destroy_process_group()


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
