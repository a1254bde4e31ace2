"""Trains a small recommender online, publishes it through a tight budget, and scores with the rows that are served.

Each batch is scored before it is learned from: by the live model, by two real clusters on this machine that differ
only in which rows they send first, and by full snapshots, which are reckoned and not sent.
"""

import argparse
import collections
import contextlib
import copy
import itertools
import time
import warnings
from pathlib import Path

import ratings
import torch
from matplotlib.figure import Figure
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss

import freshet.torch
from freshet.local import Cluster

DIMENSION = 32
BATCH = 100
TABLES: list[dict[str, object]] = [
    {"name": "users", "format": "fp16", "dimension": DIMENSION},
    {"name": "items", "format": "fp16", "dimension": DIMENSION},
    {"name": "head", "format": "fp32", "dense": True},
]
POLICIES = {"Freshet": "priority", "oldest first": "oldest-first"}


class Recommender(nn.Module):
    """A row's first weight is a bias, and the rest are tastes."""

    def __init__(self, users: nn.Module, items: nn.Module) -> None:
        super().__init__()
        self.users, self.items, self.head = users, items, nn.Linear(3, 1)
        nn.init.ones_(self.head.weight)
        nn.init.zeros_(self.head.bias)

    def forward(self, users: torch.Tensor, items: torch.Tensor) -> torch.Tensor:
        user, item = self.users(users), self.items(items)
        features = [user[:, 0], item[:, 0], (user[:, 1:] * item[:, 1:]).sum(dim=1)]
        logits: torch.Tensor = self.head(torch.stack(features, dim=1))
        return logits[:, 0]


class Snapshots:
    """Sends every row trained so far, and starts again as soon as that has crossed. It pays only for the values."""

    def __init__(self, live: Recommender, bits_per_second: float) -> None:
        self.served = self._crossing = copy.deepcopy(live)
        self._live, self._rate, self._arrival = live, bits_per_second, 0.0

    def advance(self, now: float, rows: int) -> None:
        if now >= self._arrival:
            self.served, self._crossing = self._crossing, copy.deepcopy(self._live)
            self._arrival = now + rows * DIMENSION * 16 / self._rate


def serve(
    stack: contextlib.ExitStack, cluster: Cluster, live: Recommender, optimizer: torch.optim.Optimizer
) -> tuple[freshet.Reader, Recommender]:
    """All that a trainer and a ranker need of Freshet. Untrained rows are near zero, so they are not published."""
    publisher = stack.enter_context(freshet.Publisher(cluster.origin_addresses, "trainer"))
    modules = {"users": live.users, "items": live.items, "head": live.head}
    stack.enter_context(freshet.torch.attach(publisher, optimizer, modules, every=0.1, dense_every=1, initial=False))
    reader = stack.enter_context(freshet.Reader(cluster.relay_addresses))
    return reader, Recommender(freshet.torch.Embedding(reader, "users"), freshet.torch.Embedding(reader, "items"))


def keep_pace(due: float) -> float:
    """Waits until a batch is due, and returns how late it is."""
    time.sleep(max(due - time.monotonic(), 0))
    return time.monotonic() - due


def replay(stream: ratings.Ratings, kbps: int, seconds: float, target: int) -> dict[str, torch.Tensor]:
    """Returns each scorer's log loss for each batch."""
    tables = [nn.Embedding(int(ids.max()) + 1, DIMENSION, sparse=True) for ids in (stream.users, stream.items)]
    for table in tables:
        nn.init.normal_(table.weight, std=0.01)
    live = Recommender(*tables)
    optimizer = torch.optim.Adagrad(live.parameters(), lr=0.3, initial_accumulator_value=1)
    snapshots, trained = Snapshots(live, kbps * 1000), set[tuple[str, int]]()
    batches = list(
        zip(*(torch.split(column, BATCH) for column in (stream.users, stream.items, stream.liked)), strict=True)
    )
    losses = collections.defaultdict(list)
    with contextlib.ExitStack() as stack:
        regions = {}
        for name, policy in POLICIES.items():
            settings = {"feeds": {"policy": policy}, "staleness": {"target": f"{target}s", "bound": "off"}}
            cluster = stack.enter_context(Cluster(TABLES, settings=settings, budget=f"{kbps}kbps"))
            regions[name] = serve(stack, cluster, live, optimizer)
        start, lag = time.monotonic(), 0.0
        for step, (users, items, liked) in enumerate(batches):
            lag = max(lag, keep_pace(start + seconds * step / len(batches)))
            snapshots.advance(time.monotonic() - start, len(trained))
            with torch.no_grad():
                for reader, ranker in regions.values():
                    if step % 10 == 0 and reader.lookup("head", [0]).found[0]:
                        freshet.torch.load_dense(reader, "head", ranker.head)
                rankers = {name: ranker for name, (_, ranker) in regions.items()}
                for name, scorer in {"live model": live, **rankers, "snapshots": snapshots.served}.items():
                    losses[name].append(log_loss(scorer(users, items), liked))
            optimizer.zero_grad()
            torch.autograd.backward(log_loss(live(users, items), liked, reduction="sum"))
            optimizer.step()
            trained.update(itertools.product(["users"], users.tolist()), itertools.product(["items"], items.tolist()))
    print(f"Replayed {len(stream.liked):,} ratings over {len(trained):,} rows, at most {lag:.1f} s behind the pace.")
    if lag > seconds / 50:
        print("That is enough to distort what follows: raise --seconds and lower --kbps, or use a quieter machine.")
    return {name: torch.stack(batch_losses) for name, batch_losses in losses.items()}


def plot(losses: dict[str, torch.Tensor], title: str, path: Path) -> None:
    figure = Figure(figsize=(11, 4), layout="constrained")
    figure.suptitle(title)
    whole, excess = figure.subplots(1, 2)
    window = max(len(losses["live model"]) // 10, 1)
    for (name, loss), color in zip(losses.items(), ["black", "tab:blue", "tab:orange", "tab:gray"], strict=True):
        seen = torch.arange(window, len(loss) + 1) * BATCH
        whole.plot(seen, loss.unfold(0, window, 1).mean(dim=1), color=color, label=f"{name}: {loss.mean():.4f}")
        excess.plot(seen, (loss - losses["live model"]).unfold(0, window, 1).mean(dim=1), color=color)
    whole.set(xlabel="ratings seen", ylabel=f"log loss of the last {window * BATCH:,} (lower is better)")
    excess.set(xlabel="ratings seen", ylabel="log loss above the live model's")
    figure.legend(title="mean of the whole run", loc="outside right center")
    figure.savefig(path, dpi=90)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", nargs="?", type=Path, help="lines of user::item::rating::seconds (default: made up)")
    parser.add_argument("--kbps", type=int, default=300, help="the link's budget, from 100 (default: 300)")
    parser.add_argument("--seconds", type=float, default=120, help="how long the replay takes (default: 120)")
    parser.add_argument("--target", type=int, default=60, help="the staleness target in seconds (default: 60)")
    parser.add_argument("--count", type=int, default=100_000, help="how many ratings to make up (default: 100000)")
    parser.add_argument("--plot", type=Path, default=Path("recommender.png"), help="(default: recommender.png)")
    options = parser.parse_args()
    torch.manual_seed(1)
    torch.set_num_threads(1)
    warnings.filterwarnings("ignore", "Sparse invariant checks")  # from Adagrad, about its own tensors
    stream = ratings.read(options.path) if options.path else ratings.make_up(options.count)
    losses = replay(stream, options.kbps, options.seconds, options.target)
    print(f"{'':14}log loss  above the live model's: all, first half, second half")
    for name, loss in losses.items():
        excess = loss - losses["live model"]
        print(f"{name:14}{loss.mean():8.4f}", *(f"{part.mean():8.4f}" for part in (excess, *excess.chunk(2))))
    plot(losses, f"{stream.name}, replayed in {options.seconds:.0f} s through {options.kbps} kbit/s", options.plot)
    print(f"The plot is in {options.plot}.")


if __name__ == "__main__":
    main()
