"""What a Ctrl-C in the middle of a call can leave behind."""

import sys
import threading

import pytest

import freshet.interrupts
from freshet.lookup import Lookup


def test_no_python_code_runs_between_taking_a_lanes_lock_and_its_block(publisher):
    """An exception from a signal could come there, and the lock would stay taken."""
    calls, condition = [], publisher._lanes[0]._changed
    before = sys.getprofile()
    sys.setprofile(lambda frame, event, _: calls.append(event) if condition._lock._is_owned() else None)
    try:
        with condition:
            pass
    finally:
        sys.setprofile(before)
    assert not {"call", "return"} & set(calls)


@pytest.mark.parametrize("kind", ["publisher", "reader"])
def test_close_returns_though_a_connection_is_stuck(request, monkeypatch, caplog, kind):
    client, unstuck = request.getfixturevalue(kind), threading.Event()
    monkeypatch.setattr(freshet.interrupts, "_PATIENCE", 0.1)
    part = client._leaders if kind == "publisher" else client._discovery
    close = part.close
    monkeypatch.setattr(part, "close", lambda: (unstuck.wait(60), close()))
    client.close()
    unstuck.set()
    assert "left open" in caplog.text


def test_a_reader_makes_new_connections_after_an_interrupted_lookup(reader, monkeypatch, eventually):
    def interrupt(*_):
        raise KeyboardInterrupt

    eventually(lambda: reader.lookup("users", [1]).answered.all())
    host = reader._routes.holders[0][0]
    node = host.node
    with monkeypatch.context() as patch:
        patch.setattr(Lookup, "_wait", interrupt)
        with pytest.raises(KeyboardInterrupt):
            reader.lookup("users", [1])
    eventually(lambda: host.node is not node and reader.lookup("users", [1]).answered.all())
