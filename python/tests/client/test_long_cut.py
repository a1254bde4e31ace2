"""A connection that outlasts a long cut would stay silent for up to two minutes after it, since TCP has backed off."""

import contextlib
import os
import socket
import sys
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from freshet.node import Node


def user_timeouts(port):
    """Those of this process's connections to a port."""
    found = []
    for descriptor in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if not os.readlink(f"/proc/self/fd/{descriptor}").startswith("socket:"):
                continue
            with socket.socket(fileno=os.dup(int(descriptor))) as connection:
                if connection.family != socket.AF_UNIX and connection.getpeername()[1] == port:
                    found.append(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT))
    return found


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has that timeout")
@pytest.mark.parametrize("role", ["origin", "relay", "host"])
def test_a_connection_to_any_node_breaks_when_nothing_is_acknowledged(role):
    server = grpc.server(ThreadPoolExecutor(1))
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    with contextlib.closing(Node(f"127.0.0.1:{port}", role, None)) as node:
        assert node.describe(60).code() == grpc.StatusCode.UNIMPLEMENTED
        assert user_timeouts(port) == [5000]
    server.stop(0).wait()
