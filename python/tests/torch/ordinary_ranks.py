"""One rank of the jobs of test_ordinary_loops.py. Each job saves, trains on, and then starts again from its save."""

import contextlib
import sys

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
import torchrec
from test_ordinary_loops import ROWS, Model, loss
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer, _apply_optimizer_in_backward
from torchrec.distributed import DistributedModelParallel, TrainPipelineSparseDist
from torchrec.distributed.sharding_plan import construct_module_sharding_plan, row_wise
from torchrec.distributed.types import ShardingPlan
from torchrec.optim.keyed import CombinedOptimizer, KeyedOptimizerWrapper
from torchrec.optim.optimizers import in_backward_optimizer_filter

import freshet.torch
import freshet.torchrec

CPU = torch.device("cpu")


def data_parallel(publisher, name, checkpoint, *, resumes):
    """Only rank 0 has a mirror."""
    model, is_zero = Model(sparse=name == "ddp_sparse"), name == "ddp_zero"
    if name == "fully_sharded":
        mirrored, model.other = set(model.parameters()), nn.Linear(8, 1)
        model.register_forward_hook(lambda model, _, scores: scores + 0 * model.other(torch.ones(8)))
        wrapped = fully_shard(model, mesh=init_device_mesh("cpu", (2,)), ignored_params=mirrored)
    else:
        options = {"find_unused_parameters": is_zero, "gradient_as_bucket_view": is_zero}
        wrapped = nn.parallel.DistributedDataParallel(model, **options)
    if is_zero:
        optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.Adam, parameters_as_bucket_view=True)
    else:
        optimizer = torch.optim.Adagrad(model.parameters(), 0.05, foreach=False)
    if resumes and wrapped is model:
        dcp.load(state := model.state_dict(), checkpoint_id=checkpoint)
        model.load_state_dict(state)
    elif resumes:
        wrapped.load_state_dict(torch.load(checkpoint))
    modules = {f"{name}_items": model.items, name: model.tower}
    with contextlib.nullcontext() if dist.get_rank() else freshet.torch.attach(publisher, optimizer, modules):
        for number in range(4):
            with getattr(wrapped, "no_sync", contextlib.nullcontext)():
                loss(wrapped).backward()
            loss(wrapped).backward()
            optimizer.step()
            optimizer.zero_grad()
            if number == 1 and wrapped is model:
                dcp.save(model.state_dict(), checkpoint_id=checkpoint)
            elif number == 1 and not dist.get_rank():
                torch.save(wrapped.state_dict(), checkpoint)
    return model.eval()(torch.arange(ROWS)).detach()


class WithBags(nn.Module):
    def __init__(self):
        super().__init__()
        table = torchrec.EmbeddingBagConfig(ROWS, 8, "t_items", feature_names=["item"])
        self.bags, self.tower = torchrec.EmbeddingBagCollection([table], device=torch.device("meta")), Model().tower

    def forward(self, features):
        scores = self.tower(self.bags(features).values()).squeeze(1)
        return scores.square().mean(), scores.detach()


def features_of(ids):
    return torchrec.KeyedJaggedTensor(["item"], ids, lengths=torch.ones_like(ids))


def model_parallel(publisher, name, checkpoint, *, resumes):
    model = WithBags()
    _apply_optimizer_in_backward(torchrec.optim.RowWiseAdagrad, model.bags.parameters(), {"lr": 0.05})
    plan = construct_module_sharding_plan(model.bags, {"t_items": row_wise()}, None, 2, 2, "cpu")
    wrapped = DistributedModelParallel(model, device=CPU, plan=ShardingPlan({"bags": plan}))
    dense = dict(in_backward_optimizer_filter(wrapped.named_parameters()))
    optimizer = CombinedOptimizer([wrapped.fused_optimizer, KeyedOptimizerWrapper(dense, torch.optim.Adagrad)])
    if resumes:
        dcp.load(state := wrapped.state_dict(), checkpoint_id=checkpoint)
        if name == "torchrec_loads":
            wrapped.load_state_dict(state)
    pipeline = TrainPipelineSparseDist(wrapped, optimizer, CPU)
    with freshet.torchrec.attach(publisher, wrapped, {f"{name}_items": "t_items", name: model.tower}) as mirror:
        for epoch in range(2):
            batches = (features_of(torch.randint(ROWS, (64,))) for _ in range(3))
            with contextlib.suppress(StopIteration):
                while True:
                    with mirror.step():
                        pipeline.progress(batches)
            if not epoch:
                dcp.save(wrapped.state_dict(), checkpoint_id=checkpoint)
    wrapped.eval()
    with torch.no_grad():
        return pipeline.progress(iter([features_of(torch.arange(ROWS))]))


def main(rank, origin, folder, *names):
    dist.init_process_group("gloo", init_method=f"file://{folder}/group", rank=int(rank), world_size=2)
    for name in names:
        job = model_parallel if name.startswith("torchrec") else data_parallel
        for resumes in False, True:
            # FSDP does not average the gradients of what it ignores, so its ranks get the same batches.
            torch.manual_seed(0 if name == "fully_sharded" else int(rank))
            with freshet.Publisher(origin, f"trainer-{rank}") as publisher:
                scores = job(publisher, name, f"{folder}/{name}", resumes=resumes)
            dist.barrier()
        if not dist.get_rank():
            torch.save(scores, f"{folder}/{name}.scores")
    dist.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
