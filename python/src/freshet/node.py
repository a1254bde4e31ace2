"""A connection to one node, and the calls that clients make on it."""

import contextlib
import hashlib
import queue
import random
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Literal, Protocol, TypeAlias, TypeVar, cast

import grpc

from freshet import forks
from freshet.errors import SILENCE_ADVICE, FreshetError, distrust, explain, other_site, timed_out, transient
from freshet.v1.bulk_pb2 import ReserveRequest, ReserveResponse
from freshet.v1.directory_pb2 import DescribeRequest, DescribeResponse, Role
from freshet.v1.lookup_pb2 import LookupManyRequest, LookupManyResponse
from freshet.v1.publish_pb2 import (
    PublishToGroupResponse,
    PublishToNodeResponse,
    ReadRequest,
    ReadResponse,
    WatchLeadersRequest,
    WatchLeadersResponse,
)
from freshet.v1.release_pb2 import (
    ListReceiptsRequest,
    ListReceiptsResponse,
    RecordLoadRequest,
    RecordLoadResponse,
    RecordProofsRequest,
    RecordProofsResponse,
)
from freshet.v1.table_pb2 import ListRequest, ListResponse, NoteComparisonRequest, NoteComparisonResponse
from freshet.v1.writers_pb2 import ReportMirrorRequest, ReportMirrorResponse

NodeRole: TypeAlias = Literal["origin", "relay", "host"]
Answer_co = TypeVar("Answer_co", covariant=True)

_OPTIONS = [
    # Nodes place a caller by its address, and https_proxy is meant for the internet.
    ("grpc.enable_http_proxy", 0),
    ("grpc.max_receive_message_length", 96 << 20),
    # gRPC's own backoff grows to two minutes, which would hide a restarted node for that long.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # Otherwise a node that is dialled afresh would get the old connection, which may be dead.
    ("grpc.use_local_subchannel_pool", 1),
    # gRPC sets TCP_USER_TIMEOUT to this timeout. After a long cut, TCP would not try again for up to two minutes. And
    # where large packets are lost, the break shows an origin node that it has lost a publisher.
    ("grpc.keepalive_time_ms", 600_000),
    ("grpc.keepalive_timeout_ms", 5_000),
]

#: The channels for which gRPC could not start a thread. Their calls never end, and nor would closing or collecting one.
_threadless: list[grpc.Channel] = []


class Stream(Protocol[Answer_co]):
    """The answers of a streaming call. Iterating raises grpc.RpcError once it has failed or was cancelled."""

    def __iter__(self) -> Iterator[Answer_co]: ...
    def cancel(self) -> bool: ...


def shuffled(addresses: Iterable[str]) -> list[str]:
    """It leaves the random module's generator alone, which trainers seed alike."""
    listed = list(addresses)
    random.SystemRandom().shuffle(listed)
    return listed


@dataclass
class ClusterPin:
    """The id of the cluster that a client stays with. Once it is set, nodes of any other refuse the client's calls."""

    id: str = ""
    #: A reader's region. Once it is set, a new connection takes only a certificate of that region.
    region: str = ""

    def server_name(self, role: NodeRole) -> str:
        region = f"{hashlib.sha256(self.region.encode()).hexdigest()[:32]}." if self.region else ""
        return f"{region}{role}.freshet"

    def header(self) -> tuple[tuple[str, str], ...]:
        return (("freshet-cluster-id", self.id),) if self.id else ()


class Node:
    """Connects when first used. Once closed, its calls end as cancelled and new ones raise ValueError.

    While the process can start no thread, a new call may raise RuntimeError. A later one can still succeed.
    """

    def __init__(
        self,
        address: str,
        role: NodeRole,
        credentials: grpc.ChannelCredentials | None,
        pin: ClusterPin | None = None,
        target: str | None = None,
    ) -> None:
        """A target from Names takes the place of the name in the address, for as long as the node lasts."""
        self.address = address
        self._target = target or address
        self.role = role
        self._credentials = credentials
        self._pin = pin or ClusterPin()
        #: Whether its calls were ever ended on purpose, for a fork.
        self.hung_up = False
        #: Whether it has answered a request for its description by placing the caller in another site.
        self.refused = False
        if reason := forks.why_unusable():
            raise FreshetError(reason)
        with forks.fork_lock():
            self.dial()
            forks.opened(self)

    def dial(self) -> None:
        if self._credentials is None:
            self._channel = grpc.insecure_channel(self._target, _OPTIONS)
        else:  # A certificate names its node's role, and not its address.
            name = ("grpc.ssl_target_name_override", self._pin.server_name(self.role))
            self._channel = grpc.secure_channel(self._target, self._credentials, [*_OPTIONS, name])

    def hang_up(self) -> None:
        self.hung_up = True
        self._close_channel()

    def close(self) -> None:
        with forks.closing(self):
            self._close_channel()

    def _close_channel(self) -> None:
        if self._channel not in _threadless:
            self._channel.close()

    @contextlib.contextmanager
    def _beginning_call(self) -> Iterator[None]:
        with forks.fork_lock():
            if self._channel in _threadless:
                probe = threading.Thread(name="freshet-probe")
                probe.start()  # While that raises, another channel would only be lost too.
                probe.join()
                self.dial()
            channel = self._channel
            try:
                yield
            except RuntimeError:
                _threadless.append(channel)
                raise

    def redial(self) -> "Node":
        return Node(self.address, self.role, self._credentials, self._pin)

    def describe(self, timeout: float) -> "grpc.Future[DescribeResponse]":
        with self._beginning_call():
            call = self._channel.unary_unary(*_method("DirectoryService/Describe", DescribeResponse))
            return call.future(DescribeRequest(only_own_hosts=True), timeout, self._pin.header())

    def lookup(self, request: LookupManyRequest) -> "grpc.Future[LookupManyResponse]":
        with self._beginning_call():
            call = self._channel.unary_unary(*_method("LookupService/LookupMany", LookupManyResponse))
            return call.future(request, metadata=self._pin.header())

    def read(self, request: ReadRequest, timeout: float) -> "grpc.Future[ReadResponse]":
        with self._beginning_call():
            call = self._channel.unary_unary(*_method("PublishService/Read", ReadResponse))
            return call.future(request, timeout, self._pin.header())

    def note_comparison(self, request: NoteComparisonRequest, timeout: float) -> "grpc.Future[NoteComparisonResponse]":
        with self._beginning_call():
            call = self._channel.unary_unary(*_method("TableService/NoteComparison", NoteComparisonResponse))
            return call.future(request, timeout, self._pin.header())

    def list_rows(self, request: ListRequest, timeout: float) -> "grpc.Future[ListResponse]":
        with self._beginning_call():
            call = self._channel.unary_unary(*_method("TableService/List", ListResponse))
            return call.future(request, timeout, self._pin.header())

    def reserve(self, request: ReserveRequest, timeout: float) -> "grpc.Future[ReserveResponse]":
        with self._beginning_call():
            call = self._channel.unary_unary(*_method("BulkService/Reserve", ReserveResponse))
            return call.future(request, timeout, self._pin.header())

    def record_load(self, request: RecordLoadRequest, timeout: float) -> "grpc.Future[RecordLoadResponse]":
        with self._beginning_call():
            call = self._channel.unary_unary(*_method("ReleaseService/RecordLoad", RecordLoadResponse))
            return call.future(request, timeout, self._pin.header())

    def record_proofs(self, request: RecordProofsRequest, timeout: float) -> "grpc.Future[RecordProofsResponse]":
        with self._beginning_call():
            call = self._channel.unary_unary(*_method("ReleaseService/RecordProofs", RecordProofsResponse))
            return call.future(request, timeout, self._pin.header())

    def list_receipts(self, request: ListReceiptsRequest, timeout: float) -> "grpc.Future[ListReceiptsResponse]":
        with self._beginning_call():
            call = self._channel.unary_unary(*_method("ReleaseService/ListReceipts", ListReceiptsResponse))
            return call.future(request, timeout, self._pin.header())

    def report_mirror(self, request: ReportMirrorRequest, timeout: float) -> "grpc.Future[ReportMirrorResponse]":
        with self._beginning_call():
            call = self._channel.unary_unary(*_method("WriterService/ReportMirror", ReportMirrorResponse))
            return call.future(request, timeout, self._pin.header())

    def watch_leaders(self, client: int) -> Stream[WatchLeadersResponse]:
        with self._beginning_call():
            call = self._channel.unary_stream(*_method("PublishService/WatchLeaders", WatchLeadersResponse))
            request = WatchLeadersRequest(client=client, only_changes=True)
            return cast(Stream[WatchLeadersResponse], call(request, metadata=self._pin.header()))

    def publish_to_node(self, requests: Iterator[bytes]) -> Stream[PublishToNodeResponse]:
        with self._beginning_call():
            call = self._channel.stream_stream(*_packed_method("PublishService/PublishToNode", PublishToNodeResponse))
            return cast(Stream[PublishToNodeResponse], call(requests, metadata=self._pin.header()))

    def publish_to_group(self, requests: Iterator[bytes]) -> Stream[PublishToGroupResponse]:
        with self._beginning_call():
            call = self._channel.stream_stream(*_packed_method("PublishService/PublishToGroup", PublishToGroupResponse))
            return cast(Stream[PublishToGroupResponse], call(requests, metadata=self._pin.header()))


def _method(name: str, answer: Any) -> tuple[str, Any, Any]:
    return f"/freshet.v1.{name}", lambda request: request.SerializeToString(), answer.FromString


def _packed_method(name: str, answer: Any) -> tuple[str, Any, Any]:
    """For requests that are in wire format already."""
    return f"/freshet.v1.{name}", None, answer.FromString


class SilentError(FreshetError):
    """No node answered, but one may later."""


def describe(
    nodes: Sequence[Node],
    timeout: float,
    *,
    linger: float,
    suffices: Callable[[DescribeResponse], bool] = lambda _: False,
    head_start: float = 0,
) -> list[DescribeResponse]:
    """Asks the nodes until an answer suffices. After the first it waits only linger seconds for each other.

    Each node is asked head_start seconds after the one before, or sooner if that one has failed.
    That wait doubles twice, since several slow nodes are more likely busy than down.
    """
    finished: queue.SimpleQueue[grpc.Future[DescribeResponse]] = queue.SimpleQueue()
    calls: dict[grpc.Future[DescribeResponse], Node] = {}
    answers: list[DescribeResponse] = []
    failures, silent, ignored = [], False, False

    def next_finished() -> "grpc.Future[DescribeResponse]":
        for node in nodes[len(calls) :]:
            call = node.describe(timeout)
            calls[call] = node
            call.add_done_callback(finished.put)
            if head_start:
                with contextlib.suppress(queue.Empty):
                    return finished.get(timeout=head_start * 2 ** min(len(calls) - 1, 2))
        return finished.get(timeout=linger if answers else None)

    for _ in nodes:
        try:
            call = next_finished()
        except queue.Empty:
            break
        node = calls[call]
        try:
            answer = call.result()
        except grpc.RpcError as error:
            failures.append(f"{node.address}: {explain(error)}")
            ignored |= timed_out(error)
            node.refused |= other_site(error)
            silent |= transient(error) and not distrust(error)
            continue
        if answer.role != Role.Value(f"ROLE_{node.role.upper()}"):
            failures.append(f"{node.address} is {answer.node}: give the address of one of the {node.role} nodes")
        elif node.role == "origin" and answer.cluster_id_doubt:  # It may have been started on the wrong folder.
            failures.append(f"{answer.node} is not ready: {answer.cluster_id_doubt}")
            silent = True
        else:
            answers.append(answer)
            if suffices(answer):
                break
    for call in calls:
        call.cancel()
    if not answers:
        message = f"no {nodes[0].role} node answers: {'; '.join(failures)}"
        raise (SilentError if silent else FreshetError)(f"{message}. {SILENCE_ADVICE}" if ignored else message)
    return answers
