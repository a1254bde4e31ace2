"""Tables, and the arithmetic that says where a row lives. docs/api.md defines it."""

import enum
import functools
from collections.abc import Mapping
from dataclasses import dataclass, field, replace

import numpy as np
import xxhash
from numpy.typing import NDArray

from freshet.arrays import Ids
from freshet.formats import Format
from freshet.releases import BASE, release_of
from freshet.v1.directory_pb2 import DescribeResponse

MAX_LAYER_BYTES = 64 << 20
_FIRST_FACTOR, _SECOND_FACTOR = 0xBF58476D1CE4E5B9, 0x94D049BB133111EB
_WORD_MASK = 2**64 - 1


class Precision(enum.Enum):
    """How a table's grid is chosen, as its configuration says."""

    #: Weights are only rounded to the table's format.
    EXACT = 1
    #: The configuration gives the step.
    FIXED = 2
    #: The origin steers the step.
    AUTO = 3


@dataclass(frozen=True)
class Table:
    name: str
    format: Format
    #: The weights in a row, or zero for dense layers, which vary in length.
    dimension: int
    #: A retired table takes no publishes. Lookups go on.
    retired: bool = False
    #: Whether publishers round the table's rows, as last heard. Publisher.grid says to what.
    precision: Precision = field(default=Precision.EXACT, compare=False)
    #: Whether the release is only the default, which nobody chose. The cluster then refuses it unless it is live.
    by_default: bool = field(default=False, compare=False, repr=False)
    #: What the mirror that has filled the table says of its module, as last heard. Only freshet.torch reads it.
    options: bytes = field(default=b"", compare=False, repr=False)
    #: Whether an import has given it rows, as last heard. Only freshet.torch reads it.
    imported: bool = field(default=False, compare=False, repr=False)

    @property
    def release(self) -> str:
        """The release that the table belongs to. That of the configuration's tables is "base"."""
        return release_of(self.name)

    @property
    def dense(self) -> bool:
        return self.dimension == 0

    @functools.cached_property
    def _means_base(self) -> bool:
        return self.release == BASE and not self.by_default

    @functools.cached_property
    def _as_default(self) -> "Table":
        return replace(self, by_default=True)

    @functools.cached_property
    def width(self) -> int:
        """The bytes in a row, or zero for dense layers."""
        return 0 if self.dense else self.format.width(self.dimension)

    @functools.cached_property
    def code(self) -> np.uint64:
        """The table's name and shape in 64 bits."""
        code = xxhash.xxh3_64_intdigest(self.name.encode()) << 20 | self.format.value << 16 | self.dimension
        return np.uint64(code % 2**64)

    def partitions(self, ids: Ids, count: int) -> NDArray[np.uint16]:
        """Each row's partition, in a cluster that has count of them."""
        return partitions_of(ids ^ self.code, count)

    def partitions_of_few(self, ids: list[int], count: int) -> list[int]:
        """The same without NumPy, whose calls take longer than a dozen ids do."""
        code, partitions = int(self.code), []
        for row_id in ids:
            x = row_id ^ code
            x = (x ^ x >> 30) * _FIRST_FACTOR & _WORD_MASK
            x = (x ^ x >> 27) * _SECOND_FACTOR & _WORD_MASK
            partitions.append((x ^ x >> 31) % count)
        return partitions


def partitions_of(coded: Ids, count: int) -> NDArray[np.uint16]:
    """Table.partitions for rows of any tables, each given as its id XOR its table's code."""
    x = (coded ^ coded >> np.uint64(30)) * np.uint64(_FIRST_FACTOR)
    x = (x ^ x >> np.uint64(27)) * np.uint64(_SECOND_FACTOR)
    return np.asarray((x ^ x >> np.uint64(31)) % np.uint64(count), np.uint16)


def tables_of(description: DescribeResponse) -> dict[str, Table]:
    return {
        table.name: Table(
            table.name,
            Format(table.format),
            table.dimension,
            table.retired,
            Precision(table.precision or Precision.EXACT),
            options=table.options,
            imported=table.imported,
        )
        for table in description.tables
    }


def find_table(tables: Mapping[str, Table], name: str) -> Table:
    if name not in tables:
        raise ValueError(f"unknown table {name!r}: use one of {sorted(tables)}, or add it to the configuration")
    return tables[name]
