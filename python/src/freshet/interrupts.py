"""Ctrl-C, or sys.exit in a signal's handler, raises between any two calls on the main thread.

Neither gRPC nor the standard library's locks are written for that: they can be left locked, or with a call half begun.
"""

import logging
import threading
from collections.abc import Callable

#: Closing takes milliseconds, unless something was left so.
_PATIENCE = 5.0

_log = logging.getLogger("freshet")


class Condition(threading.Condition):
    """One that `with` never leaves locked. It enters and leaves the lock itself, with no Python code in between."""

    __enter__ = property(lambda self: self._lock.__enter__)
    __exit__ = property(lambda self: self._lock.__exit__)


def close_or_abandon(close: Callable[[], None]) -> None:
    """Calls close, but does not wait for it without end."""
    thread = threading.Thread(target=close, name="freshet-closing", daemon=True)
    try:
        thread.start()
    except RuntimeError:  # The interpreter is ending, which closes all connections.
        return
    thread.join(_PATIENCE)
    if thread.is_alive():
        _log.warning("a connection did not close, as may happen after a call was interrupted, and was left open")
