"""A dense table is published only as the trainer had it between two updates."""

import contextlib
import functools
import signal
import subprocess
import sys
import time

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn, optim
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard

import freshet.mirror
import freshet.sender
import freshet.torch
from freshet import FreshetError
from freshet.interrupts import in_signal_handler
from freshet.local import Cluster
from freshet.torch.layout import Layout

QUICKLY = {"every": 0.01, "dense_every": 0.01}


@pytest.fixture(scope="module")
def cluster():
    names = ("tower", "normed", "at_exit", "normed_at_the_end", "trained")
    tables = [{"name": name, "format": "fp32", "dense": True} for name in names]
    with Cluster([*tables, {"name": "users", "format": "fp32", "dimension": 8}]) as cluster:
        yield cluster


class Tower(nn.Module):
    """After n whole updates at a rate of 1, all its weights are n."""

    def __init__(self):
        super().__init__()
        self.matrix, self.vector = nn.Parameter(torch.zeros(4, 4)), nn.Parameter(torch.zeros(4))

    def forward(self, scale: torch.Tensor):
        return -scale * (self.matrix.sum() + self.vector.sum())


def backward(tower):
    tower.zero_grad(set_to_none=False)
    tower(torch.ones(())).backward()


def split(tower):
    return [optim.SGD([weight], lr=1) for weight in tower.parameters()]


def attach(publisher, optimizers, modules, **options):
    """Also returns the set of weights in each batch that has been published."""
    seen = []
    note = lambda batch, _: seen.append(set(freshet.decode(batch.table.format, batch.values).flat))  # noqa: E731
    mirror = freshet.torch.attach(publisher, optimizers, modules, on_published=note, **options)
    let_a_round_pass(mirror)
    return mirror, seen


def let_a_round_pass(mirror):
    """Returns once the mirror's thread has published all that it has been given."""
    assert mirror._sender.wait(mirror._sender.ask_for_round(), lambda: 60)


def forward(tower):
    """Begins the next update, which shows that the last one is over."""
    tower(torch.ones(()))


@pytest.mark.parametrize("finish", ["mark", "forward", "flush"])
def test_an_edit_by_hand_waits_until_the_trainer_says_that_it_is_whole(
    publisher, eventually, monkeypatch, caplog, finish
):
    monkeypatch.setattr(freshet.sender, "_WARN_AFTER", 0)
    tower = Tower()
    optimizer = optim.SGD(tower.parameters())
    mirror, seen = attach(
        publisher, optimizer, {"tower": tower}, edits="publish" if finish == "forward" else "refuse", **QUICKLY
    )
    with mirror:
        optimizer.step()
        tower.matrix.data += 1
        let_a_round_pass(mirror)
        eventually(lambda: "wait for the next training forward pass" in caplog.text)
        tower.vector.data += 1
        {"mark": lambda: mirror.mark("tower"), "forward": lambda: forward(tower), "flush": mirror.flush}[finish]()
        eventually(lambda: seen[-1] == {1})
    assert seen == [{0}, {1}]


def test_an_idle_trainers_last_update_is_published_though_statistics_have_moved_since(publisher, eventually):
    tower = nn.Sequential(Tower(), nn.BatchNorm1d(2, affine=False))
    optimizers = split(tower)
    mirror, seen = attach(publisher, optimizers, {"normed": tower}, **QUICKLY)
    with mirror:
        backward(tower[0])
        for optimizer in optimizers:
            optimizer.param_groups[0]["lr"] = 7
            optimizer.step()
        tower[1](torch.randn(4, 2))
        eventually(lambda: seen[-1:] == [{0, 1, 7}])


def test_weights_that_are_clipped_after_each_step_are_published_clipped(publisher):
    tower = Tower()
    optimizer = optim.SGD(tower.parameters(), lr=1.5)
    mirror, seen = attach(publisher, optimizer, {"tower": tower}, edits="publish", **QUICKLY)
    with mirror:
        while len(seen) < 5:
            backward(tower)
            optimizer.step()
            time.sleep(0.002)
            for weight in tower.parameters():
                weight.data.floor_()
    assert all(len(values) == 1 and min(values) % 1 == 0 for values in seen)


@pytest.fixture
def process_group(tmp_path):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("GLOO_SOCKET_IFNAME", "lo0" if sys.platform == "darwin" else "lo")
        dist.init_process_group("gloo", init_method=f"file://{tmp_path}/store", rank=0, world_size=1)
    yield
    dist.destroy_process_group()


WRAPPERS = {
    "plain": lambda tower: tower,
    "ddp": functools.partial(nn.parallel.DistributedDataParallel, gradient_as_bucket_view=True),
    "script": torch.jit.script,
    "trace": lambda tower: torch.jit.trace(tower, torch.ones(())),
    "compile": functools.partial(torch.compile, backend="aot_eager"),
}


@pytest.mark.filterwarnings("ignore:.*torch.jit")
@pytest.mark.usefixtures("process_group")
@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_no_pause_between_two_optimizers_lets_half_an_update_out(publisher, eventually, wrapper):
    """They step in another order than they are listed in, and the first skips its first step."""
    tower = WRAPPERS[wrapper](Tower())
    second, first = split(tower)
    mirror, seen = attach(publisher, [second, first], {"tower": tower}, **QUICKLY)
    with mirror:
        tower(torch.zeros(())).backward()
        second.step()
        for _ in range(2):
            backward(tower)
            for optimizer in (first, second):
                optimizer.step()
                let_a_round_pass(mirror)
        forward(tower)
        eventually(lambda: seen[-1] == {2})
    assert seen == [{0}, {1}, {2}]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.usefixtures("process_group")
@pytest.mark.parametrize("when", ["before", "after"])
@pytest.mark.parametrize(
    "shard", [fully_shard, functools.partial(FullyShardedDataParallel, device_id=torch.device("cpu"))]
)
def test_a_tower_that_fsdp_shards_is_refused(publisher, shard, when):
    tower = Tower()
    if when == "before":
        tower = shard(tower)
        with pytest.raises(ValueError, match="the module for table"):
            attach(publisher, split(tower), {"tower": tower})
        return
    mirror, _ = attach(publisher, [], {"tower": tower}, every=3600)
    mirror.flush()
    shard(tower)
    with pytest.raises(ValueError, match="the module for table"):
        mirror.close()


@pytest.mark.filterwarnings("ignore")
@pytest.mark.usefixtures("process_group")
@pytest.mark.parametrize("use_orig_params", [False, True])
def test_a_tower_inside_a_model_that_fsdp_shards_is_refused(publisher, use_orig_params):
    model = nn.Sequential(nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2)))
    FullyShardedDataParallel(model, device_id=torch.device("cpu"), use_orig_params=use_orig_params)
    with pytest.raises(ValueError, match="sharded by FSDP"):
        attach(publisher, [], {"tower": model[0]})


@pytest.mark.filterwarnings("ignore")
@pytest.mark.usefixtures("process_group")
def test_a_tower_whose_parameters_fsdp_ignores_is_mirrored(publisher):
    model = nn.Sequential(nn.Linear(2, 2), Tower())
    ignored = list(model[1].parameters())
    FullyShardedDataParallel(model, device_id=torch.device("cpu"), use_orig_params=True, ignored_states=ignored)
    mirror, seen = attach(publisher, [], {"tower": model[1]})
    mirror.close()
    assert seen == [{0}]


def test_an_optimizer_that_seldom_steps_holds_back_only_the_last_update(publisher):
    tower = Tower()
    often, seldom = split(tower)
    mirror, seen = attach(publisher, [often, seldom], {"tower": tower}, every=3600)
    with contextlib.suppress(SystemExit), mirror:
        for _ in range(5):
            backward(tower)
            often.step()
        raise SystemExit
    assert seen[-1] == {0, 4}


@pytest.mark.parametrize("in_a_step", [False, True])
@pytest.mark.parametrize("how", ["inside the backward pass", "in another order"])
def test_steps_in_any_place_or_order_are_published_whole(publisher, how, in_a_step):
    tower = Tower()
    optimizers = split(tower)
    backward(tower)
    mirror, seen = attach(publisher, optimizers, {"tower": tower}, **QUICKLY)

    def step(optimizer):
        optimizer.step()
        let_a_round_pass(mirror)

    if how == "inside the backward pass":
        for weight, optimizer in zip(tower.parameters(), optimizers, strict=True):
            weight.register_post_accumulate_grad_hook(lambda _, optimizer=optimizer: step(optimizer))
    with mirror:
        for _ in range(3):
            with mirror.step() if in_a_step else contextlib.nullcontext():
                backward(tower)
                for optimizer in reversed(optimizers) if how == "in another order" else []:
                    step(optimizer)
    assert seen == [{0}, {1}, {2}, {3}]


@pytest.fixture
def interrupt():
    def interrupt(handler):
        signal.signal(signal.SIGUSR1, handler)
        signal.raise_signal(signal.SIGUSR1)

    before = signal.getsignal(signal.SIGUSR1)
    yield interrupt
    signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("action", ["close", "flush", "exit"])
@pytest.mark.parametrize("where", ["optimizer", "block", "between_optimizers", "by_hand"])
def test_a_signals_handler_publishes_no_half_update(publisher, interrupt, where, action):
    tower = Tower()
    first, second = split(tower)
    mirror, seen = attach(publisher, [first, second], {"tower": tower}, every=3600)

    def handle(*_):
        signal.signal(signal.SIGUSR1, signal.SIG_IGN)
        sys.exit() if action == "exit" else getattr(mirror, action)()

    def train():
        backward(tower)
        first.step()
        second.step()
        mirror.flush()
        if where == "optimizer":
            second.register_step_pre_hook(lambda *_: interrupt(handle))
        with mirror.step() if where == "block" else contextlib.nullcontext():
            tower.matrix.data.add_(1) if where == "by_hand" else first.step()
            second.step() if where == "optimizer" else interrupt(handle)

    with pytest.raises(SystemExit if action == "exit" else FreshetError), mirror:
        train()
    assert seen[-1] == {1}


@pytest.mark.parametrize("action", ["close", "exit"])
@pytest.mark.parametrize("after", ["block", "forward", "step"])
def test_a_signal_between_two_updates_loses_neither_or_says_so(publisher, interrupt, action, after):
    """Just after a bare step, the trainer's next line may have been about to clip the weights."""
    tower = Tower()
    optimizer = optim.SGD(tower.parameters(), lr=1)
    mirror, seen = attach(publisher, optimizer, {"tower": tower}, every=3600)

    def handle(number, frame):
        del number, frame
        sys.exit() if action == "exit" else mirror.close()

    with (
        contextlib.suppress(SystemExit),
        pytest.raises(FreshetError) if after == "step" else contextlib.nullcontext(),
        mirror,
    ):
        with mirror.step() if after == "block" else contextlib.nullcontext():
            backward(tower)
            optimizer.step()
        if after == "forward":
            forward(tower)
        interrupt(handle)
    assert seen[-1] == ({0} if after == "step" else {1})
    if after != "step":
        mirror.close()


@pytest.mark.usefixtures("interrupt")
@pytest.mark.parametrize("shared", ["function", "decorator"])
def test_an_ordinary_call_of_a_handlers_code_is_no_signal(publisher, shared):
    tower = Tower()
    mirror, seen = attach(publisher, [], {"tower": tower}, every=3600)

    def finish(*_):
        load_sevens(tower)
        mirror.close()

    if shared == "decorator":
        finish = torch.no_grad()(finish)
    signal.signal(signal.SIGUSR1, finish if shared == "function" else torch.no_grad()(lambda *_: None))
    finish()
    assert seen[-1] == {7}


@pytest.mark.parametrize("lost", ["number", "frame", "both", "rest"])
def test_a_handler_is_known_though_it_has_lost_its_arguments(interrupt, lost):
    known = []

    def handle(number, frame):
        number = "SIGUSR1" if lost == "number" else number
        frame = "another" if lost == "frame" else frame
        if lost == "both":
            del number, frame
        known.append(in_signal_handler())

    def handle_any(*_):
        for _ in range(1):
            known.append(in_signal_handler())

    interrupt(handle_any if lost == "rest" else handle)
    assert known == [True]


CLOSES_AT_EXIT = """
import atexit, sys, torch, freshet, freshet.torch

tower = torch.nn.ParameterList([torch.zeros(4, 4), torch.zeros(4)])
publisher = freshet.Publisher(sys.argv[1:], "leaver")
mirror = freshet.torch.attach(publisher, [], {"at_exit": tower}, every=3600, other_run="replace")
atexit.register(mirror.close)
with mirror.step():
    for weight in tower:
        weight.data += 1
with mirror.step():
    tower[0].data += 1
    sys.exit()
"""


def test_a_close_from_atexit_publishes_no_half_update(cluster, publisher):
    assert subprocess.run([sys.executable, "-c", CLOSES_AT_EXIT, *cluster.origin_addresses]).returncode == 1
    assert set(publisher._read(publisher.table("at_exit"), 0, lambda: True)) == {1}


def sit_one_out(publisher, **options):
    """The tower's second optimizer has had no step in the last update."""
    tower = Tower()
    often, seldom = split(tower)
    mirror, seen = attach(publisher, [often, seldom], {"tower": tower}, **options)
    backward(tower)
    often.step()
    return tower, mirror, seen


def load_sevens(tower):
    tower.load_state_dict({name: torch.full_like(weight, 7) for name, weight in tower.state_dict().items()})


@pytest.mark.parametrize("flushes", [False, True])
@pytest.mark.parametrize(("edit", "edited"), [("load", {7}), ("marked", {0, 7}), ("clipped", {0, 7})])
def test_leaving_publishes_a_finished_edit_though_an_optimizer_sat_the_last_update_out(
    publisher, edit, edited, flushes
):
    """Without a flush, the second optimizer's step may have been next."""
    tower, mirror, seen = sit_one_out(publisher, every=3600)

    def finish():
        load_sevens(tower) if edit == "load" else tower.matrix.fill_(7)
        if edit == "marked":
            mirror.mark("tower")
        if flushes:
            mirror.flush()
        raise SystemExit

    with pytest.raises(SystemExit) as left, mirror, torch.no_grad():
        finish()
    assert seen[-1] == (edited if flushes else {0})
    assert isinstance(left.value, FreshetError) != flushes


def test_a_mark_counts_though_an_optimizer_sat_the_last_update_out(publisher, eventually):
    """It does once the next update has begun. Until then, it may be a mark between two optimizers."""
    tower, mirror, seen = sit_one_out(publisher, **QUICKLY)
    with mirror:
        load_sevens(tower)
        mirror.mark("tower")
        let_a_round_pass(mirror)
        assert {7} not in seen
        backward(tower)
        mirror._listed[0].step()
        eventually(lambda: seen[-1:] == [{7}])


@pytest.mark.parametrize("how", ["another step", "by hand"])
def test_updates_in_blocks_are_published_after_one_that_an_optimizer_sat_out(publisher, eventually, how):
    tower = Tower()
    often, seldom = split(tower)
    mirror, seen = attach(publisher, [often, seldom], {"tower": tower}, **QUICKLY)
    with mirror:
        backward(tower)
        often.step()
        with mirror.step():
            if how == "by hand":
                backward(tower)
                tower.matrix.data += 1
            else:
                often.step()
        forward(tower)
        eventually(lambda: seen[-1:] == [{0, 2}])


def test_a_new_optimizer_for_each_batch_begins_an_update(publisher, eventually):
    tower = Tower()
    mirror, seen = attach(publisher, [], {"tower": tower}, **QUICKLY)
    with mirror:
        for _ in range(3):
            backward(tower)
            optim.SGD(tower.parameters(), lr=1).step()
        tower.matrix.data += 1  # so that only the copy from the last step's beginning can be published
        eventually(lambda: {2} in seen or {3} in seen)


@pytest.mark.parametrize("flushes", [False, True])
def test_a_close_after_ctrl_c_publishes_the_model_or_raises(publisher, flushes):
    tower = Tower()
    mirror, seen = attach(publisher, [], {"tower": tower}, every=3600)
    try:
        raise KeyboardInterrupt
    except KeyboardInterrupt:
        load_sevens(tower)
        if flushes:
            mirror.flush()
        with contextlib.nullcontext() if flushes else pytest.raises(FreshetError, match="call flush before close"):
            mirror.close()
    assert seen[-1] == ({7} if flushes else {0})


class Model(nn.Module):
    """Its forward pass lasts until the mirror has been round."""

    def __init__(self, computed):
        super().__init__()
        self.users, self.tower = nn.Embedding.from_pretrained(torch.zeros(4, 8), freeze=False), Tower()
        if computed:
            nn.utils.parametrize.register_parametrization(self.users, "weight", nn.ReLU())
        self.meanwhile = lambda: None

    def forward(self, ids):
        self.meanwhile()
        return self.tower(self.users(ids).sum())


def call_with_other_weights(model):
    others = {name: torch.full_like(weight, 9) for name, weight in model.named_parameters()}
    torch.func.functional_call(model, others, torch.arange(2))


SWAPS = {
    "functional_call": call_with_other_weights,
    "export": lambda model: torch.export.export(model, (torch.arange(2),)),
    "symbolic_trace": torch.fx.symbolic_trace,
}


@pytest.mark.parametrize("computed", [False, True])
@pytest.mark.parametrize("swap", SWAPS)
def test_tensors_that_stand_in_for_a_models_own_are_not_published(publisher, swap, computed):
    model = Model(computed)
    optimizer = optim.SGD(model.parameters())
    mirror, seen = attach(publisher, optimizer, {"users": model.users, "tower": model.tower}, **QUICKLY)
    with mirror:
        mirror.flush()
        optimizer.step()
        model.meanwhile = lambda: let_a_round_pass(mirror)
        SWAPS[swap](model)
    assert seen == [{0}, {0}]


def test_a_handler_that_closes_during_a_functional_call_publishes_no_other_weights(publisher, interrupt):
    model = Model(computed=False)
    mirror, seen = attach(publisher, [], {"users": model.users, "tower": model.tower}, every=3600)
    model.meanwhile = lambda: interrupt(lambda *_: mirror.close())
    with pytest.raises(FreshetError, match="a signal came"):
        call_with_other_weights(model)
    assert seen == [{0}, {0}]


@pytest.mark.parametrize("finish", ["mark", "step"])
def test_a_weight_that_is_replaced_waits_for_the_trainers_next_call(publisher, eventually, finish):
    users = nn.Embedding.from_pretrained(torch.zeros(4, 8))
    optimizer = optim.SGD(users.parameters())
    mirror, seen = attach(publisher, optimizer, {"users": users}, **QUICKLY)
    with mirror:
        users.weight = nn.Parameter(torch.ones(6, 8))
        let_a_round_pass(mirror)
        assert seen == [{0}]
        mirror.mark("users") if finish == "mark" else (optimizer.step(), users(torch.arange(2)))
        eventually(lambda: seen[-1] == {1})


def test_a_weight_that_is_computed_is_published_after_a_step_with_no_flush(publisher, eventually, monkeypatch):
    monkeypatch.setattr(freshet.mirror, "_SWEEP_PERIOD", 1e9)
    users = Model(computed=True).users
    optimizer = optim.SGD(users.parameters(), lr=1)
    mirror, seen = attach(publisher, optimizer, {"users": users}, **QUICKLY)
    with mirror:
        mirror.flush()
        users.parametrizations.weight.original.grad = -torch.ones(4, 8)
        optimizer.step()
        users(torch.arange(2))
        eventually(lambda: seen[-1] == {1})


def test_a_weight_that_is_computed_is_not_rounded_by_autocast(publisher):
    class Mixed(nn.Module):
        def forward(self, weight):
            return weight @ torch.eye(8)

    users = nn.Embedding.from_pretrained(torch.full((4, 8), 1 + 2**-12))
    nn.utils.parametrize.register_parametrization(users, "weight", Mixed())
    mirror, seen = attach(publisher, [], {"users": users}, every=3600)
    with torch.autocast("cpu"):
        mirror.close()
    assert seen == [{1 + 2**-12}]


class HalfAnEditError(Exception):
    pass


def test_a_row_that_is_edited_by_hand_in_two_moves_is_not_published_between_them(publisher):
    users = nn.Embedding.from_pretrained(torch.zeros(1, 8))
    mirror, seen = attach(publisher, [], {"users": users}, **QUICKLY)
    with mirror:
        users.weight[0, :4] = 1
        let_a_round_pass(mirror)
        users.weight[0, 4:] = 1
    if {0, 1} in seen:
        raise HalfAnEditError


def test_a_wrapper_that_calls_no_hook_is_not_published_half_way_through_its_step(publisher):
    users = nn.Embedding.from_pretrained(torch.zeros(1, 8), freeze=False)
    inner = optim.SGD(users.parameters())

    class Wrapper(optim.Optimizer):
        def __init__(self):
            self.param_groups = inner.param_groups

        @torch.no_grad()
        def step(self):
            inner.step()
            users.weight[0, :4] = 1
            let_a_round_pass(mirror)
            users.weight[0, 4:] = 1

    wrapper = Wrapper()
    mirror, seen = attach(publisher, wrapper, {"users": users}, **QUICKLY)
    with mirror:
        wrapper.step()
    if {0, 1} in seen:
        raise HalfAnEditError


@pytest.mark.parametrize("kind", ["subclass", "listed_wrapper", "unlisted_wrapper"])
def test_a_compiled_step_lasts_beyond_the_step_inside_it(publisher, kind):
    users = nn.Embedding.from_pretrained(torch.zeros(1, 8), freeze=False)
    inner = optim.SGD(users.parameters())

    @torch.compiler.disable
    def add_a_half():
        users.weight.detach().add_(0.5)
        let_a_round_pass(mirror)

    class Outer(optim.SGD):
        def step(self):
            add_a_half()
            super().step() if kind == "subclass" else inner.step()
            add_a_half()

    outer = Outer(users.parameters())
    step = torch.compile(outer.step, backend="eager")
    mirror, seen = attach(publisher, inner if kind == "unlisted_wrapper" else outer, {"users": users}, **QUICKLY)
    with mirror:
        for _ in range(2):
            users(torch.arange(1))
            step()
    assert seen == [{0}, {1}, {2}]


class LeftOutError(Exception):
    pass


def test_a_close_after_ctrl_c_publishes_batch_norms_statistics_or_raises(publisher):
    norm = nn.BatchNorm1d(2, momentum=1)
    mirror, seen = attach(publisher, [], {"normed_at_the_end": norm}, **QUICKLY)
    mirror.flush()
    try:
        raise KeyboardInterrupt
    except KeyboardInterrupt:
        norm(torch.full((2, 2), 7.0))
        try:
            mirror.close()
        except FreshetError:
            return
    if not any(7 in weights for weights in seen):
        raise LeftOutError


def test_sys_exit_publishes_an_edit_of_some_parameters_or_raises(publisher):
    tower = Tower()
    often, _ = optimizers = split(tower)
    mirror, seen = attach(publisher, optimizers, {"tower": tower}, **QUICKLY)
    try:
        with mirror:
            backward(tower)
            often.step()
            nn.init.constant_(tower.vector, 7)
            sys.exit(0)
    except FreshetError:
        return
    except SystemExit:
        if {1, 7} not in seen:
            raise LeftOutError from None


def test_a_mark_between_two_optimizers_publishes_no_half_update(publisher):
    tower = Tower()
    first, second = optimizers = split(tower)
    mirror, seen = attach(publisher, optimizers, {"tower": tower}, **QUICKLY)
    with mirror:
        mirror.flush()
        backward(tower)
        first.step()
        mirror.mark("tower")
        let_a_round_pass(mirror)
        second.step()
    if {0, 1} in seen:
        raise HalfAnEditError


def test_sys_exit_after_clipping_between_two_optimizers_publishes_no_half_update(publisher):
    tower = Tower()
    first, _ = optimizers = split(tower)
    mirror, seen = attach(publisher, optimizers, {"tower": tower}, **QUICKLY)
    with contextlib.suppress(SystemExit, FreshetError), mirror:
        backward(tower)
        first.step()
        with torch.no_grad():
            for weight in tower.parameters():
                weight.clamp_(-9, 9)
        sys.exit(0)
    if {0, 1} in seen:
        raise HalfAnEditError


def test_a_tower_is_not_published_between_two_optimizers_with_the_same_parameters(publisher):
    tower = Tower()
    optimizers = [optim.SGD(tower.parameters(), lr=0.5) for _ in range(2)]
    mirror, seen = attach(publisher, optimizers, {"tower": tower}, **QUICKLY)
    with mirror:
        mirror.flush()
        backward(tower)
        for optimizer in optimizers:
            optimizer.step()
            let_a_round_pass(mirror)
    if {0.5} in seen:
        raise HalfAnEditError


@pytest.mark.parametrize("kind", ["another type", "a part", "not listed", "a subclass"])
def test_an_update_waits_for_each_optimizer_though_all_parameters_have_had_a_step(publisher, eventually, kind):
    class Subclass(optim.SGD):
        def step(self):
            super().step()

    tower = Tower()
    first = optim.SGD(tower.parameters(), lr=0.5)
    make = optim.SGD if kind in ("a part", "not listed") else Subclass
    second = make([tower.vector] if kind == "a part" else tower.parameters(), lr=0.5)
    optimizers = [second, first] if kind == "another type" else [first, second]
    mirror, seen = attach(publisher, first if kind == "not listed" else optimizers, {"tower": tower}, **QUICKLY)
    with mirror:
        mirror.flush()
        wholes = [{0}]
        for _ in range(3):
            backward(tower)
            for optimizer in optimizers:
                optimizer.step()
                let_a_round_pass(mirror)
            wholes.append({weight.flatten()[0].item() for weight in tower.parameters()})
            forward(tower)
            eventually(lambda: seen[-1] == wholes[-1])
    assert [values for values in seen if values not in wholes] == []


@pytest.mark.parametrize("kind", ["replaced", "each batch", "wrapped"])
def test_no_update_waits_for_an_optimizer_whose_place_another_has_taken(publisher, eventually, kind):
    tower = Tower()
    listed, made = optim.SGD(tower.parameters(), lr=1), [optim.SGD(tower.parameters(), lr=1)]
    if kind == "wrapped":
        listed.step = made[0].step
    mirror, seen = attach(publisher, listed, {"tower": tower}, **QUICKLY)
    with mirror:
        for update in (1, 2, 3):
            backward(tower)
            if kind == "each batch":
                made.append(optim.SGD(tower.parameters(), lr=1))
            (listed if kind == "wrapped" or update == 1 else made[-1]).step()
            forward(tower)
            eventually(lambda update=update: seen[-1:] == [{update}])


def test_a_close_after_an_error_between_two_optimizers_publishes_no_half_update(publisher):
    _, mirror, seen = sit_one_out(publisher, every=3600)
    try:
        raise MemoryError
    except MemoryError:
        with pytest.raises(FreshetError, match="call flush before close"):
            mirror.close()
    assert seen == [{0}]


@pytest.mark.parametrize("stop", [SystemExit, KeyboardInterrupt])
def test_the_error_of_one_mirror_lets_the_one_around_it_publish(publisher, stop):
    users = nn.Embedding.from_pretrained(torch.zeros(4, 8))
    outer, rows = attach(publisher, [], {"users": users}, every=3600)
    outer.flush()
    _, inner, towers = sit_one_out(publisher, every=3600)
    with outer.step():
        users.weight.data += 1
    with pytest.raises(FreshetError, match="call flush") as left, outer, inner:
        raise stop
    assert isinstance(left.value, stop)
    assert (rows[-1], towers) == ({1}, [{0}])


EXITS_IN_AN_UPDATE = """
import sys, torch, freshet, freshet.torch

tower = torch.nn.ParameterList([torch.zeros(3)])
publisher = freshet.Publisher(sys.argv[1:], "leaver")
with freshet.torch.attach(publisher, [], {"at_exit": tower}, other_run="replace") as mirror, mirror.step():
    tower[0].data += 1
    sys.exit(0)
"""


def test_a_trainer_that_has_left_changes_out_does_not_end_with_status_0(cluster):
    ended = subprocess.run([sys.executable, "-c", EXITS_IN_AN_UPDATE, *cluster.origin_addresses], capture_output=True)
    assert ended.returncode == 1
    assert b"call flush before close or sys.exit" in ended.stderr


@pytest.mark.parametrize("count", [1, 2])
def test_an_ordinary_loop_ends_by_sys_exit_with_all_published(publisher, count):
    """It accumulates and clips gradients, has schedulers and evaluations, and GradScaler skips some steps."""
    tower = nn.Sequential(nn.Linear(3, 3), nn.BatchNorm1d(3))
    optimizers = [optim.Adam(part.parameters()) for part in ([tower] if count == 1 else tower)]
    schedulers = [optim.lr_scheduler.StepLR(optimizer, 2) for optimizer in optimizers]
    scaler = torch.amp.GradScaler("cpu")
    mirror, seen = attach(publisher, optimizers, {"normed_at_the_end": tower}, **QUICKLY)

    def train():
        for update in range(6):
            tower.train().zero_grad()
            for _ in range(2):
                scaler.scale(tower(torch.randn(4, 3)).square().mean()).backward()
            for optimizer in optimizers:
                if (update, optimizer) in ((1, optimizers[0]), (3, optimizers[-1])):
                    optimizer.param_groups[0]["params"][0].grad.fill_(torch.inf)
                scaler.unscale_(optimizer)
                nn.utils.clip_grad_norm_(optimizer.param_groups[0]["params"], 1)
                scaler.step(optimizer)
            scaler.update()
            for scheduler in schedulers:
                scheduler.step()
            tower.eval()(torch.randn(4, 3))
        sys.exit(0)

    with pytest.raises(SystemExit) as left, mirror:
        train()
    assert left.value.code == 0
    assert seen[-1] == {x for t in tower.state_dict().values() if t.is_floating_point() for x in t.flatten().tolist()}


def add_by_hand(mirror, how, table, tower, amount):
    with mirror.step() if how != "mark" else contextlib.nullcontext():
        for weight in tower.parameters():
            weight.data += amount
    if how != "block":
        mirror.mark(table)


@pytest.mark.parametrize("how", ["block", "mark", "both"])
@pytest.mark.parametrize("parameters", ["split", "the same"])
def test_updates_by_hand_are_published_after_one_that_an_optimizer_sat_out(publisher, eventually, parameters, how):
    tower = Tower()
    optimizers = split(tower) if parameters == "split" else [optim.SGD(tower.parameters(), lr=1) for _ in range(2)]
    mirror, seen = attach(publisher, optimizers, {"tower": tower}, **QUICKLY)
    with mirror:
        backward(tower)
        optimizers[0].step()
        add_by_hand(mirror, how, "tower", tower, 10)
        for _ in range(2):
            add_by_hand(mirror, how, "tower", tower, 10)
            forward(tower)
            eventually(lambda: seen[-1:] == [{tower.matrix[0, 0].item(), tower.vector[0].item()}])


@pytest.mark.parametrize("how", ["block", "mark", "step"])
def test_training_another_tower_ends_no_open_update(publisher, eventually, how):
    left, trained = Tower(), Tower()
    often, seldom = split(left)
    optimizer = optim.SGD(trained.parameters(), lr=10)
    mirror, seen = attach(publisher, [often, seldom, optimizer], {"tower": left, "trained": trained}, **QUICKLY)
    with mirror:
        backward(left)
        often.step()
        for _ in range(3):
            backward(trained)
            optimizer.step() if how == "step" else add_by_hand(mirror, how, "trained", trained, 10)
            let_a_round_pass(mirror)
        assert {0, 1} not in seen
        seldom.step()
        forward(trained)
        eventually(lambda: {1} in seen and {30} in seen)


@pytest.mark.parametrize("how", ["block", "mark", "both"])
def test_an_edit_after_each_optimizer_ends_no_update(publisher, eventually, how):
    """Nor do blocks that leave the tower alone, as for an embedding, or that hold a step."""
    tower = nn.ParameterList(torch.zeros(2) for _ in range(3))
    optimizers = split(tower)
    mirror, seen = attach(publisher, optimizers, {"normed": tower}, **QUICKLY)
    with mirror:
        mirror.flush()
        (-sum(tower).sum()).backward()
        for optimizer in optimizers:
            with mirror.step() if optimizer is optimizers[1] else contextlib.nullcontext():
                optimizer.step()
            add_by_hand(mirror, "block", "normed", tower, 0)
            add_by_hand(mirror, how, "normed", tower, 10)
            add_by_hand(mirror, how, "normed", tower, 0)
            let_a_round_pass(mirror)
        eventually(lambda: seen[-1] == {31})
    assert all(len(values) == 1 for values in seen)


def test_two_finished_edits_between_two_optimizers_publish_no_half_update(publisher):
    tower, mirror, seen = sit_one_out(publisher, **QUICKLY)
    with mirror:
        for _ in range(2):
            add_by_hand(mirror, "mark", "tower", tower, 10)
        let_a_round_pass(mirror)
        mirror._listed[1].step()
    if {20, 21} in seen:
        raise HalfAnEditError


def test_a_mark_that_follows_no_edit_ends_no_update(publisher):
    tower, mirror, seen = sit_one_out(publisher, **QUICKLY)
    with mirror:
        mirror.mark("tower")
        add_by_hand(mirror, "block", "tower", tower, 10)
        let_a_round_pass(mirror)
        mirror._listed[1].step()
    assert {10, 11} not in seen


def test_a_block_between_an_edit_and_its_mark_hides_no_edit(publisher, eventually):
    tower, mirror, seen = sit_one_out(publisher, **QUICKLY)
    with mirror:
        for _ in range(2):
            for weight in tower.parameters():
                weight.data += 10
            with mirror.step():
                pass
            mirror.mark("tower")
        forward(tower)
        eventually(lambda: {20, 21} in seen)


@pytest.mark.parametrize("with_backward", [True, False])
def test_an_open_update_freezes_no_other_tower_in_silence(publisher, monkeypatch, with_backward):
    monkeypatch.setattr("freshet.torch.watchdog._PERIOD", 0)
    left, trained = Tower(), Tower()
    optimizers = [*split(left), *split(trained)]
    mirror, seen = attach(publisher, optimizers, {"tower": left, "trained": trained}, **QUICKLY)

    def train():
        backward(trained)
        backward(left)
        optimizers[0].step()
        for _ in range(50):
            with mirror.step():
                if with_backward:
                    backward(trained)
                optimizers[2].step()

    with pytest.raises(ValueError, match="'trained' keeps changing"), mirror:
        train()
    assert seen == [{0}, {0}]


def test_a_block_inside_an_update_of_two_towers_ends_neither(publisher, eventually):
    first, second = Tower(), Tower()
    optimizers = [*split(first), *split(second)]
    mirror, seen = attach(publisher, optimizers, {"tower": first, "trained": second}, **QUICKLY)
    with mirror:
        mirror.flush()
        backward(first)
        backward(second)
        optimizers[0].step()
        with mirror.step():
            optimizers[2].step()
        let_a_round_pass(mirror)
        optimizers[1].step()
        optimizers[3].step()
        forward(first)
        eventually(lambda: seen.count({1}) == 2)
    assert {0, 1} not in seen


@pytest.mark.filterwarnings("ignore")
def test_a_distributed_checkpoint_that_fails_half_way_is_not_published(publisher, tmp_path):
    class LosesAFile(dcp.FileSystemReader):
        def read_data(self, plan, planner):
            super().read_data(dcp.LoadPlan(plan.items[:1]), planner)
            raise FileNotFoundError

    tower, saved = Tower(), Tower()
    users = nn.Embedding.from_pretrained(torch.zeros(4, 8))
    load_sevens(saved)
    dcp.save(saved.state_dict(), checkpoint_id=tmp_path, no_dist=True)
    mirror, seen = attach(publisher, [], {"tower": tower, "users": users}, every=3600)
    mirror.flush()
    users.weight.data += 7
    with pytest.raises(dcp.CheckpointException), mirror:
        dcp.load(tower.state_dict(), storage_reader=LosesAFile(tmp_path), no_dist=True)
    assert {tower.matrix.max().item(), tower.vector.max().item()} == {0, 7}
    assert seen == [{0}, {0}]


ENDS_IN_AN_EDIT = """
import atexit, signal, sys, torch, freshet, freshet.torch

tower = torch.nn.ParameterList([torch.zeros(4, 4), torch.zeros(4)])
publisher = freshet.Publisher(sys.argv[2:], "leaver")
mirror = freshet.torch.attach(publisher, [], {"at_exit": tower}, every=3600, other_run="replace")
atexit.register(mirror.close)
signal.signal(signal.SIGTERM, lambda number, frame: sys.exit(0))
with mirror.step():
    for weight in tower:
        weight.data += 2
if sys.argv[1] == "error":
    tower.load_state_dict({"0": torch.ones(4, 4), "1": torch.ones(5)})
tower[0].data += 1
signal.raise_signal(signal.SIGTERM)
"""


@pytest.mark.parametrize("why", ["error", "signal"])
def test_a_close_from_atexit_publishes_no_half_edit(cluster, publisher, why):
    command = [sys.executable, "-c", ENDS_IN_AN_EDIT, why, *cluster.origin_addresses]
    ended = subprocess.run(command, check=False, capture_output=True, text=True)
    assert "call flush before close" in ended.stderr
    weights = set(publisher._read(publisher.table("at_exit"), 0, lambda: True))
    assert weights in ({0}, {2})


@pytest.mark.parametrize("how", ["close", "exit"])
def test_an_error_in_an_edit_by_hand_lets_no_half_of_it_out(publisher, how):
    tower = Tower()
    mirror, seen = attach(publisher, [], {"tower": tower}, every=3600)

    def load():
        try:
            for name, weight in tower.named_parameters():
                weight.data += {"matrix": 7}[name]
        except KeyError:
            mirror.close() if how == "close" else sys.exit(3)

    with pytest.raises(FreshetError, match="call flush before close"), mirror:
        load()
    assert seen == [{0}]


class ThroughACopy(optim.SGD):
    """It trains a copy of the weight, as for mixed precision, and writes that back."""

    def __init__(self, weight):
        self.weight, self.copy = weight, weight.detach().clone().requires_grad_()
        super().__init__([self.copy], lr=1)

    @torch.no_grad()
    def step(self):
        self.weight.copy_(self.copy.sub_(self.weight.grad))


@pytest.mark.parametrize("copies", [1, 2])
def test_optimizers_that_train_copies_publish_no_half_update(publisher, eventually, copies):
    tower = Tower()
    first, second = ThroughACopy(tower.matrix) if copies == 2 else split(tower)[0], ThroughACopy(tower.vector)
    mirror, seen = attach(publisher, [first, second], {"tower": tower}, edits="publish", **QUICKLY)
    with mirror:
        for _ in range(2):
            backward(tower)
            first.step()
            let_a_round_pass(mirror)
            second.step()
        forward(tower)
        eventually(lambda: seen[-1] == {2})
    assert all(len(weights) == 1 for weights in seen)


def test_a_ranker_need_not_checkpoint_activations_as_its_trainer_does():
    trainer, ranker = nn.Sequential(checkpoint_wrapper(Tower()), Tower()), nn.Sequential(Tower(), Tower())
    assert Layout(trainer).digest == Layout(ranker).digest


def test_ctrl_c_just_after_the_first_of_two_steps_publishes_no_half_update(publisher, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    tower = Tower()
    optimizers = split(tower)
    mirror, seen = attach(publisher, optimizers, {"tower": tower}, every=3600)
    backward(tower)
    monkeypatch.setattr(mirror, "after_step", interrupt)
    with pytest.raises(KeyboardInterrupt) as raised, mirror:
        optimizers[0].step()
    assert seen == [{0}]
    assert isinstance(raised.value, FreshetError)


def test_a_skipped_step_freezes_no_moving_average(publisher, eventually):
    live, average = Tower(), Tower()
    first, second = split(live)
    mirror, seen = attach(publisher, [first, second], {"tower": average}, **QUICKLY)
    with mirror:
        for optimizers in ([second], [first, second], [first, second]):
            backward(live)
            for optimizer in optimizers:
                optimizer.step()
            for weight in average.parameters():
                weight.data += 1
            mirror.mark("tower")
        eventually(lambda: seen[-1:] == [{3}])


def test_a_moving_average_is_published_at_its_models_next_forward_pass(publisher):
    live, average = Tower(), Tower().requires_grad_(False)
    optimizer = optim.SGD(live.parameters())
    mirror, seen = attach(publisher, optimizer, {"tower": average}, edits="publish", **QUICKLY)
    with mirror:
        for _ in range(3):
            backward(live)
            optimizer.step()
            for weight in average.parameters():
                weight.data += 1
                let_a_round_pass(mirror)
        assert seen == [{0}, {1}, {2}]
