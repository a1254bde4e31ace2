"""A table's batches take effect in the order in which their calls began, however long one takes to be queued."""

import operator
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import freshet.publisher
from freshet import GuardError, Publisher
from freshet.lane import Lane
from freshet.local import Cluster

IDS = np.arange(1000)


def rows(ids, value):
    return np.full((len(ids), 8), value, np.float32)


@pytest.fixture(scope="module")
def cluster():
    with Cluster(
        [{"name": name, "format": "fp32", "dimension": 8, "max_norm": 100} for name in ("users", "items")]
    ) as c:
        yield c


def values_at_the_origin(publisher):
    values = publisher._origin(lambda: True).read(publisher.table("users"), IDS.astype(np.uint64))
    return [np.frombuffer(each, np.float32)[0] if each else None for each in values]


def hold_the_first_rounding(monkeypatch, hold):
    real = Publisher.round

    def slow_round(*arguments, **options):
        monkeypatch.setattr(Publisher, "round", real)
        hold()
        return real(*arguments, **options)

    monkeypatch.setattr(Publisher, "round", slow_round)


def test_a_load_leaves_out_what_later_batches_have_published_and_sends_what_they_failed_to(publisher, monkeypatch):
    later = []

    def publish_on_another_thread():
        with ThreadPoolExecutor() as pool:
            pool.submit(publisher.delete, "users", IDS[:100]).result()
            later.append(pool.submit(publisher.submit, "users", IDS[100:200], rows(IDS[100:200], 60000)).result())
            later.append(pool.submit(publisher.submit, "users", IDS[800:], rows(IDS[800:], 3)).result())

    hold_the_first_rounding(monkeypatch, publish_on_another_thread)
    versions = publisher.publish("users", IDS, rows(IDS, 2), bulk=True)
    with pytest.raises(GuardError):
        later[0].wait()
    assert values_at_the_origin(publisher) == [None] * 100 + [2] * 700 + [3] * 200
    assert versions.all()
    assert np.array_equal(versions[800:], later[1].wait())


@pytest.mark.parametrize("is_load", [True, False], ids=["load", "slow main thread"])
@pytest.mark.parametrize("lost", ["answer", "request"])
def test_the_origin_is_asked_whether_a_later_batch_that_timed_out_has_landed(publisher, monkeypatch, lost, is_load):
    publisher.publish("users", IDS, rows(IDS, 1))
    send = Lane.next_request

    def time_out_on_another_thread():
        with pytest.MonkeyPatch.context() as cut, ThreadPoolExecutor() as pool:
            if lost == "answer":
                cut.setattr(Lane, "take_answer", lambda *_: None)
            else:
                cut.setattr(Lane, "next_request", lambda *arguments: send(*arguments) and None)
            pool.submit(publisher.submit, "users", IDS[500:], rows(IDS[500:], 3)).result()
            parts = [part for lane in publisher._lanes for part in lane._parts]
            while not all(part.was_sent for part in parts) or (
                lost == "answer" and values_at_the_origin(publisher)[500:] != [3] * 500
            ):
                time.sleep(0.01)
            for part in parts:
                part.deadline = 0
        for lane in publisher._lanes:
            lane.end_call(lane.call)
        assert parts
        assert all(part.answer.has_failed() for part in parts)

    hold_the_first_rounding(monkeypatch, time_out_on_another_thread)
    assert publisher.publish("users", IDS, rows(IDS, 2), bulk=is_load).all()
    assert values_at_the_origin(publisher) == [2] * 500 + [3 if lost == "answer" else 2] * 500


def test_a_batch_waits_for_an_earlier_one_of_its_table_and_for_no_other(publisher, monkeypatch):
    has_begun, may_go_on = threading.Event(), threading.Event()
    hold_the_first_rounding(monkeypatch, lambda: (has_begun.set(), may_go_on.wait()))
    with ThreadPoolExecutor() as pool:
        earlier = pool.submit(publisher.publish, "users", IDS, rows(IDS, 1))
        has_begun.wait()
        later = pool.submit(publisher.publish, "users@base", IDS, rows(IDS, 2))
        for _ in range(5):
            publisher.publish("items", IDS, rows(IDS, 1))
        may_go_on.set()
        assert (earlier.result() < later.result()).all()
    assert values_at_the_origin(publisher) == [2] * 1000


def test_a_batch_gives_way_to_a_handler_that_interrupts_it_and_to_those_that_wait_for_it(publisher, monkeypatch):
    waiting = []

    def interrupt():
        waiting.append(pool.submit(publisher.publish, "users", IDS[:600], rows(IDS[:600], 2)))
        while len(publisher._places) < 2:
            time.sleep(0.001)
        signal.raise_signal(signal.SIGUSR1)

    before = signal.signal(signal.SIGUSR1, lambda *_: publisher.publish("users", IDS[500:], rows(IDS[500:], 3)))
    hold_the_first_rounding(monkeypatch, interrupt)
    try:
        with ThreadPoolExecutor() as pool:
            assert publisher.publish("users", IDS, rows(IDS, 1)).all()
            waiting[0].result()
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert values_at_the_origin(publisher) == [2] * 500 + [3] * 500


def test_a_batch_that_fails_its_checks_holds_up_no_other(publisher):
    with pytest.raises(ValueError, match="appears twice"):
        publisher.publish("users", [1, 1], rows([1, 1], 1))
    with ThreadPoolExecutor() as pool:
        assert pool.submit(publisher.publish, "users", IDS, rows(IDS, 1)).result().all()


def test_a_lane_goes_on_at_once_after_a_refusal(publisher, monkeypatch):
    publisher.publish("users", [7], rows([7], 1))
    monkeypatch.setattr("freshet.lane.Backoff.pause", lambda *_, **__: 3600)
    receipts = [publisher.submit("users", [7], rows([7], 60000)) for _ in range(20)]
    assert publisher.publish("users", [7], rows([7], 2)).all()
    for receipt in receipts:
        with pytest.raises(GuardError):
            receipt.wait()


@pytest.mark.parametrize("interrupted", ["Publisher.round", "Place.release"])
def test_a_handler_may_wait_for_another_threads_batch(publisher, monkeypatch, interrupted):
    target = f"freshet.publisher.{interrupted}"
    real = operator.attrgetter(interrupted)(freshet.publisher)

    def interrupt(*arguments, **options):
        monkeypatch.setattr(target, real)
        signal.raise_signal(signal.SIGUSR1)
        return real(*arguments, **options)

    def handler(*_):
        with ThreadPoolExecutor() as pool:
            pool.submit(publisher.publish, "users", IDS[500:], rows(IDS[500:], 2)).result()

    publisher.timeout = 20
    before = signal.signal(signal.SIGUSR1, handler)
    monkeypatch.setattr(target, interrupt)
    try:
        assert publisher.publish("users", IDS, rows(IDS, 1)).all()
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert values_at_the_origin(publisher) == [1] * 500 + [2] * 500


def test_a_load_that_waits_for_room_keeps_a_record_only_of_its_own_ids(publisher, monkeypatch):
    real, noted = Publisher._reserve, []

    def train_and_reserve(*arguments):
        monkeypatch.setattr(Publisher, "_reserve", real)
        [load] = publisher._places
        with ThreadPoolExecutor() as pool:
            pool.submit(publisher.publish, "users", np.arange(5000), rows(range(5000), 3)).result()
        for later in load._overtaken.values():
            later._settle()
            noted.extend(later._versions)
        return real(*arguments)

    monkeypatch.setattr(Publisher, "_reserve", train_and_reserve)
    own = np.arange(990, 10, -2)
    publisher.publish("users", own, rows(own, 2), bulk=True)
    assert sorted(noted) == sorted(own)
    assert values_at_the_origin(publisher) == [3] * len(IDS)
