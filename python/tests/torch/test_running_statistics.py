"""A tower's own statistics change at each call and differ between ranks. Its checkpoints must be accepted even so."""

import contextlib
import copy

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed._shard import shard_parameter
from torch.distributed._shard.sharding_spec import ChunkShardingSpec

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster

REFUSAL = "restarts without its checkpoint"


@pytest.fixture(scope="module")
def publisher():
    tables = [{"name": "tower", "format": "fp32", "dense": True}, {"name": "videos", "format": "fp32", "dimension": 2}]
    with Cluster(tables) as cluster, Publisher(cluster.origin_addresses, "trainer") as publisher:
        yield publisher


def new_tower():
    torch.manual_seed(0)
    tower = nn.Linear(2, 2)
    tower.register_buffer("mean", torch.zeros(2))
    return tower


def run(publisher, tower, **options):
    """Returns a checkpoint that names no run, and is older than the origin's weights."""
    with freshet.torch.attach(publisher, [], {"tower": tower}, **options), torch.no_grad():
        for tensor in tower.weight, tower.mean:
            tensor += 1
        checkpoint = {name: tensor.clone() for name, tensor in tower.state_dict().items()}
        tower.weight += 1
    return checkpoint


@pytest.mark.parametrize("in_place", [False, True])
def test_a_checkpoint_may_have_the_statistics_of_another_rank(publisher, in_place):
    checkpoint, tower = run(publisher, new_tower(), other_run="replace"), new_tower()
    checkpoint["mean"] += 0.01
    if in_place:
        for name, tensor in tower.state_dict().items():
            tensor.copy_(checkpoint[name])
    else:
        tower.load_state_dict(checkpoint)
    run(publisher, tower)


def test_parameters_do_not_speak_for_a_buffer_that_their_load_left_out(publisher):
    checkpoint, tower = run(publisher, new_tower(), other_run="replace"), new_tower()
    del checkpoint["mean"]
    tower.load_state_dict(checkpoint, strict=False)
    with pytest.raises(ValueError, match=f"'mean'.*{REFUSAL}"):
        run(publisher, tower)


@pytest.mark.parametrize("buffer", ["left out over first weights", "of another shape"])
def test_parameters_do_not_speak_for_a_buffer_that_their_load_did_not_fill(publisher, buffer):
    checkpoint, tower = run(publisher, new_tower(), other_run="replace"), new_tower()
    if buffer == "of another shape":
        with pytest.raises(RuntimeError, match="size mismatch"):
            tower.load_state_dict(checkpoint | {"mean": torch.zeros(3)})
    else:
        del checkpoint["mean"]
        tower.load_state_dict(new_tower().state_dict())
        tower.load_state_dict(checkpoint, strict=False)
    with pytest.raises(ValueError, match=f"'mean'.*{REFUSAL}"):
        run(publisher, tower)


@pytest.mark.parametrize("tower_trains", [True, False])
def test_only_trained_parameters_speak_for_a_table_that_was_frozen_at_the_save(publisher, tower_trains):
    def new_model():
        return nn.ModuleDict({"tower": new_tower(), "videos": nn.Embedding(5, 2)})

    model, restarted = new_model(), new_model()
    with freshet.torch.attach(publisher, [], model, other_run="replace"), torch.no_grad():
        model.tower.mean += 1
        model.tower.weight += tower_trains
        checkpoint = {name: tensor.clone() for name, tensor in model.state_dict().items()}
        model.videos.weight += 1
    if tower_trains:
        restarted.load_state_dict(checkpoint)
    restarted.tower.mean += 0.01
    with contextlib.nullcontext() if tower_trains else pytest.raises(ValueError, match=f"'videos'.*{REFUSAL}"):
        freshet.torch.attach(publisher, [], restarted).close()


@pytest.mark.xfail(strict=True, raises=ValueError, reason="only parameters that have changed speak for buffers")
def test_a_frozen_tower_may_have_the_statistics_of_another_rank(publisher):
    tower = new_tower()
    with freshet.torch.attach(publisher, [], {"tower": tower}, other_run="replace"):
        tower.mean += 1
        checkpoint = dict(tower.state_dict()) | {"mean": tower.mean + 0.01}
    restarted = new_tower()
    restarted.load_state_dict(checkpoint)
    run(publisher, restarted)


def test_a_module_with_a_sharded_tensor_can_be_saved(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    dist.init_process_group("gloo", init_method=f"file://{tmp_path}/group", rank=0, world_size=1)
    try:
        layer = nn.Linear(4, 4)
        shard_parameter(layer, "weight", ChunkShardingSpec(0, ["rank:0/cpu"]))
        assert set(layer.state_dict()) == {"weight", "bias"}
    finally:
        dist.destroy_process_group()


@pytest.mark.parametrize("has_parameters", [False, True])
def test_a_restart_does_not_reset_the_statistics_of_a_batch_norm(has_parameters):
    def restarted(checkpoint):
        tower = nn.Sequential(nn.BatchNorm1d(2, affine=False), nn.Linear(2, 1) if has_parameters else nn.Identity())
        tower.load_state_dict(checkpoint, strict=False)
        return tower

    tables = [{"name": "tower", "format": "fp32", "dense": True}]
    with Cluster(tables) as cluster, Publisher(cluster.origin_addresses, "trainer") as publisher:
        tower = restarted({})
        with freshet.torch.attach(publisher, [], {"tower": tower}), torch.no_grad():
            for weight in tower.parameters():
                weight += 1
            tower(torch.randn(9, 2) + 2000)
            checkpoint = copy.deepcopy(tower.state_dict())
            tower(torch.randn(9, 2) + 2000)
        with pytest.raises(ValueError, match=f"running_mean.*{REFUSAL}"):
            freshet.torch.attach(publisher, [], {"tower": restarted(dict(tower.named_parameters()))}).close()
        freshet.torch.attach(publisher, [], {"tower": restarted(checkpoint)}).close()


def normalised():
    return nn.Sequential(nn.BatchNorm1d(2), nn.Linear(2, 1))


@pytest.fixture
def trained(publisher):
    """A tower that has had a mirror, and an older checkpoint of it."""
    tower = normalised()
    with freshet.torch.attach(publisher, [], {"tower": tower}, other_run="replace"), torch.no_grad():
        tower[1].weight += 1
        tower(torch.randn(9, 2) + 2000)
        checkpoint = copy.deepcopy(tower.state_dict())
        tower(torch.randn(9, 2) + 2000)
    return tower, checkpoint


def resume(publisher, tower, passes):
    for _ in range(passes):
        tower(torch.randn(9, 2))
    freshet.torch.attach(publisher, [], {"tower": tower}).close()


def load_in_place(tower, checkpoint):
    for name, tensor in tower.state_dict().items():
        if name in checkpoint:
            tensor.copy_(checkpoint[name])


LOADS = {
    "not strictly": lambda tower, checkpoint: tower.load_state_dict(checkpoint, strict=False),
    "over its own": lambda tower, checkpoint: tower.load_state_dict(tower.state_dict() | checkpoint),
    "in place": load_in_place,
    "in place, and then its own": lambda tower, checkpoint: (
        load_in_place(tower, checkpoint),
        tower.load_state_dict(tower.state_dict()),
    ),
}


@pytest.mark.parametrize("passes", [0, 3])
@pytest.mark.parametrize("load", LOADS)
def test_statistics_must_have_been_loaded_however_the_parameters_were(publisher, trained, load, passes):
    checkpoint, partly, whole = trained[1], normalised(), normalised()
    LOADS[load](partly, {name: checkpoint[name] for name, _ in partly.named_parameters()})
    with pytest.raises(ValueError, match=f"running_mean.*{REFUSAL}"):
        resume(publisher, partly, passes)
    LOADS[load](whole, checkpoint)
    resume(publisher, whole, passes)


@pytest.mark.parametrize("how", ["from a copy", "reset"])
def test_new_statistics_are_refused_though_a_load_has_filled_them(publisher, trained, how):
    checkpoint, tower = trained[1], normalised()
    if how == "reset":
        tower.load_state_dict(checkpoint)
        tower[0].reset_running_stats()
    else:
        parameters = {name: checkpoint[name] for name, _ in tower.named_parameters()}
        tower.load_state_dict(copy.deepcopy(tower.state_dict()) | parameters)
    with pytest.raises(ValueError, match=f"running_mean.*{REFUSAL}"):
        resume(publisher, tower, 0)


@pytest.mark.parametrize("load", ["not strictly", "in place"])
def test_a_checkpoint_may_be_from_before_a_layers_first_pass(publisher, load):
    tower, restarted = normalised(), normalised()
    with freshet.torch.attach(publisher, [], {"tower": tower}, other_run="replace"), torch.no_grad():
        tower[1].weight += 1
        checkpoint = {name: tensor.clone() for name, tensor in tower.state_dict().items()}
        tower(torch.randn(9, 2))
    LOADS[load](restarted, checkpoint)
    resume(publisher, restarted, 0)


def test_statistics_that_a_mirror_has_had_may_go_on_learning_before_the_next(publisher, trained):
    resume(publisher, copy.deepcopy(trained[0]), 3)
    resume(publisher, trained[0], 3)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="1841: a copy hides who counted the batches")
def test_new_statistics_are_refused_though_they_were_copied_after_a_pass(publisher, trained):
    tower = normalised()
    tower.load_state_dict({name: trained[1][name] for name, _ in tower.named_parameters()}, strict=False)
    tower(torch.randn(9, 2))
    with pytest.raises(ValueError, match=REFUSAL):
        resume(publisher, copy.deepcopy(tower), 0)
