"""Checks answers against their checksums, as the .proto files define them. One without a checksum fails."""

import struct

import numpy as np
import xxhash
from google.protobuf.duration_pb2 import Duration
from numpy.typing import NDArray

from freshet.v1.lookup_pb2 import LookupManyRequest
from freshet.v1.publish_pb2 import PublishToGroupResponse, ReadRequest, ReadResponse
from freshet.v1.table_pb2 import ListRequest, ListResponse


def lookup_checksum(
    request: LookupManyRequest,
    versions: NDArray[np.uint64],
    sizes: NDArray[np.int64],
    values: bytes | memoryview,
    good_for: Duration,
) -> int:
    """The checksum of an answer with these columns. A row's size is 1 + its bytes, or 0 if it was not found."""
    heads = np.empty((len(versions), 3), "<u8")
    heads[:, 0], heads[:, 1], heads[:, 2] = np.frombuffer(request.ids, "<u8"), versions, sizes
    return checksum_of_heads(request, heads.data, values, good_for)


def checksum_of_heads(
    request: LookupManyRequest, heads: bytes | memoryview, values: bytes | memoryview, good_for: Duration
) -> int:
    """Like lookup_checksum, given three packed words for each row: its id, its version and its size."""
    nanoseconds = (good_for.seconds * 10**9 + good_for.nanos) % 2**64
    # Slicing a message's list is much faster than iterating over it, which ends in an exception.
    return _checksum("\n".join(request.tables[:]), heads, values, nanoseconds, *request.counts[:])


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
    words = [answer.version, answer.sequence, *answer.unchanged, *answer.unchanged_versions]
    checksum = xxhash.xxh3_64_intdigest(struct.pack(f"<{len(words)}Q", *words))
    return answer.checksum == (checksum + answer.now.clock + answer.now.milliseconds) % 2**64


def _checksum(table: str, heads: bytes | memoryview, values: bytes | memoryview, *more: int) -> int:
    digest = xxhash.xxh3_64_intdigest
    return digest(struct.pack(f"<{3 + len(more)}Q", digest(table.encode()), digest(heads), digest(values), *more))
