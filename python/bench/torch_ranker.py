"""Times one call of a Ranker that has no stand-ins, to show what its checks for replaced weights cost.

python python/bench/torch_ranker.py
"""

import functools
import time
import timeit
from collections.abc import Callable

import torch
from torch import nn

import freshet
import freshet.torch
from freshet.local import Cluster


class Crossing(nn.Module):
    """Takes its weights in its own code: to use them up at once, or into a variable."""

    def __init__(self, *, at_once: bool) -> None:
        super().__init__()
        self.weight, self.at_once = nn.Parameter(torch.eye(128)), at_once

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        if self.at_once:
            return (x @ self.weight).relu() + x
        weight = self.weight
        return (x @ weight).relu() + x


TOWERS: dict[str, tuple[Callable[[], nn.Module], torch.Tensor]] = {
    "tiny": (lambda: nn.Linear(4, 1), torch.ones(1, 4)),
    "mlp": (
        lambda: nn.Sequential(nn.Linear(128, 512), nn.ReLU(), nn.Linear(512, 256), nn.ReLU(), nn.Linear(256, 1)),
        torch.ones(100, 128),
    ),
    "deep": (lambda: nn.Sequential(*(nn.Linear(16, 16) for _ in range(50))), torch.ones(1, 16)),
    "own": (lambda: nn.Sequential(*(Crossing(at_once=True) for _ in range(3))), torch.ones(100, 128)),
    "named": (lambda: nn.Sequential(*(Crossing(at_once=False) for _ in range(3))), torch.ones(100, 128)),
}


def microseconds(call: Callable[[], object]) -> str:
    return f"{min(timeit.repeat(call, number=10, repeat=100)) * 1e5:8.1f}"


def main() -> None:
    torch.set_num_threads(1)
    with (
        Cluster([{"name": name, "format": "fp32", "dense": True} for name in TOWERS]) as cluster,
        freshet.Publisher(cluster.origin_addresses, "bench") as publisher,
        freshet.Reader(cluster.relay_addresses) as reader,
    ):
        for name, (make, _) in TOWERS.items():
            freshet.torch.attach(publisher, [], {name: make()}).close()
        time.sleep(3)
        torch.set_grad_enabled(False)
        print("tower     model   ranker     held   (microseconds a call)")
        for name, (make, features) in TOWERS.items():
            model = make().eval()
            ranker = freshet.torch.Ranker(reader, model, {name: model}, every=3600)
            times = [microseconds(functools.partial(called, features)) for called in (ranker.model, ranker)]
            held = model.state_dict()
            print(f"{name:6}", *times, microseconds(functools.partial(ranker, features)))
            del held


if __name__ == "__main__":
    main()
