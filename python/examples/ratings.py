"""Streams of ratings, in the order in which they were given."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch


@dataclass(frozen=True)
class Ratings:
    name: str
    users: torch.Tensor
    items: torch.Tensor
    liked: torch.Tensor

    def ids(self) -> dict[str, torch.Tensor]:
        """Returns each rating's row in each table. That of "previous" is the user's last item plus one, or zero."""
        last: dict[int, int] = {}
        previous = []
        for user, item in zip(self.users.tolist(), self.items.tolist(), strict=True):
            previous.append(last.get(user, 0))
            last[user] = item + 1
        return {"users": self.users, "items": self.items, "previous": torch.tensor(previous)}


def read(path: Path) -> Ratings:
    """Reads lines of user::item::rating::seconds, as MovieTweetings and MovieLens have them.

    A rating counts as a like if it is at least the median.
    """
    user, item, rating, time = np.loadtxt(path.read_text().replace("::", " ").splitlines(), unpack=True)
    order = np.argsort(time, kind="stable")
    users, items = (torch.from_numpy(np.unique(ids[order], return_inverse=True)[1]) for ids in (user, item))
    return Ratings(path.name, users, items, torch.from_numpy(rating[order] >= np.median(rating)).float())


def make_up(count: int, users: int = 20_000, items: int = 10_000, seed: int = 1) -> Ratings:
    """A few users and items get most ratings, the popular items keep changing, and each item's appeal drifts."""
    random = np.random.default_rng(seed)
    progress = np.linspace(0, 1, count)

    def skewed(among: int) -> np.ndarray:
        odds = 1 / np.arange(10, among + 10)
        return random.choice(among, count, p=odds / odds.sum())

    user, item = skewed(users), ((progress * 100).astype(int) - skewed(items)) % items
    kindness, appeal, phase = random.normal(size=users), random.normal(size=items), random.uniform(0, 7, items)
    taste = (random.normal(size=(users, 4))[user] * random.normal(size=(items, 4))[item]).sum(axis=1) / 4
    logit = kindness[user] + appeal[item] + np.sin(phase[item] + 12 * progress) + taste
    liked = random.logistic(size=count) < logit
    return Ratings("a made-up stream", torch.from_numpy(user), torch.from_numpy(item), torch.from_numpy(liked).float())
