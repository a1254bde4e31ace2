"""share_memory, or sending a model to another process, frees the memory that a mirror's thread may be reading."""

import os
import signal
import sys
import threading

import pytest
import torch
from torch import nn

import freshet.torch

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")


class FreedDuringAReadError(AssertionError):
    pass


def in_the_mirrors_first(monkeypatch, owner, name, meanwhile):
    """Calls meanwhile as the mirror's thread is about to read weights with a function. Returns an event for its end."""
    function, done = getattr(owner, name), threading.Event()

    def read(*args, **kwargs):
        if threading.current_thread().name == "freshet-mirror" and not done.is_set():
            meanwhile()
            done.set()
        return function(*args, **kwargs)

    monkeypatch.setattr(owner, name, read)
    return done


@pytest.mark.parametrize(
    ("table", "owner", "name"), [("users", torch.Tensor, "index_select"), ("tower", torch, "allclose")]
)
def test_weights_are_not_moved_to_shared_memory_while_they_are_read(publisher, monkeypatch, table, owner, name):
    module, moved = nn.Embedding(4, 8), []
    sharing = threading.Thread(target=module.share_memory)

    def share():
        address = module.weight.data_ptr()
        sharing.start()
        sharing.join(0.5)
        moved.append(module.weight.data_ptr() != address)

    done = in_the_mirrors_first(monkeypatch, owner, name, share)
    with freshet.torch.attach(publisher, [], {table: module}, every=0.01, dense_every=0.01) as mirror:
        with mirror.step():
            pass
        assert done.wait(60)
        sharing.join()
    assert moved == [False]
    assert module.weight.is_shared()


def test_a_worker_that_is_forked_during_a_read_can_share_its_batches(publisher, monkeypatch):
    reading, forked = threading.Event(), threading.Event()
    in_the_mirrors_first(monkeypatch, torch.Tensor, "index_select", lambda: (reading.set(), forked.wait()))
    with freshet.torch.attach(publisher, [], {"users": nn.Embedding(4, 8)}):
        assert reading.wait(60)
        if not (worker := os.fork()):
            try:
                signal.signal(signal.SIGALRM, signal.SIG_DFL)
                signal.alarm(60)
                os._exit(not torch.zeros(1).share_memory_().is_shared())
            finally:
                os._exit(1)
        forked.set()
    assert os.waitpid(worker, 0)[1] == 0


@pytest.mark.parametrize("place", ["acquire", "_share_fd_cpu_"])
def test_a_handler_can_flush_in_the_middle_of_a_move(publisher, place):
    """The trainer then holds PyTorch's lock, or has listed the weight, until the flush is over."""
    module, flushed = nn.Embedding(4, 8), threading.Event()
    storage = module.weight.untyped_storage()
    mirror = freshet.torch.attach(publisher, [], {"users": module}, every=3600)
    mirror.flush()

    def interrupt(_, event, function):
        if event == "c_call" and function.__name__ == place:
            sys.setprofile(None)
            mirror.flush()
            flushed.set()

    def share():
        sys.setprofile(interrupt)
        storage._share_fd_cpu_()

    with pytest.MonkeyPatch.context() as patch:  # If it hangs, later tests must not.
        patch.setattr(torch.storage, "_share_memory_lock", threading.Lock())
        trainer = threading.Thread(target=share, daemon=True)
        trainer.start()
        trainer.join(30)
    assert flushed.is_set()
    mirror.close()


def test_a_move_that_ctrl_c_has_left_listed_is_not_waited_for(publisher, monkeypatch):
    module, published = nn.Embedding(4, 8), threading.Event()
    monkeypatch.setitem(torch.storage._share_memory_map, module.weight.untyped_storage()._cdata, threading.RLock())
    mirror = freshet.torch.attach(publisher, [], {"users": module}, on_published=lambda *_: published.set())
    assert published.wait(30)
    mirror.close()


def test_a_move_that_is_under_way_is_waited_for(publisher):
    module, moving, published, early = nn.Embedding(4, 8), threading.Event(), threading.Event(), []

    def pause(_, event, function):
        if event == "c_call" and function.__name__ == "_share_fd_cpu_":
            moving.set()
            early.append(published.wait(2))

    sharing = threading.Thread(target=lambda: (sys.setprofile(pause), module.weight.untyped_storage()._share_fd_cpu_()))
    sharing.start()
    assert moving.wait(60)
    with freshet.torch.attach(publisher, [], {"users": module}, on_published=lambda *_: published.set()):
        sharing.join()
    assert early == [False]


def test_a_pytorch_without_that_lock_is_mirrored_too(publisher, monkeypatch):
    monkeypatch.delattr(torch.storage, "_share_memory_lock")
    with freshet.torch.attach(publisher, [], {"users": nn.Embedding(4, 8)}) as mirror:
        pass
    assert mirror.published == 4


@pytest.mark.xfail(strict=True, raises=FreedDuringAReadError, reason="journal/bugs/resized-during-a-read.md")
def test_a_weight_that_is_resized_outside_a_step_is_not_freed_while_it_is_read(publisher, monkeypatch):
    module, moved = nn.Embedding.from_pretrained(torch.zeros(4, 8)), []
    resizing = threading.Thread(target=lambda: module.weight.resize_(5, 8).zero_())

    def resize():
        address = module.weight.data_ptr()
        resizing.start()
        resizing.join(30)
        moved.append(module.weight.data_ptr() != address)

    done = in_the_mirrors_first(monkeypatch, torch.Tensor, "index_select", resize)
    with freshet.torch.attach(publisher, [], {"users": module}, every=3600):
        assert done.wait(60)
        resizing.join()
    if moved != [False]:
        raise FreedDuringAReadError
