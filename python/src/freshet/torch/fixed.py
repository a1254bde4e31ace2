"""What the user has listed as fixed: no table carries it, and every copy of the model shares it."""

import contextlib
import functools
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any

import torch
from torch import nn

from freshet.torch.calls import this_thread
from freshet.torch.closures import data_of
from freshet.torch.copies import same_bits
from freshet.torch.model_copies import copy_model
from freshet.torch.modes import as_the_trainer_was, tensors_that_modes_may_change, undo_eval
from freshet.torch.writes import is_plain

#: By the id of each module that has served with fixed parameters or buffers, what to() runs inside.
_holders: dict[int, Callable[[nn.Module], contextlib.AbstractContextManager[None]]] = {}


class Fixed:
    """A listed module stands for all its tensors. The module itself is copied, so what calls keep in it is dropped."""

    #: How many copies have served.
    _serves = 0

    def __init__(self, model: nn.Module, listed: Iterable[object], carried: Collection[torch.Tensor]) -> None:
        """carried has the towers' weights, which are never fixed."""
        found = [part for each in listed for part in _parts_of(each)]
        by_id = {id(each): each for each in found if not (isinstance(each, torch.Tensor) and each in carried)}
        #: All of it, whether the model holds it or not. A copy of the Ranker has only what the model holds.
        self.listed = list(by_id.values())
        #: The parameters and buffers among that, by name.
        self.state = {name: tensor for name, tensor in _state_of(model) if id(tensor) in by_id}
        self._held = [each for each in data_of([model], without=self.listed) if id(each) in by_id]
        #: The names of those that eval() rewrites, as LoRA's does. They cannot be shared by copies in two modes.
        self._rewritten: set[str] = set()
        #: For each that to() has cast or moved: the listed tensor's values at that time, and what the copies share.
        self._casts: dict[str, tuple[torch.Tensor, torch.Tensor]] = {}
        self.note_rewritten(model)

    def note_rewritten(self, model: nn.Module) -> None:
        """Call it for each new set of weights: merging an adapter changes nothing while that is still all zeros."""
        at_risk = tensors_that_modes_may_change(model)
        if at_risk.isdisjoint(tensor for name, tensor in self.state_in(model).items() if name not in self._rewritten):
            return
        trial = copy_model(model, at_risk, self.listed).model
        undo_eval(trial)
        in_training = {name: tensor.detach().clone() for name, tensor in self.state_in(trial).items()}
        with as_the_trainer_was(trial, in_eval=True):
            in_eval = self.state_in(trial)
            changed = {name for name, was in in_training.items() if name not in in_eval or _differ(was, in_eval[name])}
        self._rewritten |= changed

    def __getstate__(self) -> dict[str, object]:
        return vars(self) | {"listed": self._held}

    def state_in(self, model: nn.Module) -> dict[str, torch.Tensor]:
        """The tensors that a copy has under the names of the fixed parameters and buffers."""
        return {name: tensor for name, tensor in _state_of(model) if name in self.state} if self.state else {}

    def serve(self, model: nn.Module) -> None:
        """For a copy that is about to serve, and has had tensors of its own while it changed its mode or type."""
        self._serves += 1
        names_in: dict[str, dict[str, str]] = {}
        for name, tensor in self.state_in(model).items():
            self._share(name, tensor)
            path, _, attribute = name.rpartition(".")
            names_in.setdefault(path, {})[attribute] = name
        for path, names in names_in.items():
            part = model.get_submodule(path)
            _holders[id(part)] = functools.partial(self._casting, self._serves, names)
            weakref.finalize(part, _holders.pop, id(part), None).atexit = False

    def _share(self, name: str, tensor: torch.Tensor) -> None:
        if tensor is not self.state[name] and name not in self._rewritten:
            with torch.inference_mode(False):
                tensor.data = self._shared(name, tensor.device, tensor.dtype)

    @contextlib.contextmanager
    def _casting(self, serves: int, names: Mapping[str, str], part: nn.Module) -> Iterator[None]:
        """For to(). A buffer that a call has replaced is that copy's own, as are a replaced copy's casts."""
        before = part._parameters | part._buffers if serves == self._serves else {}
        shared = {key: self._casts[name][1] if name in self._casts else self.state[name] for key, name in names.items()}
        keys = [key for key, each in shared.items() if (own := before.get(key)) is not None and _are_one(own, each)]
        yield
        for key in keys:
            buffer = part._buffers.get(key)
            if buffer is not None and buffer.is_inference() and buffer is not self.state[names[key]]:
                with torch.inference_mode(False):  # An inference tensor cannot be written once it has another's data.
                    part._buffers[key] = buffer.clone()
            self._share(names[key], getattr(part, key))

    def cast_back_in(self, model: nn.Module) -> set[torch.Tensor]:
        """The listed tensors that a copy holds although a cast serves in their place, as after to() there and back."""
        return {each for name, each in self.state_in(model).items() if name in self._casts and each is self.state[name]}

    @contextlib.contextmanager
    def loading(self, template: nn.Module) -> Iterator[None]:
        """A load in eval mode merges the old adapter and takes out the new one. No table has a fixed weight to mend."""
        at_risk = tensors_that_modes_may_change(template)
        with torch.inference_mode(False):
            before = {name: each.data.clone() for name, each in self.state_in(template).items() if each in at_risk}
        yield
        for name, tensor in self.state_in(template).items():
            if name in before and _differ(before[name], tensor):
                tensor.data = before[name]

    def _shared(self, name: str, device: torch.device, dtype: torch.dtype) -> torch.Tensor:
        """A cast can share no memory with the listed tensor, and the program may write to either of them.

        So it takes the listed tensor's values only when those have changed.
        """
        listed = self.state[name].data
        seen, cast = self._casts.get(name, (None, listed))
        if seen is None or (seen.device, seen.dtype) != (listed.device, listed.dtype) or _differ(seen, listed):
            self._casts.pop(name, None)
            if (device, dtype) == (listed.device, listed.dtype) or not _is_compared(listed):
                return listed.to(device, dtype)
            seen, cast = listed.clone(), listed
        self._casts[name] = seen, cast.to(device, dtype)
        return self._casts[name][1]


def _are_one(some: torch.Tensor, other: torch.Tensor) -> bool:
    return _is_compared(some) and (some.device, some.data_ptr()) == (other.device, other.data_ptr())


def _is_compared(tensor: torch.Tensor) -> bool:
    """A sparse or quantized tensor is not, since no merge adds to one."""
    return is_plain(tensor) and not tensor.is_quantized


def _differ(some: torch.Tensor, others: torch.Tensor) -> bool:
    return _is_compared(some) and not same_bits(some, others.detach())


def is_packed(value: object) -> bool:
    """Whether it is an object of C++, as that in which a quantized layer has its weights."""
    return type(value) is torch.ScriptObject


def _parts_of(listed: object) -> Iterable[object]:
    if isinstance(listed, nn.Module):
        return [each for each in data_of([listed]) if isinstance(each, torch.Tensor) or is_packed(each)]
    return [listed]


def _state_of(model: nn.Module) -> Iterator[tuple[str, torch.Tensor]]:
    yield from model.named_parameters(remove_duplicate=False)
    yield from model.named_buffers(remove_duplicate=False)


def _listen() -> None:
    """PyTorch has no hook for to(), which a program may call on the Ranker, on its model or on any part of that."""
    apply = nn.Module._apply

    @functools.wraps(apply)
    def heard_apply(module: nn.Module, *args: Any, **kwargs: Any) -> Any:
        is_in_a_call = torch.compiler.is_dynamo_compiling() or this_thread.scope  # Its casts are its copy's own.
        with (contextlib.nullcontext if is_in_a_call else _holders.get(id(module), contextlib.nullcontext))(module):
            return apply(module, *args, **kwargs)  # type: ignore[no-untyped-call]

    nn.Module._apply = heard_apply  # type: ignore[method-assign, assignment]


_listen()
