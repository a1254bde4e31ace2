"""Has an old version mirror and import some towers, and export them. Run it with that version's code:

git archive a173961 | tar x -C old && (cd old && go build -o bin/ ./cmd/freshet)
PATH=old/bin:$PATH PYTHONPATH=old/python/src python write.py a173961

The folder gets the export, and the towers' true weights in trained.safetensors.
"""

import subprocess
import sys
from pathlib import Path

import torch
from safetensors.torch import save_model
from torch import nn

import freshet.torch
from freshet.local import Cluster

FORMATS = {"tower": "fp32", "quantised": "int8", "nested": "fp32", "tied": "fp32", "tied_import": "fp32"}
TABLES = [{"name": name, "format": format, "dense": True} for name, format in FORMATS.items()]


def tied():
    shared = nn.Linear(4, 4)
    return nn.ModuleDict({"query": shared, "head": nn.Linear(4, 4), "document": shared})


def towers():
    return nn.ModuleDict(
        {
            "tower": nn.Sequential(nn.BatchNorm1d(4), nn.Linear(4, 8), nn.ReLU(), nn.Linear(8, 1)),
            "quantised": nn.Linear(4, 4),
            "nested": nn.ModuleDict({"users": nn.Embedding(5, 4), "out": nn.Linear(4, 1)}),
            "tied": tied(),
            "tied_import": tied(),
        }
    )


def main(folder):
    torch.manual_seed(0)
    model = towers()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    mirrored = {name: model[name] for name in FORMATS if name != "tied_import"}
    with (
        Cluster(TABLES, settings={"partitions": 1, "groups": 1}) as cluster,
        freshet.Publisher(cluster.origin_addresses, "trainer") as publisher,
    ):
        with freshet.torch.attach(publisher, optimizer, mirrored):
            for _ in range(5):
                optimizer.zero_grad()
                model["tower"](torch.randn(16, 4)).square().mean().backward()
                optimizer.step()
        folder.mkdir()
        save_model(model, folder / "trained.safetensors")
        for command in ["import", folder / "trained.safetensors", "--table=tied_import"], ["export", folder / "export"]:
            subprocess.run(["freshet", *command, "--config", cluster.config], check=True)


if __name__ == "__main__":
    main(Path(__file__).with_name(sys.argv[1]))
