"""A trainer that restarts without its checkpoint must not replace the live model. One that has an older one may."""

import contextlib
import copy
import io

import numpy as np
import pytest
import torch
import torch.distributed.checkpoint as dcp
from torch import nn, optim

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster
from freshet.torch.samples import sample_of

KINDS = {
    "exact": {"format": "fp32"},
    "auto": {"format": "fp16", "precision": "auto"},
    "coarse": {"format": "fp16", "precision": 0.5},
    "int8": {"format": "int8"},
}
REFUSAL = "restarts without its checkpoint"


@pytest.fixture(scope="module")
def cluster():
    tables = [{"name": name, "dimension": 8, **kind} for name, kind in KINDS.items()]
    others = "first", "second", "resumed", "small", "bags", "resized", "upgraded", "large"
    tables += [{"name": name, "format": "fp32", "dimension": 8} for name in others]
    tables += [{"name": name, "format": "fp32", "dense": True} for name in ("tower", "head")]
    with Cluster(tables, budget="1Gbps") as cluster:
        yield cluster


@pytest.fixture
def publisher(cluster):
    with Publisher(cluster.origin_addresses, "trainer") as publisher:
        yield publisher


class Trainer(nn.Module):
    def __init__(self, publisher, seed, table="exact"):
        super().__init__()
        torch.manual_seed(seed)
        self.users = nn.Embedding(500, 8, sparse=True)
        self.tower = nn.Sequential(nn.Linear(8, 200), nn.LayerNorm(200), nn.Linear(200, 1))
        self.optimizer = optim.SGD(self.parameters(), lr=0.01)
        self.publisher, self.modules_by_table = publisher, {table: self.users, "tower": self.tower}

    def run(self, steps=0, **options):
        with freshet.torch.attach(self.publisher, self.optimizer, self.modules_by_table, **options):
            self.train_for(steps)
        return copy.deepcopy(self.state_dict())

    def train_for(self, steps):
        for _ in range(steps):
            ids = torch.randint(500, (100,))
            self.optimizer.zero_grad()
            (self.tower(self.users(ids))[:, 0] - ids % 2).square().mean().backward()
            self.optimizer.step()

    def at_the_origin(self):
        origin = self.publisher._origin(lambda: True)
        tables = map(self.publisher.table, self.modules_by_table)
        return [origin.read(table, np.arange(1 if table.dense else 500, dtype=np.uint64)) for table in tables]

    def load_unheard(self, checkpoint):
        for name, tensor in self.state_dict().items():
            tensor.copy_(checkpoint[name])

    def expect_refusal(self, reason=REFUSAL, **options):
        before = self.at_the_origin()
        with contextlib.ExitStack() as opened, pytest.raises(ValueError, match=reason):
            opened.enter_context(freshet.torch.attach(self.publisher, self.optimizer, self.modules_by_table, **options))
        assert self.at_the_origin() == before


@pytest.mark.parametrize("table", KINDS)
def test_other_random_weights_are_refused_and_an_older_checkpoint_is_not(publisher, table):
    first = Trainer(publisher, 1, table)
    checkpoint = first.run(20, other_run="replace")
    as_saved = first.at_the_origin()
    for load in Trainer.load_unheard, Trainer.load_state_dict:
        first.run(50)
        assert first.at_the_origin() != as_saved
        Trainer(publisher, 2, table).expect_refusal()
        restarted = Trainer(publisher, 2, table)
        load(restarted, checkpoint)
        restarted.run()
        assert restarted.at_the_origin()[1] == as_saved[1]


@pytest.mark.parametrize("table", KINDS)
def test_the_first_weights_of_a_fixed_seed_are_refused_also_from_a_checkpoint(publisher, table):
    untrained = through_a_file(Trainer(publisher, 1, table).state_dict())
    first = Trainer(publisher, 1, table)
    first.load_state_dict(untrained)
    first.run(other_run="replace")
    Trainer(publisher, 1, table).run(50)  # Nothing was lost yet.
    Trainer(publisher, 1, table).expect_refusal()
    restarted = Trainer(publisher, 1, table)
    restarted.load_state_dict(untrained)
    restarted.expect_refusal()


@pytest.mark.parametrize("left_out", ["users.weight", "tower.0.weight"])
def test_a_checkpoint_that_lacks_a_part_of_the_model_is_refused(publisher, left_out):
    checkpoint = Trainer(publisher, 1).run(5, other_run="replace")
    del checkpoint[left_out]
    restarted = Trainer(publisher, 2)
    restarted.load_state_dict(checkpoint, strict=False)
    restarted.expect_refusal("table 'exact'" if left_out == "users.weight" else "'0.weight' of table 'tower'")


def test_weights_that_begin_as_zeros_are_refused_and_nothing_is_deleted_first(publisher):
    trainer = Trainer(publisher, 1)
    trainer.run(5, other_run="replace")
    trainer.modules_by_table = {"exact": nn.Embedding.from_pretrained(torch.zeros(400, 8))}
    trainer.expect_refusal(extra_rows="delete", initial=False)


def test_a_table_is_refused_though_the_origin_has_only_one_of_its_rows(publisher):
    publisher.publish("first", [1], np.ones((1, 8), np.float32))
    with pytest.raises(ValueError, match=REFUSAL):
        freshet.torch.attach(publisher, [], {"first": nn.Embedding(100, 8)})
    publisher.delete("first", [1])


def test_one_trained_row_of_a_large_table_tells_a_checkpoint_from_a_seed(publisher, monkeypatch):
    monkeypatch.setattr("freshet.succession.CHUNK", 1 << 16)
    first, seed = nn.Embedding.from_pretrained(torch.ones(40_000, 8)), torch.ones(40_000, 8)
    with freshet.torch.attach(publisher, [], {"large": first}):
        first.weight[39_001, 3] = 2
        checkpoint = first.state_dict()["weight"].clone()
        first.weight[39_001, 3] = 3
    with pytest.raises(ValueError, match=REFUSAL):
        freshet.torch.attach(publisher, [], {"large": nn.Embedding.from_pretrained(seed)}).close()
    freshet.torch.attach(publisher, [], {"large": nn.Embedding.from_pretrained(checkpoint)}).close()


def test_replace_publishes_the_new_weights(publisher):
    Trainer(publisher, 1).run(other_run="replace")
    other = Trainer(publisher, 2)
    other.run(other_run="replace")
    assert b"".join(other.at_the_origin()[0]) == other.users.weight.detach().numpy().tobytes()


def test_weights_that_a_coarser_grid_has_rounded_are_not_taken_for_trained(publisher):
    ours = np.random.default_rng(0).standard_normal((500, 8)).astype(np.float32)
    coarse, modules = np.round(ours * 8) / 8, {"auto": nn.Embedding.from_pretrained(torch.from_numpy(ours))}
    publisher.publish("auto", range(500), coarse + 2**-2)
    with pytest.raises(ValueError, match=REFUSAL):
        freshet.torch.attach(publisher, [], modules).close()
    publisher.publish("auto", range(500), coarse)
    freshet.torch.attach(publisher, [], modules).close()


def test_every_rank_of_a_sharded_model_tells_a_checkpoint_from_none(cluster, run_two_ranks, tmp_path):
    run_two_ranks("torchrec_restarts.py", tmp_path, *cluster.origin_addresses)


@pytest.mark.parametrize("seed", [1, 2])
def test_a_copy_of_an_untrained_model_is_no_checkpoint(publisher, seed):
    """A moving average or a target network begins so, at every start."""

    def copy_of(model):
        average = Trainer(publisher, 3)
        average.load_state_dict(model.state_dict())
        return average

    checkpoint = copy_of(Trainer(publisher, 1)).run(20, other_run="replace")
    restarted = Trainer(publisher, seed)
    copy_of(restarted).expect_refusal()
    restarted.load_state_dict(restarted.state_dict())
    restarted.expect_refusal()
    restarted.load_state_dict(checkpoint)
    copy_of(restarted).run()


def test_a_restart_with_other_options_is_refused_before_any_row(publisher):
    """Rankers would score its rows in the old way until they heard of its receipt."""

    def attach(weights, mode, **options):
        bag = nn.EmbeddingBag(*weights.shape, mode=mode)
        bag.load_state_dict({"weight": weights})
        freshet.torch.attach(publisher, [], {"bags": bag}, **options).close()

    def first_weight():
        [row] = publisher._origin(lambda: True).read(publisher.table("bags"), np.zeros(1, np.uint64))
        return np.frombuffer(row, np.float32)[0]

    attach(torch.ones(50, 8), "sum", other_run="replace")
    for other_run in "refuse", "replace":
        with pytest.raises(ValueError, match=r"'bags' has mode='mean', and its last trainer had mode='sum'.*release"):
            attach(torch.zeros(50, 8), "mean", other_run=other_run)
    assert first_weight() == 1
    attach(torch.full((60, 8), 2.0), "sum", other_run="replace")  # A vocabulary may grow.
    assert first_weight() == 2


def test_other_options_are_refused_though_only_the_tower_has_recorded_the_old_ones(publisher, monkeypatch):
    def attach(mode):
        modules = {"upgraded": nn.EmbeddingBag(50, 8, mode=mode), "head": nn.Linear(8, 1)}
        freshet.torch.attach(publisher, [], modules, other_run="replace").close()

    with monkeypatch.context() as before_the_upgrade:
        before_the_upgrade.setattr("freshet.torch.training.pack_all", lambda _, earlier: dict.fromkeys(earlier, b""))
        attach("sum")
    with pytest.raises(ValueError, match="its last trainer had mode='sum'"):
        attach("mean")
    attach("sum")


def test_a_fixed_seed_is_refused_though_no_mirror_saw_the_run_begin(publisher):
    """So it is for a model that was trained before the upgrade, or before it was first attached."""

    def trainer():
        made = Trainer(publisher, 1, "resumed")
        del made.modules_by_table["tower"]
        return made

    first = trainer()
    first.load_state_dict(copy.deepcopy(first.state_dict()))
    checkpoint = first.run(20)
    first.run(20)
    trainer().expect_refusal()
    restarted = trainer()
    restarted.load_state_dict(checkpoint)
    restarted.run()


@pytest.mark.filterwarnings("ignore")
def test_a_torchscript_module_can_be_saved_and_loaded():
    trained, restarted = (torch.jit.script(nn.Linear(4, 1)) for _ in range(2))
    restarted.load_state_dict(copy.deepcopy(trained.state_dict()))
    assert torch.equal(restarted.weight, trained.weight)


def test_a_checkpoint_that_was_read_into_the_models_own_state_dict_counts(publisher, tmp_path):
    """That is how torch.distributed.checkpoint loads."""
    first, restarted = nn.Embedding(2, 8), nn.Embedding(2, 8)
    with freshet.torch.attach(publisher, [], {"small": first}):
        first.weight.data += 1
        dcp.save(first.state_dict(), checkpoint_id=tmp_path, no_dist=True)
        first.weight.data += 1
    state = restarted.state_dict()
    dcp.load(state, checkpoint_id=tmp_path, no_dist=True)
    restarted.load_state_dict(state)
    freshet.torch.attach(publisher, [], {"small": restarted}).close()


@pytest.mark.parametrize("steps", [0, 20])
@pytest.mark.parametrize("table", KINDS)
def test_a_checkpoint_of_another_run_is_refused(publisher, table, steps):
    other = Trainer(publisher, 2, table).run(steps, other_run="replace")
    Trainer(publisher, 1, table).run(20, other_run="replace")
    restarted = Trainer(publisher, 3, table)
    restarted.load_state_dict(other)
    restarted.expect_refusal()


@pytest.mark.parametrize("rows", [400, 600])
def test_a_fixed_seed_is_refused_after_a_resize(publisher, rows):
    def trainer(rows):
        made = Trainer(publisher, 1)
        torch.manual_seed(1)
        made.users = nn.Embedding(rows, 8, sparse=True)
        made.optimizer, made.modules_by_table = optim.SGD(made.parameters(), lr=0.01), {"resized": made.users}
        return made

    checkpoint = trainer(500).run(20, other_run="replace", extra_rows="delete")
    trainer(rows).expect_refusal(extra_rows="delete")
    restarted = trainer(rows)
    checkpoint["users.weight"] = checkpoint["users.weight"].repeat(2, 1)[:rows]
    restarted.load_state_dict(checkpoint)
    restarted.run(extra_rows="delete")


@pytest.mark.parametrize(("at_first", "at_restart"), [(0, 1), (1, 0), (1, 2)])
def test_a_fixed_seed_is_refused_after_steps_before_attach(publisher, at_first, at_restart):
    first, restarted = Trainer(publisher, 1), Trainer(publisher, 1)
    first.train_for(at_first)
    checkpoint = first.run(20, other_run="replace")
    first.run(20)
    restarted.train_for(at_restart)
    restarted.expect_refusal()
    restarted.load_state_dict(checkpoint)
    restarted.train_for(1)
    restarted.run()


def test_a_trainer_may_go_on_training_between_two_mirrors(publisher):
    trainer = Trainer(publisher, 1)
    trainer.run(5, other_run="replace")
    trainer.train_for(5)
    trainer.run()


def test_the_record_of_an_earlier_run_does_not_speak_for_a_fixed_seed(publisher):
    checkpoint = Trainer(publisher, 2).run(20, other_run="replace")
    Trainer(publisher, 1).run(other_run="replace")
    resumed = Trainer(publisher, 3)
    resumed.load_state_dict(checkpoint)
    resumed.run(other_run="replace")
    Trainer(publisher, 2).expect_refusal()


def test_a_checkpoint_of_another_run_from_the_same_first_weights_is_refused(publisher):
    other = Trainer(publisher, 1)
    other.train_for(10)
    live = Trainer(publisher, 1)
    torch.manual_seed(5)
    live.run(20, other_run="replace")
    restarted = Trainer(publisher, 3)
    restarted.load_state_dict(copy.deepcopy(other.state_dict()))
    with pytest.raises(ValueError, match=REFUSAL):
        restarted.run()


def through_a_file(checkpoint):
    file = io.BytesIO()
    torch.save({"model": checkpoint}, file)
    return torch.load(io.BytesIO(file.getvalue()), weights_only=True)["model"]


def restarted_from(publisher, checkpoint):
    restarted = Trainer(publisher, 3)
    restarted.load_state_dict(through_a_file(checkpoint))
    return restarted


def deep_copy_of(trainer):
    made = Trainer(trainer.publisher, 3)
    made.users, made.tower = copy.deepcopy((trainer.users, trainer.tower))
    made.optimizer = optim.SGD(made.parameters(), lr=0.01)
    made.modules_by_table = {"exact": made.users, "tower": made.tower}
    return made


def test_a_checkpoint_that_another_run_of_the_same_seed_saved_under_its_mirror_is_refused(publisher):
    other = Trainer(publisher, 1).run(10, other_run="replace")
    own = Trainer(publisher, 1).run(20, other_run="replace")
    restarted_from(publisher, other).expect_refusal()
    later = restarted_from(publisher, own).run(5)
    restarted_from(publisher, own).run(5)
    restarted_from(publisher, later).run(5)


def test_a_checkpoint_that_names_no_run_joins_the_clusters(publisher):
    own = Trainer(publisher, 1).run(20, other_run="replace")
    later = restarted_from(publisher, dict(own)).run(5)
    later_names, own_names = ([each.get("freshet_runs") for each in one._metadata.values()] for one in (later, own))
    assert later_names == own_names
    assert any(own_names)


@pytest.mark.parametrize("when", ["before", "under"])
def test_the_first_weights_are_refused_though_the_run_has_saved_them_itself(publisher, when):
    trainer = Trainer(publisher, 1)
    checkpoints = {"before": through_a_file(trainer.state_dict())}
    with freshet.torch.attach(publisher, trainer.optimizer, trainer.modules_by_table, other_run="replace"):
        checkpoints["under"] = through_a_file(trainer.state_dict())
        trainer.train_for(5)
    restarted_from(publisher, checkpoints[when]).expect_refusal()


def test_a_checkpoint_from_between_two_mirrors_is_of_their_run(publisher):
    trainer = Trainer(publisher, 1)
    trainer.run(5, other_run="replace")
    trainer.train_for(5)
    between = through_a_file(trainer.state_dict())
    trainer.run(5)
    restarted_from(publisher, between).run()


def test_a_job_may_load_train_and_save_before_it_attaches(publisher):
    job = Trainer(publisher, 1)
    for day in range(3):
        job.train_for(5)
        checkpoint = through_a_file(job.state_dict())
        job.run(other_run="refuse" if day else "replace")
        job = restarted_from(publisher, checkpoint)


@pytest.mark.parametrize("fork_of", ["its checkpoint", "its model", "its copy", "its weights"])
def test_a_checkpoint_of_a_fork_that_no_mirror_has_had_is_refused(publisher, fork_of):
    fork = Trainer(publisher, 1)
    checkpoint = fork.run(10, other_run="replace")
    if fork_of == "its checkpoint":
        fork = restarted_from(publisher, checkpoint)
    elif fork_of == "its copy":
        fork = deep_copy_of(fork)
    elif fork_of == "its weights":
        fork = Trainer(publisher, 3)
        fork.load_unheard(checkpoint)
    torch.manual_seed(5)
    fork.train_for(5)
    restarted_from(publisher, checkpoint).run(5)
    restarted_from(publisher, fork.state_dict()).expect_refusal()


def test_a_run_that_begins_from_anothers_checkpoint_gets_a_name_of_its_own(publisher):
    earlier = Trainer(publisher, 1).run(10, other_run="replace")
    own = restarted_from(publisher, earlier).run(10, other_run="replace")
    restarted_from(publisher, own).run(5)
    restarted_from(publisher, earlier).expect_refusal()


def test_one_layer_of_another_run_is_refused(publisher):
    other = Trainer(publisher, 1).run(10, other_run="replace")
    restarted = restarted_from(publisher, Trainer(publisher, 1).run(20, other_run="replace"))
    for name in [name for name in other if name != "tower.2.bias"]:
        del other[name]
    restarted.load_state_dict(other, strict=False)
    restarted.expect_refusal("'2.bias' of table 'tower'")


def test_a_new_tower_of_another_size_is_refused(publisher):
    restarted = restarted_from(publisher, Trainer(publisher, 1).run(10, other_run="replace"))
    restarted.modules_by_table["tower"] = nn.Linear(8, 1)
    restarted.expect_refusal("of table 'tower'")


def test_a_name_does_not_speak_for_other_weights_that_are_read_into_the_models_own_state_dict(publisher):
    trainer = Trainer(publisher, 1)
    trainer.run(10, other_run="replace")
    state = trainer.state_dict()
    state.update(Trainer(publisher, 2).state_dict())
    trainer.load_state_dict(state)
    trainer.expect_refusal()


def test_a_checkpoint_that_was_read_into_a_stepped_models_own_state_dict_names_no_run(publisher):
    own = Trainer(publisher, 1).run(20, other_run="replace")
    restarted = Trainer(publisher, 3)
    restarted.train_for(1)
    state = restarted.state_dict()
    state.update(own)
    restarted.load_state_dict(state)
    restarted.run()


def test_a_load_under_a_mirror_joins_its_run(publisher):
    other = Trainer(publisher, 1).run(10, other_run="replace")
    live = Trainer(publisher, 1)
    with freshet.torch.attach(publisher, live.optimizer, live.modules_by_table, other_run="replace"):
        live.load_state_dict(other)
        own = through_a_file(live.state_dict())
    live.train_for(5)
    live.run()
    offline = restarted_from(publisher, own)
    offline.train_for(5)
    offline.run()


@pytest.mark.xfail(strict=True, raises=ValueError, reason="no mirror has had those weights, so they may be a fork's")
def test_a_model_whose_copy_is_mirrored_may_be_loaded_into_that_copy(publisher):
    trained, served = Trainer(publisher, 1), Trainer(publisher, 1)
    trained.train_for(1)
    with freshet.torch.attach(publisher, [], served.modules_by_table, other_run="replace"):
        trained.train_for(10)
        served.load_unheard(trained.state_dict())
        trained.train_for(5)
    restarted_from(publisher, trained.state_dict()).run()


def test_a_checkpoint_of_another_run_is_refused_though_it_names_no_run(publisher):
    other = Trainer(publisher, 1).run(10, other_run="replace")
    live = Trainer(publisher, 1)
    torch.manual_seed(5)
    live.run(20, other_run="replace")
    restarted_from(publisher, dict(other)).expect_refusal()


def test_the_checkpoint_of_a_model_is_refused_if_only_a_copy_of_it_was_ever_mirrored(publisher):
    """The copy may as well have been the live run, and the model a fork of it."""
    trainer = Trainer(publisher, 1)
    trainer.train_for(10)
    freshet.torch.attach(publisher, [], copy.deepcopy(trainer.modules_by_table), other_run="replace").close()
    trainer.train_for(10)
    restarted = restarted_from(publisher, trainer.state_dict())
    restarted.expect_refusal('attach with other_run="replace"')
    restarted_from(publisher, restarted.run(5, other_run="replace")).run(5)


@pytest.mark.parametrize("published", ["its first weights", "its moving average", "it with a frozen table"])
def test_one_replace_lets_in_a_run_that_was_saved_with_no_mirror_though_others_published(publisher, published):
    trainer = Trainer(publisher, 1)
    if published == "its moving average":
        average = optim.swa_utils.AveragedModel(nn.ModuleDict(trainer.modules_by_table))
        trainer.train_for(10)
        average.update_parameters(nn.ModuleDict(trainer.modules_by_table))
        freshet.torch.attach(publisher, [], dict(average.module), other_run="replace").close()
    else:
        if published == "it with a frozen table":
            trainer.optimizer = optim.SGD(trainer.tower.parameters(), lr=0.01)
            trainer.train_for(5)
            trainer.optimizer = optim.SGD(trainer.parameters(), lr=0.01)
        restarted_from(publisher, trainer.state_dict()).run(other_run="replace")
    trainer.train_for(10)
    restarted = restarted_from(publisher, trainer.state_dict())
    restarted.expect_refusal('attach with other_run="replace"')
    restarted_from(publisher, restarted.run(5, other_run="replace")).run(5)


@pytest.mark.parametrize("how", ["under its mirror", "under its second mirror", "before its mirror", "in a block"])
def test_a_run_that_has_gone_on_from_an_untrained_checkpoint_is_not_the_one_that_saved_it(publisher, how):
    other = Trainer(publisher, 1)
    live = restarted_from(publisher, other.state_dict())
    other.train_for(10)
    if how == "under its mirror":
        live.run(20, other_run="replace")
    elif how == "under its second mirror":
        live.run(other_run="replace")
        live.run(20)
    elif how == "before its mirror":
        live.train_for(20)
        live.run(other_run="replace")
    else:
        with freshet.torch.attach(publisher, [], live.modules_by_table, other_run="replace") as mirror, mirror.step():
            for weight in live.parameters():
                weight.data += 0.01
    restarted_from(publisher, other.state_dict()).expect_refusal()


def train_by_hand(trainer, steps):
    for _ in range(steps):
        ids = torch.randint(500, (100,))
        trainer.zero_grad()
        (trainer.tower(trainer.users(ids))[:, 0] - ids % 2).square().mean().backward()
        with torch.no_grad():
            for weight in trainer.parameters():
                weight.add_(weight.grad, alpha=-0.01)


@pytest.mark.parametrize("start", ["checkpoint", "copy"])
@pytest.mark.parametrize("when", ["before its mirror", "under its mirror"])
def test_a_run_that_was_trained_by_hand_is_not_the_one_that_gave_it_its_first_weights(publisher, start, when):
    other = Trainer(publisher, 1)
    live = restarted_from(publisher, other.state_dict()) if start == "checkpoint" else deep_copy_of(other)
    other.train_for(10)
    train_by_hand(live, 20 if when == "before its mirror" else 0)
    with freshet.torch.attach(publisher, [], live.modules_by_table, other_run="replace", edits="publish"):
        train_by_hand(live, 20 if when == "under its mirror" else 0)
    restarted_from(publisher, other.state_dict()).expect_refusal()


def test_a_run_that_began_as_a_copy_of_the_live_model_and_was_reset_is_another(publisher):
    """A search for hyperparameters may copy one model for each trial."""
    live = Trainer(publisher, 1)
    live.run(20, other_run="replace")
    other = deep_copy_of(live)
    torch.manual_seed(1)
    for layer in other.users, *other.tower:
        layer.reset_parameters()
    other.train_for(2)
    restarted_from(publisher, other.state_dict()).expect_refusal()


RESETS = {
    "reset_parameters": lambda layer: layer.reset_parameters(),
    "data": lambda layer: layer.weight.data.normal_(std=0.02),
    "transposed": lambda layer: layer.weight.dim() == 2 and nn.init.normal_(layer.weight.t()),
    "truncated": lambda layer: nn.init.trunc_normal_(layer.weight),
    "then_cast": lambda layer: (layer.reset_parameters(), layer.double().float()),
}


@pytest.mark.parametrize("reset", RESETS)
@pytest.mark.parametrize("was", ["mirrored", "loaded"])
def test_a_model_that_was_reset_by_hand_is_refused(publisher, was, reset):
    trainer = Trainer(publisher, 1)
    checkpoint = trainer.run(10, other_run="replace")
    if was == "loaded":
        trainer = restarted_from(publisher, checkpoint)
    for layer in trainer.users, *trainer.tower:
        RESETS[reset](layer)
    trainer.expect_refusal()
    trainer.load_state_dict(checkpoint)
    trainer.run(1)


def test_a_model_keeps_its_run_through_draws_of_some_rows_or_of_other_tensors(publisher):
    trainer = restarted_from(publisher, Trainer(publisher, 1).run(10, other_run="replace"))
    nn.init.normal_(trainer.users.weight[:10])
    copy.deepcopy(trainer.users).reset_parameters()
    for noisy in (
        torch.vmap(add_noise, randomness="different"),
        torch.compile(add_noise, backend="eager", fullgraph=True),
    ):
        noisy(torch.zeros(2, 500, 8))
    trainer.run()


def add_noise(rows):
    return rows + rows.clone().normal_()


def test_a_table_may_grow_by_a_draw_into_which_its_rows_are_copied(publisher):
    first = Trainer(publisher, 1, "resized")
    checkpoint = first.run(10, other_run="replace", extra_rows="delete")
    trainer = Trainer(publisher, 2, "resized")
    trainer.load_state_dict(checkpoint)
    first.run(10)
    trainer.users.weight.data, trainer.users.num_embeddings = torch.empty(600, 8), 600
    trainer.users.reset_parameters()
    trainer.users.weight.data[:500] = checkpoint["users.weight"]
    trainer.run()
    first.run(other_run="replace", extra_rows="delete")


def test_a_table_that_grew_under_its_mirror_and_was_then_reset_is_refused(publisher):
    trainer = Trainer(publisher, 1)
    trainer.users.weight.data = trainer.users.weight.data[:400].clone()
    options = {"other_run": "replace", "extra_rows": "delete"}
    with freshet.torch.attach(publisher, [], trainer.modules_by_table, **options) as mirror, mirror.step():
        trainer.users.weight.data = torch.randn(500, 8)
    trainer.users.reset_parameters()
    trainer.expect_refusal()


def test_a_layer_may_draw_its_noise_into_a_buffer_before_attach(publisher):
    first, trainer = Trainer(publisher, 1), Trainer(publisher, 2)
    for each in first, trainer:
        each.tower[0].register_buffer("noise", torch.zeros(200))
    trainer.load_state_dict(first.run(10, other_run="replace"))
    trainer.tower[0].noise.normal_()
    trainer.train_for(1)
    trainer.run()


OVERWRITES = {
    "copied": lambda weight: weight.data.copy_(torch.randn(weight.shape)),
    "assigned": lambda weight: setattr(weight, "data", torch.randn(weight.shape)),
    "orthogonal": nn.init.orthogonal_,
    "zeros": nn.init.zeros_,
    "in parts": lambda weight: [part.normal_() for part in weight.data.chunk(4)],
}


@pytest.mark.parametrize("overwrite", OVERWRITES)
@pytest.mark.parametrize("was", ["mirrored", "loaded"])
def test_a_model_that_was_overwritten_by_hand_is_refused(publisher, was, overwrite):
    trainer = Trainer(publisher, 1)
    checkpoint = trainer.run(10, other_run="replace")
    for name in "users.weight", "tower.0.weight":
        if was == "loaded":
            trainer = restarted_from(publisher, checkpoint)
        OVERWRITES[overwrite](trainer.get_parameter(name))
        trainer.expect_refusal()
        trainer.load_state_dict(checkpoint)
        trainer.run(1)


@pytest.mark.parametrize("overwrite", OVERWRITES)
@pytest.mark.parametrize("was", ["mirrored", "loaded"])
def test_a_model_that_was_overwritten_and_then_trained_is_refused(publisher, was, overwrite):
    trainer = Trainer(publisher, 1)
    checkpoint = trainer.run(10, other_run="replace")
    if was == "loaded":
        trainer = restarted_from(publisher, checkpoint)
    OVERWRITES[overwrite](trainer.users.weight)
    trainer.train_for(1)
    trainer.expect_refusal()


MISSED = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="1750: a copy is taken for training")


@pytest.mark.parametrize("overwrite", [nn.init.normal_, pytest.param(nn.init.orthogonal_, marks=MISSED)])
def test_a_model_that_was_trained_and_then_overwritten_is_refused(publisher, overwrite):
    trainer = restarted_from(publisher, Trainer(publisher, 1).run(10, other_run="replace"))
    trainer.train_for(1)
    overwrite(trainer.users.weight)
    trainer.expect_refusal()


@pytest.mark.parametrize("rows", [400, 500, 600])
@pytest.mark.parametrize("saved", ["under its mirror", "after it"])
def test_a_new_tensor_gets_no_name_from_the_checkpoint_that_it_is_put_in(publisher, saved, rows):
    first, trainer = Trainer(publisher, 1, "resized"), Trainer(publisher, 2, "resized")
    options = {"other_run": "replace", "extra_rows": "delete"}
    with freshet.torch.attach(publisher, first.optimizer, first.modules_by_table, **options):
        first.train_for(5)
        checkpoint = through_a_file(first.state_dict())
    if saved == "after it":
        checkpoint = through_a_file(first.state_dict())
    trainer.users.weight.data, trainer.users.num_embeddings = torch.randn(rows, 8), rows
    trained, checkpoint["users.weight"] = checkpoint["users.weight"], torch.randn(rows, 8)
    trainer.load_state_dict(checkpoint)
    trainer.expect_refusal(extra_rows="delete")
    checkpoint["users.weight"] = torch.cat([trained, torch.randn(100, 8)])[:rows].half()
    trainer.load_state_dict(checkpoint)
    trainer.run(extra_rows="delete")
    first.run(**options)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="2020: a save with no mirror takes no samples")
def test_a_new_tensor_gets_no_name_from_a_checkpoint_between_two_mirrors(publisher):
    trainer = Trainer(publisher, 1)
    trainer.run(5, other_run="replace")
    trainer.train_for(5)
    between = through_a_file(trainer.state_dict())
    trainer.run(5)
    between["users.weight"] = torch.randn(500, 8)
    restarted_from(publisher, between).expect_refusal()


@pytest.mark.filterwarnings("ignore:.*meta parameter")
def test_a_load_into_the_meta_device_gives_no_name(publisher):
    checkpoint, trainer = Trainer(publisher, 1).run(5, other_run="replace"), Trainer(publisher, 2)
    trainer.users.to("meta")
    trainer.load_state_dict(checkpoint)
    nn.init.zeros_(trainer.users.to_empty(device="cpu").weight)
    trainer.expect_refusal()


def test_a_checkpoint_may_be_copied_into_a_larger_table(publisher):
    first, trainer = Trainer(publisher, 1, "resized"), Trainer(publisher, 2, "resized")
    checkpoint = first.run(5, other_run="replace", extra_rows="delete")
    first.run(5)
    trainer.load_unheard(checkpoint)
    trainer.users.weight.data, trainer.users.num_embeddings = torch.randn(600, 8), 600
    trainer.users.weight.data[:499] = checkpoint["users.weight"][:499]
    trainer.expect_refusal()
    trainer.users.weight.data[:500] = checkpoint["users.weight"]
    trainer.run(1)
    first.run(other_run="replace", extra_rows="delete")


def test_a_table_that_was_resized_and_then_reset_is_refused(publisher):
    trainer = restarted_from(publisher, Trainer(publisher, 1).run(5, other_run="replace"))
    trainer.users.weight.data, trainer.users.num_embeddings = torch.randn(600, 8), 600
    trainer.expect_refusal()


def train_until_unlike(trainer):
    optimizer = optim.SGD(trainer.users.parameters(), lr=0.5)
    (trainer.users(torch.arange(500)) - torch.randn(500, 8)).square().sum().backward()
    optimizer.step()


CHANGES = {
    "cast": lambda trainer: trainer.bfloat16().float(),
    "averaged": lambda trainer: trainer.users.weight.data.lerp_(torch.randn(500, 8), 0.5),
    "renormalised": lambda trainer: nn.functional.embedding(torch.arange(500), trainer.users.weight.data, max_norm=0.1),
    "clamped": lambda trainer: trainer.users.weight.data.clamp_(min=0),
    "rows reset": lambda trainer: trainer.users.weight.data[::2].zero_(),
    "trained until unlike": train_until_unlike,
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("steps", [0, 1])
def test_a_change_before_attach_is_not_taken_for_an_overwrite(publisher, change, steps):
    trainer = restarted_from(publisher, Trainer(publisher, 1).run(10, other_run="replace"))
    CHANGES[change](trainer)
    trainer.train_for(steps)
    trainer.run(1)


@pytest.mark.parametrize(("level", "spread", "dtype"), [(1, 1e-4, torch.bfloat16), (0, 1e-9, torch.float16)])
def test_a_cast_may_round_all_of_a_weight_to_one_number(publisher, level, spread, dtype):
    trainer = Trainer(publisher, 1)
    nn.init.normal_(trainer.users.weight, level, spread)
    with freshet.torch.attach(publisher, [], trainer.modules_by_table, other_run="replace"):
        trainer.users.weight.data += spread
    trainer.to(dtype).float().run(1)


def test_an_unnamed_copy_lets_in_no_other_run_of_its_seed(publisher):
    other, live = Trainer(publisher, 1), Trainer(publisher, 1)
    other.train_for(10)
    live.train_for(20)
    freshet.torch.attach(publisher, [], copy.deepcopy(live.modules_by_table), other_run="replace").close()
    restarted_from(publisher, other.state_dict()).expect_refusal()


def test_a_tower_with_other_names_is_refused_before_its_tables_are_opened(publisher):
    trainer = Trainer(publisher, 1)
    trainer.run(other_run="replace")
    before = publisher._origin(lambda: True).list_receipts(["exact", "tower"])
    trainer.modules_by_table["tower"] = nn.ModuleDict(dict(zip("abc", trainer.tower, strict=True)))
    trainer.expect_refusal("other names or shapes")
    assert publisher._origin(lambda: True).list_receipts(["exact", "tower"]) == before


@pytest.mark.parametrize("are_frozen", [False, True])
def test_two_embeddings_under_each_others_tables_are_refused(publisher, are_frozen):
    def attach(optimizer, first, second, tower, **options):
        return freshet.torch.attach(publisher, optimizer, {"first": first, "second": second, "tower": tower}, **options)

    model, restarted = (nn.ModuleList([nn.Embedding(500, 8), nn.Embedding(500, 8), nn.Linear(8, 1)]) for _ in range(2))
    model[:2].requires_grad_(not are_frozen)
    optimizer = optim.SGD(model.parameters(), lr=0.1)
    with attach(optimizer, *model, other_run="replace"):
        model[2](model[0](torch.arange(500)) * model[1](torch.arange(500))).sum().backward()
        optimizer.step()
        checkpoint = through_a_file(model.state_dict())
    restarted.load_state_dict(checkpoint)
    with pytest.raises(ValueError, match=REFUSAL):
        attach([], restarted[1], restarted[0], restarted[2]).close()
    attach([], *restarted).close()


@pytest.mark.parametrize("shared", ["a layer", "an embedding"])
def test_a_module_that_two_tables_share_is_saved_with_the_names_of_both(publisher, shared):
    def tables_of(trainer):
        if shared == "an embedding":
            return {"first": trainer.users, "second": trainer.users}
        return {"tower": trainer.tower, "head": trainer.tower[2]}

    first = Trainer(publisher, 1)
    first.modules_by_table = tables_of(first)
    trainer = restarted_from(publisher, first.run(5, other_run="replace"))
    trainer.modules_by_table = tables_of(trainer)
    trainer.train_for(1)
    trainer.run(1)


def test_a_sample_is_the_same_in_any_layout_and_copies_no_whole_weight():
    """Such a copy takes several threads, for which a child that was forked to save would wait for ever."""
    weight = nn.Parameter(torch.randn(128, 128, 3, 3))
    by_channel = nn.Parameter(weight.detach().contiguous(memory_format=torch.channels_last))
    for size in None, 3000, 50_000, 500_000:
        assert np.array_equal(sample_of(by_channel, size).values, sample_of(weight, size).values)
    too_large_to_copy = nn.Parameter(torch.ones(2, 1).expand(2, 2**55))
    assert sample_of(too_large_to_copy).values.all()


@pytest.mark.xfail(strict=True, raises=ValueError, reason="2174: long training looks like an overwrite")
@pytest.mark.parametrize("how", ["by hand, and then a step", "since its state_dict was taken"])
def test_weights_may_be_trained_out_of_all_likeness(publisher, how):
    trainer = Trainer(publisher, 1)
    trainer.users.weight.data *= 1e-3
    checkpoint = trainer.run(1, other_run="replace")

    def train_by_hand():
        for _ in range(100):
            trainer.users.weight.data -= 0.01 * torch.randn(500, 8)

    if "by hand" in how:
        trainer = restarted_from(publisher, checkpoint)
        train_by_hand()
        trainer.train_for(1)
    else:
        with freshet.torch.attach(publisher, [], trainer.modules_by_table):
            state = trainer.state_dict()
            train_by_hand()
            checkpoint = through_a_file(state)
            train_by_hand()
        trainer = restarted_from(publisher, checkpoint)
    trainer.run()
