"""Finds the rows that an optimizer moves."""

import functools
from collections.abc import Mapping, Sequence
from typing import Any

import torch
from torch import nn
from torch.optim import SGD, Adagrad, Optimizer, SparseAdam

from freshet.changes import Changes
from freshet.mirror import Mirror, OnPublished
from freshet.publisher import Publisher
from freshet.torch.sources import Matrix, track_layers

_Embedding = nn.Embedding | nn.EmbeddingBag


def attach(
    publisher: Publisher,
    optimizers: Optimizer | Sequence[Optimizer],
    modules: Mapping[str, nn.Module],
    *,
    every: float = 1,
    dense_every: float = 10,
    initial: bool = True,
    on_published: OnPublished | None = None,
) -> "OptimizerMirror":
    """Publishes modules in the background, each to the table that it is listed under, until the mirror is closed.

    An nn.Embedding or nn.EmbeddingBag gives a row for each index, at most once in every seconds. Any module can be
    listed under a dense table, and gives its weights outside embeddings at most once in dense_every seconds.
    All rows are published at the start, unless initial is false because the cluster already has them.

    Rows are rounded to their table's grid from the module's own weights. on_published is called, on the mirror's
    thread, with each batch that was acknowledged and its versions. The batch has the ids, the bytes and the grid.
    """
    tables, embeddings = [], []
    for name, module in modules.items():
        table = publisher.table(name)
        if table.dense:
            tables.append(track_layers(table, module))
        elif isinstance(module, _Embedding):
            tables.append(Changes(table, Matrix(functools.partial(getattr, module, "weight"))))
            embeddings.append((module, tables[-1]))
        else:
            raise TypeError(f"table {name!r} is not dense: give it an nn.Embedding or nn.EmbeddingBag")
    listed = [optimizers] if isinstance(optimizers, Optimizer) else optimizers
    for module, changes in embeddings:
        if initial and not module.sparse:
            changes.suspect_all()  # so that the first comparison has something to compare with
    mirror = OptimizerMirror(
        publisher, tables, every=every, dense_every=dense_every, initial=initial, on_published=on_published
    )
    mirror._follow(listed, embeddings)
    return mirror


class OptimizerMirror(Mirror):
    """A mirror whose steps are those of some optimizers."""

    def _follow(self, optimizers: Sequence[Optimizer], embeddings: list[tuple[_Embedding, Changes]]) -> None:
        self._embeddings = embeddings
        self._hooks = [optimizer.register_step_pre_hook(self._before) for optimizer in optimizers]
        self._hooks += [optimizer.register_step_post_hook(self._after) for optimizer in optimizers]

    def _stop(self) -> None:
        super()._stop()
        for hook in self._hooks:
            hook.remove()

    def _before(self, *_: object) -> None:
        self._begin_step()

    def _after(self, optimizer: Optimizer, *_: object) -> None:
        """Gradients, unlike a module's inputs, also show rows used by tied weights and by other data-parallel ranks."""
        groups = {weight: group for group in optimizer.param_groups for weight in group["params"]}
        for module, changes in self._embeddings:
            gradient = module.weight.grad
            if module.weight not in groups or gradient is None:
                changes.notice_edits()
            elif _moves_only_its_rows(gradient, optimizer, groups[module.weight]) and changes.edited_once():
                changes.mark(gradient._indices()[0].cpu().numpy())
            else:
                changes.suspect_all()
        self._end_step()


def _moves_only_its_rows(gradient: torch.Tensor, optimizer: Optimizer, group: dict[str, Any]) -> bool:
    """Momentum and weight decay move rows that a batch never touched, and an unknown optimizer may."""
    return (
        gradient.is_sparse
        and type(optimizer) in (SGD, Adagrad, SparseAdam)
        and not group.get("momentum")
        and not group.get("weight_decay")
    )
