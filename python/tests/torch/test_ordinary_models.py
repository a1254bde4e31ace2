"""Models as people write them, with the adapters' default settings.

Each scores as its trainer does, raises nothing under threads, and is traced only at its first call after a refresh.
"""

import argparse
import dataclasses
import functools
import logging
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import tensordict
import torch
import torchmetrics
import torchrec
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint
from torchrec.models.deepfm import SimpleDeepFMNN
from torchrec.models.dlrm import DLRM, DLRM_DCN
from torchrec.modules.regroup import KTRegroupAsDict

import freshet.torch
import freshet.torchrec
from freshet.local import Cluster

ROWS = 200


def mlp(inputs, outputs):
    return nn.Sequential(nn.Linear(inputs, 16), nn.ReLU(), nn.Linear(16, outputs))


def ids(seed, *shape):
    return torch.randint(1, ROWS, shape, generator=torch.Generator().manual_seed(seed))


class Plain(nn.Module):
    mode = torch.no_grad

    def __init__(self):
        super().__init__()
        self.users, self.items, self.top = nn.Embedding(ROWS, 8, padding_idx=0), nn.Embedding(ROWS, 8), mlp(16, 1)
        self.build()

    def build(self):
        pass

    def fixed(self):
        return []

    def batch(self, seed):
        """Each seed gives other shapes."""
        return tuple(ids(seed, 2, 4 + seed))

    def rows(self, users, items):
        return torch.cat([self.users(users), self.items(items)], 1)

    def forward(self, users, items):
        return self.top(self.rows(users, items))

    def attach(self, publisher, optimizer, name):
        modules = {f"{name}_users": self.users, f"{name}_items": self.items, name: self}
        return freshet.torch.attach(publisher, optimizer, modules)

    def stand_in(self, reader, name):
        self.users = freshet.torch.stand_in(reader, f"{name}_users", self.users)
        self.items = freshet.torch.stand_in(reader, f"{name}_items", self.items)


class CrossNetwork(Plain):
    def build(self):
        self.crosses = nn.ParameterList(torch.randn(16, 16) / 10 for _ in range(3))
        self.norm = nn.Sequential(nn.BatchNorm1d(16), nn.PReLU(), nn.Dropout(0.1))

    def forward(self, users, items):
        first = x = self.norm(self.rows(users, items))
        for cross in self.crosses:
            x = first * (x @ cross) + x
        return self.top(x)


class TwoTowers(Plain):
    mode = torch.inference_mode

    def build(self):
        self.left, self.right, self.temperature = mlp(8, 8), mlp(8, 8), nn.Parameter(torch.tensor(1.0))

    def forward(self, users, items):
        cosines = functional.cosine_similarity(self.left(self.users(users)), self.right(self.items(items)))
        return cosines * self.temperature.exp().clamp(max=100)


class Sequences(Plain):
    def batch(self, seed):
        histories = ids(seed, 4 + seed, 3 + seed % 16)
        histories[1:, -1] = 0
        return histories, ids(seed, 4 + seed)


class CausalAttention(Sequences):
    def build(self):
        self.positions = nn.Embedding(20, 8)
        self.encoder = nn.TransformerEncoder(nn.TransformerEncoderLayer(8, 2, 16, batch_first=True), 2)

    def forward(self, histories, items):
        length = histories.shape[1]
        mask = nn.Transformer.generate_square_subsequent_mask(length)
        x = self.encoder(self.users(histories) + self.positions(torch.arange(length)), mask=mask, is_causal=True)
        return x[:, -1] * self.items(items)


class PaddedAttention(CausalAttention):
    def forward(self, histories, items):
        x = self.users(histories) + self.positions.weight[: histories.shape[1]]
        return self.encoder(x, src_key_padding_mask=histories == 0)[:, 0] * self.items(items)


class PaddedAttentionInInferenceMode(PaddedAttention):
    mode = torch.inference_mode


class Recurrent(Sequences):
    mode = torch.inference_mode

    def build(self):
        self.recurrent = nn.GRU(8, 8, 2, batch_first=True)

    def forward(self, histories, items):
        self.recurrent.flatten_parameters()
        lengths = (histories > 0).sum(1)
        packed = nn.utils.rnn.pack_padded_sequence(self.users(histories), lengths, True, enforce_sorted=False)
        return self.recurrent(packed)[1][-1] * self.items(items)


class KeepsItsAttention(Sequences):
    def forward(self, histories, items):
        keys = self.users(histories)
        queries = self.items(items)[:, None].expand_as(keys)
        attention = self.top(torch.cat([keys, queries], 2)).masked_fill(histories[..., None] == 0, -1e9).softmax(1)
        self.last_attention = attention.detach()
        return (attention * keys).sum(1)


class RotaryPositions(Sequences):
    def build(self):
        self.project, self.cosines = nn.Sequential(nn.RMSNorm(8), nn.Linear(8, 24)), None
        self.register_buffer("frequencies", 10000 ** -torch.linspace(0, 1, 8), persistent=False)

    def forward(self, histories, items):
        length, cosines = histories.shape[1], self.cosines
        if cosines is None or len(cosines) < length:
            cosines = self.cosines = torch.outer(torch.arange(length).float(), self.frequencies).cos()
        queries, keys, values = self.project(self.users(histories)).chunk(3, -1)
        turned = queries * cosines[:length], keys * cosines[:length]
        return functional.scaled_dot_product_attention(*turned, values, is_causal=True)[:, -1] * self.items(items)


class WritesToItsBatch(Plain):
    def build(self):
        self.heads = nn.ModuleDict({task: mlp(16, 1) for task in ("click", "buy")})

    def batch(self, seed):
        return ({"ids": super().batch(seed)},)

    def forward(self, batch):
        batch["rows"] = self.rows(*batch["ids"])
        return {task: head(batch["rows"]) for task, head in self.heads.items()}


class SparseExperts(Plain):
    def build(self):
        self.experts, self.gate = nn.ModuleList(mlp(16, 1) for _ in range(4)), nn.Linear(16, 4)

    def forward(self, users, items):
        x = self.rows(users, items)
        (shares, chosen), scores = self.gate(x).softmax(1).max(1), x.new_zeros(len(x))
        for expert in chosen.unique().tolist():
            scores[chosen == expert] = self.experts[expert](x[chosen == expert])[:, 0] * shares[chosen == expert]
        return scores


def gelu(x):
    return x * 0.5 * (1.0 + torch.erf(x / 1.41421))


class Scripted(Plain):
    activate = staticmethod(torch.jit.script(gelu))

    def forward(self, users, items):
        return self.top(self.activate(self.rows(users, items)))


class Parametrized(Plain):
    def build(self):
        nn.utils.parametrizations.weight_norm(self.top[0])
        nn.utils.parametrizations.spectral_norm(self.top[2])


class OldWeightNorm(Plain):
    def build(self):
        nn.utils.weight_norm(self.top[0])


class Locked(Plain):
    def build(self):
        self.lock, self.calls = threading.Lock(), 0

    def fixed(self):
        return [self.lock]

    def forward(self, users, items):
        with self.lock:
            self.calls += 1
        return super().forward(users, items)


@dataclasses.dataclass
class Batch:
    users: torch.Tensor
    items: torch.Tensor


class TakesADataclass(Plain):
    def batch(self, seed):
        return (Batch(*super().batch(seed)),)

    def forward(self, batch):
        return super().forward(batch.users, batch.items)


class TakesArrays(Plain):
    def batch(self, seed):
        users, items = super().batch(seed)
        return users.numpy(), items.tolist()

    def forward(self, users, items):
        return super().forward(torch.from_numpy(users), torch.tensor(items))


class TakesATensorDict(Plain):
    def batch(self, seed):
        users, items = super().batch(seed)
        return (tensordict.TensorDict({"users": users, "items": items}, [len(users)]),)

    def forward(self, batch):
        return super().forward(batch["users"], batch["items"])


class Logs(Plain):
    def build(self):
        self.log = logging.getLogger("model")

    def forward(self, users, items):
        scores = super().forward(users, items)
        self.log.debug("the mean score is %f", scores.mean().item())
        return scores


class HasAMetric(Plain):
    def build(self):
        self.area = torchmetrics.AUROC("binary")


class HasSettings(Plain):
    def build(self):
        self.settings = argparse.Namespace(scale=2.0)
        self.steps = [functools.partial(functional.leaky_relu, negative_slope=0.1), lambda x: x.tanh(), self.scaled]

    def scaled(self, x):
        return x * self.settings.scale

    def forward(self, users, items):
        return functools.reduce(lambda x, step: step(x), self.steps, super().forward(users, items))


class Checkpointed(Plain):
    def forward(self, users, items):
        return checkpoint(self.top, self.rows(users, items), use_reentrant=False)


class Autocast(Plain):
    def forward(self, users, items):
        with torch.autocast("cpu", torch.bfloat16):
            return super().forward(users, items).float()


class Hooked(Plain):
    def build(self):
        self.top[0].register_forward_hook(self.keep_and_clamp)

    def keep_and_clamp(self, _layer, _inputs, output):
        self.hidden = output.detach()
        return output.clamp(-3, 3)


class Dlrm(nn.Module):
    mode = torch.inference_mode

    def __init__(self):
        super().__init__()
        tables = [
            torchrec.EmbeddingBagConfig(ROWS, 8, f"t_{name}", feature_names=[name]) for name in ("users", "items")
        ]
        self.inner = self.build(torchrec.EmbeddingBagCollection(tables))

    def build(self, bags):
        return DLRM(bags, 4, [16, 8], [16, 1])

    def fixed(self):
        return []

    def batch(self, seed):
        lengths = ids(seed, 2 * (4 + seed)) % 4
        features = torchrec.KeyedJaggedTensor(["users", "items"], ids(seed, int(lengths.sum())), lengths=lengths)
        return ids(seed, 4 + seed, 4) / ROWS, features

    def forward(self, dense, features):
        return self.inner(dense, features)

    def attach(self, publisher, _optimizer, name):
        return freshet.torchrec.attach(
            publisher, self, {f"{name}_users": "t_users", f"{name}_items": "t_items", name: self}
        )

    def stand_in(self, reader, name):
        sparse, tables = self.inner.sparse_arch, {f"{name}_users": "t_users", f"{name}_items": "t_items"}
        sparse.embedding_bag_collection = freshet.torchrec.stand_in(reader, sparse.embedding_bag_collection, tables)


class DlrmWithCrosses(Dlrm):
    def build(self, bags):
        return DLRM_DCN(bags, 4, [16, 8], [16, 1], 2, 4)


class DeepFm(Dlrm):
    def __init__(self):
        super().__init__()
        self(*self.batch(0))  # It has lazy layers.

    def build(self, bags):
        return SimpleDeepFMNN(4, bags, 16, 8)


class Regrouped(Dlrm):
    def build(self, bags):
        parts = {"regroup": KTRegroupAsDict([["users"], ["items"]], ["users", "items"]), "top": mlp(8, 8)}
        return nn.ModuleDict(parts | {"sparse_arch": nn.ModuleDict({"embedding_bag_collection": bags})})

    def forward(self, _dense, features):
        groups = self.inner.regroup([self.inner.sparse_arch.embedding_bag_collection(features)])
        return self.inner.top(groups["users"]) * groups["items"]

    def attach(self, publisher, _optimizer, name):
        """The module fills buffers at its first call, and the mirror's error asks for this."""
        path = f"{name}.inner.regroup._permute_pooled_embs_impl"
        unpublished = [f"{path}.{each}" for each in ("_permutes", "_in_shapes", "_out_shapes")]
        tables = {f"{name}_users": "t_users", f"{name}_items": "t_items", name: self}
        return freshet.torchrec.attach(publisher, self, tables, unpublished=unpublished)


def with_subclasses(kind):
    return [kind, *(each for subclass in kind.__subclasses__() for each in with_subclasses(subclass))]


MODELS = {
    kind.__name__.lower(): kind for kind in with_subclasses(Plain) + with_subclasses(Dlrm) if kind is not Sequences
}


@pytest.fixture(scope="module")
def cluster():
    rows = [
        {"name": f"{name}_{each}", "format": "fp32", "dimension": 8} for name in MODELS for each in ("users", "items")
    ]
    with Cluster([*rows, *({"name": name, "format": "fp32", "dense": True} for name in MODELS)]) as cluster:
        yield cluster


@pytest.fixture
def publisher(cluster):
    """Unlike that of conftest.py, it switches off no check."""
    with freshet.Publisher(cluster.origin_addresses, "trainer") as publisher:
        yield publisher


def scores_of(called, model, seed):
    scores = called(*model.batch(seed))
    return sum(scores.values()) if isinstance(scores, dict) else scores


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("name", MODELS)
def test_an_ordinary_model_is_served(publisher, reader, eventually, monkeypatch, name):
    trained, model, done = MODELS[name](), MODELS[name](), threading.Event()
    optimizer = torch.optim.Adam(trained.parameters(), lr=0.01)

    def scores_as_its_trainer():
        ranker.refresh()
        with model.mode():
            return torch.equal(scores_of(ranker, model, 0), expected)

    def keep_calling():
        while not done.wait(0.01):
            with model.mode():
                scores_of(ranker, model, 1)

    with trained.attach(publisher, optimizer, name) as mirror, ThreadPoolExecutor(2) as threads:
        eventually(lambda: all(reader.lookup(name + each, [0]).found[0] for each in ("", "_users", "_items")))
        model.stand_in(reader, name)
        ranker = freshet.torch.Ranker(reader, model.eval(), {name: model}, fixed=model.fixed())
        callers = [threads.submit(keep_calling) for _ in range(2)]
        try:
            optimizer.zero_grad()
            scores_of(trained, trained, 2).square().mean().backward()
            optimizer.step()
            mirror.flush()
            with torch.no_grad():
                expected = scores_of(trained.eval(), trained, 0)
            eventually(scores_as_its_trainer)
        finally:
            done.set()
        for caller in callers:
            caller.result()
    with ranker._refresher.lock, model.mode():  # No other refresh may come between.
        assert scores_as_its_trainer()
        monkeypatch.delattr(freshet.torch.Ranker, "_call_traced")
        for seed in range(3, 8):
            scores_of(ranker, model, seed)


def test_a_lock_that_is_not_listed_gets_an_error_that_names_the_step(reader):
    model = Locked()
    with pytest.raises(ValueError, match="list that object in fixed"):
        freshet.torch.Ranker(reader, model, {"locked": model})


def test_no_traced_call_is_the_first_to_need_an_operators_object(reader):
    """Two that were first at once could crash the process."""
    with torch.library._scoped_library("lately_loaded", "DEF") as library:
        library.define("twice(Tensor x) -> Tensor")
        library.impl("twice", lambda x: 2 * x, "CPU")
        freshet.torch.Ranker(reader, nn.Identity().eval(), {})
        assert "default" in vars(vars(torch.ops.lately_loaded).get("twice", object))
