import contextlib
import socket
import threading
from unittest.mock import Mock

import grpc
import pytest

from freshet import Publisher, Reader
from freshet.discovery import Discovery
from freshet.errors import FreshetError

ACCESS_DENIED = bytes([0x15, 3, 3, 0, 2, 2, 49])


def test_a_reader_leaves_a_relay_of_another_site_alone() -> None:
    callers: list[socket.socket] = []

    def refuse(listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                callers.append(listener.accept()[0])
                callers[-1].recv(1)
                callers[-1].sendall(ACCESS_DENIED)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=refuse, args=[listener], daemon=True).start()
        credentials = Mock(current=Mock(return_value=grpc.ssl_channel_credentials()))
        discovery = Discovery([f"127.0.0.1:{listener.getsockname()[1]}"], credentials)
        try:
            [first] = discovery._relays.values()
            with pytest.raises(FreshetError):
                discovery.refresh(30)
            with pytest.raises(FreshetError, match="another site"):
                discovery.refresh(30)
            with pytest.raises(ValueError, match="closed"):  # so it cannot redial by itself
                first.describe(30)
        finally:
            discovery.close()
            for caller in callers:
                caller.close()


@pytest.mark.parametrize("connect", [Reader, lambda nodes, timeout: Publisher(nodes, "trainer", timeout=timeout)])
def test_a_client_that_is_ignored_suggests_why(connect) -> None:
    # A listener whose queue is full drops SYNs, as a node of another site does.
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as listener,
        socket.create_connection(listener.getsockname()),
        pytest.raises((FreshetError, TimeoutError), match="run this in its site"),
    ):
        connect([f"127.0.0.1:{listener.getsockname()[1]}"], timeout=2)
