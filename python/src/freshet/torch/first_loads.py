"""Lets a ranker that starts beside its first trainer outwait a short first publish.

A tower can be served a moment before its embeddings, which hosts refuse until their first load has ended. A program
that has waited for the tower should not fail for that moment. But a large load takes hours, and calls must then fail
at once. So a reader's stand-ins wait only during the first few seconds in which they are refused.
"""

import time
import weakref
from collections.abc import Mapping

from freshet.arrays import Ids
from freshet.discovery import Discovery
from freshet.reader import Reader
from freshet.rows import Rows, UnansweredError

_LONGEST_WAIT, _ASK_EVERY = 10.0, 0.1
_first_refused_at: weakref.WeakKeyDictionary[Discovery, float] = weakref.WeakKeyDictionary()


def lookup_many(reader: Reader, ids: Mapping[str, Ids]) -> Mapping[str, Rows]:
    while True:
        try:
            return reader.lookup_many(ids)
        except UnansweredError as error:
            if "is still being loaded" not in str(error):
                raise
            now = time.monotonic()
            if now > _first_refused_at.setdefault(reader._discovery, now) + min(reader.timeout, _LONGEST_WAIT):
                raise
        time.sleep(_ASK_EVERY)
