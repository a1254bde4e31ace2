"""A stand-in gives the output of the trainer's module, whatever its options, or raises."""

import copy
import itertools

import pytest
import torch
from torch import nn

import freshet.torch
from freshet import FreshetError

WEIGHT = torch.randn(20, 8, generator=torch.Generator().manual_seed(0)).bfloat16().float()
BAGS = torch.tensor([[1, 2, 19, 19], [3, 19, 19, 19], [0, 0, 5, 5], [19, 19, 19, 19]])
OPTIONS = [
    {"padding_idx": padding_idx, "dtype": dtype, **norm}
    for padding_idx, dtype, norm in itertools.product(
        [None, 0, 19, -1, -20],
        [torch.float32, torch.float64, torch.bfloat16],
        [{"sparse": False}, {"max_norm": 1.0}, {"max_norm": 2.0, "norm_type": 1.0}],
    )
]


@pytest.fixture(autouse=True)
def published(publisher, reader, eventually):
    publisher.publish("items", range(20), WEIGHT)
    eventually(lambda: reader.lookup("items", range(20)).found.all())


def trained(kind, **options):
    return kind(20, 8, _weight=WEIGHT.to(options.get("dtype"), copy=True), **options)


def jagged(bags):
    return torch.nested.nested_tensor([bags[0, :3], bags[1], bags[2, :1]], layout=torch.jagged)


def test_an_embedding_with_any_options(reader):
    for options in [*OPTIONS, {"scale_grad_by_freq": True}, {"sparse": True}]:
        by_hand = freshet.torch.Embedding(reader, "items", **options)
        for served in by_hand, freshet.torch.stand_in(reader, "items", trained(nn.Embedding, **options)):
            for ids in BAGS, BAGS.int(), BAGS[0, 0], BAGS[:0]:
                assert torch.equal(served(ids), trained(nn.Embedding, **options)(ids)), options


@pytest.mark.parametrize("mode", ["sum", "mean", "max"])
@pytest.mark.parametrize("include_last_offset", [False, True])
def test_a_bag_with_any_options(reader, mode, include_last_offset):
    for some in OPTIONS:
        options = some | {"mode": mode, "include_last_offset": include_last_offset}
        calls = [(BAGS,), (BAGS.int(),), (BAGS.ravel(), torch.tensor([0, 3, 3, 9, 16]))]
        if mode == "sum":
            calls.append((BAGS, None, torch.rand(4, 4).to(options["dtype"])))
        by_hand = freshet.torch.EmbeddingBag(reader, "items", num_embeddings=20, **options)
        for served in by_hand, freshet.torch.stand_in(reader, "items", trained(nn.EmbeddingBag, **options)):
            for arguments in calls:
                assert torch.equal(served(*arguments), trained(nn.EmbeddingBag, **options)(*arguments)), options


def test_rows_of_16_bits_take_per_sample_weights_of_32_as_in_a_sharded_trainer(reader):
    served = freshet.torch.stand_in(reader, "items", trained(nn.EmbeddingBag, mode="sum", dtype=torch.bfloat16))
    weights = torch.rand(4, 4)
    assert torch.equal(served(BAGS, None, weights), trained(nn.EmbeddingBag, mode="sum")(BAGS, None, weights))


def test_jagged_ids(reader):
    ids = jagged(BAGS)
    assert torch.equal(freshet.torch.EmbeddingBag(reader, "items")(ids), trained(nn.EmbeddingBag)(ids))
    assert torch.equal(freshet.torch.Embedding(reader, "items")(ids).values(), trained(nn.Embedding)(ids).values())


def test_padding_that_counts_from_an_unknown_end_is_refused(reader):
    with pytest.raises(ValueError, match=r"'items'.*num_embeddings"):
        freshet.torch.EmbeddingBag(reader, "items", padding_idx=-1)


def test_the_id_minus_one_can_be_padding(reader):
    served = freshet.torch.EmbeddingBag(reader, "items", padding_idx=2**64 - 1)
    assert torch.equal(served(torch.tensor([[3, -1, -1]])), WEIGHT[3:4])


@pytest.mark.parametrize("id", [-1, 20])
def test_an_id_that_the_trainer_would_refuse_is_refused(reader, id):
    served = freshet.torch.stand_in(reader, "items", nn.Embedding(20, 8, device="meta"))
    with pytest.raises(IndexError, match="'items' has 20 rows"):
        served(torch.tensor([3, id]))


def test_a_module_that_a_stand_in_would_not_equal_is_refused(reader):
    class Scaled(nn.Embedding):
        def forward(self, input):
            return super().forward(input) * 3

    hooked = nn.Embedding(20, 8)
    hooked.register_forward_hook(lambda module, arguments, output: output * 3)
    for module in Scaled(20, 8), hooked, nn.Linear(20, 8), nn.Embedding(20, 4):
        with pytest.raises(ValueError, match="'items'"):
            freshet.torch.stand_in(reader, "items", module)


def test_a_ranker_can_be_copied_and_what_cannot_work_names_the_table(reader):
    ranker = nn.Sequential(freshet.torch.Embedding(reader, "items"), nn.Linear(8, 1))
    assert torch.equal(copy.deepcopy(ranker)(BAGS), ranker(BAGS))
    with pytest.raises(FreshetError, match="'items' has no weight"):
        ranker[0].weight.sum()
    with pytest.raises(TypeError, match="'tower'"):
        freshet.torch.load_dense(reader, "tower", ranker.state_dict())
    with pytest.raises(ValueError, match="'items' is not dense"):
        freshet.torch.load_dense(reader, "items", ranker)
