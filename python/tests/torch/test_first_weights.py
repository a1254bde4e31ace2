"""Weights that may be untrained must not replace the live model, by whatever name or likeness they come."""

import copy

import pytest
import torch
from torch import nn

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster

REFUSAL = "restarts without its checkpoint"


@pytest.fixture(scope="module")
def cluster():
    tables = [{"name": name, "format": "fp32", "dimension": 8} for name in ("items", "frozen")]
    tables += [{"name": name, "format": "fp32", "dense": True} for name in ("alone", "beside", "trained")]
    with Cluster(tables) as cluster:
        yield cluster


@pytest.fixture
def publisher(cluster):
    with Publisher(cluster.origin_addresses, "trainer") as publisher:
        yield publisher


def save(module):
    return copy.deepcopy(module.state_dict())


def loaded(checkpoint):
    items = nn.Embedding(len(checkpoint["weight"]), 8)
    items.load_state_dict(checkpoint)
    return items


@torch.no_grad()
def train(module):
    for tensor in [*module.buffers()] or module.parameters():
        tensor += 1


def run(publisher, module, table="items", *, trains=True, **options):
    with freshet.torch.attach(publisher, [], {table: module}, extra_rows="delete", **options):
        if trains:
            train(module)
    return save(module)


def expect_refusal(publisher, module, table="items"):
    with pytest.raises(ValueError, match=REFUSAL):
        run(publisher, module, table)


@pytest.mark.parametrize("when", ["before", "after", "under the next mirror"])
def test_first_weights_that_were_published_unchanged_are_refused_once_the_run_has_gone_on(publisher, when):
    items = nn.Embedding(50, 8)
    checkpoints = {"before": save(items), "after": run(publisher, items, trains=False, other_run="replace")}
    with freshet.torch.attach(publisher, [], {"items": items}):
        checkpoints["under the next mirror"] = save(items)
        train(items)
    expect_refusal(publisher, loaded(checkpoints[when]))
    expect_refusal(publisher, loaded(dict(checkpoints[when])))


@pytest.mark.parametrize("trains_under_a_mirror", [False, True])
def test_a_save_from_before_training_joins_no_run_with_the_later_ones(publisher, trains_under_a_mirror):
    items = nn.Embedding(50, 8)
    untrained = save(items)
    train(items)
    run(publisher, items, trains=trains_under_a_mirror, other_run="replace")
    run(publisher, items)
    expect_refusal(publisher, loaded(untrained))


def test_the_next_job_may_train_the_first_weights_before_it_attaches(publisher):
    items = loaded(run(publisher, nn.Embedding(50, 8), trains=False, other_run="replace"))
    train(items)
    run(publisher, items)


def test_weights_that_had_a_proof_may_be_saved_in_any_format_before_their_first_step(publisher):
    items = loaded(run(publisher, nn.Embedding(50, 8), other_run="replace"))
    items.weight = nn.Parameter(torch.cat([items.weight.data, torch.ones(10, 8)]))
    with freshet.torch.attach(publisher, [], {"items": items}):
        unnamed = dict(save(items))
        train(items)
    run(publisher, loaded(unnamed))


def test_a_vocabulary_of_only_the_padding_row_deletes_nothing(publisher):
    run(publisher, nn.Embedding(50, 8, padding_idx=0), trains=False, other_run="replace")
    expect_refusal(publisher, nn.Embedding(1, 8, padding_idx=0))


@pytest.mark.parametrize("table", ["alone", "beside"])
def test_a_buffer_needs_a_proof_though_no_parameter_differs(publisher, table):
    def bandit(checkpoint=None):
        torch.manual_seed(0)
        module = nn.Module() if table == "alone" else nn.Linear(2, 2)
        module.register_buffer("rates", torch.zeros(10))
        module.load_state_dict(checkpoint or {}, strict=bool(checkpoint))
        return module

    checkpoint = run(publisher, bandit(), table)
    expect_refusal(publisher, bandit(), table)
    for own in checkpoint, dict(checkpoint), checkpoint:
        run(publisher, bandit(own), table)


def test_a_save_from_before_uncounted_training_joins_no_run(publisher):
    items = nn.Embedding(50, 8)
    untrained = save(items)
    items.weight.data += 1
    trained = save(items)
    run(publisher, items, trains=False, other_run="replace")
    expect_refusal(publisher, loaded(untrained))
    next_days = loaded(trained)
    train(next_days)
    run(publisher, next_days)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("transform", [lambda step: torch.compile(step, backend="eager"), torch.func.grad])
def test_a_transformed_step_may_load_a_save_that_had_no_mirror(transform):
    """As one does that brings a target network up to date."""
    target, checkpoint = nn.Linear(4, 4), nn.Linear(4, 4).state_dict()

    def step(x):
        target.load_state_dict(checkpoint, assign=True)
        return target(x).sum()

    transform(step)(torch.ones(4))
    assert torch.equal(target.weight, checkpoint["weight"])


@pytest.mark.parametrize("at_first", ["keep", "refuse"])
def test_an_empty_vocabulary_gets_no_right_to_the_rows_beyond_it(publisher, at_first):
    run(publisher, nn.Embedding(50, 8, padding_idx=0), trains=False, other_run="replace")
    items = nn.Embedding(1, 8, padding_idx=0)
    with (
        pytest.raises(ValueError, match="nothing proves that it descends"),
        freshet.torch.attach(publisher, [], {"items": items}, extra_rows=at_first) as mirror,
        mirror.step(),
    ):
        items.weight.data = torch.cat([items.weight.data, torch.randn(49, 8)])
    if at_first == "refuse":
        expect_refusal(publisher, items)


def keeper(publisher, kept):
    """An embedding of ten rows that had no proof, has kept the rows with those ids, and has been trained."""
    run(publisher, items := nn.Embedding(10, 8), trains=False, other_run="replace")
    publisher.publish("items", kept, torch.ones(len(kept), 8).numpy())
    items = loaded(dict(save(items)))
    with freshet.torch.attach(publisher, [], {"items": items}, extra_rows="keep"):
        train(items)
    return items


def keep(publisher, items, grows_to=None):
    with freshet.torch.attach(publisher, [], {"items": items}, extra_rows="keep") as mirror, mirror.step():
        train(grown(items, grows_to or len(items.weight)))


def grown(items, rows):
    items.weight.data = torch.cat([items.weight.data, torch.randn(rows - len(items.weight), 8)])
    return items


RESTARTS = {
    "the same module": lambda items: items,
    "a named checkpoint": lambda items: loaded(save(items)),
    "an unnamed checkpoint": lambda items: loaded(dict(save(items))),
}


@pytest.mark.parametrize("kept", [10, 1000])
@pytest.mark.parametrize("restart", RESTARTS)
def test_keeping_rows_gives_no_right_to_delete_them(publisher, restart, kept):
    items = RESTARTS[restart](keeper(publisher, [kept]))
    expect_refusal(publisher, items)
    if restart != "an unnamed checkpoint":
        train(items)
    keep(publisher, items)
    expect_refusal(publisher, RESTARTS[restart](items))


@pytest.mark.parametrize("when", ["before attach", "under the mirror"])
@pytest.mark.parametrize("kept", [10, 15])
def test_keeping_rows_gives_no_right_to_grow_over_them(publisher, when, kept):
    items = keeper(publisher, [kept])
    with pytest.raises(ValueError, match=REFUSAL):
        keep(publisher, grown(items, 20) if when == "before attach" else items, 20)


def test_a_table_that_has_kept_another_writers_rows_may_grow_again_from_an_older_checkpoint(publisher):
    items = keeper(publisher, [1000])
    older = save(items)
    keep(publisher, items, 20)
    keep(publisher, loaded(older), 30)


def frozen_and_trained():
    torch.manual_seed(0)
    return nn.ModuleDict({"frozen": nn.Embedding(50, 8), "trained": nn.Linear(2, 2)})


def saved_while_frozen(publisher, model, meanwhile=lambda: None):
    with freshet.torch.attach(publisher, [], model, other_run="replace") as mirror:
        meanwhile()
        with mirror.step():
            train(model.trained)
        checkpoint = save(model)
        train(model)
    return checkpoint


def test_a_copy_of_the_tower_alone_does_not_spoil_the_proof_of_a_frozen_table(publisher):
    model, restarted = frozen_and_trained(), frozen_and_trained()
    restarted.load_state_dict(saved_while_frozen(publisher, model, lambda: copy.deepcopy(model.trained)))
    freshet.torch.attach(publisher, [], restarted).close()


@pytest.mark.xfail(strict=True, raises=ValueError, reason="1843: the same name could stand for untrained weights")
@pytest.mark.parametrize("loaded_into", ["a new model", "the model that saved it"])
def test_a_named_checkpoint_may_always_be_trained_before_attach(publisher, loaded_into):
    model = frozen_and_trained()
    checkpoint = saved_while_frozen(publisher, model)
    model = frozen_and_trained() if loaded_into == "a new model" else model
    model.load_state_dict(checkpoint)
    train(model.trained)
    freshet.torch.attach(publisher, [], model).close()
