"""Keeps PyTorch from moving weights to shared memory while a mirror's thread reads them.

share_memory does that, and so does sending a model to another process. It frees the old memory, whoever refers to the
tensor. PyTorch lists the storages that it is moving, and a move neither begins nor ends while that list is locked.
"""

import contextlib
import os
import threading
import time
from collections.abc import Iterator

import torch

from freshet.mirror import THREAD_NAME


@contextlib.contextmanager
def unmoved(tensor: torch.Tensor) -> Iterator[None]:
    """The trainer takes no lock: a signal's handler could want it again."""
    is_plain = type(tensor) is torch.Tensor and tensor.layout == torch.strided
    if threading.current_thread().name == THREAD_NAME and is_plain and tensor.is_cpu:
        storage = tensor.untyped_storage()
        while not storage.is_shared():
            with torch.storage._share_memory_lock:
                if storage._cdata not in torch.storage._share_memory_map:
                    yield
                    return
            time.sleep(0.001)
    yield


def _renew_the_lock() -> None:
    """A DataLoader's worker may be forked during a read, and needs the lock for its batches."""
    torch.storage._share_memory_lock = threading.Lock()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_renew_the_lock)
