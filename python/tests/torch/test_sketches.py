"""A sketch tells a buffer that has changed from one that was only rounded."""

import json

import pytest
import torch

from freshet.torch.sketches import are_alike, sketch_of


def sines(dtype, positions=5000):
    frequencies = torch.exp(torch.arange(64, dtype=dtype) * (-9.21 / 64))
    return (torch.arange(positions, dtype=dtype)[:, None] * frequencies).sin().float()


def alike(trainers, rankers):
    return are_alike(sketch_of(rankers), json.loads(json.dumps(sketch_of(trainers))))


CONSTANTS = {
    "sines": sines(torch.float32),
    "scalar": torch.tensor(0.3),
    "tiny": torch.tensor([1e-9, 1e-6]),
    "mask": torch.full((50, 50), -torch.inf).triu(1),
    "finite mask": torch.full((50, 50), -1e9).triu(1),
}


@pytest.mark.parametrize("name", CONSTANTS)
def test_a_cast_is_no_change_and_other_values_are(name):
    constant = CONSTANTS[name]
    for dtype in torch.float16, torch.bfloat16, torch.float64:
        assert alike(constant, constant.to(dtype))
        assert alike(constant.to(dtype), constant)
    assert not alike(constant, torch.zeros_like(constant))
    assert not alike(constant, constant[None])
    assert alike(constant, 1.01 * constant) == (name == "mask")


def test_sines_from_another_device_are_alike_and_one_other_value_is_not():
    ours, theirs = sines(torch.float32), sines(torch.float64)
    assert alike(ours, theirs)
    theirs[7, 7] += 0.1
    assert not alike(ours, theirs)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="1720: a sine's error grows with its position")
def test_a_long_table_of_sines_from_another_device_is_alike():
    assert alike(sines(torch.float32, 32768), sines(torch.float64, 32768))


def test_integers_are_compared_exactly_and_complex_numbers_in_both_parts():
    assert alike(torch.arange(99), torch.arange(99, dtype=torch.int32))
    assert not alike(torch.tensor([10**9]), torch.tensor([10**9 + 1]))
    assert alike(torch.tensor([1 + 2j]), torch.tensor([1 + 2j]))
    assert not alike(torch.tensor([1 + 2j]), torch.tensor([1 - 2j]))
