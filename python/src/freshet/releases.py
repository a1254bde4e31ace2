"""Releases are the training runs of a model. Each has tables of its own, named like "items@v2"."""

from dataclasses import dataclass, field

from freshet.errors import FreshetError
from freshet.v1.directory_pb2 import RELEASE_STATE_COMPLETE, RELEASE_STATE_LOADING, DescribeResponse

#: The release of the tables that the configuration names.
BASE = "base"


def release_of(name: str) -> str:
    return name.partition("@")[2] or BASE


def name_in(release: str, name: str) -> str:
    """The full name of a table in a release. A name that has a release keeps it, and "items@base" is "items"."""
    full_name = name if "@" in name else f"{name}@{release}"
    return full_name.removesuffix(f"@{BASE}")


@dataclass(frozen=True)
class Releases:
    """The newest that a reader has heard of them."""

    revision: int = 0
    live: str = BASE
    states: dict[str, int] = field(default_factory=lambda: {BASE: RELEASE_STATE_COMPLETE})

    def updated(self, description: DescribeResponse) -> "Releases":
        """Goes by the revision, so that a relay which is behind, or on an old disk, takes no reader back."""
        if description.releases_revision <= self.revision:
            return self
        live = next((each.name for each in description.releases if description.site in each.live_in), BASE)
        return Releases(description.releases_revision, live, {each.name: each.state for each in description.releases})

    def may_switch(self) -> bool:
        return sum(state in (RELEASE_STATE_LOADING, RELEASE_STATE_COMPLETE) for state in self.states.values()) > 1

    def check(self, name: str) -> None:
        """Spares the hosts a lookup that all of them would refuse."""
        state = self.states.get(name)
        if state is None:
            raise ValueError(f"the region knows no release {name!r}: see `freshet release list`")
        if state == RELEASE_STATE_LOADING:
            raise FreshetError(f"release {name} is still loading: see `freshet release list`")
        if state != RELEASE_STATE_COMPLETE:
            raise FreshetError(
                f"release {name} was retired: move to {self.live}, with Reader.live or a freshet.torch.Ranker"
            )
