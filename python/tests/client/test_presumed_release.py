"""Relays that are cut off, on disks from before the first release, cannot say that it exists."""

import copy
import dataclasses
import functools

import pytest

from freshet import FreshetError, Reader
from freshet.discovery import Discovery
from freshet.node import describe
from freshet.releases import BASE, Releases
from freshet.v1.directory_pb2 import ROLE_HOST, ROLE_RELAY, DescribeResponse, Release

PRESUMED = Releases().updated(DescribeResponse(releases_unconfirmed=True), 0, 0)
SWITCHED = DescribeResponse(site="europe", releases_revision=2, releases=[Release(name="v2", live_in=["europe"])])


def test_a_presumption_that_proves_wrong_is_refused():
    PRESUMED.check_presumed(BASE)
    with pytest.raises(FreshetError, match="could not tell that v2 is live"):
        PRESUMED.updated(SWITCHED, 0, 0).check_presumed(BASE)


def test_a_switch_after_the_confirmation_leaves_the_reader_its_release():
    heard = PRESUMED.updated(DescribeResponse(), 0, 0).updated(SWITCHED, 0, 0)
    heard.check_presumed(BASE)
    assert heard.live == "v2"


def test_what_live_has_presumed_is_refused_too(cluster, eventually, monkeypatch):
    heard, refresh = [PRESUMED], Discovery.refresh
    monkeypatch.setattr(Discovery, "refresh", lambda *given: dataclasses.replace(refresh(*given), releases=heard[-1]))
    with Reader(cluster.relay_addresses) as reader:
        kept, by_model = reader.live(), reader.in_model(BASE)
        kept.table("users")
        heard.append(PRESUMED.updated(SWITCHED, 0, 0))
        eventually(lambda: reader.live().release == "v2")
        for presuming in (reader, kept, by_model):
            with pytest.raises(FreshetError, match="could not tell that v2 is live"):
                presuming.lookup("users", [1])


@pytest.mark.parametrize("relays", ["gone", "gone while no host was ready", "cut off from the origin"])
def test_a_reader_that_reaches_no_relay_hears_of_a_switch_from_its_hosts(cluster, eventually, monkeypatch, relays):
    def ask_relays(discovery, *_, **__):
        if relays == "cut off from the origin":
            return [cut_off]
        if relays == "gone while no host was ready":
            for host in discovery._hosts.values():
                host.ready = False
        raise FreshetError("no relay answered")

    switched_host = DescribeResponse(role=ROLE_HOST, hosts=[{"ready": True}], releases_revision=2)
    with Reader(cluster.relay_addresses) as reader:
        eventually(lambda: any(host.ready and not host.is_relay for host in reader._routes.hosts()))
        eventually(lambda: reader._routes.releases.confirmed)
        cut_off = copy.deepcopy(reader._discovery._last)
        cut_off.releases_unconfirmed = True
        switched_host.site = reader._discovery._pin.region
        switched_host.releases.add(name="v2", live_in=[switched_host.site])
        monkeypatch.setattr(reader._discovery, "_ask", functools.partial(ask_relays, reader._discovery))
        monkeypatch.setattr(
            "freshet.discovery.describe",
            lambda nodes, *args, **options: (
                [switched_host] if nodes[0].role == "host" else describe(nodes, *args, **options)
            ),
        )
        reader._doubt.set()
        eventually(lambda: reader.live().release == "v2")


def test_a_model_with_no_chosen_release_keeps_its_last_and_holds_no_other_back():
    heard = Releases()
    for revision, live in enumerate([("base", "ads-v2"), (), ("v2",)], 7):
        description = DescribeResponse(site="asia", releases_revision=revision, releases_unconfirmed=len(live) < 2)
        for name, model in {"base": "", "v2": "", "ads": "ads", "ads-v2": "ads"}.items():
            description.releases.add(name=name, model=model, live_in=["asia"] * (name in live))
        heard = heard.updated(description, 0, 0)
    assert (heard.live, heard.live_in_place_of("ads")) == ("v2", "ads-v2")


@pytest.mark.parametrize(("asked", "answered", "live"), [(1, 1, "v2"), (6, 6, "v2"), (2, 60, "v2"), (11, 11, "base")])
def test_a_relay_overrules_a_host_only_once_it_cannot_have_missed_the_switch(asked, answered, live):
    def live_at(role, revision, name):
        releases = [Release(name=name, live_in=["asia"])]
        return DescribeResponse(role=role, site="asia", releases_revision=revision, releases=releases)

    relay = live_at(ROLE_RELAY, 7, "base")
    heard = Releases().updated(relay, 0, 0).updated(live_at(ROLE_HOST, 8, "v2"), 1, 1)
    assert heard.updated(relay, asked, answered).live == live
