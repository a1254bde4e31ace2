"""Publish embedding rows to a Freshet cluster, and look them up.

A trainer uses a Publisher, and a ranker a Reader. freshet.torch and freshet.torchrec attach them to a model.
"""

from freshet import forks as forks  # first, so that it sees whether the program has imported grpc
from freshet.batch import Batch
from freshet.errors import CapacityError, FencedError, FreshetError, GuardError, NotReadyError, RolledBackError
from freshet.formats import Format, decode, encode
from freshet.grid import Grid
from freshet.publisher import Publisher
from freshet.reader import Reader
from freshet.receipt import Receipt
from freshet.rows import Rows, UnansweredError
from freshet.table import Precision, Table

__all__ = [
    "Batch",
    "CapacityError",
    "FencedError",
    "Format",
    "FreshetError",
    "Grid",
    "GuardError",
    "NotReadyError",
    "Precision",
    "Publisher",
    "Reader",
    "Receipt",
    "RolledBackError",
    "Rows",
    "Table",
    "UnansweredError",
    "decode",
    "encode",
]
