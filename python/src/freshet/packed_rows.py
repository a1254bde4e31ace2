"""A Rows message in protobuf's wire format, made without copying its ids or values.

The protobuf library would take the ids one by one, and copy the values three times, all under the GIL.
"""

import functools
import struct
from dataclasses import dataclass
from typing import Self, TypeAlias

import numpy as np
import xxhash

from freshet.v1.publish_pb2 import PublishToGroupRequest, Rows

Piece: TypeAlias = bytes | memoryview
#: The wire type of bytes, messages and packed numbers.
_LENGTH_DELIMITED = 2


@functools.lru_cache(4096)
def field_header(number: int, length: int) -> bytes:
    """What comes before a field's bytes."""
    return _varint(number << 3 | _LENGTH_DELIMITED) + _varint(length)


def _varint(number: int) -> bytes:
    digits = []
    while number > 0x7F:
        digits.append(number & 0x7F | 0x80)
        number >>= 7
    return bytes([*digits, number])


def checksum(table: str, ids: Piece, values: Piece, deletes: Piece) -> int:
    """As publish.proto defines it."""
    sums = map(xxhash.xxh3_64_intdigest, (table.encode(), ids, values, deletes))
    return xxhash.xxh3_64_intdigest(struct.pack("<4Q", *sums))


@dataclass(frozen=True)
class PackedRows:
    table: str
    #: Joined, they are the field `rows` of a PublishToGroupRequest.
    pieces: list[Piece]
    size: int

    @classmethod
    def of(
        cls,
        table: str,
        *,
        ids: Piece = b"",
        values: Piece = b"",
        deletes: Piece = b"",
        importance: Piece = b"",
        bulk: bool = False,
        paced: bool = False,
        names_release: bool = False,
    ) -> Self:
        """Each column is given as flat, little-endian bytes, which must not change afterwards."""
        head = Rows(
            table=table,
            bulk=bulk,
            paced=paced,
            names_release=names_release,
            checksum=checksum(table, ids, values, deletes),
        )
        pieces: list[Piece] = [head.SerializeToString()]
        for number, column in (
            (Rows.IDS_FIELD_NUMBER, ids),
            (Rows.VALUES_FIELD_NUMBER, values),
            (Rows.DELETES_FIELD_NUMBER, deletes),
            (Rows.IMPORTANCE_FIELD_NUMBER, importance),
        ):
            if len(column):
                pieces += field_header(number, len(column)), column
        size = sum(map(len, pieces))
        return cls(table, [field_header(PublishToGroupRequest.ROWS_FIELD_NUMBER, size), *pieces], size)

    def detached(self) -> Self:
        """Returns a copy that keeps no other rows in memory. It is under the same checksum."""
        return type(self)(self.table, [b"".join(self.pieces)], self.size)

    def intact(self) -> bool:
        """Whether they still pass their checksum."""
        rows = PublishToGroupRequest.FromString(b"".join(self.pieces)).rows
        ids, deletes = (np.array(list(column), "<u8").tobytes() for column in (rows.ids, rows.deletes))
        return rows.checksum == checksum(rows.table, ids, rows.values, deletes)
