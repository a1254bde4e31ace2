"""How a ranker's modules find their Reader, also in a copy, a pickle or an exported graph.

A graph can hold only text. So each Reader gets a name that says how to connect again, and a process that is given a
name which it does not know opens a Reader of its own. The name has the release too, so a saved model never reads the
rows of another training run than its towers'.
"""

import itertools
import json
import threading
import weakref
from typing import Self

from freshet.reader import Reader

_lock = threading.RLock()
_serials = itertools.count()
_names: weakref.WeakKeyDictionary[Reader, str] = weakref.WeakKeyDictionary()
_given: weakref.WeakValueDictionary[str, Reader] = weakref.WeakValueDictionary()
#: Those that this process has opened for models that it loaded, by their settings. They stay open until it ends.
_opened: dict[str, Reader] = {}
_for_loaded_models: Reader | None = None


class Connection:
    """A module's hold on its Reader. Copies of the module share it, and a pickle has only its name."""

    def __init__(self, reader: Reader) -> None:
        self._reader = reader  # keeps the name known
        with _lock:
            if reader not in _names:
                settings = [reader._settings, reader.release, reader._is_named]
                _names[reader] = f"{json.dumps(settings)}#{next(_serials)}"
                _given[_names[reader]] = reader
            self.name = _names[reader]

    def __deepcopy__(self, memo: object) -> Self:
        return self

    def __getstate__(self) -> dict[str, str]:
        return {"name": _settings_in(self.name) + "#"}


def serve_from(reader: Reader | None) -> None:
    """Has models that this process loads from files use this reader, and not the relays they were saved with."""
    global _for_loaded_models
    _for_loaded_models = reader


def reader_named(name: str) -> Reader:
    reader = _given.get(name)
    if reader:
        return reader
    arguments, release, is_named = json.loads(_settings_in(name))
    reader = _for_loaded_models or _open_once(json.dumps(arguments))
    return reader._lend(release, is_named=is_named)


def _open_once(arguments: str) -> Reader:
    with _lock:
        if arguments not in _opened:
            _opened[arguments] = Reader(**json.loads(arguments))
        return _opened[arguments]


def _settings_in(name: str) -> str:
    return name.rpartition("#")[0]
