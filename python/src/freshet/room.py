"""Cuts a publisher's bulk batch into the parts that the regions have room for. A mirror has a Load for that."""

import time
from collections.abc import Callable, Iterator

from freshet.batch import Batch
from freshet.errors import FreshetError
from freshet.v1.bulk_pb2 import ReserveRequest, ReserveResponse


def parts_with_room(batch: Batch, reserve: Callable[[ReserveRequest], ReserveResponse]) -> Iterator[Batch]:
    """Yields each part once the origin has granted it room, which may take minutes."""
    # The origin forgets a load that has been silent, and takes one that begins with rows for another leader's.
    reserve(ReserveRequest())
    row_bytes = 0 if batch.values is None else batch.values.shape[1]
    done = bytes_granted = 0
    was_held = False
    while done < len(batch.ids):
        request = ReserveRequest(table=batch.table.name, rows=len(batch.ids) - done, row_bytes=row_bytes)
        if not was_held:  # Otherwise the rows of loads that have ended may be on their way too.
            request.bytes_granted = bytes_granted
        else:
            request.bytes_granted_while_held = bytes_granted
        answer = reserve(request)
        bytes_granted += answer.bytes
        was_held = was_held or answer.rows < request.rows
        if answer.rows:
            yield batch.some_rows(slice(done, done + answer.rows))
            done += answer.rows
        elif answer.stalled:
            raise FreshetError(
                f"region {answer.paced_by} has had no room for twice the staleness bound, and is not catching up: "
                "slow the training or raise that region's budget, and load the rows again"
            )
        time.sleep(answer.retry_after.ToTimedelta().total_seconds())
