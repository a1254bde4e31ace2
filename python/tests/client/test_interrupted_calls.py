"""What a Ctrl-C in the middle of a call can leave behind."""

import contextlib
import sys
import threading
from types import SimpleNamespace

import pytest

import freshet.interrupts
from freshet import forks
from freshet.lane import Part
from freshet.node import Node
from freshet.publisher import _wait
from freshet.v1.publish_pb2 import PublishToGroupResponse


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
    monkeypatch.setattr(freshet.interrupts, "_JOIN_TIMEOUT", 0.1)
    part = client._leaders if kind == "publisher" else client._discovery
    close = part.close
    monkeypatch.setattr(part, "close", lambda: (unstuck.wait(60), close()))
    client.close()
    unstuck.set()
    assert "left open" in caplog.text


def ends(work):
    """Whether it does so on another thread."""
    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    thread.join(30)
    return not thread.is_alive()


def test_a_connection_that_is_stuck_in_closing_holds_up_no_other(monkeypatch):
    monkeypatch.setattr(forks._forks, "fork_lock", threading.RLock())  # as if grpc had been imported first
    node, stuck, unstuck = Node("127.0.0.1:1", "host", None), threading.Event(), threading.Event()
    channel = node._channel
    node._channel = SimpleNamespace(close=lambda: (stuck.set(), unstuck.wait(), channel.close()))
    closer = threading.Thread(target=node.close, daemon=True)
    closer.start()
    try:
        assert stuck.wait(30)
        assert ends(lambda: node.redial().close())
    finally:
        unstuck.set()
        closer.join()


def test_a_fork_waits_for_a_connection_that_is_closing_but_not_for_good(monkeypatch):
    state, now = forks._Forks(may_have_fork_support=True), [0]
    monkeypatch.setattr(forks, "_forks", state)
    monkeypatch.setattr(
        forks, "time", SimpleNamespace(monotonic=lambda: now[0], sleep=lambda _: now.append(now.pop() + 1))
    )
    with forks.closing(Node.__new__(Node)):
        state.before()
        state.after_in_parent()
    assert now == [forks._CLOSING_TIMEOUT]


@pytest.mark.parametrize("place", range(40))
def test_an_answer_can_be_given_wherever_the_wait_for_it_was_interrupted(place):
    answer, response = Part(None, None, 0).answer, PublishToGroupResponse(version=7)
    events, before = [], sys.getprofile()

    def interrupt(frame, event, _):
        events.append(event)
        if len(events) == place + 1 and frame.f_code.co_filename != __file__:
            raise KeyboardInterrupt

    with contextlib.suppress(KeyboardInterrupt, TimeoutError):
        sys.setprofile(interrupt)
        try:
            _wait(answer, 0)
        finally:
            sys.setprofile(before)
    assert ends(lambda: answer.set_result(response))
    assert _wait(answer, 0).version == 7
