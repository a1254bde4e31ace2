"""Releases are the training runs of a model. Each has tables of its own, named like "items@v2"."""

from copy import deepcopy
from dataclasses import dataclass, field, replace

from freshet.errors import FreshetError
from freshet.v1.directory_pb2 import RELEASE_STATE_COMPLETE, RELEASE_STATE_LOADING, ROLE_HOST, DescribeResponse

#: The model of the tables at the top of the configuration. A model's first release has that model's name.
BASE = "base"
#: Seconds after a switch by which a relay that has missed it no longer vouches for its releases.
SETTLING_TIME = 10.0


def release_of(name: str) -> str:
    return name.partition("@")[2] or BASE


def name_in(release: str, name: str) -> str:
    """The full name of a table in a release. A name that has a release keeps it, and "items@base" is "items"."""
    full_name = name if "@" in name else f"{name}@{release}"
    return full_name.removesuffix(f"@{BASE}")


def _live_in_place_of(name: str, description: DescribeResponse) -> str:
    model = next((each.model for each in description.releases if each.name == name), "" if name == BASE else None)
    live = (each.name for each in description.releases if each.model == model and description.site in each.live_in)
    return next(live, name)


@dataclass(frozen=True)
class Releases:
    """The newest that a reader has heard of them."""

    revision: int = 0
    live: str = BASE
    states: dict[str, int] = field(default_factory=lambda: {BASE: RELEASE_STATE_COMPLETE})
    #: Where the above is from. It has the tables of all the releases, of which a relay on an old disk lacks some.
    source: DescribeResponse = field(default_factory=DescribeResponse, repr=False)
    #: Whether some node has answered that had caught up with the origin since it started.
    confirmed: bool = False
    #: The release that was live by the first such answer.
    first_live: str | None = None
    #: When the source had answered, by time.monotonic.
    heard: float = 0.0

    def updated(self, description: DescribeResponse, asked: float, answered: float) -> "Releases":
        """Goes by the revision, so that a relay which is behind, or on an old disk, takes no reader back.

        But any host can make up a revision, so a host's word stands only until a relay must know better.
        One that was cut off just before a switch still vouches for a while. So it overrules the host only if it was
        asked after that while had passed.
        """
        knows = not description.releases_unconfirmed
        confirmed = self.confirmed or knows
        must_know = description.releases_revision == self.revision or asked - self.heard >= SETTLING_TIME
        overrules_host = knows and must_know and self.source.role == ROLE_HOST and description.role != ROLE_HOST
        if description.releases_revision <= self.revision and not overrules_host:
            return replace(self, confirmed=confirmed, first_live=self.first_live or (self.live if knows else None))
        description = self._with_last_choices(description)
        live = _live_in_place_of(BASE, description)
        states: dict[str, int] = {each.name: each.state for each in description.releases}
        first_live = self.first_live or (live if knows else None)
        revision = description.releases_revision
        return Releases(revision, live, states or Releases().states, description, confirmed, first_live, answered)

    def _with_last_choices(self, description: DescribeResponse) -> DescribeResponse:
        """A model for which the region has no release chosen keeps the one that was last live."""
        if not self.confirmed:
            return description
        description, site = deepcopy(description), description.site
        chosen = {each.model for each in description.releases if site in each.live_in}
        were_live = {each.name for each in self.source.releases if site in each.live_in}
        for each in description.releases:
            if each.name in were_live and each.model not in chosen:
                each.live_in.append(site)
        return description

    def live_in_place_of(self, name: str) -> str:
        """The live release of the model that some release belongs to.

        An unknown one stands for itself, so that its lookups fail, and do not go to another model.
        """
        return _live_in_place_of(name, self.source)

    def model_of(self, name: str) -> str:
        return next((each.model for each in self.source.releases if each.name == name), "") or BASE

    def models(self) -> list[str]:
        return [BASE, *(each.model for each in self.source.releases if each.name == each.model)]

    def in_doubt(self) -> bool:
        """Whether the cluster has releases, and what is known of them may be from before a switch."""
        return self.revision > 0 and not self.confirmed

    def may_switch(self) -> bool:
        in_use = sum(state in (RELEASE_STATE_LOADING, RELEASE_STATE_COMPLETE) for state in self.states.values())
        return in_use > len(self.models()) or not self.confirmed

    def check_presumed(self, name: str) -> None:
        """For a reader that began while no node could confirm its release.

        Relays that are cut off, on disks from before the first release, look like a cluster that has never had one.
        """
        if self.first_live not in (None, name):
            raise FreshetError(
                f"this reader began on release {name} while the region could not tell that {self.first_live} is live: "
                "use Reader.live, or make a new reader"
            )

    def check(self, name: str) -> None:
        """Spares the hosts a lookup that all of them would refuse."""
        state = self.states.get(name)
        if state is None:
            raise ValueError(f"the region knows no release {name!r}: see `freshet release list`")
        if state == RELEASE_STATE_LOADING:
            raise FreshetError(f"release {name} is still loading: see `freshet release list`")
        if state != RELEASE_STATE_COMPLETE:
            live = self.live_in_place_of(name)
            raise FreshetError(
                f"release {name} was retired: move to {live}, with Reader.live or a freshet.torch.Ranker"
            )
