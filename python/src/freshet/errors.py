"""What can go wrong. A mistake in the arguments is a ValueError or a TypeError, and a deadline a TimeoutError."""

from collections.abc import Sequence

import grpc
import numpy as np
from numpy.typing import NDArray


def printable(text: str) -> str:
    """Replaces control codes, with which a stolen host could clear a terminal or forge a line of a log."""
    return "".join(character if character.isprintable() else " " for character in text)


class FreshetError(Exception):
    """The cluster refused a call, or could not answer it."""

    def __str__(self) -> str:
        return printable(super().__str__())


class FencedError(FreshetError):
    """A newer Publisher has opened the same writer. This one will never publish again."""


class GuardError(FreshetError):
    """A row broke a limit of its table, and the request that carried it was refused whole.

    A batch is several requests, so its other rows may have been published. A Publisher stays usable. A mirror stops.
    """

    def __init__(self, message: str, table: str, id: int, setting: str, figure: float, limit: float) -> None:
        super().__init__(message, table, id, setting, figure, limit)
        self.table = table
        #: That of the request's worst row.
        self.id = id
        #: "max_norm" or "max_move".
        self.setting = setting
        #: The row's norm, or how far it would have moved.
        self.figure = figure
        self.limit = limit

    def __str__(self) -> str:
        return printable(self.args[0])


class CapacityError(FreshetError):
    """The origin has reached its configured capacity, and has refused the ids that it had no rows for.

    All other rows are published. A Publisher stays usable. A mirror goes on, and sends the refused rows again later.
    """

    def __init__(self, table: str, ids: NDArray[np.uint64], versions: NDArray[np.uint64] | None = None) -> None:
        super().__init__(table, ids, versions)
        self.table = table
        #: The refused ones.
        self.ids = ids
        #: What the call would have returned, with 0 for each refused row. It is None from a mirror.
        self.versions = versions

    def __str__(self) -> str:
        return printable(
            f"table {self.table!r}: the origin has reached its capacity, and has refused {len(self.ids)} new ids, "
            f"such as {self.ids[0]}: delete rows, or raise origin.capacity or its memory, as `freshet status` says"
        )


class RolledBackError(FreshetError):
    """An operator has rolled the table's release back. This Publisher will never publish to that release again."""


class NotReadyError(FreshetError):
    """A host cannot prove that its rows are within the bound. It passes once the host has caught up."""

    def __init__(self, host: str, reason: str, age: float, ready_partitions: Sequence[int] = ()) -> None:
        super().__init__(host, reason, age, ready_partitions)
        self.host = printable(host)
        self.reason = printable(reason)
        #: How many seconds behind the host may be, or zero if it cannot tell.
        self.age = age
        #: The partitions that the host could answer for. It refused all others, though the reason is that of only one.
        self.ready_partitions = tuple(ready_partitions)

    def __str__(self) -> str:
        return f"host {self.host} is not ready: {self.reason}"


def transient(error: grpc.RpcError) -> bool:
    """Whether a call that failed may succeed if repeated."""
    return error.code() in (
        grpc.StatusCode.UNKNOWN,  # gRPC's word for a damaged TLS record
        grpc.StatusCode.INTERNAL,  # and for a damaged frame or message
        grpc.StatusCode.UNAVAILABLE,
        grpc.StatusCode.RESOURCE_EXHAUSTED,
        grpc.StatusCode.ABORTED,
        grpc.StatusCode.CANCELLED,
        grpc.StatusCode.DEADLINE_EXCEEDED,
    )


def distrust(error: grpc.RpcError) -> str | None:
    """Why the node's certificate was refused, if it was. gRPC tells that from an absent node only in words."""
    details = error.details() or ""
    if "CERTIFICATE_VERIFY_FAILED" in details:
        return "not trusted (CERTIFICATE_VERIFY_FAILED): use current credentials from this cluster's `freshet certs`"
    if "Hostname Verification" in details or "is not in peer certificate" in details:  # The second is an older gRPC's.
        return (
            "its certificate names another role or region: give a Publisher origin nodes, and a Reader one region's "
            "relays. If it is from an earlier version of Freshet, run `freshet certs` again and copy the folder"
        )
    return None


def other_site(error: grpc.RpcError) -> bool:
    """Whether the node refused a caller that it places in another site. Under TLS it says so with an alert."""
    details = error.details() or ""
    return "takes no calls from another site" in details or "ALERT_ACCESS_DENIED" in details


#: For a caller that gets no answer. It cannot tell a node that ignores it from a machine that is down.
SILENCE_ADVICE = (
    "If a node is up, it may be ignoring a caller from outside its site: "
    "run this in its site, or add this machine's address to that site's `networks`"
)


def timed_out(error: grpc.RpcError) -> bool:
    """Whether a call got no answer at all, by its own deadline or by that of its attempt to connect."""
    details = (error.details() or "").lower()
    return error.code() == grpc.StatusCode.DEADLINE_EXCEEDED or "timed out" in details or "timeout" in details


def explain(error: grpc.RpcError) -> str:
    return distrust(error) or f"{error.details()} ({error.code().name})"
