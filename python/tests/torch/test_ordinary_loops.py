"""Training loops as people write them, with the adapters' default settings.

Each is followed while it runs, and a Ranker then scores as its trainer does.
"""

import copy
import itertools
import time

import pytest
import safetensors.torch
import torch
import torch.distributed.checkpoint as dcp
from torch import nn, optim
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.nn import functional
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn

import freshet.torch
from freshet.local import Cluster

ROWS = 300
LOOPS = {}


class Model(nn.Module):
    def __init__(self, *, sparse=False):
        super().__init__()
        self.items = nn.Embedding(ROWS, 8, sparse=sparse)
        self.tower = nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.ReLU(), nn.Dropout(0.1), nn.Linear(16, 1))

    def forward(self, ids):
        return self.tower(self.items(ids)).squeeze(1)


def loss(model, ids=None):
    ids = torch.randint(ROWS, (64,)) if ids is None else ids
    return functional.binary_cross_entropy_with_logits(model(ids).float(), (ids % 2).float())


def adam(model, **options):
    return optim.AdamW(model.parameters(), lr=0.01, **options)


def step(model, optimizer, ids=None):
    optimizer.zero_grad()
    loss(model, ids).backward()
    optimizer.step()


class Job:
    def __init__(self, publisher, name, path):
        self.publisher, self.name, self.path = publisher, name, path
        self._publishes = 0

    def attach(self, optimizers, model):
        modules = {f"{self.name}_items": model.items, self.name: model.tower}
        return freshet.torch.attach(self.publisher, optimizers, modules, on_published=self._count)

    def _count(self, batch, _):
        self._publishes += not batch.table.dense

    def steps(self):
        """They go on until trained rows have been published, with no flush."""
        yield from range(4)
        enough, deadline = max(self._publishes, 1) + 1, time.monotonic() + 60
        for number in itertools.count(4):
            if self._publishes >= enough:
                return
            assert time.monotonic() < deadline
            yield number
            time.sleep(0.02)


def loop(function):
    LOOPS[function.__name__] = function
    return function


@loop
def accumulated(job):
    model = Model()
    optimizer = adam(model, fused=True)
    schedule = optim.lr_scheduler.OneCycleLR(optimizer, 0.01, total_steps=100_000)
    with job.attach(optimizer, model):
        for number in job.steps():
            (loss(model) / 4).backward()
            if number % 4 == 3:
                nn.utils.clip_grad_norm_(model.parameters(), 1)
                optimizer.step()
                schedule.step()
                optimizer.zero_grad()
    return model


@loop
def mixed_precision(job):
    model, scaler = Model(), torch.amp.GradScaler("cpu", init_scale=256, growth_interval=5)
    optimizer = adam(model)
    with job.attach(optimizer, model):
        for _ in job.steps():
            optimizer.zero_grad()
            with torch.autocast("cpu", torch.float16):
                scaled = scaler.scale(loss(model))
            scaled.backward()
            scaler.unscale_(optimizer)
            scaler.step(optimizer)
            scaler.update()
    return model


@loop
def two_optimizers(job):
    model = Model(sparse=True)
    optimizers = [optim.SparseAdam(model.items.parameters()), adam(model.tower)]
    with job.attach(optimizers, model):
        for number in job.steps():
            loss(model).backward()
            for optimizer in optimizers[: 1 if number % 3 else 2]:
                optimizer.step()
                optimizer.zero_grad()
    return model


@loop
def muon_and_adam(job):
    model = Model()
    matrices = [each for each in model.tower.parameters() if each.dim() == 2]
    others = [model.items.weight, *(each for each in model.tower.parameters() if each.dim() < 2)]
    optimizers = [optim.Muon(matrices), optim.AdamW(others)]
    with job.attach(optimizers, model):
        for _ in job.steps():
            model.zero_grad()
            loss(model).backward()
            for optimizer in optimizers:
                optimizer.step()
    return model


@loop
def average_is_mirrored(job):
    model = Model()
    optimizer, average = adam(model), AveragedModel(model, multi_avg_fn=get_ema_multi_avg_fn(0.9), use_buffers=True)
    with job.attach(optimizer, average.module) as mirror:
        for _ in job.steps():
            with mirror.step():
                step(model, optimizer)
                average.update_parameters(model)
    return average.module


@loop
def average_beside(job):
    model = Model()
    optimizer, average = adam(model), AveragedModel(model, multi_avg_fn=get_ema_multi_avg_fn(0.9))
    with job.attach(optimizer, model):
        for _ in job.steps():
            step(model, optimizer)
            average.update_parameters(model)
            with torch.no_grad():
                loss(average.eval())
    return model


@loop
def validates_and_saves(job):
    model = Model()
    optimizer = adam(model)
    with job.attach(optimizer, model):
        for number in job.steps():
            step(model.to("cpu").train(), optimizer)
            if number == 2:
                with torch.inference_mode():
                    loss(model.eval())
                best = copy.deepcopy(copy.deepcopy(model).state_dict())
                torch.save([model, model.state_dict(), optimizer.state_dict()], job.path)
                safetensors.torch.save_model(model, job.path)
                dcp.async_save(both_states(model, optimizer), checkpoint_id=f"{job.path}-shards", no_dist=True).result()
        model.load_state_dict(best)
    return model


@loop
def saves_shards_under_sgd(job):
    model = Model(sparse=True)
    optimizer = optim.SGD(model.parameters(), 0.1)
    with job.attach(optimizer, model):
        for number in job.steps():
            loss(model).backward()
            optimizer.step()
            optimizer.zero_grad()
            if number == 2:  # That takes a step of its own, to make the optimizer's state.
                dcp.save(both_states(model, optimizer), checkpoint_id=job.path)
    return model


@loop
def compiled_apart(job):
    model = Model()
    optimizer, compiled = adam(model), torch.compile(model, fullgraph=True, backend="eager")
    compiled_step = torch.compile(optimizer.step, backend="eager")
    with job.attach(optimizer, model):
        for _ in job.steps():
            optimizer.zero_grad()
            loss(compiled).backward()
            compiled_step()
    return model


@loop
def compiled_whole(job):
    model = Model()
    optimizer, compiled = optim.SGD(model.parameters(), 0.1), torch.compile(step, backend="eager")
    with job.attach(optimizer, model):
        for _ in job.steps():
            compiled(model, optimizer)
    return model


@loop
def unfreezes(job):
    model = Model()
    model.items.requires_grad_(False)
    optimizer = adam(model.tower)
    with job.attach(optimizer, model):
        for number in job.steps():
            if number == 1:
                optimizer.add_param_group({"params": model.items.requires_grad_().parameters()})
            if number % 4 == 3:
                optimizer = adam(model)
            step(model, optimizer)
    return model


@loop
def steps_in_backward(job):
    model = Model()
    optimizers = {weight: optim.Adam([weight]) for weight in model.parameters()}

    def step_one(weight):
        optimizers[weight].step()
        optimizers[weight].zero_grad()

    for weight in optimizers:
        weight.register_post_accumulate_grad_hook(step_one)
    with job.attach(list(optimizers.values()), model):
        for _ in job.steps():
            loss(model).backward()
    return model


@loop
def adversarial(job):
    model = Model()
    optimizer, weight = adam(model), model.items.weight
    with job.attach(optimizer, model):
        for _ in job.steps():
            optimizer.zero_grad()
            loss(model).backward()
            before = weight.data.clone()
            weight.data.add_(weight.grad / weight.grad.norm())
            loss(model).backward()
            weight.data = before
            optimizer.step()
    return model


@loop
def workers_and_profiler(job):
    model = Model()
    optimizer = adam(model)
    with job.attach(optimizer, model):
        with torch.profiler.profile(with_stack=True):
            for ids in torch.utils.data.DataLoader(range(256), 64, num_workers=2):
                step(model, optimizer, ids)
        for _ in job.steps():
            step(model, optimizer)
    return model


def both_states(model, optimizer):
    return dict(zip(("model", "optimizer"), get_state_dict(model, optimizer), strict=True))


def resumed(job, save, load):
    """Each start has the same seed, and a checkpoint that is older than the cluster's weights."""
    for start in range(3):
        torch.manual_seed(0)
        model = Model()
        optimizer = adam(model)
        if start:
            model, optimizer = load(model, optimizer)
        with job.attach(optimizer, model):
            step(model, optimizer)
            save(model, optimizer)
            step(model, optimizer)
    return model


@loop
def resumes_from_torch_save(job):
    def load(*both):
        for each, state in zip(both, torch.load(job.path), strict=True):
            each.load_state_dict(state)
        return both

    return resumed(job, lambda *both: torch.save([each.state_dict() for each in both], job.path), load)


@loop
def resumes_from_safetensors(job):
    def load(model, optimizer):
        safetensors.torch.load_model(model, job.path)
        return model, optimizer

    return resumed(job, lambda model, _: safetensors.torch.save_model(model, job.path), load)


@loop
def resumes_from_a_pickle(job):
    return resumed(job, lambda *both: torch.save(both, job.path), lambda *_: torch.load(job.path, weights_only=False))


@loop
def resumes_from_shards(job):
    def load(*both):
        dcp.load(states := both_states(*both), checkpoint_id=job.path)
        set_state_dict(*both, model_state_dict=states["model"], optim_state_dict=states["optimizer"])
        return both

    return resumed(job, lambda *both: dcp.save(both_states(*both), checkpoint_id=job.path), load)


@loop
def resumes_in_place(job):
    def load(model, optimizer):
        dcp.load({"model": model}, checkpoint_id=job.path)
        return model, optimizer

    return resumed(job, lambda model, _: dcp.save({"model": model}, checkpoint_id=job.path), load)


@loop
def resumes_into_meta(job):
    def load(*_):
        with torch.device("meta"):
            model = Model()
        model.load_state_dict(torch.load(job.path), assign=True)
        return model, adam(model)

    return resumed(job, lambda model, _: torch.save(model.state_dict(), job.path), load)


#: ordinary_ranks.py has them.
ON_TWO_RANKS = "ddp_sparse", "ddp_zero", "fully_sharded", "torchrec_loads", "torchrec_in_place"


@pytest.fixture(scope="module")
def cluster():
    names = *LOOPS, *ON_TWO_RANKS
    rows = [{"name": f"{name}_items", "format": "fp32", "dimension": 8} for name in names]
    with Cluster([*rows, *({"name": name, "format": "fp32", "dense": True} for name in names)]) as cluster:
        yield cluster


@pytest.fixture
def publisher(cluster):
    """Unlike that of conftest.py, it switches off no check."""
    with freshet.Publisher(cluster.origin_addresses, "trainer") as publisher:
        yield publisher


@pytest.fixture
def expect_scores(reader, eventually):
    def expect_scores(name, expected):
        def scores_as_its_trainer():
            model = Model().eval()
            model.items = freshet.torch.stand_in(reader, f"{name}_items", model.items)
            return torch.equal(freshet.torch.Ranker(reader, model, {name: model.tower})(torch.arange(ROWS)), expected)

        with torch.no_grad():
            eventually(scores_as_its_trainer)

    return expect_scores


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("name", LOOPS)
def test_an_ordinary_loop_is_mirrored(publisher, expect_scores, tmp_path, name):
    trained = LOOPS[name](Job(publisher, name, tmp_path / "checkpoint"))
    with torch.no_grad():
        expect_scores(name, trained.eval()(torch.arange(ROWS)))


def test_ordinary_jobs_on_two_ranks_are_mirrored_and_resume(cluster, run_two_ranks, expect_scores, tmp_path):
    run_two_ranks("ordinary_ranks.py", cluster.origin_addresses[0], tmp_path, *ON_TWO_RANKS)
    for name in ON_TWO_RANKS:
        expect_scores(name, torch.load(tmp_path / f"{name}.scores"))
