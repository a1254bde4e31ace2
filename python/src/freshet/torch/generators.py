"""The random generators that a Ranker's model holds.

Calls draw from one either for noise, which must go on after a refresh, or to fill a cache with a constant, which must
come out the same after it. So each copy of the model starts with the generator as it was given, until some copy's calls
have shown that it is for noise: they drew and left the model as it was, or the first call drew and so did later ones,
which added nothing to the model. From then on all copies share it.
"""

import copy
import gc
import pickle
import random
import weakref
from collections.abc import Collection
from typing import Any, cast

import numpy as np
import torch
from torch import nn

from freshet.torch.closures import data_of
from freshet.torch.moments import untraced
from freshet.torch.read_back import CACHED_FUNCTION
from freshet.torch.storages import writes_to

_KINDS = torch.Generator, random.Random, np.random.Generator, np.random.RandomState


class Generators:
    """Those of one Ranker, each by the id of the generator that its templates share."""

    def __init__(self) -> None:
        #: Nothing draws from these, since no template is called.
        self.as_given: list[Any] = []
        self._fixed: Collection[object] = ()
        self._for_noise: dict[int, Any] = {}
        self._serving: _Watch | None = None

    def find_in(self, template: nn.Module, fixed: Collection[object]) -> None:
        self._fixed, listed = fixed, set(map(id, fixed))
        held = (each for each in data_of([template], without=fixed) if id(each) not in listed)
        self.as_given = [each for each in held if issubclass(type(each), _KINDS)]

    def for_next_copy(self) -> dict[int, Any]:
        return {id(each): self._for_noise.get(id(each)) or copy.deepcopy(each) for each in self.as_given}

    def watch(self, model: nn.Module, own: dict[int, Any], scope: object) -> None:
        """model is about to serve, with the generators in own. scope ends after its last call."""
        undecided = {key: each for key, each in own.items() if each is not self._for_noise.get(key)}
        self._serving = _Watch(model, undecided, [*self._fixed, *own.values()]) if undecided else None
        if self._serving:
            weakref.finalize(scope, self._judge, self._serving, model).atexit = False

    def note_call(self, model: nn.Module) -> None:
        """A traced call has ended. Each copy's first call is traced."""
        if (watch := self._serving) and watch.model() is model and watch.after_first_call is None:
            states = watch.states()
            if states != watch.at_first:
                watch.size_after_first_call = len(_contents_of(model, watch.without))
            watch.after_first_call = states

    @untraced
    def _judge(self, watch: "_Watch", model: nn.Module) -> None:
        """No call of that copy is running, so none has drawn what it has yet to store."""
        if (last := watch.states()) == watch.at_first:
            return
        contents = _contents_of(model, watch.without)
        has_left_nothing = contents == watch.contents and not _has_cached_methods(model)
        has_grown = len(contents) > watch.size_after_first_call
        for key, ended in watch.own.items():
            first, middle = watch.at_first[key], (watch.after_first_call or last)[key]
            is_noise = first != last[key] and (has_left_nothing or (first != middle != last[key] and not has_grown))
            if is_noise and key not in self._for_noise:
                successor = self._serving.own.get(key, ended) if self._serving else ended
                _set_state(successor, _state_of(ended))
                self._for_noise[key] = successor


class _Watch:
    """What is known of the undecided generators of one copy that serves."""

    def __init__(self, model: nn.Module, own: dict[int, Any], without: Collection[object]) -> None:
        self.model, self.own, self.without = weakref.ref(model), own, without
        self.contents = _contents_of(model, without)
        self.at_first = self.states()
        self.after_first_call: dict[int, bytes] | None = None
        self.size_after_first_call = 0  # of its contents, if that call drew

    def states(self) -> dict[int, bytes]:
        states = {key: _state_of(each) for key, each in self.own.items()}
        return {key: pickle.dumps(each.tolist() if torch.is_tensor(each) else each) for key, each in states.items()}


def _contents_of(model: nn.Module, without: Collection[object]) -> dict[int, object]:
    """By the id of each object that the model holds, what shows a change to it. Even a flag that is set is one."""
    left_out = set(map(id, without))
    vocabularies: dict[int, object] = {}
    held = [each for each in data_of([model], without, vocabularies) if id(each) not in left_out]
    return {id(each): None if id(each) in vocabularies else _stamp_of(each) for each in held}


def _stamp_of(held: object) -> object:
    if issubclass(type(held), torch.Tensor):
        return writes_to(cast(torch.Tensor, held))
    return hash(tuple(map(id, gc.get_referents(held))))


def _has_cached_methods(model: nn.Module) -> bool:
    """What those have drawn is kept by their class."""
    classes = {base for part in model.modules() for base in type(part).__mro__}
    methods = (each.fget if type(each) is property else each for base in classes for each in list(vars(base).values()))
    return any(type(each) is CACHED_FUNCTION for each in methods)


def _state_of(generator: Any) -> Any:
    if isinstance(generator, np.random.Generator):
        return generator.bit_generator.state
    return generator.getstate() if isinstance(generator, random.Random) else generator.get_state()


def _set_state(generator: Any, state: Any) -> None:
    if isinstance(generator, np.random.Generator):
        generator.bit_generator.state = state
    elif isinstance(generator, random.Random):
        generator.setstate(state)
    else:
        generator.set_state(state)
