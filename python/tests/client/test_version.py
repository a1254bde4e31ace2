"""The package's version comes from git, so that pip sees each commit as an upgrade."""

import runpy
import shutil
import subprocess
import tomllib
from pathlib import Path

CHECKOUT = Path(__file__).parents[3]


def test_the_version_rises_with_each_commit_and_tag(tmp_path):
    settings = tomllib.loads((CHECKOUT / "python/pyproject.toml").read_text())
    source = "python/" + settings["tool"]["hatch"]["version"]["path"]
    for name in (source, "tools/version"):
        (tmp_path / name).parent.mkdir()
        shutil.copy(CHECKOUT / name, tmp_path / name)

    def version_after(*command):
        identity = ["-c", "user.name=test", "-c", "user.email=test@example.com"]
        subprocess.run(["git", "init", "--quiet"], cwd=tmp_path, check=True)
        subprocess.run(["git", *identity, *command], cwd=tmp_path, check=True)
        return runpy.run_path(str(tmp_path / source))["__version__"].split("+")[0]

    commit = ("commit", "--quiet", "--allow-empty", "--message", "more")
    steps = [commit, commit, ("tag", "v0.2"), commit]
    assert [version_after(*step) for step in steps] == ["0.1.1", "0.1.2", "0.2.0", "0.2.1"]
