"""A Ranker whose model's Python never sees a served weight. It is a trial, and nothing else uses it.

Each kind of call is captured once, on fake tensors, and the graph then runs with each refresh's weights. A call that
cannot be captured is traced as usual, or refused.
"""

import threading
from collections.abc import Hashable
from typing import Any

import torch
from torch import nn
from torch.export.graph_signature import InputKind
from torch.overrides import TorchFunctionMode
from torch.utils import _pytree as pytree

from freshet.torch import calls
from freshet.torch.model_copies import ModelCopy
from freshet.torch.ranker import Ranker, _check_freshness

#: An export sets flags of the whole process.
_capturing = threading.Lock()


class _NoTakings(TorchFunctionMode):
    """An export drops a number that only a log has used, and the log with it."""

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if getattr(function, "__name__", "") in ("item", "tolist", "numpy", "__float__"):
            raise ValueError("the call takes a number out of a tensor, which its Python may log or keep")
        return function(*args, **(kwargs or {}))


class _OfTensors(nn.Module):
    """Takes only the tensors of a call. Its other arguments are constants of the graph."""

    def __init__(self, model: nn.Module, leaves: list[Any], spec: pytree.TreeSpec) -> None:
        super().__init__()
        self.model, self._spec = model, spec
        self._leaves = [(None if isinstance(each, torch.Tensor) else (each,)) for each in leaves]

    def forward(self, tensors: list[torch.Tensor]) -> Any:
        given = iter(tensors)
        args, kwargs = pytree.tree_unflatten([each[0] if each else next(given) for each in self._leaves], self._spec)
        with _NoTakings():
            return self.model(*args, **kwargs)


class _Graph:
    def __init__(self, module: _OfTensors, tensors: list[torch.Tensor]) -> None:
        sizes = [dict.fromkeys(range(each.dim()), torch.export.Dim.AUTO) for each in tensors]
        self._program = torch.export.export(module, (tensors,), dynamic_shapes=(sizes,), strict=False)
        nodes = self._program.graph.nodes
        inputs = [node.meta["val"] for node in nodes if node.op == "placeholder"]
        self._fakes = inputs[len(inputs) - len(tensors) :]
        sized = [size for each in self._fakes for size in each.shape if isinstance(size, torch.SymInt)]
        self._shapes = sized[0].node.shape_env if sized else None
        self._guard = self._shapes and self._shapes.produce_guards_expression(self._fakes, ignore_static=False)
        self._fitting = {tuple(each.shape for each in tensors)}
        self._state: tuple[ModelCopy | None, list[Any]] = None, []

    def fits(self, tensors: list[torch.Tensor]) -> bool:
        shapes = tuple(each.shape for each in tensors)
        if (
            self._guard
            and shapes not in self._fitting
            and self._shapes.evaluate_guards_expression(self._guard, tensors)
        ):
            self._fitting.add(shapes)
        return shapes in self._fitting

    def run(self, serving: ModelCopy, tensors: list[torch.Tensor]) -> Any:
        of, state = self._state
        if of is not serving:
            model = serving.model
            own = dict([*model.named_parameters("model", True, False), *model.named_buffers("model", True, False)])
            specs = [each for each in self._program.graph_signature.input_specs if each.kind != InputKind.USER_INPUT]
            state = [(self._program.constants | own)[str(each.target)] for each in specs]
            self._state = serving, state
        outputs = self._program.graph_module.forward(*state, *tensors)
        return pytree.tree_unflatten(outputs, self._program.call_spec.out_spec)


class CapturingRanker(Ranker):
    #: Whether a call that cannot be captured raises. If not, it is traced.
    refuses = False

    def forward(self, *args: Any, **kwargs: Any) -> Any:
        if self._is_overdue():
            self._current(args, kwargs)
        assert self._refresher.serving
        serving, scope = self._refresher.serving
        leaves, spec = pytree.tree_flatten((args, kwargs))
        tensors = [each for each in leaves if isinstance(each, torch.Tensor)]
        try:
            graph = self._graph_for(serving, leaves, spec, tensors)
        except Exception as error:
            if self.refuses:
                raise ValueError(f"the call cannot be captured: {error!r}") from error
            self.__dict__["why_not"] = error
            return super().forward(*args, **kwargs)
        outer, calls.this_thread.scope = calls.this_thread.scope, scope
        try:
            answer = graph.run(serving, tensors)
        finally:
            calls.this_thread.scope = outer
        _check_freshness(scope)
        return answer

    def _graph_for(
        self, serving: ModelCopy, leaves: list[Any], spec: pytree.TreeSpec, tensors: list[torch.Tensor]
    ) -> _Graph:
        if "why_not" in self.__dict__:
            raise ValueError("an earlier call was not captured")
        if not all(isinstance(each, torch.Tensor) for each in self._fixed.listed):
            raise ValueError("a graph would not follow changes to the objects in fixed")
        forms = tuple((each.dtype, each.dim()) if isinstance(each, torch.Tensor) else each for each in leaves)
        key: Hashable = spec.num_nodes, forms, self.release, self.training, torch.is_autocast_enabled("cpu")
        graphs: list[_Graph] = self.__dict__.setdefault("graphs", {}).setdefault(key, [])
        for graph in graphs:
            if graph.fits(tensors):
                return graph
        with _capturing:
            graphs.append(_Graph(_OfTensors(self._copy(serving.model, ()).model, leaves, spec), tensors))
        return graphs[-1]
