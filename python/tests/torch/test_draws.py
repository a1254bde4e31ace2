"""Once a named checkpoint is loaded, Freshet hears each `normal_` and `uniform_`. Other code must not notice."""

import warnings

import pytest
import torch
from torch import nn
from torch.overrides import TorchFunctionMode

import freshet.torch.draws


@pytest.fixture(autouse=True)
def loaded():
    model = nn.Linear(8, 8)
    model.load_state_dict(nn.Linear(8, 8).state_dict())
    return model


def test_a_torch_function_is_given_pytorchs_own_method():
    class SkipsDraws(TorchFunctionMode):
        def __torch_function__(self, func, types, args=(), kwargs=None):
            return args[0] if func is torch._C.TensorBase.normal_ else func(*args, **kwargs or {})

    with SkipsDraws():
        assert torch.ones(8, 8).normal_().eq(1).all()


def test_a_draw_can_be_compiled_under_a_default_device():
    with torch.device("cpu"):
        assert torch.compile(lambda x: x.uniform_() + 1, backend="eager", fullgraph=True)(torch.ones(8, 8)).lt(2).any()


def test_a_draw_is_traced_with_no_warning():
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        torch.jit.trace(lambda x: x.clone().normal_(), torch.ones(8, 8), check_trace=False)
    assert torch.jit.TracerWarning not in [each.category for each in caught]


@pytest.mark.filterwarnings("ignore")
def test_a_nested_tensor_may_be_drawn():
    assert torch.nested.nested_tensor([torch.ones(5, 8), torch.ones(3, 8)]).normal_()[0].ne(1).any()


def test_a_draw_looks_at_no_weight_of_another_size(monkeypatch):
    looked_at = []
    monkeypatch.setattr(freshet.torch.draws, "is_plain", looked_at.append)
    torch.empty(7, 191).normal_()
    assert not looked_at


class Subclass(torch.Tensor):
    pass


@pytest.mark.parametrize("how", ["on a subclass", "through the class"])
def test_any_draw_can_be_compiled_as_one_graph(how):
    if how == "on a subclass":
        torch.compile(lambda x: x.normal_(), backend="eager", fullgraph=True)(torch.ones(8).as_subclass(Subclass))
    else:
        torch.compile(lambda x: torch.Tensor.normal_(x), backend="eager", fullgraph=True)(torch.ones(8))
    assert "normal_" in vars(torch.Tensor)  # Draws are heard again.


@pytest.mark.xfail(strict=True, raises=torch._dynamo.exc.Unsupported, reason="1820: a reset drops Dynamo's callbacks")
def test_any_draw_can_be_compiled_after_a_reset_of_the_compiler():
    torch.compiler.reset()
    torch.compile(lambda x: torch.Tensor.normal_(x), backend="eager", fullgraph=True)(torch.ones(8))
