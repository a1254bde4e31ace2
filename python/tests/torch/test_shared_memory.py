"""share_memory, or sending a model to another process, frees the memory that a mirror's thread may be reading."""

import os
import signal
import threading

import pytest
import torch
from torch import nn

import freshet.torch

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")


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
