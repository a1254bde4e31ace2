"""Holds a new mirror to the options with which its tables were trained before."""

from collections.abc import Mapping, Sequence

import numpy as np

from freshet.formats import decode
from freshet.origin import OriginReader
from freshet.table import Table
from freshet.torch.layout import tags_id, tags_in
from freshet.torch.record import Record, check_unchanged, pack, split


def check_options(
    record: Record, tables: Sequence[Table], partitions: int, origin: OriginReader, in_receipts: Mapping[str, bytes]
) -> None:
    """Raises ValueError for others. A tower's record speaks for a receipt that has none, as after an upgrade."""
    check_unchanged(record, in_receipts)
    lacking = record.keys() & {table.partition("@")[0] for table, options in in_receipts.items() if not options}
    for tower in [table for table in tables if table.dense and lacking]:
        [row] = origin.read(tower, np.array([tags_id(tower, partitions)], np.uint64))
        earlier, _ = split(tags_in(decode(tower.format, np.frombuffer(row, np.uint8)[np.newaxis])[0] if row else None))
        check_unchanged(record, {name: pack(earlier[name]) for name in lacking & earlier.keys()})
