"""Trains a small recommender online, publishes it through a tight budget, and scores with the rows that are served.

Each batch is scored before it is learned from: by the live model, by real clusters on this machine that differ in
how they round or order rows, and by full snapshots, which are reckoned and not sent.
"""

import argparse
import collections
import contextlib
import copy
import itertools
import time
import warnings
from dataclasses import dataclass
from pathlib import Path

import ratings
import torch
from matplotlib.figure import Figure
from models import DIMENSION, MODELS, Recommender
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss

import freshet.torch
from freshet.local import Cluster
from freshet.torch.layout import LAYOUT_ID

BATCH = 100
#: Seconds between two publishes of the changed rows.
PUBLISH_EVERY = 0.1
#: The dense weights are published each second, or as much less often as keeps them to this share of the link.
DENSE_SHARE = 0.05


@dataclass(frozen=True)
class Setup:
    """One way to serve the model."""

    label: str
    format: str = "fp16"
    precision: str = "exact"
    policy: str = "priority"
    #: In place of --kbps.
    budget: str | None = None


SETUPS = {
    "exact": Setup("Freshet"),
    "oldest-first": Setup("oldest first", policy="oldest-first"),
    "auto": Setup("auto", precision="auto"),
    "bf16": Setup("bf16", format="bf16"),
    "int8": Setup("int8", format="int8"),
    "unlimited": Setup("no budget", budget="10Gbps"),
}


class Snapshots:
    """Sends every row trained so far, and starts again as soon as that has crossed. It pays only for the values."""

    def __init__(self, live: Recommender, bits_per_second: float) -> None:
        self.served = self._crossing = copy.deepcopy(live)
        self._live, self._rate, self._arrival = live, bits_per_second, 0.0

    def advance(self, now: float, rows: int) -> None:
        if now >= self._arrival:
            self.served, self._crossing = self._crossing, copy.deepcopy(self._live)
            self._arrival = now + rows * DIMENSION * 16 / self._rate


def start_cluster(setup: Setup, live: Recommender, kbps: int, target: int) -> Cluster:
    shape = {"format": setup.format, "dimension": DIMENSION, "precision": setup.precision}
    tables = [{"name": name, **shape} for name in live.TABLES] + [{"name": "head", "format": "fp32", "dense": True}]
    settings = {"feeds": {"policy": setup.policy}, "staleness": {"target": f"{target}s", "bound": "off"}}
    return Cluster(tables, settings=settings, budget=setup.budget or f"{kbps}kbps")


def serve(
    stack: contextlib.ExitStack, cluster: Cluster, live: Recommender, optimizer: torch.optim.Optimizer, kbps: int
) -> tuple[freshet.Reader, Recommender]:
    """All that a trainer and a ranker need of Freshet. Untrained rows are near zero, so they are not published."""
    publisher = stack.enter_context(freshet.Publisher(cluster.origin_addresses, "trainer"))
    modules = {**dict(zip(live.TABLES, live.tables, strict=True)), "head": live.head}
    dense_bits = 32 * sum(weights.numel() for weights in live.head.parameters())
    dense_every = max(1, dense_bits / (DENSE_SHARE * kbps * 1000))
    stack.enter_context(
        freshet.torch.attach(publisher, optimizer, modules, every=PUBLISH_EVERY, dense_every=dense_every, initial=False)
    )
    reader = stack.enter_context(freshet.Reader(cluster.relay_addresses))
    return reader, type(live)({name: freshet.torch.Embedding(reader, name) for name in live.TABLES})


def keep_pace(due: float) -> float:
    """Waits until a batch is due, and returns how late it is."""
    time.sleep(max(due - time.monotonic(), 0))
    return time.monotonic() - due


def untrained(model: type[Recommender], ids: dict[str, torch.Tensor]) -> Recommender:
    tables = {name: nn.Embedding(int(ids[name].max()) + 1, DIMENSION, sparse=True) for name in model.TABLES}
    for table in tables.values():
        nn.init.normal_(table.weight, std=model.INITIAL_SIZE)
    return model(tables)


def replay(
    stream: ratings.Ratings, model: type[Recommender], setups: list[Setup], kbps: int, seconds: float, target: int
) -> dict[str, torch.Tensor]:
    """Returns each scorer's log loss for each batch."""
    all_ids = stream.ids()
    live = untrained(model, all_ids)
    optimizer = live.optimizer()
    snapshots, trained = Snapshots(live, kbps * 1000), set[tuple[str, int]]()
    losses = collections.defaultdict(list)
    with contextlib.ExitStack() as stack:
        clusters = {setup.label: stack.enter_context(start_cluster(setup, live, kbps, target)) for setup in setups}
        regions = {label: serve(stack, cluster, live, optimizer, kbps) for label, cluster in clusters.items()}
        start, lag = time.monotonic(), 0.0
        for step, first in enumerate(range(0, len(stream.liked), BATCH)):
            ids = {name: all_ids[name][first : first + BATCH] for name in live.TABLES}
            liked = stream.liked[first : first + BATCH]
            lag = max(lag, keep_pace(start + seconds * first / len(stream.liked)))
            snapshots.advance(time.monotonic() - start, len(trained))
            with torch.no_grad():
                for reader, ranker in regions.values():
                    if step % 10 == 0 and all(reader.lookup("head", [id]).found[0] for id in (0, LAYOUT_ID)):
                        freshet.torch.load_dense(reader, "head", ranker.head)
                rankers = {name: ranker for name, (_, ranker) in regions.items()}
                for name, scorer in {"live model": live, **rankers, "snapshots": snapshots.served}.items():
                    losses[name].append(log_loss(scorer(ids), liked))
            optimizer.zero_grad()
            torch.autograd.backward(log_loss(live(ids), liked, reduction="sum"))
            optimizer.step()
            for name, rows in ids.items():
                trained.update(itertools.product([name], rows.tolist()))
    print(f"Replayed {len(stream.liked):,} ratings over {len(trained):,} rows, at most {lag:.1f} s behind the pace.")
    if lag > seconds / 50:
        print("That is enough to distort what follows: raise --seconds and lower --kbps, or use a quieter machine.")
    return {name: torch.stack(batch_losses) for name, batch_losses in losses.items()}


def plot(losses: dict[str, torch.Tensor], title: str, path: Path) -> None:
    figure = Figure(figsize=(11, 4), layout="constrained")
    figure.suptitle(title)
    whole, excess = figure.subplots(1, 2)
    window = max(len(losses["live model"]) // 10, 1)
    for number, (name, loss) in enumerate(losses.items()):
        color = {"live model": "black", "snapshots": "tab:gray"}.get(name, f"C{max(number - 1, 0)}")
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
    parser.add_argument("--model", choices=MODELS, default="factors", help="(default: factors)")
    parser.add_argument(
        "--compare", choices=SETUPS, action="append", help="a way to serve; repeat it (default: exact and oldest-first)"
    )
    parser.add_argument("--seed", type=int, default=1, help="for the untrained weights (default: 1)")
    parser.add_argument("--kbps", type=int, default=300, help="the link's budget, from 100 (default: 300)")
    parser.add_argument("--seconds", type=float, default=120, help="how long the replay takes (default: 120)")
    parser.add_argument("--target", type=int, default=60, help="the staleness target in seconds (default: 60)")
    parser.add_argument("--count", type=int, default=100_000, help="how many ratings to make up (default: 100000)")
    parser.add_argument("--plot", type=Path, default=Path("recommender.png"), help="(default: recommender.png)")
    options = parser.parse_args()
    torch.manual_seed(options.seed)
    torch.set_num_threads(1)
    warnings.filterwarnings("ignore", "Sparse invariant checks")  # from Adagrad, about its own tensors
    stream = ratings.read(options.path) if options.path else ratings.make_up(options.count)
    setups = [SETUPS[name] for name in options.compare or ["exact", "oldest-first"]]
    losses = replay(stream, MODELS[options.model], setups, options.kbps, options.seconds, options.target)
    print(f"{'':14}log loss  above the live model's: all, first half, second half")
    for name, loss in losses.items():
        excess = loss - losses["live model"]
        print(f"{name:14}{loss.mean():8.4f}", *(f"{part.mean():8.4f}" for part in (excess, *excess.chunk(2))))
    plot(losses, f"{stream.name}, replayed in {options.seconds:.0f} s through {options.kbps} kbit/s", options.plot)
    print(f"The plot is in {options.plot}.")


if __name__ == "__main__":
    main()
