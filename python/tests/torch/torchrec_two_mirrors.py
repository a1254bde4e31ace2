"""Two mirrors of one TorchRec model, in one rank, with no flush. test_torchrec_untracked.py runs it."""

import sys
import time

import torch
import torch.distributed as dist
import torchrec
from torchrec_untracked import ROWS, Model, shard

import freshet.mirror
import freshet.torchrec


def main(folder, origins):
    freshet.mirror._SWEEP_PERIOD = 1e9  # so that only the marks are left
    dist.init_process_group("gloo", init_method=f"file://{folder}/store", rank=0, world_size=1)
    sharded = shard(Model(managed=False))
    with (
        freshet.Publisher(origins, "rank-0") as publisher,
        freshet.torchrec.attach(publisher, sharded, {"one": "one"}, every=0.05, other_run="replace") as one,
        freshet.torchrec.attach(publisher, sharded, {"two": "two"}, every=0.05, other_run="replace") as two,
    ):
        one.flush()
        two.flush()
        for skipped in (False, True, False):
            with one.step(), two.step():
                if not skipped:
                    ids, lengths = torch.randint(ROWS, (16,)), torch.full((8,), 2)
                    sharded(torchrec.KeyedJaggedTensor(["one", "two"], ids, lengths=lengths)).backward()
        deadline = time.monotonic() + 60
        while ROWS in (one.published, two.published):
            assert time.monotonic() < deadline
            time.sleep(0.05)
    dist.destroy_process_group()


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
