"""Imports files that the safetensors library wrote, and reads the export with it."""

import json
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from safetensors import TensorSpec, deserialize, serialize_file

binary, config, host = sys.argv[1:4]
folder = Path(sys.argv[4])
random = np.random.default_rng(1)
# NumPy has no bfloat16, so its bits travel as uint16.
TYPES = {"F32": "<f4", "F16": "<f2", "BF16": "<u2", "U8": "u1", "I64": "<i8"}


def freshet(*arguments, refusal=None):
    done = subprocess.run([binary, *map(str, arguments), "--config", config], capture_output=True, text=True)
    assert (done.returncode != 0) == bool(refusal) and (refusal or "") in done.stderr, done
    return {line.split()[0]: line.split()[1:] for line in done.stdout.splitlines()}


def save(name, tensors):
    def spec(array):
        kind = "bfloat16" if array.dtype == np.uint16 else array.dtype.name
        return TensorSpec(dtype=kind, shape=array.shape, data_ptr=array.ctypes.data, data_len=array.nbytes)

    serialize_file({key: spec(array) for key, array in tensors.items()}, folder / name, metadata={"format": "pt"})
    return folder / name


def export(name):
    """Returns each row's bytes and version, by table and id."""
    freshet("export", folder / name)
    rows = {}
    for piece in json.loads((folder / name / "manifest.json").read_text())["files"]:
        table = piece["table"]
        tensors = {
            key.removeprefix(table + "."): np.frombuffer(t["data"], TYPES[t["dtype"]]).reshape(t["shape"])
            for key, t in deserialize((folder / name / piece["file"]).read_bytes())
        }
        for i, id in enumerate(tensors["ids"].tolist()):
            assert (table, id) not in rows
            value = tensors["weight"][i] if "weight" in tensors else tensors[str(id)]
            rows[table, id] = (value, int(tensors["versions"][i]))
    return rows


def weights(*shape):
    return random.normal(size=shape).astype(np.float32)


# A state dict: implicit ids, fp32 that must be rounded, and a layer under PyTorch's name for it.
users, items, layer = weights(70_000, 4), weights(300, 128), weights(8, 5)
state = save("state.safetensors", {"users.weight": users, "items.weight": items, "mlp.0.weight": layer})
# Rows that are already in their serving formats, with ids of their own.
words = (weights(3, 33).view(np.uint32) >> 16).astype(np.uint16)
ads = np.hstack([random.integers(256, size=(2, 24), dtype=np.uint8), np.float32([[0.5, -1], [2, 3]]).view(np.uint8)])
packed = save("packed.safetensors", {"words.weight": words, "words.ids": np.int64([5, -1, 2**40]), "ads": ads, "ads.ids": np.int32([9, 7])})

freshet("import", state, packed, refusal="mlp.0.weight is not")
for why, tensors in {
    "weight 2 of id 1 is +Inf": {"items.weight": np.float32(np.arange(256).reshape(2, 128) == 130) * 1e9},
    "id 3 of table users appears twice": {"users.weight": weights(2, 4), "users.ids": np.int64([3, 3])},
    "needs [ROWS 4]": {"users.weight": weights(2, 5)},
    "F64 cannot become": {"users.weight": np.zeros((2, 4))},
    "tower.0.bias is F64": {"tower.0.bias": np.zeros(2)},
    "has no weights beside it": {"users.ids": np.int64([1])},
}.items():
    freshet("import", packed, save("bad.safetensors", tensors), refusal=why)
assert export("empty") == {}

assert freshet("import", state, packed, "--rename", "mlp.0.weight=tower.3")["users"] == ["0", "0", "70000", "0", "0"]
wanted = {("tower", 3): layer.ravel()}
for table, ids, values in [
    ("users", range(len(users)), users),
    ("items", range(len(items)), items.astype(np.float16)),
    ("words", [5, -1, 2**40], words),
    ("ads", [9, 7], ads),
]:
    wanted |= {(table, id): value for id, value in zip(ids, values)}
first = export("first")
assert first.keys() == wanted.keys()
assert all(first[key][0].dtype == value.dtype and first[key][0].tobytes() == value.tobytes() for key, value in wanted.items())

# The exported version is the one that a host serves.
while True:
    served = subprocess.run([binary, "get", "users", "69999", "--host", host, "--json"], capture_output=True, text=True).stdout
    if served and json.loads(served)["found"]:
        break
    time.sleep(0.1)
assert int(json.loads(served)["version"]) == first["users", 69999][1]

# A plain file is not a whole snapshot, so the rows that it lacks are kept. Floats are quantised for an int8 table.
users[1] += 1
floats = weights(1, 24)
counts = freshet("import", save("few.safetensors", {"users.weight": users[:10], "ads.weight": floats}))
assert counts["users"] == ["9", "1", "0", "0", "69990"], counts
second = export("second")
assert {key for key in second if key not in first or second[key][1] != first[key][1]} == {("users", 1), ("ads", 0)}
fused = second["ads", 0][0]
scale, bias = fused[24:].view(np.float32)
assert np.abs(fused[:24] * scale + bias - floats[0]).max() <= scale
