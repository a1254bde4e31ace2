"""Relays that are cut off, on disks from before the first release, cannot say that it exists."""

import pytest

from freshet import FreshetError
from freshet.releases import BASE, Releases
from freshet.v1.directory_pb2 import DescribeResponse, Release

PRESUMED = Releases().updated(DescribeResponse(releases_unconfirmed=True))
SWITCHED = DescribeResponse(site="europe", releases_revision=2, releases=[Release(name="v2", live_in=["europe"])])


def test_a_presumption_that_proves_wrong_is_refused():
    PRESUMED.check_presumed(BASE)
    with pytest.raises(FreshetError, match="could not tell that v2 is live"):
        PRESUMED.updated(SWITCHED).check_presumed(BASE)


def test_a_switch_after_the_confirmation_leaves_the_reader_its_release():
    heard = PRESUMED.updated(DescribeResponse()).updated(SWITCHED)
    heard.check_presumed(BASE)
    assert heard.live == "v2"
