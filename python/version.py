"""Gives the package the version of its checkout, when it is built."""

import subprocess
from pathlib import Path

__version__: str = subprocess.check_output([Path(__file__).parent.parent / "tools" / "version"], text=True).strip()
