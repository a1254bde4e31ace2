"""Keeps PyTorch from moving weights to shared memory while a mirror's thread reads them.

share_memory does that, and so does sending a model to another process. It frees the old memory, whoever refers to the
tensor. PyTorch lists the storages that it is moving, and a move neither begins nor ends while that list is locked.
"""

import contextlib
import os
import threading
import time
from collections.abc import Iterator
from types import CodeType

import torch

from freshet.mirror import THREAD_NAME, Mirror
from freshet.torch.stacks import stacks

_PRIVATE_NAMES = ("_share_memory_lock", "_share_memory_map", "_share_memory_lock_protected")
_PAUSE = 0.005


@contextlib.contextmanager
def unmoved(tensor: torch.Tensor) -> Iterator[None]:
    """The trainer takes no lock: a signal's handler could want it again."""
    is_plain = type(tensor) is torch.Tensor and tensor.layout == torch.strided
    lists_moves = all(hasattr(torch.storage, name) for name in _PRIVATE_NAMES)
    if threading.current_thread().name == THREAD_NAME and is_plain and tensor.is_cpu and lists_moves:
        storage, lock = tensor.untyped_storage(), torch.storage._share_memory_lock
        while not storage.is_shared():
            if lock.acquire(timeout=_PAUSE):
                try:  # Ctrl-C or a fork may leave a move listed that no thread is making.
                    if storage._cdata not in torch.storage._share_memory_map or not _moves():
                        yield
                        return
                finally:
                    lock.release()
                time.sleep(_PAUSE)
            if _a_move_waits_for_a_mirror():
                break
    yield


def _moves() -> list[list[CodeType]]:
    """For each thread that is in a move, the functions that it has entered since."""
    move = torch.storage._share_memory_lock_protected(lambda: None).__code__  # type: ignore[no-untyped-call]
    return [stack[: len(stack) - stack[::-1].index(move)] for stack in stacks() if move in stack]


def _a_move_waits_for_a_mirror() -> bool:
    """A signal's handler may call a mirror from inside a move. That stands still, and keeps the lock if it has it."""
    return any(code.co_filename == Mirror.flush.__code__.co_filename for move in _moves() for code in move)


def _renew_the_lock() -> None:
    """A DataLoader's worker may be forked during a read, and needs the lock for its batches."""
    torch.storage._share_memory_lock = threading.Lock()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_renew_the_lock)
