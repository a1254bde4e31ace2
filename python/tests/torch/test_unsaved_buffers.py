"""A ranker's buffer that is not persistent has its trainer's values, or is refused."""

import copy
import subprocess

import pytest
import torch
from torch import nn

import freshet.torch
from freshet import FreshetError
from freshet.local import Cluster
from freshet.torch.layout import buffers_id

OTHER_VALUES = "has other values than its trainer's"


@pytest.fixture(scope="module")
def cluster():
    tables = [{"name": name, "format": name, "dense": True} for name in ("fp32", "bf16", "int8")]
    with Cluster([*tables, {"name": "guarded", "format": "fp32", "dense": True, "max_norm": 10}]) as cluster:
        yield cluster


def sines(dtype, positions=5000, width=64):
    frequencies = torch.exp(torch.arange(width, dtype=dtype) * (-9.21 / width))
    return (torch.arange(positions, dtype=dtype)[:, None] * frequencies).sin().float()


class Tower(nn.Linear):
    def __init__(self, constant):
        super().__init__(8, 1)
        self.register_buffer("constant", constant.clone(), persistent=False)

    def forward(self):
        return self.constant


@pytest.fixture
def train(publisher, reader, eventually):
    """Returns a function that gives the buffer which a ranker then has, if it was built with a certain one."""

    def train(constant, table="fp32"):
        versions = []

        def served(own):
            tower = Tower(own)
            assert freshet.torch.load_dense(reader, table, tower) >= versions[-1]
            return tower.constant

        options = {"round_towers": True, "on_published": lambda _, new: versions.extend(new)}
        freshet.torch.attach(publisher, [], {table: Tower(constant)}, **options).close()
        eventually(lambda: reader.lookup(table, [0]).versions[0] >= versions[-1])
        eventually(lambda: served(constant) is not None)
        return served

    return train


CONSTANTS = {
    "sines": sines(torch.float32),
    "scalar": torch.tensor(0.3),
    "tiny": torch.tensor([1e-9, 1e-6]),
    "mask": torch.full((50, 50), -torch.inf).triu(1),
    "finite mask": torch.full((50, 50), -1e9).triu(1),
}


@pytest.mark.parametrize("name", CONSTANTS)
def test_a_cast_is_no_change_and_other_values_are_not_served(train, name):
    constant = CONSTANTS[name]
    for dtype in torch.float16, torch.bfloat16, torch.float64:
        served = train(constant.to(dtype))(constant)
        assert torch.equal(served, constant) or torch.equal(served, constant.to(dtype).float())
    served = train(constant)
    for dtype in torch.float16, torch.bfloat16, torch.float64:
        assert torch.equal(served(constant.to(dtype)), constant.to(dtype))
    for other in torch.zeros_like(constant), constant[None]:
        with pytest.raises(ValueError, match=OTHER_VALUES):
            served(other)
    if name == "mask":
        assert torch.equal(served(1.01 * constant), constant)
    else:
        with pytest.raises(ValueError, match=OTHER_VALUES):
            served(1.01 * constant)


def test_a_large_buffer_that_differs_in_one_place_is_refused_or_mended(train):
    ours = sines(torch.float32)
    served, theirs = train(ours), ours.clone()
    theirs[7, 7] += 0.001
    assert torch.equal(served(theirs), ours)
    theirs[7, 7] += 0.009
    with pytest.raises(ValueError, match=OTHER_VALUES):
        served(theirs)


def test_sines_from_another_device_are_mended_and_one_other_value_is_refused(train):
    ours, theirs = sines(torch.float32), sines(torch.float64)
    served = train(ours)
    assert torch.equal(served(theirs), ours)
    theirs[7, 7] += 0.1
    with pytest.raises(ValueError, match=OTHER_VALUES):
        served(theirs)


@pytest.mark.parametrize("table", ["fp32", "bf16", "int8"])
def test_a_long_table_of_sines_from_another_device_becomes_the_trainers(train, table):
    ours = sines(torch.float32, 32768, 16)
    assert torch.equal(train(ours, table)(sines(torch.float64, 32768, 16)), ours)


def test_a_ranker_follows_its_trainers_buffer_and_leaves_the_given_model_alone(train, reader):
    first, second, model = torch.tensor([1.001]), torch.tensor([1.002]), Tower(torch.ones(1))
    train(first)
    ranker = freshet.torch.Ranker(reader, model, {"fp32": model})
    assert ranker() == first
    train(second)
    ranker.refresh()
    assert (ranker(), model()) == (second, 1)


def test_an_expanded_buffer_is_given_the_trainers_values(train, reader):
    ours, tower = torch.tensor([1.0, 2.001]).expand(3, 2), Tower(torch.ones(1))
    tower.constant = torch.tensor([1.0, 2.0]).expand(3, 2)
    train(ours)
    freshet.torch.load_dense(reader, "fp32", tower)
    assert torch.equal(tower.constant, ours)


def test_a_ranker_may_fill_a_buffer_from_each_load_of_its_weights(train, reader):
    def fill(tower, _):
        tower.constant.copy_(tower.bias.detach())

    model = Tower(torch.zeros(1))
    model.register_load_state_dict_post_hook(fill)
    train(torch.zeros(1))
    ranker = freshet.torch.Ranker(reader, model, {"fp32": model})
    train(torch.zeros(1))
    ranker.refresh()
    assert ranker() == ranker.model.bias
    assert copy.deepcopy(ranker)() == ranker()
    for _ in range(2):
        freshet.torch.load_dense(reader, "fp32", model)
    train(torch.ones(1))  # as by a trainer that has resumed, and whose own hook has filled its buffer
    ranker.refresh()
    assert ranker() == ranker.model.bias


def test_a_wide_table_of_sines_from_another_device_is_served(train):
    ours = sines(torch.float32, 5000, 768)
    assert torch.equal(train(ours)(sines(torch.float64, 5000, 768)), ours)


@pytest.fixture
def little_room(monkeypatch):
    monkeypatch.setattr("freshet.torch.unsaved.room_for_buffers", lambda _: 1 << 20)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="1961: its values are too large to send")
def test_a_table_of_sines_that_is_too_large_to_send_is_served(train, little_room):
    train(sines(torch.float32))(sines(torch.float64))


def test_values_that_were_published_as_one_byte_to_a_weight_are_read(train, monkeypatch):
    monkeypatch.setattr("freshet.torch.layout._packed", lambda _, row: torch.tensor(list(row)).float().numpy())
    assert train(torch.tensor([1.003]))(torch.ones(1)) == torch.tensor([1.003])


def test_values_that_the_region_lacks_are_waited_for_and_a_restart_sends_them_again(train, publisher, eventually):
    ours, theirs = torch.tensor([1.001]), torch.ones(1)
    served = train(ours)
    publisher.delete("fp32", [buffers_id(publisher.table("fp32"), publisher._partitions)])

    def is_waited_for():
        try:
            served(theirs)
        except FreshetError as error:
            return "try again" in str(error)
        return False

    eventually(is_waited_for)
    served = train(ours)
    eventually(lambda: served(theirs) == ours)


def test_a_buffer_that_is_too_large_to_send_must_be_equal(train, little_room):
    ours = torch.rand(1_500_000)
    served, theirs = train(ours), ours.clone()
    served(ours.bfloat16())
    theirs[7] += 0.001
    with pytest.raises(ValueError, match=OTHER_VALUES):
        served(theirs)


def test_integers_are_compared_exactly_and_complex_numbers_in_both_parts(train):
    train(torch.arange(99))(torch.arange(99, dtype=torch.int32))
    for ours, theirs in (10**9, 10**9 + 1), (1 + 2j, 1 - 2j), (1, 1.5), (1.5, 1):
        with pytest.raises(ValueError, match=OTHER_VALUES):
            train(torch.tensor([ours]))(torch.tensor([theirs]))


def test_a_backup_with_buffers_can_be_restored(train, cluster, tmp_path):
    served = train(sines(torch.float32))
    for command in "export", "import":
        subprocess.run(["freshet", command, tmp_path / "backup", "--config", cluster.config], check=True)
    served(sines(torch.float32))


def test_a_guard_does_not_take_the_bytes_of_a_buffer_for_weights(train):
    assert train(torch.tensor([1.003]), "guarded")(torch.ones(1)) == torch.tensor([1.003])


def test_a_tower_that_hears_of_loads_may_have_a_conjugate_view_as_a_buffer(train, reader):
    tower = Tower(torch.ones(4, dtype=torch.complex64))
    tower.constant = tower.constant.conj()
    tower.register_load_state_dict_post_hook(lambda *_: None)
    train(tower.constant)
    assert freshet.torch.load_dense(reader, "fp32", tower)
