"""The formats are those of real PyTorch and FBGEMM."""

import fbgemm_gpu  # noqa: F401 (registers torch.ops.fbgemm)
import numpy as np
import pytest
import torch

from freshet import Format, decode, encode


@pytest.fixture(params=[4, 36, 128])
def weights(request):
    generator = torch.Generator().manual_seed(1)
    scales = 10 ** torch.linspace(-8, 3, 5000)[:, None]
    return torch.randn(5000, request.param, generator=generator) * scales


@pytest.mark.parametrize(("format", "dtype"), [(Format.FP16, torch.float16), (Format.BF16, torch.bfloat16)])
def test_halves_are_rounded_as_pytorch_rounds_them(weights, format, dtype):
    assert np.array_equal(encode(format, weights), weights.to(dtype).view(torch.uint8))
    assert np.array_equal(encode(format, weights.to(dtype)), encode(format, weights))


def test_int8_rows_are_fbgemms_bytes(weights):
    packed = encode(Format.INT8, weights)
    assert np.array_equal(packed, torch.ops.fbgemm.FloatToFused8BitRowwiseQuantized(weights))
    assert np.array_equal(packed, torch.ops.quantized.embedding_bag_byte_prepack(weights))


def test_fbgemm_reads_int8_rows(weights):
    packed = encode(Format.INT8, weights)
    theirs = torch.ops.fbgemm.Fused8BitRowwiseQuantizedToFloat(torch.from_numpy(packed))
    # FBGEMM may fuse the multiplication with the addition, and so round once less.
    error = (theirs - torch.from_numpy(decode(Format.INT8, packed))).abs()
    assert (error <= 2**-22 * weights.abs().amax(dim=1, keepdim=True)).all()
