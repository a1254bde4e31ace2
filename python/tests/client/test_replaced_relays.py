"""All the relays that a reader knew are replaced at other addresses."""

import contextlib
import time

import pytest

import freshet.discovery
from freshet.credentials import Credentials
from freshet.discovery import Discovery
from freshet.errors import FreshetError
from freshet.v1.directory_pb2 import DescribeResponse

OLD, HOST, NEW = "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"


@pytest.fixture
def answers(monkeypatch):
    """What each address that is up says of itself."""
    answers = {OLD: DescribeResponse(site="europe", partitions=1, hosts=[{"address": HOST, "shard_count": 1}])}

    def describe(nodes, *_, **__):
        if found := [answers[node.address] for node in nodes if node.address in answers]:
            return found
        raise FreshetError("no node answers")

    monkeypatch.setattr(freshet.discovery, "describe", describe)
    return answers


def test_a_reader_finds_new_relays_through_a_host_once_all_the_old_are_gone(answers):
    with contextlib.closing(Discovery([OLD], Credentials(None))) as discovery:
        discovery.refresh(1)
        del answers[OLD]
        answers[HOST] = DescribeResponse(site="europe", relays=[{"address": NEW}])
        answers[NEW] = DescribeResponse(
            site="europe", partitions=1, relays=[{"address": NEW}], hosts=[{"address": NEW, "shard_count": 1}]
        )
        with pytest.raises(FreshetError):
            discovery.refresh(1)
        assert NEW in {host.node.address for host in discovery.refresh(1).hosts()}


def test_a_hosts_hints_are_few_and_are_forgotten(answers):
    with contextlib.closing(Discovery([OLD], Credentials(None))) as discovery:
        discovery.refresh(1)
        relay = answers.pop(OLD)
        answers[HOST] = DescribeResponse(
            site="europe", relays=[{"address": f"127.0.0.1:{port}"} for port in range(10, 100)]
        )
        for _ in range(10):
            with pytest.raises(FreshetError):
                discovery.refresh(1)
            assert len(discovery._relays) <= 5
        answers[OLD] = relay
        discovery.refresh(1)
        assert list(discovery._relays) == [OLD]


@pytest.mark.parametrize("says", ["europe", "asia"])
def test_a_hint_at_another_regions_relay_does_not_hide_the_readers_own(answers, says):
    with contextlib.closing(Discovery([OLD], Credentials(None))) as discovery:
        discovery.refresh(1)
        relay = answers.pop(OLD)
        answers[HOST] = DescribeResponse(site=says, relays=[{"address": NEW}])
        answers[NEW] = DescribeResponse(site="asia", partitions=1, relays=[{"address": NEW}])
        for _ in range(2):
            with pytest.raises(FreshetError):
                discovery.refresh(1)
        assert says == "europe" or NEW not in discovery._relays
        answers[OLD] = relay
        discovery.refresh(1)
        assert list(discovery._relays) == [OLD]


def listing(address, *, ready, **rest):
    hosts = [{"address": address, "shard_count": 1, "ready": ready}]
    return DescribeResponse(**{"site": "europe", "partitions": 1, "hosts": hosts, **rest})


def addresses_after_rests(discovery, monkeypatch):
    monkeypatch.setattr(freshet.discovery, "_HINT_REST", 0)
    return [{host.node.address for host in discovery.refresh(1).hosts()} for _ in range(5)][-1]


@pytest.mark.parametrize("sign", ["not ready", "has left", "only claims to be ready"])
def test_a_reader_finds_new_relays_while_a_cut_off_old_one_still_answers(answers, monkeypatch, sign):
    answers[OLD] = listing(HOST, ready=True)
    answers[HOST] = DescribeResponse(site="europe", relays=[{"address": NEW}])
    answers[NEW] = listing(NEW, ready=True, relays=[{"address": NEW}])
    with contextlib.closing(Discovery([OLD], Credentials(None))) as discovery:
        assert addresses_after_rests(discovery, monkeypatch) == {HOST}  # No host is asked while all is well.
        if sign == "only claims to be ready":
            discovery._hosts[HOST].avoid_until = time.monotonic()
        else:
            answers[OLD] = listing(OLD, ready=True) if sign == "has left" else listing(HOST, ready=False)
        assert NEW in addresses_after_rests(discovery, monkeypatch)


def test_a_reader_whose_relay_answers_asks_hosts_only_now_and_then(answers, monkeypatch):
    monkeypatch.setattr(freshet.discovery, "_HINT_REST", 3600)
    with contextlib.closing(Discovery([OLD], Credentials(None))) as discovery:
        for _ in range(3):
            discovery.refresh(1)
        answers[HOST] = DescribeResponse(site="europe", relays=[{"address": NEW}])
        answers[NEW] = listing(NEW, ready=True, relays=[{"address": NEW}])
        discovery.refresh(1)
        assert list(discovery._relays) == [OLD]


@pytest.mark.parametrize("stranger", [{"site": "asia"}, {"cluster_id": "theirs"}, {"fingerprint": "other"}])
def test_a_hint_at_a_strangers_relay_disturbs_no_reader_whose_relay_answers(answers, monkeypatch, stranger):
    answers[OLD] = listing(HOST, ready=False, cluster_id="ours", cluster_id_doubt="cut off")
    answers[HOST] = DescribeResponse(site="europe", relays=[{"address": NEW}])
    answers[NEW] = listing(NEW, ready=True, relays=[{"address": NEW}], **{"cluster_id": "ours", **stranger})
    with contextlib.closing(Discovery([OLD], Credentials(None))) as discovery:
        assert addresses_after_rests(discovery, monkeypatch) == {HOST}
        assert discovery._pin.id != "theirs"


@pytest.mark.parametrize("stranger", [{"cluster_id": "theirs"}, {"fingerprint": "other"}])
def test_a_hint_at_a_strangers_relay_moves_no_reader_whose_relays_are_silent(answers, stranger):
    answers[OLD] = listing(HOST, ready=False, cluster_id="ours", cluster_id_doubt="cut off")
    answers[HOST] = DescribeResponse(site="europe", relays=[{"address": NEW}])
    answers[NEW] = listing(NEW, ready=True, relays=[{"address": NEW}], **{"cluster_id": "ours", **stranger})
    with contextlib.closing(Discovery([OLD], Credentials(None))) as discovery:
        discovery.refresh(1)
        del answers[OLD]
        for _ in range(3):
            with pytest.raises(FreshetError):
                discovery.refresh(1)
        del answers[NEW]
        answers[OLD] = listing(HOST, ready=True, cluster_id="mended")  # A relay that the caller named may differ.
        assert {host.node.address for host in discovery.refresh(1).hosts()} == {HOST}
        assert discovery._pin.id == "mended"


def live_at(revision, name):
    releases = [{"name": name, "state": "RELEASE_STATE_COMPLETE", "live_in": ["europe"]}]
    return {"releases_revision": revision, "releases": releases}


@pytest.mark.parametrize("on_disk", [{}, live_at(8, "base")], ids=["before the release", "before the switch"])
def test_a_new_reader_believes_a_ready_host_until_a_relay_knows_the_live_release(answers, on_disk, monkeypatch):
    tables = [{"name": "items@v2", "format": "FORMAT_FP32", "dimension": 4}]
    answers[OLD] = listing(HOST, ready=True, releases_unconfirmed=True, **on_disk)
    answers[HOST] = listing(HOST, ready=True, role="ROLE_HOST", tables=tables, **live_at(99, "v2"))
    with contextlib.closing(Discovery([OLD], Credentials(None))) as discovery:
        for routes in (discovery.first_routes(1), discovery.refresh(1)):
            assert routes.releases.live == "v2"
            assert "items@v2" in routes.tables
        answers[OLD] = listing(HOST, ready=True, **live_at(10, "v3"))
        assert discovery.refresh(1).releases.live == "v2"  # The relay may have been cut off just before a switch.
        monkeypatch.setattr("freshet.releases.SETTLING_TIME", 0)
        assert discovery.refresh(1).releases.live == "v3"


def test_a_new_reader_guesses_no_release_unless_there_is_only_one(answers):
    answers[OLD] = listing(HOST, ready=False, releases_unconfirmed=True)
    with contextlib.closing(Discovery([OLD], Credentials(None))) as discovery:
        assert discovery.first_routes(0.1).releases.live == "base"
        answers[OLD] = listing(HOST, ready=False, releases_unconfirmed=True, **live_at(8, "base"))
        with pytest.raises(FreshetError, match="cannot tell which release is live"):
            discovery.first_routes(0.1)
