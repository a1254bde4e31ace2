"""Hears modules being saved and loaded, and carries the name of their run in the `_metadata` of a state_dict.

torch.save keeps that attribute, and load_state_dict hands it to each module. It is no key of the dict, so strict loads
and loads with weights_only are as before. It outlasts any change to the dict, so a run's name comes with a sample of
each parameter.

A checkpoint names a run only if its weights are that run's: under a mirror, or as the last mirror has left them.
Any other is a fork, and gets two names of its own: one for all its saves, and one for the weights of this save.
Those join a run only if the module which drew them is attached. The second counts only together with the digests of
the weights. A load takes those, since it reads every weight anyway, and a state_dict reads none.
"""

import contextlib
import functools
import weakref
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from typing import Any

import torch
from torch import nn
from torch.nn.modules.batchnorm import _NormBase
from torch.nn.utils.parametrizations import _SpectralNorm
from torch.optim.optimizer import Optimizer, register_optimizer_step_pre_hook
from torch.utils._python_dispatch import _disable_current_modes

from freshet.proofs import digest_of_all, draw_name
from freshet.table import Table
from freshet.torch.digests import digest_of
from freshet.torch.draws import DrawWatch, parameter_of
from freshet.torch.moments import untraced
from freshet.torch.samples import Sample, sample_of
from freshet.torch.writes import is_plain, writes_to

_KEY, _SAMPLES = "freshet_runs", "freshet_samples"
_DIGESTED = torch.float16, torch.bfloat16, torch.float32, torch.float64


@dataclass
class _Mark:
    """What is known of one module's own weights."""

    #: By weight, the runs that it descends from.
    names: dict[str, Set[int]] = field(default_factory=dict)
    #: By parameter, some of the values with which a load or a mirror left it.
    samples: dict[str, Sample | None] = field(default_factory=dict)
    #: The weights that the last load has filled.
    loaded: set[str] = field(default_factory=set)
    #: Whether a load has filled a normalisation's statistics.
    has_statistics: bool = False
    #: Whether a mirror has had them.
    had_mirror: bool = False
    #: How many counted writes to its mean have brought nothing in: the constructor's, and loads of its own state_dict.
    idle_writes: int = 1
    #: The run of each open mirror, by the function that hears a save, and says whether it may name that run.
    mirrors: dict[Callable[[], bool], int] = field(default_factory=dict)
    #: The names that the last mirror gave it, one for each of its tables, and the digests with which that left it.
    left: tuple[list[int], list[int]] | None = None
    #: Its name as a fork, since it was last loaded or mirrored.
    own_name: int | None = None
    #: The first name of each of its state_dicts.
    written: set[int] = field(default_factory=set)


#: By id, since a module may define its own equality. An entry ends with its module.
_marks: dict[int, _Mark] = {}
#: By the id of a parameter that no optimizer has stepped since its sample was taken, its module.
#: A frozen one stays, so each step may look up every parameter, which a WeakValueDictionary does far more slowly.
_unstepped: dict[int, weakref.ref[nn.Module]] = {}


def _mark_of(module: nn.Module) -> _Mark:
    if id(module) not in _marks:
        _marks[id(module)] = _Mark()
        weakref.finalize(module, _marks.pop, id(module), None).atexit = False
    return _marks[id(module)]


def weights_of(module: nn.Module) -> dict[str, torch.Tensor]:
    """Its own parameters, and its buffers that travel, but for the statistics that any call changes."""
    weights: dict[str, torch.Tensor] = {name: each for name, each in module._parameters.items() if each is not None}
    for name, buffer in () if isinstance(module, _NormBase | _SpectralNorm) else module._buffers.items():
        if buffer is not None and buffer.is_floating_point() and name not in module._non_persistent_buffers_set:
            weights[name] = buffer
    return weights


def unlearnt_statistics(module: nn.Module) -> list[torch.Tensor]:
    """Those of a normalisation that are as it was built, or that nothing has filled since.

    A forward pass makes no counted write to the mean, and one to the count of batches, which it raises by one.
    So if that count is no higher than its writes, all its batches were seen by this very module.
    """
    if not isinstance(module, _NormBase) or module.running_mean is None or module.running_var is None:
        return []
    mark, mean, batches = _mark_of(module), module.running_mean, module.num_batches_tracked
    began_here = batches is not None and batches > 0 and writes_to(batches) >= batches + writes_to(mean)
    is_unfilled = began_here and not mark.had_mirror and writes_to(mean) <= mark.idle_writes
    return [mean, module.running_var] if _is_as_built(module) or (is_unfilled and not mark.has_statistics) else []


def _is_as_built(norm: _NormBase) -> bool:
    mean, variance = norm.running_mean, norm.running_var
    if mean is None or variance is None or not is_plain(mean) or mean.is_meta:
        return False
    with _disable_current_modes(), torch._C._DisableFuncTorch():
        return not mean.any() and bool(variance.eq(1).all())


def _note_statistics(module: _NormBase, given: object) -> None:
    """A program may lay a checkpoint's parameters over the model's own state_dict, and load that."""
    mark, mean = _mark_of(module), module.running_mean
    if isinstance(given, torch.Tensor) and mean is not None:
        is_own = is_plain(mean) and is_plain(given) and torch._C._is_alias_of(mean, given)  # type: ignore[attr-defined]
        if is_own and writes_to(mean) <= mark.idle_writes:
            mark.idle_writes = writes_to(mean) + 1
        else:
            mark.has_statistics = True


def _name_of_this_save(module: nn.Module, own_name: int) -> int:
    """It changes with each write that PyTorch counts. Nothing else tells two saves of a sharded weight apart."""
    weights = [each for each in weights_of(module).values() if not nn.parameter.is_lazy(each)]
    with torch._C.DisableTorchFunctionSubclass():  # A ShardedTensor would refuse the question.
        return digest_of_all([own_name, *map(writes_to, weights)]) >> 1


def _with_digests(name: int, module: nn.Module, values: Mapping[str, Any]) -> int:
    """Binds a save's name to its values of the module's weights, which also shows the writes that are not counted."""
    saved = [values[key] for key, weight in weights_of(module).items() if key in values and is_plain(weight)]
    return digest_of_all([name, *(digest_of(each) for each in saved if is_plain(each) and each.dtype in _DIGESTED)])


class ModuleLineage:
    """That of the tensors which one table carries of a module. It is a succession.Lineage."""

    def __init__(
        self, table: Table, module: nn.Module, tensors: Callable[[], Sequence[torch.Tensor]], first_id: int = 0
    ) -> None:
        self.table = table
        self._tensors = tensors
        self._first_id = first_id
        homes = {id(weight): (part, name) for part in module.modules() for name, weight in weights_of(part).items()}
        # A shard is only a view of its module's weight.
        self._homes = [homes.get(id(tensor), (module, "weight")) for tensor in tensors()]
        self._modules = list({id(part): part for part, _ in self._homes}.values())
        self._norms = [part for part in module.modules() if isinstance(part, _NormBase)]
        self._digests: dict[int, int] = {}  # by the id of each tensor, as of the last call of digest

    def digest(self) -> int:
        self._digests = digests = {id(tensor): digest_of(tensor) for tensor in self._tensors()}
        return digest_of_all([self._first_id, *digests.values()])

    def digest_of_first(self, rows: int) -> int:
        """It makes no node of autograd, by which an overwritten weight would pass for a trained one."""
        first = (each.detach()[:rows] if each.dim() else each for each in self._tensors())
        return digest_of_all([self._first_id, *map(digest_of, first)])

    def digest_without_buffers(self) -> int:
        buffers = {id(buffer) for part in self._modules for buffer in part._buffers.values()}
        return digest_of_all([self._first_id, *(each for key, each in self._digests.items() if key not in buffers)])

    def digest_if_unlearnt(self) -> int | None:
        as_built = [place for place, norm in enumerate(self._norms) if _is_as_built(norm)]
        return digest_of_all([-2, self.digest_without_buffers(), *as_built]) if as_built else None

    def left_out_of_loads(self) -> list[bool]:
        has_had_a_load = any(name in _mark_of(part).names for part, name in self._homes)
        return [has_had_a_load and name not in _mark_of(part).loaded for part, name in self._homes]

    def names(self) -> list[Set[int]]:
        return [_names_of(part, name) for part, name in self._homes]

    def own_names(self, proven: Collection[int]) -> set[int]:
        own = [(part, name) for part in self._modules if (name := _mark_of(part).own_name)]
        if not any(names.isdisjoint(proven) for names in self.names()):
            return {name for _, name in own}
        return {_with_digests(_name_of_this_save(part, name), part, weights_of(part)) for part, name in own}

    @contextlib.contextmanager
    def joined(self, run: int, on_save: Callable[[], bool]) -> Iterator[None]:
        saved: set[int] = set()
        may_name = False

        def hear(module: int) -> bool:
            """A tower's layers are saved one after another, and one digest serves them all."""
            nonlocal may_name
            if not saved or module in saved:
                saved.clear()
                may_name = on_save()
            saved.add(module)
            return may_name

        listeners = [(part, functools.partial(hear, id(part))) for part in self._modules]
        for (part, name), names in zip(self._homes, self.names(), strict=True):
            _mark_of(part).names[name], _mark_of(part).samples[name] = {*names, run}, None
        for part, listener in listeners:
            mark = _mark_of(part)
            mark.mirrors[listener], mark.own_name, mark.left = run, None, None
        for norm in self._norms:
            _mark_of(norm).had_mirror = True
        try:
            yield
        finally:
            for part, listener in listeners:
                del _mark_of(part).mirrors[listener]
            for part, name in self._homes:
                _draws.watch(part, name)

    def leave(self, name: int) -> None:
        for part in self._modules:
            digests = [self._digests.get(id(each)) for each in weights_of(part).values()]
            mark = _mark_of(part)
            others = mark.left[0] if mark.left and mark.left[1] == digests else []
            mark.left = ([*others, name], list(filter(None, digests))) if all(digests) else None
        for part, weight in self._homes:
            _take_sample(part, weight)


def _take_sample(module: nn.Module, name: str) -> None:
    mark = _mark_of(module)
    mark.samples[name] = sample_of(weight := parameter_of(module, name)) if mark.names[name] else None
    if mark.samples[name]:
        _unstepped[id(weight)] = weakref.ref(module, functools.partial(_unstepped.pop, id(weight)))


def _before_step(optimizer: Optimizer, *_: object) -> None:
    """This is the last moment at which an overwrite can be told from training."""
    if torch.compiler.is_compiling() or not _unstepped:
        return
    for weight in [each for group in optimizer.param_groups for each in group["params"] if id(each) in _unstepped]:
        if (reference := _unstepped.pop(id(weight), None)) and (module := reference()) is not None:
            mark = _mark_of(module)
            for name, sample in mark.samples.items():
                if sample and parameter_of(module, name) is weight and sample.shows_overwrite(weight):
                    mark.names[name] = frozenset()


def _names_of(module: nn.Module, name: str) -> Set[int]:
    mark = _mark_of(module)
    sample = None if mark.mirrors else mark.samples.get(name)
    if sample and not sample.may_be_trained() and sample.shows_overwrite(parameter_of(module, name)):
        return frozenset()
    return mark.names.get(name, frozenset())


def _tell_mirrors(module: nn.Module) -> list[int]:
    """Returns the runs that its checkpoint may name."""
    mark = _marks.get(id(module))
    return [run for hear, run in list(mark.mirrors.items()) if hear()] if mark else []


def _names_with_no_mirror(module: nn.Module) -> list[int]:
    mark = _mark_of(module)
    if mark.left and mark.left[1] == list(map(digest_of, weights_of(module).values())):
        return list(mark.left[0])
    mark.left, mark.own_name = None, mark.own_name or draw_name()
    return [mark.own_name, _name_of_this_save(module, mark.own_name)]


@untraced
def _note_load(module: nn.Module, given: Mapping[str, object], metadata: Mapping[str, Any]) -> None:
    """A name that the module has written itself proves nothing: any checkpoint can be read into its own state_dict."""
    mark, named = _mark_of(module), metadata.get(_KEY)
    named = named if type(named) is list and mark.written.isdisjoint(named) else []
    names = set(mark.mirrors.values() or named)
    if not mark.mirrors and len(named) == 2:  # a fork's
        names.add(_with_digests(named[1], module, given))
    for name, weight in weights_of(module).items():
        if name in given:  # A trainer may give strict=False, or catch the error for another shape.
            has_values = not nn.parameter.is_lazy(weight) and not (is_plain(weight) and weight.is_meta)
            fits = has_values and getattr(given[name], "shape", None) == weight.shape
            if fits and not mark.mirrors and (saved := metadata.get(_SAMPLES, {}).get(name)) and named:
                fits = not Sample.from_checkpoint(*saved).shows_overwrite(weight)
            mark.names[name], mark.own_name = names if fits else frozenset(), None
            if fits:
                mark.loaded.add(name)
            if mark.names[name]:
                _draws.watch(module, name)
            if not mark.mirrors:
                _take_sample(module, name)


def _note_draw(module: nn.Module, name: str) -> None:
    """A weight that is drawn anew descends from no run. Under a mirror that is an edit, which the mirror judges."""
    if not (mark := _mark_of(module)).mirrors:
        mark.names[name] = frozenset()


_draws = DrawWatch(_note_draw)


def _listen() -> None:
    """PyTorch has hooks for the saves and loads of one module, but copies and pickles of it would take those along."""
    save, load, pickle = nn.Module._save_to_state_dict, nn.Module._load_from_state_dict, nn.Module.__getstate__

    @functools.wraps(save)
    def heard_save(module: nn.Module, destination: dict[str, Any], prefix: str, *args: Any, **kwargs: Any) -> None:
        save(module, destination, prefix, *args, **kwargs)
        if torch.compiler.is_compiling():
            return
        names, metadata = _tell_mirrors(module), getattr(destination, "_metadata", {}).get(prefix[:-1])
        if metadata is not None and weights_of(module):
            mark = _mark_of(module)
            metadata[_KEY] = names if mark.mirrors else _names_with_no_mirror(module)
            mark.written.update(metadata[_KEY][:1])
            if metadata[_KEY] and (mark.mirrors or mark.left):  # All its weights have just been read anyway.
                samples = {name: sample_of(each) for name, each in weights_of(module).items()}
                metadata[_SAMPLES] = {name: each.for_checkpoint() for name, each in samples.items() if each}

    @functools.wraps(load)
    def heard_load(
        module: nn.Module,
        state_dict: Mapping[str, Any],
        prefix: str,
        local_metadata: Mapping[str, Any],
        *args: Any,
        **kwargs: Any,
    ) -> None:
        if isinstance(module, _NormBase) and not torch.compiler.is_compiling():
            _note_statistics(module, state_dict.get(f"{prefix}running_mean"))
        load(module, state_dict, prefix, local_metadata, *args, **kwargs)
        if mark := _marks.get(id(module)):
            mark.loaded.clear()
        if given := {name: state_dict[prefix + name] for name in weights_of(module) if prefix + name in state_dict}:
            _note_load(module, given, local_metadata or {})

    @functools.wraps(pickle)
    def heard_pickle(module: nn.Module) -> Any:
        if not torch.compiler.is_compiling():
            _tell_mirrors(module)
        return pickle(module)  # type: ignore[no-untyped-call]

    nn.Module._save_to_state_dict = heard_save  # type: ignore[method-assign, assignment]
    nn.Module._load_from_state_dict = heard_load  # type: ignore[method-assign, assignment]
    nn.Module.__getstate__ = heard_pickle  # type: ignore[method-assign]
    register_optimizer_step_pre_hook(_before_step)


_listen()
