"""Towers that 5d53c00 and a173961 published. They are a row 0 with no layout and no tag, which load_dense refuses."""

import threading
from typing import Literal

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from freshet.formats import decode, encode
from freshet.grid import Grid
from freshet.publisher import Publisher
from freshet.table import Table
from freshet.torch.layout import Layout, LayoutRow, tags_id, tags_in

_EMBEDDINGS = (nn.Embedding, nn.EmbeddingBag)


def migrate_dense(
    publisher: Publisher, table: str, module: nn.Module, *, written_by: Literal["attach", "import"] | None = None
) -> None:
    """Records that a table's weights, which have no layout, are those of a module like this one.

    load_dense then takes them. The module's own weights do not matter, and do not change. Stop the trainer first.
    written_by is needed only if the module has tied weights, which attach and `freshet import` laid out differently.
    """
    known = publisher.table(table)
    if not known.dense:
        raise ValueError(f"table {table!r} is not dense, and needs no migration")
    # Those versions left every embedding out of a tower.
    layout = Layout(module, [part for part in module.modules() if isinstance(part, _EMBEDDINGS)])
    layout.check(f"the module for table {table!r}")
    [stored] = publisher._origin(lambda: True).read(known, np.zeros(1, np.uint64))
    if not stored:
        raise ValueError(f"table {table!r} has no weights to migrate: mirror or import the module")
    values = np.frombuffer(stored, np.uint8)
    if layout.tag(values) in tags_in(publisher._read(known, tags_id(known, publisher._partitions), lambda: True)):
        return
    held = decode(known.format, values[np.newaxis])[0]
    weights = _rearrange(held, _old_order(module, layout, written_by, table), layout, table)
    if np.array_equal(weights, held):
        _tag(publisher, known, layout, values)
        return
    _tag(publisher, known, layout, encode(known.format, weights[np.newaxis])[0])
    publisher.submit_batch(publisher.round(table, [0], weights, grid=Grid(), bulk=True)).wait()


def _tag(publisher: Publisher, table: Table, layout: Layout, values: NDArray[np.uint8]) -> None:
    LayoutRow(table, layout).publish(publisher, values, {table: layout.size}, threading.Event())


def _old_order(module: nn.Module, layout: Layout, written_by: str | None, table: str) -> list[torch.Tensor]:
    """An import had a tied tensor once, under its least name. attach had it once for each module that owns it."""
    named = {
        f"{path}.{name}" if path else name: tensor
        for path, part in module.named_modules()
        if not isinstance(part, _EMBEDDINGS)
        for name, tensor in (*part.named_parameters(recurse=False), *part.named_buffers(recurse=False))
        if tensor.is_floating_point() and name not in part._non_persistent_buffers_set
    }
    attached = [named[name] for name in sorted(named)]
    if written_by == "attach":
        return attached
    if written_by == "import" or list(map(id, attached)) == list(map(id, layout.tensors)):
        return layout.tensors
    raise ValueError(
        f"the module for table {table!r} has tied weights, whose order depends on what wrote them: "
        'give written_by="attach" or written_by="import"'
    )


def _rearrange(held: NDArray[np.float32], order: list[torch.Tensor], layout: Layout, table: str) -> NDArray[np.float32]:
    sizes = [tensor.numel() for tensor in order]
    if len(held) != sum(sizes):
        raise ValueError(
            f"table {table!r} has {len(held)} weights, and the module {sum(sizes)} outside its embeddings: "
            "build it as the trainer did"
        )
    pieces = dict(zip(order, np.split(held, np.cumsum(sizes)[:-1]), strict=True))
    return np.concatenate([pieces[tensor] for tensor in layout.tensors])
