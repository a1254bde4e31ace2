"""Checks answers against their checksums, as the .proto files define them. One without a checksum fails."""

import numpy as np
import xxhash
from numpy.typing import NDArray

from freshet.arrays import Ids
from freshet.v1.lookup_pb2 import LookupResponse
from freshet.v1.publish_pb2 import PublishToGroupResponse, ReadRequest, ReadResponse
from freshet.v1.table_pb2 import ListRequest, ListResponse


def lookup_intact(
    table: str,
    ids: Ids,
    versions: NDArray[np.uint64],
    found: NDArray[np.bool_],
    values: NDArray[np.uint8],
    answer: LookupResponse,
) -> bool:
    """Whether the columns that were taken out of an answer pass its checksum. Values has a row for each id."""
    good_for = (answer.good_for.seconds * 10**9 + answer.good_for.nanos) % 2**64
    heads = np.empty((len(ids), 3), "<u8")
    heads[:, 0], heads[:, 1], heads[:, 2] = ids, versions, found * (1 + values.shape[1])
    return answer.checksum == _checksum(table, heads.tobytes(), values.reshape(-1).data, good_for)


def read_intact(request: ReadRequest, answer: ReadResponse) -> bool:
    if not len(request.ids) == len(answer.versions) == len(answer.values):
        return False
    sizes = [1 + len(value) if value else 0 for value in answer.values]
    heads = np.array([request.ids, answer.versions, sizes], "<u8").T
    return answer.checksum == _checksum(request.table, heads.tobytes(), b"".join(answer.values))


def listing_intact(request: ListRequest, page: ListResponse) -> bool:
    """For a page without values."""
    if len(page.ids) != len(page.versions):
        return False
    heads = np.ones((len(page.ids), 3), "<u8")
    heads[:, 0], heads[:, 1] = np.array(page.ids, "<u8"), np.array(page.versions, "<u8")
    words = (request.partition, getattr(request, "from"), page.next, page.as_of)
    return page.checksum == _checksum(request.table, heads.tobytes(), b"", *words)


def acknowledgement_intact(answer: PublishToGroupResponse) -> bool:
    words = np.array([answer.version, answer.sequence, *answer.unchanged, *answer.unchanged_versions], "<u8")
    checksum = xxhash.xxh3_64_intdigest(words.tobytes()) + answer.now.clock + answer.now.milliseconds
    return answer.checksum == checksum % 2**64


def _checksum(table: str, heads: bytes, values: bytes | memoryview, *more: int) -> int:
    words = [*(xxhash.xxh3_64_intdigest(data) for data in (table.encode(), heads, values)), *more]
    return xxhash.xxh3_64_intdigest(np.array(words, "<u8").tobytes())
