import struct

import pytest
import xxhash

from freshet.v1.lookup_pb2 import LookupResponse


@pytest.fixture
def answer_of_zeros():
    """What a stand-in for a host of europe answers: a row of zeros for each id, under lookup.proto's checksum."""

    def answer(request, table, version=1, good_for_ns=0):
        count = len(request.ids)
        response = LookupResponse(
            region="europe", versions=[version] * count, found=[True] * count, values=bytes(count * table.width)
        )
        if good_for_ns:
            response.good_for.FromNanoseconds(good_for_ns)
        heads = b"".join(struct.pack("<3Q", id, version, 1 + table.width) for id in request.ids)
        sums = [xxhash.xxh3_64_intdigest(data) for data in (table.name.encode(), heads, response.values)]
        response.checksum = xxhash.xxh3_64_intdigest(struct.pack("<4Q", *sums, good_for_ns))
        return response

    return answer
