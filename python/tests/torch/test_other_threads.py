"""On a GPU, autograd's thread looks at the trainer's stack. Python then makes a frame object for every thread."""

import subprocess
import sys

LOOKS_WHILE_THREADS_END = """
import gc, threading
from freshet.torch.moments import running_optimizer

def wait(arrived, leave):
    arrived.release()
    leave.wait()

def start(count, leave):
    arrived = threading.Semaphore(0)
    threads = [threading.Thread(target=wait, args=(arrived, leave), daemon=True) for _ in range(count)]
    for thread in threads:
        thread.start()
        arrived.acquire()
    return threads

def end_the_threads(phase, _):  # as a finalizer that lets other threads run
    if phase == "start" and threading.current_thread() is threading.main_thread():
        leave.set()
        for thread in others:
            thread.join()

[trainer] = start(1, threading.Event())
for allocations in range(20, 60, 2):
    leave = threading.Event()
    others = start(100, leave)
    gc.collect(0)
    gc.set_threshold(allocations)
    gc.callbacks.append(end_the_threads)
    assert running_optimizer(trainer.ident) is None
    gc.callbacks.pop()
    end_the_threads("start", None)
    assert gc.isenabled()
gc.disable()
assert running_optimizer(trainer.ident) is None and not gc.isenabled()
"""


def test_a_thread_that_ends_during_a_collection_crashes_no_look_at_a_stack():
    subprocess.run([sys.executable, "-c", LOOKS_WHILE_THREADS_END], check=True, timeout=120)  # It may hang instead.
