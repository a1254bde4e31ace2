import contextlib
import os
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.fixture
def publisher(publisher, monkeypatch):
    """Tests share their cluster, and a mirror refuses a table that still has the rows of a larger or another model.

    It also refuses other options than the last test's. test_restarts.py has a publisher of its own, and so both checks.
    """
    for adapter in filter(None, map(sys.modules.get, ["freshet.torch", "freshet.torchrec"])):
        monkeypatch.setitem(adapter.attach.__kwdefaults__, "other_run", "replace")
        monkeypatch.setattr("freshet.torch.earlier_options.check_unchanged", lambda *_: None)
    for table in publisher._tables.values():
        if not table.dense:
            for ids in publisher._origin(lambda: True).list_ids(table):
                publisher.delete(table.name, ids)
    return publisher


@pytest.fixture
def run_two_ranks():
    def run_two_ranks(script, *arguments):
        loopback = {
            **os.environ,
            "OMP_NUM_THREADS": "1",
            "GLOO_SOCKET_IFNAME": "lo0" if sys.platform == "darwin" else "lo",
        }
        with contextlib.ExitStack() as stack:
            ranks = []
            for rank in "01":
                command = [sys.executable, *map(Path(__file__).with_name, ("run_rank.py", script)), rank, *arguments]
                ranks.append(stack.enter_context(subprocess.Popen(command, env=loopback)))
                stack.callback(ranks[-1].kill)
            assert [rank.wait() for rank in ranks] == [0, 0]

    return run_two_ranks
