"""Certificates are renewed by copying the folders again, and cp empties a file before it fills it."""

import shutil

import pytest

from freshet.credentials import Credentials
from freshet.local import Cluster


@pytest.fixture(scope="module")
def cluster():
    with Cluster([{"name": "users", "format": "fp32", "dimension": 8}], tls=True) as cluster:
        yield cluster


@pytest.mark.parametrize("kept", [0, 0.5])
@pytest.mark.parametrize("name", ["tls.crt", "tls.key", "ca.crt"])
def test_files_that_are_being_copied_are_not_taken_up(cluster, tmp_path, name, kept):
    """gRPC aborts the process when it first connects with them."""
    folder = shutil.copytree(cluster.credentials("reader"), tmp_path / "reader")
    credentials = Credentials(folder)
    before, whole = credentials.current(), (folder / name).read_bytes()
    (folder / name).write_bytes(whole[: int(kept * len(whole))])
    assert credentials.current() is before
    with pytest.raises(ValueError, match="freshet certs"):
        Credentials(folder)
    shutil.copytree(cluster.credentials("trainer"), folder, dirs_exist_ok=True)
    assert credentials.current() is not before
