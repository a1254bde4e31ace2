"""One of two ranks whose tables are sharded by column. test_torchrec.py runs it."""

import sys
import time

import pytest
import torch
import torch.distributed as dist
import torchrec
from torch import nn
from torchrec.distributed import DistributedModelParallel, sharding_plan
from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder
from torchrec.distributed.types import ShardingPlan
from torchrec_rank import doubled

import freshet.torchrec

ROWS = 201
#: Which rank has each table's first, second and third four columns.
RANKS = {"spread": [1, 0, 1], "on_one_rank": [1, 1, 1]}


class Trainer:
    def __init__(self, rank):
        configs = [torchrec.EmbeddingBagConfig(ROWS, 12, name=name, feature_names=[name]) for name in RANKS]
        self.model = nn.Sequential(torchrec.EmbeddingBagCollection(configs, device=torch.device("meta")))
        sharder = EmbeddingBagCollectionSharder({"learning_rate": 0.1})
        ways = {name: sharding_plan.column_wise(ranks=ranks, compute_kernel="fused") for name, ranks in RANKS.items()}
        plan = sharding_plan.construct_module_sharding_plan(self.model[0], ways, sharder, 2, 2, "cpu")
        self.sharded = DistributedModelParallel(
            self.model, device=torch.device("cpu"), plan=ShardingPlan({"0": plan}), sharders=[sharder]
        )
        self.own_ids = range(100, ROWS) if rank else range(100)
        self.rows_had, self.published = set(), []

    def attach(self, publisher):
        self.rows()
        tables = {name: name for name in RANKS}
        return freshet.torchrec.attach(
            publisher, self.sharded, tables, every=0, on_published=self.note, other_run="replace"
        )

    def note(self, batch, _):
        ids = batch.ids.tolist()
        self.published += [((batch.table.name, id), row.tobytes()) for id, row in zip(ids, batch.values, strict=True)]

    def step(self):
        ids = torch.randint(ROWS, (40,))
        features = torchrec.KeyedJaggedTensor(list(RANKS), ids, lengths=torch.ones_like(ids))
        (self.sharded(features).values() - 1).square().sum().backward()

    def rows(self):
        """Those that this rank should publish, as the model returns them."""
        ids = torch.arange(ROWS).repeat(2)
        with torch.no_grad():
            found = self.sharded(torchrec.KeyedJaggedTensor(list(RANKS), ids, lengths=torch.ones_like(ids))).to_dict()
        rows = {(name, id): found[name][id].numpy().tobytes() for name in RANKS for id in self.own_ids}
        self.rows_had |= rows.items()
        return rows

    def edit_unseen(self):
        for weight in self.model[0].state_dict().values():
            for shard in weight.local_shards():
                shard.tensor.data += 1

    def await_published(self):
        rows, deadline = self.rows(), time.monotonic() + 60
        while dict(list(self.published)) != rows:
            assert time.monotonic() < deadline
            time.sleep(0.02)


def main(rank, folder, origins):
    dist.init_process_group("gloo", init_method=f"file://{folder}/store", rank=rank, world_size=2)
    torch.manual_seed(rank)
    trainer = Trainer(rank)
    with freshet.Publisher(origins, f"rank-{rank}") as publisher:
        with trainer.attach(publisher) as mirror:
            for _ in range(10):
                with mirror.step():
                    trainer.step()
                trainer.rows()
            trainer.await_published()

            with mirror.step():
                trainer.sharded.load_state_dict(doubled(trainer.sharded.state_dict()))
            trainer.await_published()

            if rank == 0:
                trainer.edit_unseen()
                mirror.mark("spread")
            with mirror.step():
                pass
            trainer.await_published()

            trainer.edit_unseen()
        assert dict(trainer.published) == trainer.rows()

        def interrupted():
            with trainer.attach(publisher) as mirror, mirror.step():
                trainer.step()
                raise KeyboardInterrupt

        with pytest.raises(freshet.FreshetError, match="middle of an update"):
            interrupted()
        assert trainer.rows_had.issuperset(trainer.published)

        def out_of_step():
            with trainer.attach(publisher) as mirror:
                if rank == 0:
                    mirror.flush()
                with mirror.step():
                    pass

        with pytest.raises(ValueError, match="same calls on every rank"):
            out_of_step()
    dist.destroy_process_group()


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2], sys.argv[3:])
