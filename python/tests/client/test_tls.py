import shutil
import subprocess
import time
from types import SimpleNamespace

import numpy as np
import pytest

from freshet import FreshetError, Publisher, Reader
from freshet.credentials import Credentials
from freshet.local import Cluster

IDS = np.arange(100)


@pytest.fixture(scope="module")
def cluster():
    with Cluster([{"name": "users", "format": "fp32", "dimension": 8}], tls=True) as cluster:
        yield cluster


def make_strangers(cluster, folder):
    subprocess.run(["freshet", "certs", "--config", cluster.config, "--out", folder], check=True)
    return folder


def test_a_reader_cannot_publish(cluster):
    with pytest.raises(FreshetError, match="PERMISSION_DENIED"):
        Publisher(cluster.origin_addresses, "trainer", tls=cluster.credentials("reader"))


def test_a_client_without_a_certificate_is_refused(cluster):
    with pytest.raises(FreshetError, match="UNAUTHENTICATED"):
        Publisher(cluster.origin_addresses, "trainer")
    with pytest.raises(FreshetError, match="UNAUTHENTICATED"):
        Reader(cluster.relay_addresses)


def test_nodes_of_another_role_or_authority_are_not_trusted(cluster, tmp_path):
    with pytest.raises(FreshetError, match=r"(?i)name"):
        Reader(cluster.hosts[0].address, tls=cluster.credentials("reader"))
    folder = shutil.copytree(cluster.credentials("reader"), tmp_path / "reader")
    shutil.copy(make_strangers(cluster, tmp_path / "other") / "reader/ca.crt", folder)
    with pytest.raises(FreshetError, match="CERTIFICATE_VERIFY_FAILED"):
        Reader(cluster.relay_addresses, tls=folder)


def test_a_publisher_does_not_wait_for_nodes_that_it_cannot_trust(cluster, tmp_path):
    with pytest.raises(FreshetError, match="give a Publisher origin nodes"):
        Publisher(cluster.relay_addresses, "trainer", tls=cluster.credentials("trainer"))
    with pytest.raises(FreshetError, match="not trusted"):
        Publisher(cluster.origin_addresses, "trainer", tls=make_strangers(cluster, tmp_path) / "trainer")


def test_the_folder_can_come_from_the_environment(cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("FRESHET_TLS", str(cluster.credentials("reader")))
    Reader(cluster.relay_addresses).close()
    with pytest.raises(ValueError, match="give a folder that `freshet certs` made"):
        Reader(cluster.relay_addresses, tls=tmp_path)


def test_running_clients_take_up_renewed_files(cluster, publisher, reader, eventually, tmp_path):
    publisher.publish("users", IDS, np.zeros((100, 8)))
    eventually(lambda: reader.lookup("users", IDS).found.all())
    for process in cluster.processes():
        process.kill()
    shutil.copytree(make_strangers(cluster, tmp_path / "new"), cluster.folder / "certs", dirs_exist_ok=True)
    for process in cluster.processes():
        process.start()
    publisher.publish("users", IDS, np.ones((100, 8)))
    eventually(lambda: (reader.lookup("users", IDS).weights() == 1).all())


def test_an_empty_folder_does_not_switch_tls_off(cluster, monkeypatch):
    monkeypatch.setenv("FRESHET_TLS", "")
    with pytest.raises(ValueError, match="FRESHET_TLS is empty"):
        Reader(cluster.relay_addresses)
    with pytest.raises(ValueError, match="tls is empty"):
        Publisher(cluster.origin_addresses, "trainer", tls="")


def test_a_client_that_changes_its_working_folder_takes_up_renewed_files(cluster, monkeypatch, tmp_path):
    shutil.copytree(cluster.credentials("trainer"), tmp_path / "trainer")
    monkeypatch.chdir(tmp_path)
    with Publisher(cluster.origin_addresses, "trainer", tls="trainer") as publisher:
        monkeypatch.chdir("/")
        publisher._open_another("another").close()
        first = publisher._credentials.current()
        shutil.copytree(cluster.credentials("reader"), tmp_path / "trainer", dirs_exist_ok=True)
        assert publisher._credentials.current() is not first


@pytest.mark.parametrize("role", ["reader", "trainer"])
def test_an_idle_client_warns_of_a_folder_that_it_cannot_read_again(role, cluster, eventually, monkeypatch, caplog):
    monkeypatch.setattr("freshet.certificate_trouble._LOOK_EVERY", 0)
    monkeypatch.setattr("freshet.reader._REFRESH_EVERY", 0)
    folder = shutil.copytree(cluster.credentials(role), cluster.folder / f"copy-of-{role}")
    with (
        Reader(cluster.relay_addresses, tls=folder)
        if role == "reader"
        else Publisher(cluster.origin_addresses, "idle", tls=folder)
    ):
        assert not caplog.text
        shutil.rmtree(folder)
        eventually(lambda: "cannot be read again" in caplog.text)


@pytest.mark.parametrize(("days", "quiet_until", "warns_at"), [(365, 350, 352), (3, 2.4, 2.6)])
def test_a_client_warns_once_before_its_certificate_ends(
    cluster, days, quiet_until, warns_at, tmp_path, monkeypatch, caplog
):
    subprocess.run(["freshet", "certs", "--config", cluster.config, "--out", tmp_path, "--days", str(days)], check=True)
    credentials, made = Credentials(tmp_path / "reader"), time.time()
    for day, warnings in (quiet_until, 0), (warns_at, 1), (warns_at, 1):
        clocks = SimpleNamespace(time=lambda day=day: made + 86400 * day, monotonic=time.monotonic)
        monkeypatch.setattr("freshet.certificate_trouble.time", clocks)
        monkeypatch.setattr("freshet.certificate_trouble._LOOK_EVERY", 0)
        credentials.watch()
        assert caplog.text.count("its certificate ends on") == warnings
