"""Runs one rank's script. Most attach unrelated models to the same tables, so they may have other options."""

import runpy
import sys

import freshet.torch.earlier_options

del sys.argv[0]
if not sys.argv[0].endswith("ordinary_ranks.py"):
    freshet.torch.earlier_options.check_unchanged = lambda *_: None
runpy.run_path(sys.argv[0], run_name="__main__")
