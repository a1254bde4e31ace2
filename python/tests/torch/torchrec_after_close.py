"""A TorchRec model trains on while it has no mirror. test_torchrec_untracked.py runs it."""

import contextlib
import sys
import time

import torch
import torch.distributed as dist
import torchrec
from torchrec.distributed.model_tracker.types import DeltaTrackerConfig
from torchrec_untracked import ROWS, Model, shard

import freshet.mirror
import freshet.torchrec


def train(sharded):
    ids, lengths = torch.randint(ROWS, (16,)), torch.full((8,), 2)
    sharded(torchrec.KeyedJaggedTensor(["one", "two"], ids, lengths=lengths)).backward()


def expect_no_growth(sharded, others):
    tracker = sharded.get_delta_tracker()
    for _ in range(5):
        train(sharded)
        for other in others:
            assert all(len(ids) for ids in tracker.get_unique_ids(other).values())
    assert not any(kernel._forward_hooks for kernel in freshet.torchrec.kernels.kernels_of(sharded.module.sparse))
    kept = sum(map(len, tracker.store.per_fqn_lookups.values())) if tracker else 0
    assert kept == 0, f"the tracker keeps {kept} lookups"


def check(publisher, others):
    sharded = shard(Model(managed=False))
    if others:
        sharded.init_torchrec_delta_tracker(DeltaTrackerConfig(consumers=[*others, "freshet"], auto_compact=True))
    for _ in range(2):
        with freshet.torchrec.attach(publisher, sharded, {"one": "one"}, every=0.05, other_run="replace") as mirror:
            mirror.flush()
            with mirror.step():
                train(sharded)
            deadline = time.monotonic() + 60
            while mirror.published == ROWS:
                assert time.monotonic() < deadline
                time.sleep(0.05)
            with mirror.step():
                mirror.close()
        expect_no_growth(sharded, others)


def main(folder, origins):
    freshet.mirror._SWEEP_PERIOD = 1e9  # so that only the marks are left
    dist.init_process_group("gloo", init_method=f"file://{folder}/store", rank=0, world_size=1)
    with freshet.Publisher(origins, "rank-0") as publisher:
        check(publisher, [])
        check(publisher, ["checkpoints"])
        refused = shard(Model(managed=False))
        with contextlib.suppress(ValueError):
            freshet.torchrec.attach(publisher, refused, {"one": "no such table"})
        expect_no_growth(refused, [])
    dist.destroy_process_group()


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
