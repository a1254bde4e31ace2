"""Orders a mirror's copies with the work that the trainer has queued on a GPU.

A step returns long before its kernels have run, and each thread has a current stream of its own. So a copy is queued on
the trainer's stream, behind the step, and the mirror's thread waits for an event behind the copy before it reads.
"""

import contextlib
import ctypes
import sys
import threading
from collections.abc import Callable, Iterator

import torch

from freshet.sender import THREAD_NAME
from freshet.torch import memory

_this_thread = threading.local()


class Streams:
    """The streams on which a trainer has changed weights since the last safe moment. It is a mirror.Device.

    A safe moment may be on another stream: a loop inside `with torch.cuda.stream(s):` is followed by a close outside.
    """

    def __init__(self, tensors: Callable[[], list[torch.Tensor]]) -> None:
        self._tensors = tensors
        self._used: set[torch.cuda.Stream] = set()

    def is_recording(self) -> bool:
        return _uses_cuda() and torch.cuda.is_current_stream_capturing()

    def note_work(self) -> None:
        if not self.is_recording():
            self._used.update(self._current())

    @contextlib.contextmanager
    def in_order(self) -> Iterator[None]:
        if self.is_recording():
            raise ValueError("a CUDA graph is being captured: call the mirror before or after that")
        pairs = [(used, torch.cuda.current_stream(used.device)) for used in self._used]
        pairs = [(used, current) for used, current in pairs if used != current]
        for used, current in pairs:
            current.wait_stream(used)
        try:
            with torch.inference_mode(False):  # Marks that were made in that mode could not be changed outside it.
                yield
        finally:
            for used, current in pairs:
                used.wait_stream(current)
        self._used.clear()

    def finish_copies(self) -> None:
        for stream in self._current():
            stream.synchronize()

    def free_spare_memory(self) -> None:
        memory.free_spare()

    def _current(self) -> list[torch.cuda.Stream]:
        if not _uses_cuda():
            return []
        devices = {tensor.get_device() for tensor in self._tensors() if tensor.is_cuda}
        return [torch.cuda.current_stream(device) for device in devices]


class Transfer:
    """Tensors that the trainer has just queued the making of, on their way to another thread."""

    def __init__(self, tensors: list[torch.Tensor]) -> None:
        # Only CUDA's streams are followed. From any other accelerator the trainer itself waits for the copy.
        self._tensors = [tensor if tensor.is_cuda or tensor.is_cpu else tensor.cpu() for tensor in tensors]
        devices = {tensor.get_device() for tensor in tensors if tensor.is_cuda}
        self._events = [torch.cuda.Event(blocking=True) for _ in devices]  # type: ignore[no-untyped-call]
        for event, device in zip(self._events, devices, strict=True):
            event.record(torch.cuda.current_stream(device))

    def to_host(self) -> list[torch.Tensor]:
        """It returns once the device has finished with the tensors, so they can then be freed on any stream."""
        if not self._events:
            return self._tensors
        if threading.current_thread().name == THREAD_NAME:
            for tensor in self._tensors:
                if tensor.is_cuda:
                    _keep_out_of_the_trainers_way(tensor.get_device())
        for event in self._events:
            event.synchronize()
        return [tensor.cpu() for tensor in self._tensors]


def _keep_out_of_the_trainers_way(device: int) -> None:
    """Gives this thread a stream of its own, and lets it use CUDA while the trainer captures a graph.

    By default a capture fails if any thread of the process waits for the device meanwhile. PyTorch has no call that
    exempts a thread, so this makes the driver's. The stream has high priority, since PyTorch hands out its 32 ordinary
    ones in turn, and one of them is the stream that captures.
    """
    prepared: set[int] = vars(_this_thread).setdefault("devices", set())
    if device in prepared:
        return
    relaxed = ctypes.c_int(2)  # CU_STREAM_CAPTURE_MODE_RELAXED
    driver = ctypes.CDLL("nvcuda.dll" if sys.platform == "win32" else "libcuda.so.1")
    driver.cuThreadExchangeStreamCaptureMode(ctypes.byref(relaxed))
    torch.cuda.set_stream(torch.cuda.Stream(device, priority=-1))  # type: ignore[no-untyped-call]
    prepared.add(device)


def may_read_gpu() -> bool:
    """A child that was forked may not, nor may a thread that is capturing a graph."""
    return _uses_cuda() and not torch.cuda.is_current_stream_capturing()


def _uses_cuda() -> bool:
    return bool(torch.cuda.is_initialized())  # type: ignore[no-untyped-call]
