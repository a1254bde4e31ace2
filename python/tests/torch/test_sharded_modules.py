"""Modules that PyTorch shards after attach, or has gathered for the moment."""

import concurrent.futures
import functools
import gc
import sys
import threading

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import FullyShardedDataParallel, MixedPrecision, MixedPrecisionPolicy, fully_shard
from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module

import freshet.torch

pytestmark = pytest.mark.filterwarnings("ignore")
CPU = torch.device("cpu")


@pytest.fixture(autouse=True)
def process_group(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo0" if sys.platform == "darwin" else "lo")
    dist.init_process_group("gloo", init_method=f"file://{tmp_path}/store", rank=0, world_size=1)
    yield
    dist.destroy_process_group()


def make_model():
    return nn.Sequential(nn.Embedding(10, 8), nn.Linear(8, 8))


def shard_and_evaluate(model):
    """Until the next backward pass, the modules then have plain copies of their weights, which are rounded."""
    fully_shard(model, mp_policy=MixedPrecisionPolicy(param_dtype=torch.bfloat16))
    with torch.no_grad():
        model(torch.arange(10))


SHARD = {
    "fully_shard": fully_shard,
    "gathered": shard_and_evaluate,
    "by_column": lambda model: parallelize_module(model, init_device_mesh("cpu", (1,)), {"*": ColwiseParallel()}),
}


@pytest.mark.parametrize("how", SHARD)
@pytest.mark.parametrize(("table", "part"), [("users", 0), ("tower", 1)])
def test_a_sharded_module_is_refused(publisher, table, part, how):
    model = make_model()
    SHARD[how](model)
    with pytest.raises(ValueError, match=f"table '{table}' is sharded"):
        freshet.torch.attach(publisher, [], {table: model[part]}).close()


@pytest.mark.parametrize("how", SHARD)
@pytest.mark.parametrize(("table", "part"), [("users", 0), ("tower", 1)])
def test_a_module_that_is_sharded_after_attach_fails_the_next_flush(publisher, table, part, how):
    model = make_model()
    mirror = freshet.torch.attach(publisher, [], {table: model[part]}, every=3600)
    mirror.flush()
    SHARD[how](model)
    with pytest.raises(ValueError, match=f"table '{table}' is sharded"):
        mirror.close()


@pytest.mark.parametrize("how", ["fully_shard", "flattened", "hidden"])
def test_an_embedding_that_fsdp_ignores_is_mirrored(publisher, how):
    model = make_model()
    ignored = [model[0].weight]
    if how == "fully_shard":
        fully_shard(model, ignored_params=set(ignored))
    else:
        FullyShardedDataParallel(model, device_id=CPU, use_orig_params=how == "flattened", ignored_states=ignored)
    with freshet.torch.attach(publisher, [], {"users": model[0]}) as mirror:
        pass
    assert mirror.published == 10


@pytest.mark.parametrize("table", ["users", "tower"])
@pytest.mark.parametrize("when", ["before", "after"])
def test_a_module_that_is_tied_to_a_gathered_one_is_refused(publisher, table, when):
    model = make_model()
    model[1].tied = tied = nn.Embedding(10, 8)
    tied.weight = model[0].weight
    if when == "before":
        shard_and_evaluate(model)
        with pytest.raises(ValueError, match=f"table '{table}' is sharded"):
            freshet.torch.attach(publisher, [], {table: tied}).close()
    else:
        mirror = freshet.torch.attach(publisher, [], {table: tied}, every=3600)
        mirror.flush()
        shard_and_evaluate(model)
        with pytest.raises(ValueError, match=f"table '{table}' is sharded"):
            mirror.close()


def test_an_ignored_embedding_that_fsdp_marks_for_its_buffer_is_mirrored(publisher):
    model = make_model()
    model[0].register_buffer("scale", torch.ones(1), persistent=False)
    fully_shard(model, ignored_params={model[0].weight})
    with freshet.torch.attach(publisher, [], {"users": model[0]}) as mirror:
        pass
    assert mirror.published == 10


@pytest.mark.parametrize("use_orig_params", [False, True])
def test_an_embedding_is_refused_inside_summon_full_params(publisher, use_orig_params):
    model = make_model()
    wrapper = FullyShardedDataParallel(model, device_id=CPU, use_orig_params=use_orig_params)
    with FullyShardedDataParallel.summon_full_params(wrapper), pytest.raises(ValueError, match="'users' is sharded"):
        freshet.torch.attach(publisher, [], {"users": model[0]}).close()


def test_an_embedding_that_is_wrapped_after_attach_fails_a_flush_inside_summon_full_params(publisher):
    model = make_model()
    mirror = freshet.torch.attach(publisher, [], {"users": model[0]}, every=3600)
    mirror.flush()
    wrapper = FullyShardedDataParallel(model, device_id=CPU)
    with FullyShardedDataParallel.summon_full_params(wrapper), pytest.raises(ValueError, match="'users' is sharded"):
        mirror.close()


def test_the_search_for_fsdps_records_breaks_no_tuple_that_another_thread_is_making(publisher):
    model, begun, go_on = make_model(), threading.Event(), threading.Event()
    FullyShardedDataParallel(model, device_id=CPU, ignored_states=[model[0].weight])

    def slowly():
        yield model[0]
        begun.set()
        yield go_on.wait()

    def finish_the_tuple(_, event, function):
        if event == "c_return" and function in (gc.get_objects, gc.get_referrers):
            go_on.set()
            concurrent.futures.wait([made])

    with concurrent.futures.ThreadPoolExecutor() as pool:
        made = pool.submit(tuple, slowly())
        begun.wait()
        sys.setprofile(finish_the_tuple)
        try:
            freshet.torch.attach(publisher, [], {"users": model[0]}).close()
        finally:
            sys.setprofile(None)
            go_on.set()
    assert made.result() == (model[0], True)


def test_a_summoned_embedding_is_refused_though_the_collector_is_frozen(publisher):
    model = make_model()
    wrapper = FullyShardedDataParallel(model, device_id=CPU)
    gc.freeze()
    try:
        with FullyShardedDataParallel.summon_full_params(wrapper), pytest.raises(ValueError, match="is sharded"):
            freshet.torch.attach(publisher, [], {"users": model[0]}).close()
    finally:
        gc.unfreeze()


@pytest.mark.parametrize(("table", "part"), [("users", 0), ("tower", 1)])
@pytest.mark.parametrize("when", ["before", "after"])
def test_the_rounded_views_of_a_forward_pass_are_refused(publisher, table, part, when):
    """On several ranks they can stay until the backward pass. On one, only a hook meets them."""
    model = make_model()
    attach = functools.partial(freshet.torch.attach, publisher, [], {table: model[part]}, every=3600)
    if mirror := when == "before" and attach():
        mirror.flush()
    rounding = MixedPrecision(param_dtype=torch.bfloat16)
    wrapper = FullyShardedDataParallel(model, device_id=CPU, use_orig_params=True, mixed_precision=rounding)
    model.register_forward_hook(lambda *_: (mirror or attach()).close())
    with pytest.raises(ValueError, match=f"table '{table}' is sharded"):
        wrapper(torch.arange(10))
