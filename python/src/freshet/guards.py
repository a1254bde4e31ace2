"""Finds a guard's violation in the origin's refusal of a publish."""

import grpc
from google.rpc.status_pb2 import Status  # type: ignore[import-untyped]

from freshet.errors import GuardError
from freshet.v1.publish_pb2 import GuardViolation

DETAILS_TRAILER = "grpc-status-details-bin"


def as_details(violation: GuardViolation) -> bytes:
    """The trailer in which a stream of its own would have carried the violation."""
    status = Status()
    status.details.add().Pack(violation)
    return bytes(status.SerializeToString())


def guard_error(refusal: grpc.RpcError) -> GuardError | None:
    trailers = (entry.value for entry in refusal.trailing_metadata() or () if entry.key == DETAILS_TRAILER)
    for detail in Status.FromString(next(trailers, b"")).details:
        found = GuardViolation()
        if detail.Unpack(found):
            return GuardError(refusal.details() or "", found.table, found.id, found.setting, found.figure, found.limit)
    return None
