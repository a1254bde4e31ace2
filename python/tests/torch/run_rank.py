"""Runs one rank's script. Those attach unrelated models to the same tables, so they may have other options."""

import runpy
import sys

import freshet.torch.earlier_options

freshet.torch.earlier_options.check_unchanged = lambda *_: None
del sys.argv[0]
runpy.run_path(sys.argv[0], run_name="__main__")
