import struct

import pytest
import xxhash

from freshet.v1.lookup_pb2 import LookupManyResponse


@pytest.fixture
def answer_of_zeros():
    """What a stand-in for a host of europe answers: a row of zeros for each id, under lookup.proto's checksum."""

    def answer(request, table, version=1, good_for_ns=0):
        (count,) = request.counts
        ids = struct.unpack(f"<{count}Q", request.ids)
        response = LookupManyResponse(
            region="europe",
            versions=struct.pack("<Q", version) * count,
            found=b"\1" * count,
            values=bytes(count * table.width),
        )
        if good_for_ns:
            response.good_for.FromNanoseconds(good_for_ns)
        heads = b"".join(struct.pack("<3Q", id, version, 1 + table.width) for id in ids)
        sums = [xxhash.xxh3_64_intdigest(data) for data in (table.name.encode(), heads, response.values)]
        response.checksum = xxhash.xxh3_64_intdigest(struct.pack("<5Q", *sums, good_for_ns, count))
        return response

    return answer
