"""A mirror looks at other threads' stacks, which they change meanwhile."""

import subprocess
import sys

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
