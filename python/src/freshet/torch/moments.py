"""Hears a training loop that does not know of its mirror, through hooks on the whole process.

An optimizer's hook is no safe moment: a wrapper, a second optimizer or the trainer's next line may go on to change the
weights. But once the trainer begins a training forward pass with them, outside any optimizer, they are whole.

No hook is put on a module, where it would be pickled, copied and scripted with the model.
"""

import functools
import gc
import inspect
import sys
import threading
import warnings
from collections.abc import Callable
from types import CodeType, FrameType
from typing import Any, Protocol, TypeVar, cast

import torch
from torch import nn
from torch.nn.modules import module as module_hooks
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

_Hook = TypeVar("_Hook", bound=Callable[..., Any])
#: The packages whose optimizers and wrappers change no weight before their first call of a closure.
_CLOSURE_FIRST = ("torch.", "torchrec.", "lightning.", "lightning_fabric.", "pytorch_lightning.", "accelerate.")


class Listener(Protocol):
    def before_step(self, optimizer: Optimizer, has_closure: bool) -> None: ...
    def after_step(self, optimizer: Optimizer) -> None: ...
    def before_forward(self, module: nn.Module, arguments: tuple[Any, ...], is_training: bool) -> None: ...
    def after_replay(self) -> None: ...


_listeners: list[Listener] = []
#: Those of them that wait for a forward pass. While there is none, modules are called as if Freshet were not there.
_waiting: set[Listener] = set()


def untraced(hook: _Hook) -> _Hook:
    """A step may be compiled, and locks cannot be."""
    return cast(_Hook, torch.compiler.disable(hook))  # type: ignore[no-untyped-call]


def listen(listener: Listener) -> None:
    _install_hooks()
    _listeners.append(listener)


def stop_listening(listener: Listener) -> None:
    stop_waiting(listener)
    _listeners.remove(listener)


def wait_for_forward(listener: Listener) -> None:
    """The hook neither comes nor goes while another thread compiles, which would then fail its own guards."""
    _waiting.add(listener)
    if _forward_hook_id() not in module_hooks._global_forward_pre_hooks:
        with compile_lock():
            module_hooks._global_forward_pre_hooks[_forward_hook_id()] = _before_forward


def stop_waiting(listener: Listener) -> None:
    """Beside a compilation the hook stays for now, so that the trainer need not wait."""
    _waiting.discard(listener)
    if not _waiting and compile_lock().acquire(blocking=False):
        try:
            module_hooks._global_forward_pre_hooks.pop(_forward_hook_id(), None)
        finally:
            compile_lock().release()


def compile_lock() -> "threading.RLock":
    return torch._dynamo.convert_frame.compile_lock


def in_backward_pass() -> bool:
    return torch._C._current_graph_task_id() != -1


def in_nested_backward_pass() -> bool:
    """Whether another backward pass has begun this one, as reentrant checkpointing does. It runs on the same thread."""
    frame: FrameType | None = sys._getframe()
    while frame and not frame.f_code.co_qualname.startswith("BackwardCFunction.apply"):
        frame = frame.f_back
    return frame is not None


def running_optimizer(thread: int) -> str | None:
    """The name of an optimizer that a thread is inside, and that may have moved weights for now, as SAM does.

    Hooks cannot tell: PyTorch calls none for most wrappers, nor at the end of a step that raises.
    """
    frame = _innermost_frame(thread)
    while frame:
        code = frame.f_code
        if "step" in code.co_name and code.co_argcount:
            owner = frame.f_locals.get(code.co_varnames[0])
            is_known = frame.f_globals.get("__name__", "").startswith(_CLOSURE_FIRST)
            if not is_known and _is_an_optimizer(owner) and _is_method(code, owner):
                return type(owner).__name__
        frame = frame.f_back
    return None


def _innermost_frame(thread: int) -> FrameType | None:
    """The thread is this one, or one that is waiting for this one to run its backward pass."""
    if thread == threading.get_ident():
        return sys._getframe(2)
    # Python 3.11 can crash if it collects garbage while it makes other threads' frame objects.
    was_collecting = gc.isenabled()
    gc.disable()
    try:
        return sys._current_frames().get(thread)
    finally:
        if was_collecting:
            gc.enable()


def _is_an_optimizer(owner: object) -> bool:
    """Many wrappers are plain classes. A trainer's class may have a param_groups too, to build its optimizer from."""
    if isinstance(owner, Optimizer):
        return True
    groups = inspect.getattr_static(owner, "param_groups", None)
    return groups is not None and not callable(groups) and callable(inspect.getattr_static(owner, "step", None))


def _is_method(code: CodeType, optimizer: object) -> bool:
    """Whether one of its classes defines that function, or it has been patched in as its step."""
    step = inspect.getattr_static(optimizer, "step")
    step = inspect.unwrap(step.func if isinstance(step, functools.partial) else step)
    classes = (kind.__qualname__ for kind in type(optimizer).__mro__)
    return code.co_qualname.rpartition(".")[0] in classes or getattr(step, "__code__", None) is code


@functools.cache
def _forward_hook_id() -> int:
    """The hook always comes back under one id. Under a new one, torch.compile would compile the model again."""
    with compile_lock(), module_hooks.register_module_forward_pre_hook(_before_forward) as handle:
        return handle.id


def _before_forward(module: nn.Module, arguments: tuple[Any, ...]) -> None:
    """A compiled module is heard as it is called. Inside compiled code this does nothing, and so breaks no graph."""
    if not torch.compiler.is_compiling():
        _tell_of_forward(module, arguments)


@untraced
def _tell_of_forward(module: nn.Module, arguments: tuple[Any, ...]) -> None:
    is_traced = torch._C._get_tracing_state() or torch._C._are_functorch_transforms_active() or _is_traced_by_fx()
    if is_traced or in_backward_pass():  # Activation checkpointing runs forward passes inside that.
        return
    is_training = torch.is_grad_enabled() and getattr(module, "training", False)
    for listener in tuple(_waiting):
        listener.before_forward(module, arguments, is_training)


def _is_traced_by_fx() -> bool:
    """While torch.fx traces, it wraps this method so that a module's weight is a proxy."""
    return nn.Module.__getattr__.__code__.co_name == "module_getattr_wrapper"


@functools.cache
def _install_hooks() -> None:
    """They stay for good: removing one would break a step that another thread is in."""

    @untraced
    def tell_before(optimizer: Optimizer, arguments: tuple[Any, ...]) -> None:
        has_closure = any(callable(argument) for argument in arguments)
        for listener in tuple(_listeners):
            listener.before_step(optimizer, has_closure)

    @untraced
    def tell_after(optimizer: Optimizer) -> None:
        for listener in tuple(_listeners):
            listener.after_step(optimizer)

    def before(optimizer: Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        if _listeners:
            tell_before(optimizer, (*args, *kwargs.values()))

    def after(optimizer: Optimizer, *_: object) -> None:
        if _listeners:
            tell_after(optimizer)

    register_optimizer_step_pre_hook(before)
    register_optimizer_step_post_hook(after)

    # A replay runs no Python, and PyTorch has no hook for it.
    replay = torch.cuda.CUDAGraph.replay

    @functools.wraps(replay)
    def heard_replay(self: torch.cuda.CUDAGraph) -> None:
        replay(self)
        for listener in tuple(_listeners):
            listener.after_replay()

    torch.cuda.CUDAGraph.replay = heard_replay  # type: ignore[method-assign]

    # It warns that the hook is called for the compiled module too, which is just what is wanted.
    warnings.filterwarnings("ignore", r"Using `torch\.compile\(module\)` when there are global hooks")
