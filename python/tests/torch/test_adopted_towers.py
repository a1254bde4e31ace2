"""Which of the cluster's weights a mirror takes for those that its module was attached with."""

import pytest
import torch
from torch import nn

import freshet.torch
from freshet import Grid
from freshet.local import Cluster
from freshet.torch.layout import LAYOUT_ID, Layout, seals_id, seals_in

FORMATS = ["fp32", "fp16", "bf16"]


@pytest.fixture(scope="module")
def cluster():
    names = [(f"{case}_{format}", format) for case in ("zeros", "twice", "ones") for format in FORMATS]
    with Cluster([{"name": name, "format": format, "dense": True} for name, format in names]) as cluster:
        yield cluster


def is_adopted(publisher, name, published, attached, grid):
    """Whether a mirror seals the weights that an earlier release rounded and published."""
    table, module = publisher.table(name), nn.ParameterList([attached])
    values = grid.encode(table.format, [0], published[None])
    publisher.publish(name, [0], freshet.decode(table.format, values)[0])
    freshet.torch.attach(publisher, [], {name: module}, initial=False).close()
    seals = publisher._read(table, seals_id(table, publisher._partitions), lambda: True)
    return Layout(module).seal(values[0]) in seals_in(seals)


@pytest.mark.parametrize("format", FORMATS)
def test_a_tower_whose_negative_zeros_were_rounded_is_sealed(publisher, format):
    pruned = torch.linspace(-1, 1, 64).bfloat16() * (torch.arange(64) % 2)
    assert is_adopted(publisher, f"zeros_{format}", pruned.float(), pruned, Grid(2**-16))


@pytest.mark.parametrize("format", FORMATS)
def test_a_tower_that_its_format_rounded_more_than_an_earlier_grid_is_sealed(publisher, format):
    scales = torch.linspace(1, 2, 1000)
    assert is_adopted(publisher, f"twice_{format}", scales, scales, Grid(2**-12))


@pytest.mark.parametrize("format", FORMATS)
def test_ones_and_zeros_do_not_pass_for_a_rounding_of_other_weights(publisher, format):
    name, untrained = f"ones_{format}", torch.tensor([1.0] * 8 + [0.0] * 8)
    trained = untrained + torch.linspace(-0.1, 0.1, 16)
    assert not is_adopted(publisher, name, untrained, trained, Grid())
    assert publisher._read(publisher.table(name), LAYOUT_ID, lambda: True) is None
