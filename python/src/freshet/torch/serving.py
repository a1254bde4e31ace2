"""Loads a dense table's weights into a ranker's module."""

import contextlib
import functools
import time
from collections.abc import Sequence, Set
from typing import NamedTuple

import torch
from torch import nn

from freshet.errors import FreshetError
from freshet.reader import Reader
from freshet.releases import name_in
from freshet.rows import Lifetime
from freshet.torch import loaded_towers, record
from freshet.torch.layout import LAYOUT_ID, Layout, buffers_id, bytes_in, eval_tag, tags_id, tags_in
from freshet.torch.modes import as_the_trainer_was, redo_eval, undo_eval
from freshet.torch.rounding import check_rounding
from freshet.torch.unsaved import buffers_to_load, noting_filled

#: How long load_dense waits for a tag that its weights have overtaken, and how often it looks.
_TAG_TIMEOUT, _TAG_PAUSE = 5.0, 0.02
_UNTAGGED = (
    "were published as plain numbers, or by a version of Freshet that recorded no layouts: mirror or import the "
    "module, or call freshet.torch.migrate_dense"
)


class LoadedTower(NamedTuple):
    version: int
    trained_with: record.Record
    lifetime: Lifetime


def load_dense(reader: Reader, table: str, module: nn.Module) -> int:
    """Copies into a module the dense weights of one like it, mirrored or imported, and returns their version.

    Call it as often as they should be fresh, but not while another thread runs the module.
    If it raises, the module is as it was.
    """
    if not isinstance(module, nn.Module):
        raise TypeError(f"got a {type(module).__name__} for table {table!r}: give an nn.Module")
    undo_eval(module)
    try:
        tower = load_tower(reader, table, module, module)
    finally:
        redo_eval(module)
    loaded_towers.note(reader, name_in(reader.release, table), tower.trained_with)
    return tower.version


def load_tower(
    reader: Reader,
    table: str,
    module: nn.Module,
    model: nn.Module,
    fixed: Set[torch.Tensor] = frozenset(),
    last: record.Record | None = None,
) -> LoadedTower:
    """As load_dense, for a part of a model that has been through undo_eval. It has no stand-in's options compared.

    The buffers in fixed keep their values. last is the record of the module's last load, which spares it a
    second comparison of its buffers with the same values.
    """
    if not reader.table(table).dense:
        raise ValueError(f"table {table!r} is not dense: use a freshet.torch.Embedding or EmbeddingBag")
    layout = Layout(module)
    layout.check(f"the module for table {table!r}")
    rows, tensors = reader.lookup(table, [0]), layout.tensors
    if not rows.found[0]:
        raise FreshetError(f"the region has no weights of table {table!r} yet: try again once a trainer has published")
    weights, sizes = torch.from_numpy(rows.weights()[0]), [tensor.numel() for tensor in tensors]
    if len(weights) != sum(sizes):
        raise ValueError(
            f"table {table!r} has {len(weights)} weights, and the module {sum(sizes)}: build it as the trainer does, "
            "with a freshet.torch.Embedding or EmbeddingBag for each embedding that has a table of its own"
        )
    described = reader.lookup(table, [LAYOUT_ID])
    matches = layout.matches(described.weights()[0] if described.found[0] else None)
    if matches is False:
        raise ValueError(
            f"table {table!r} has the weights of a module whose tensors have other names or shapes, or whose integer "
            "buffers have other values: build it as the trainer does"
        )
    tag = layout.tag(rows.values[0])
    tags = _wait_for_tag(reader, table, tag) if matches else _tags_of(reader, table)
    if tag not in tags:  # While a table changes size, that row may be for the other weights.
        raise FreshetError(
            f"the region has no weights of table {table!r} yet whose layout it knows: try again. If this lasts, they "
            f"{_UNTAGGED}"
        )
    check_rounding(reader.table(table), module, layout.by_name(), weights.numpy())
    trained_with = record.split(tags)[0]
    with as_the_trainer_was(model, in_eval=eval_tag(tag) in tags):
        row = functools.cache(functools.partial(_buffers_of, reader, table))
        are_known = record.buffers_in(trained_with) == record.buffers_in(last or {})
        buffers = {} if are_known else buffers_to_load(table, module, trained_with, row, fixed)
        _copy_all_or_none([*tensors, *buffers], [*torch.split(weights, sizes), *buffers.values()])
        torch.clear_autocast_cache()  # It keeps this thread's casts of the old weights until its outermost block ends.
        announce_load(module)
    return LoadedTower(int(rows.versions[0]), trained_with, rows._lifetime)


def announce_load(module: nn.Module) -> None:
    """A module that keeps results of its weights drops them when it hears of load_state_dict."""
    if any(map(listens_for_loads, module.modules())):
        with torch.no_grad(), noting_filled(module):
            try:
                module.load_state_dict(module.state_dict())
            except RuntimeError as error:  # One that renames the keys misses them, but only after all parts have heard.
                if "key(s) in state_dict" not in str(error):
                    raise


def listens_for_loads(module: nn.Module) -> bool:
    hooks = [*module._load_state_dict_pre_hooks.values(), *module._load_state_dict_post_hooks.values()]
    hooks = [getattr(hook, "hook", hook) for hook in hooks]  # PyTorch wraps some.
    listeners = [*hooks, type(module)._load_from_state_dict, type(module).load_state_dict]
    return any(not str(getattr(each, "__module__", "")).startswith("torch.") for each in listeners)


def _tags_of(reader: Reader, table: str) -> list[bytes]:
    id = tags_id(reader.table(table), len(reader._routes.places))
    return tags_in(reader.lookup(table, [id]).weights()[0])


def _buffers_of(reader: Reader, table: str) -> bytes:
    id = buffers_id(reader.table(table), len(reader._routes.places))
    return bytes_in(reader.lookup(table, [id]).weights()[0])


def _wait_for_tag(reader: Reader, table: str, tag: bytes) -> list[bytes]:
    """Returns the row of tags that has it."""
    deadline = time.monotonic() + min(reader.timeout, _TAG_TIMEOUT)
    while tag not in (tags := _tags_of(reader, table)):
        if time.monotonic() > deadline:
            raise FreshetError(
                f"the region has weights of table {table!r} whose layout it does not know yet: try again. If this "
                f"lasts, they {_UNTAGGED}"
            )
        time.sleep(_TAG_PAUSE)
    return tags


@torch.no_grad()
def _copy_all_or_none(tensors: Sequence[torch.Tensor], pieces: Sequence[torch.Tensor]) -> None:
    """Tensors that share memory, or are expanded, cannot hold all weights. Only writing them shows whether they can."""
    wanted = [piece.view(tensor.shape).to(tensor) for tensor, piece in zip(tensors, pieces, strict=True)]
    with contextlib.ExitStack() as undo:
        for tensor, values in zip(tensors, wanted, strict=True):
            before = tensor.clone()
            tensor.copy_(values)
            undo.callback(tensor.copy_, before)
        if not all(map(functools.partial(torch.allclose, rtol=0, atol=0, equal_nan=True), tensors, wanted)):
            raise ValueError("some of the module's tensors share memory: build it as the trainer does")
        undo.pop_all()
