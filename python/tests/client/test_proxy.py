import socket

import pytest

from freshet import Publisher


def test_a_publisher_is_not_diverted_by_a_proxy(cluster, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        for name in ("grpc_proxy", "https_proxy", "http_proxy"):
            monkeypatch.setenv(name, f"http://127.0.0.1:{proxy.getsockname()[1]}")
        for name in ("no_grpc_proxy", "no_proxy"):
            monkeypatch.delenv(name, raising=False)
        with Publisher(cluster.origin_addresses, "direct", tls=cluster.credentials("trainer"), timeout=20) as publisher:
            assert publisher.publish("users", [1], [[0.0] * 8]).all()
        proxy.setblocking(False)
        with pytest.raises(BlockingIOError):
            proxy.accept()
