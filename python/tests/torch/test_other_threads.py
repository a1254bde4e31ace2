"""A mirror looks at other threads' stacks and modules, which they change meanwhile."""

import subprocess
import sys
import threading

from torch import nn

import freshet.torch

LOOKS_AT_THREADS_THAT_END = """
import gc, threading
from freshet.torch.sources import some_thread_is_loading

def descend(depth, arrived, leave):
    if depth:
        return descend(depth - 1, arrived, leave)
    arrived.set()
    leave.wait()

def end_the_thread(phase, _):  # as a finalizer that lets other threads run
    if phase == "start" and threading.current_thread() is threading.main_thread():
        leave.set()
        thread.join()

for allocations in range(100, 300, 10):
    arrived, leave = threading.Event(), threading.Event()
    thread = threading.Thread(target=descend, args=(500, arrived, leave))
    thread.start()
    arrived.wait()
    gc.collect(0)
    gc.set_threshold(allocations)
    gc.callbacks.append(end_the_thread)
    assert not some_thread_is_loading()
    gc.callbacks.pop()
    leave.set()
    thread.join()
    assert gc.isenabled()
gc.disable()
assert not some_thread_is_loading() and not gc.isenabled()
"""


def test_a_thread_that_ends_during_a_collection_crashes_no_look_at_its_stack():
    subprocess.run([sys.executable, "-c", LOOKS_AT_THREADS_THAT_END], check=True)


def test_a_tower_may_gain_a_module_without_weights_while_it_is_read(publisher):
    tower = nn.Sequential(nn.Linear(2, 2), nn.ReLU())

    class Growing(nn.Module):
        """Does what the trainer could, just as the mirror's thread looks at the tower."""

        def __getattribute__(self, name):
            if name == "_modules" and threading.current_thread().name == "freshet-mirror":
                tower.append(nn.Identity())
            return super().__getattribute__(name)

    tower.insert(1, Growing())
    with freshet.torch.attach(publisher, [], {"tower": tower}) as mirror:
        pass
    assert mirror.published == 1
    assert len(tower) > 3
