"""What torch.export changes in a model, and what an export must not do: serve the towers that it was saved with."""

import sys
from types import FrameType

import torch
from torch import nn

from freshet.torch.connections import reader_named


@torch.compiler.assume_constant_result  # type: ignore[untyped-decorator]
def is_exported_with_towers(connection: str) -> bool:
    """Whether this thread is exporting a model that has parameters, for a release that has a dense table.

    Nothing leads from a stand-in to its model, so this takes the argument of the call to torch.export.
    """
    model = None
    frame: FrameType | None = sys._getframe()
    while frame:
        if frame.f_globals.get("__name__") in ("torch.export", "torch.export._trace"):
            model = frame.f_locals.get("mod", model) if frame.f_code.co_name in ("export", "_export") else model
        frame = frame.f_back
    if not isinstance(model, nn.Module) or next(model.parameters(), None) is None:
        return False
    reader = reader_named(connection)
    return any(table.dense and table.release == reader.release for table in reader._routes.tables.values())


def restore_ties(model: nn.Module) -> None:
    """A loaded export has a tensor for each name of a tied weight, all in the same memory. This ties them again."""
    for exported in model.modules():
        if not isinstance(exported, torch.fx.GraphModule):
            continue
        first: dict[object, torch.Tensor] = {}
        for part in exported.modules():
            own = (part.named_parameters, part.named_buffers)
            for name, tensor in [pair for named in own for pair in named(recurse=False, remove_duplicate=False)]:
                if tensor.layout == torch.strided and tensor.data_ptr():
                    place = type(tensor), tensor.data_ptr(), tensor.dtype, tensor.shape, tensor.stride()
                    if first.setdefault(place, tensor) is not tensor:
                        setattr(part, name, first[place])


def restore_constants(copied: nn.Module, model: nn.Module) -> None:
    """A deep copy of an export makes persistent buffers of its plain tensors, which would then pass for weights."""
    for path, exported in model.named_modules():
        if not isinstance(exported, torch.fx.GraphModule):
            continue
        originals = dict(exported.named_modules(remove_duplicate=False))
        for inner_path, part in copied.get_submodule(path).named_modules():
            original = originals[inner_path]
            persistent = set(original._buffers) - original._non_persistent_buffers_set
            part._non_persistent_buffers_set = set(part._buffers) - persistent
