"""A tower in a table that rounds scores about as its trainer's does, or something refuses it by the tensor's name."""

import subprocess

import pytest
import torch
from safetensors.torch import save_model
from torch import nn

import freshet.torch
from freshet.local import Cluster

SETTINGS = {
    "fp32": {"format": "fp32"},
    "fp16": {"format": "fp16"},
    "bf16": {"format": "bf16"},
    "int8": {"format": "int8"},
    "grid": {"format": "fp32", "precision": 2**-8},
}


class Tower(nn.Module):
    """Takes four features, of which the last is raw: it has some mean and deviation, which train_on adapts to."""

    def __init__(self, first):
        super().__init__()
        self.first, self.norm = first, nn.BatchNorm1d(4, momentum=None) if first == "norm" else nn.Identity()
        self.register_buffer("centre", torch.zeros(4) if first == "buffer" else None)
        self.mlp = nn.Sequential(nn.Linear(4, 16), nn.ReLU(), nn.Linear(16, 1))

    def forward(self, x):
        return self.mlp(self.norm(x) if self.centre is None else x - self.centre)

    @torch.no_grad()
    def train_on(self, x):
        self(x)
        if self.first == "buffer":
            self.centre.copy_(x.mean(0))
        if self.first == "linear":
            self.mlp[0].weight /= x.std(0)


#: Each tower's first layer, the raw feature's mean and deviation, the tables that must refuse it, and for which tensor.
CASES = {
    "plain": ("linear", 0, 1, [], ""),
    "normalised": ("norm", 0, 1, [], ""),
    "wide": ("norm", 0, 30, ["int8"], "mlp.0.weight"),
    "narrow": ("norm", 0, 0.01, ["int8", "grid"], "norm.running_"),
    "far": ("norm", 2000.5, 1, ["fp16", "bf16", "int8"], "norm.running_mean|mlp.0.weight"),
    "unscaled": ("linear", 0, 1000, ["int8", "grid"], "mlp.0.weight"),
    "centred": ("buffer", 2000.5, 1, ["fp16", "bf16", "int8", "grid"], "centre"),
}


@pytest.fixture(scope="module")
def cluster():
    tables = [
        {"name": f"{way}_{case}_{setting}", "dense": True, **SETTINGS[setting]}
        for way in ("mirror", "import")
        for case in CASES
        for setting in SETTINGS
    ]
    tables += [{"name": f"unasked_{setting}", "dense": True, **SETTINGS[setting]} for setting in SETTINGS]
    with Cluster(tables) as cluster:
        yield cluster


def features(case):
    torch.manual_seed(0)
    _, mean, deviation, _, _ = CASES[case]
    return torch.randn(500, 4) * torch.tensor([1, 1, 1, deviation]) + torch.tensor([0, 0, 0, mean])


def expect_the_same_scores(reader, eventually, table, trained, x):
    ranker, scores = Tower(trained.first).eval(), trained.eval()(x)

    def check():
        freshet.torch.load_dense(reader, table, ranker)
        assert (ranker(x) - scores).square().mean().sqrt() < 0.05 * scores.std()

    eventually(check)


@pytest.mark.parametrize("setting", SETTINGS)
@pytest.mark.parametrize("case", CASES)
def test_a_mirrored_tower(publisher, reader, eventually, case, setting):
    first, _, _, refusing, tensor = CASES[case]
    table, x, trained = f"mirror_{case}_{setting}", features(case), Tower(first)

    def train_and_serve():
        with freshet.torch.attach(publisher, [], {table: trained}, round_towers=True) as mirror, mirror.step():
            trained.train_on(x)
        expect_the_same_scores(reader, eventually, table, trained, x)

    if setting not in refusing:
        train_and_serve()
        return
    with pytest.raises(ValueError, match=tensor):
        train_and_serve()
    if setting != "grid":
        with pytest.raises(ValueError, match=tensor):
            freshet.torch.attach(publisher, [], {table: trained}, round_towers=True)


@pytest.mark.parametrize("setting", [setting for setting in SETTINGS if setting != "fp32"])
def test_a_mirror_rounds_no_tower_unasked(publisher, setting):
    with pytest.raises(ValueError, match="round_towers=True"):
        freshet.torch.attach(publisher, [], {f"unasked_{setting}": Tower("linear")}).close()
    if setting == "bf16":
        freshet.torch.attach(publisher, [], {"unasked_bf16": Tower("linear").bfloat16()}).close()


def import_tower(cluster, folder, table, tower, *flags):
    save_model(nn.ModuleDict({table: tower}), folder / "model.safetensors")
    command = ["freshet", "import", folder, *flags, "--config", cluster.config]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize("setting", [setting for setting in SETTINGS if setting != "fp32"])
def test_an_import_rounds_no_tower_unasked(cluster, publisher, tmp_path, setting):
    torch.manual_seed(0)
    ended = import_tower(cluster, tmp_path, f"unasked_{setting}", Tower("linear"))
    assert (ended.returncode, "--round-towers" in ended.stderr) == (1, True)
    if setting == "bf16":
        assert import_tower(cluster, tmp_path, "unasked_bf16", Tower("linear").bfloat16()).returncode == 0


def masked_tower():
    tower = Tower("linear")
    tower.register_buffer("no_peeking", nn.Transformer.generate_square_subsequent_mask(6))
    return tower


def test_a_mirror_names_a_mask_that_no_table_takes(publisher):
    with pytest.raises(ValueError, match=r"no_peeking.*persistent=False"):
        freshet.torch.attach(publisher, [], {"unasked_fp32": masked_tower()}).close()


def test_an_import_names_a_mask_that_no_table_takes(cluster, publisher, tmp_path):
    assert "no_peeking" in import_tower(cluster, tmp_path, "unasked_fp32", masked_tower()).stderr


@pytest.mark.parametrize("setting", SETTINGS)
@pytest.mark.parametrize("case", [case for case in CASES if case != "centred"])
def test_an_imported_tower(cluster, publisher, reader, eventually, tmp_path, case, setting):
    first, _, _, refusing, tensor = CASES[case]
    table, x, trained = f"import_{case}_{setting}", features(case), Tower(first)
    trained.train_on(x)
    ended = import_tower(cluster, tmp_path, table, trained, "--round-towers")
    if setting in refusing:
        assert ended.returncode != 0
        assert any(name in ended.stderr for name in tensor.split("|"))
        assert publisher._read(publisher.table(table), 0, lambda: True) is None
    else:
        assert ended.returncode == 0, ended.stderr
        expect_the_same_scores(reader, eventually, table, trained, x)
