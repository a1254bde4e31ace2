import re
import subprocess
import sys
from pathlib import Path

import pytest

EXAMPLE = Path(__file__).parents[2] / "examples/recommender.py"


@pytest.mark.parametrize("from_file", [False, True])
def test_the_recommender_learns_and_plots(tmp_path, from_file):
    lines = [f"{i % 7}::0{i % 4}::{i % 4}::{5000 - i}\n" for i in range(5000)]
    (tmp_path / "ratings.dat").write_text("".join(lines))
    source = [tmp_path / "ratings.dat"] if from_file else ["--count", "5000"]
    command = [sys.executable, EXAMPLE, *source, "--seconds", "5", "--plot", tmp_path / "plot.png"]
    report = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    losses = {name: float(loss) for name, loss in re.findall(r"^([A-Za-z ]+?) +(\d\.\d+) ", report, re.MULTILINE)}
    assert list(losses) == ["live model", "Freshet", "oldest first", "snapshots"]
    assert losses["live model"] < 0.69, "no better than a coin"
    assert (tmp_path / "plot.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.parametrize("model", ["dlrm", "normalised"])
def test_a_model_with_a_dense_tower_is_served_rounded(tmp_path, model):
    command = [sys.executable, EXAMPLE, "--model", model, "--compare", "auto", "--count", "5000", "--seconds", "5"]
    report = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, cwd=tmp_path).stdout
    assert re.search(r"^auto +0\.\d+ ", report, re.MULTILINE)


def test_two_ranks_are_served_in_two_regions():
    command = [sys.executable, EXAMPLE.with_name("torchrec_regions.py")]
    report = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert re.findall(r"^(\w+) gives the trainer's 128 scores", report, re.MULTILINE) == ["east", "west"]
