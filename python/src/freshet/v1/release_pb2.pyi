from freshet.v1 import directory_pb2 as _directory_pb2
from google.protobuf import timestamp_pb2 as _timestamp_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CreateReleaseRequest(_message.Message):
    __slots__ = ("name", "tables", "without", "share", "force", "model")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    WITHOUT_FIELD_NUMBER: _ClassVar[int]
    SHARE_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    MODEL_FIELD_NUMBER: _ClassVar[int]
    name: str
    tables: _containers.RepeatedCompositeFieldContainer[_directory_pb2.Table]
    without: _containers.RepeatedScalarFieldContainer[str]
    share: float
    force: bool
    model: str
    def __init__(self, name: _Optional[str] = ..., tables: _Optional[_Iterable[_Union[_directory_pb2.Table, _Mapping]]] = ..., without: _Optional[_Iterable[str]] = ..., share: _Optional[float] = ..., force: bool = ..., model: _Optional[str] = ...) -> None: ...

class CreateReleaseResponse(_message.Message):
    __slots__ = ("tables", "expected_bytes", "room_bytes", "tightest_site")
    TABLES_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_BYTES_FIELD_NUMBER: _ClassVar[int]
    ROOM_BYTES_FIELD_NUMBER: _ClassVar[int]
    TIGHTEST_SITE_FIELD_NUMBER: _ClassVar[int]
    tables: _containers.RepeatedScalarFieldContainer[str]
    expected_bytes: int
    room_bytes: int
    tightest_site: str
    def __init__(self, tables: _Optional[_Iterable[str]] = ..., expected_bytes: _Optional[int] = ..., room_bytes: _Optional[int] = ..., tightest_site: _Optional[str] = ...) -> None: ...

class RecordLoadRequest(_message.Message):
    __slots__ = ("name", "tables", "finished", "without_rows", "trainer", "writer", "ids", "details", "began", "epoch", "replaces")
    class DetailsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: LoadedTable
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[LoadedTable, _Mapping]] = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    FINISHED_FIELD_NUMBER: _ClassVar[int]
    WITHOUT_ROWS_FIELD_NUMBER: _ClassVar[int]
    TRAINER_FIELD_NUMBER: _ClassVar[int]
    WRITER_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    DETAILS_FIELD_NUMBER: _ClassVar[int]
    BEGAN_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    REPLACES_FIELD_NUMBER: _ClassVar[int]
    name: str
    tables: _containers.RepeatedScalarFieldContainer[str]
    finished: bool
    without_rows: _containers.RepeatedScalarFieldContainer[str]
    trainer: bool
    writer: str
    ids: int
    details: _containers.MessageMap[str, LoadedTable]
    began: int
    epoch: int
    replaces: bool
    def __init__(self, name: _Optional[str] = ..., tables: _Optional[_Iterable[str]] = ..., finished: bool = ..., without_rows: _Optional[_Iterable[str]] = ..., trainer: bool = ..., writer: _Optional[str] = ..., ids: _Optional[int] = ..., details: _Optional[_Mapping[str, LoadedTable]] = ..., began: _Optional[int] = ..., epoch: _Optional[int] = ..., replaces: bool = ...) -> None: ...

class LoadedTable(_message.Message):
    __slots__ = ("part", "parts", "options", "outcome", "run", "replaces_run", "plan", "names_no_release")
    class Outcome(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        OUTCOME_UNSPECIFIED: _ClassVar[LoadedTable.Outcome]
        OUTCOME_ONLY_THESE: _ClassVar[LoadedTable.Outcome]
        OUTCOME_REPLACED: _ClassVar[LoadedTable.Outcome]
        OUTCOME_MIXED: _ClassVar[LoadedTable.Outcome]
        OUTCOME_PARTIAL: _ClassVar[LoadedTable.Outcome]
    OUTCOME_UNSPECIFIED: LoadedTable.Outcome
    OUTCOME_ONLY_THESE: LoadedTable.Outcome
    OUTCOME_REPLACED: LoadedTable.Outcome
    OUTCOME_MIXED: LoadedTable.Outcome
    OUTCOME_PARTIAL: LoadedTable.Outcome
    PART_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    REPLACES_RUN_FIELD_NUMBER: _ClassVar[int]
    PLAN_FIELD_NUMBER: _ClassVar[int]
    NAMES_NO_RELEASE_FIELD_NUMBER: _ClassVar[int]
    part: int
    parts: int
    options: bytes
    outcome: LoadedTable.Outcome
    run: int
    replaces_run: bool
    plan: int
    names_no_release: bool
    def __init__(self, part: _Optional[int] = ..., parts: _Optional[int] = ..., options: _Optional[bytes] = ..., outcome: _Optional[_Union[LoadedTable.Outcome, str]] = ..., run: _Optional[int] = ..., replaces_run: bool = ..., plan: _Optional[int] = ..., names_no_release: bool = ...) -> None: ...

class RecordProofsRequest(_message.Message):
    __slots__ = ("tables",)
    class TablesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: Proofs
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[Proofs, _Mapping]] = ...) -> None: ...
    TABLES_FIELD_NUMBER: _ClassVar[int]
    tables: _containers.MessageMap[str, Proofs]
    def __init__(self, tables: _Optional[_Mapping[str, Proofs]] = ...) -> None: ...

class Proofs(_message.Message):
    __slots__ = ("proofs", "run")
    PROOFS_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    proofs: _containers.RepeatedScalarFieldContainer[int]
    run: int
    def __init__(self, proofs: _Optional[_Iterable[int]] = ..., run: _Optional[int] = ...) -> None: ...

class RecordProofsResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class RecordLoadResponse(_message.Message):
    __slots__ = ("revision",)
    REVISION_FIELD_NUMBER: _ClassVar[int]
    revision: int
    def __init__(self, revision: _Optional[int] = ...) -> None: ...

class ListReceiptsRequest(_message.Message):
    __slots__ = ("tables", "group", "at", "claims")
    TABLES_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    AT_FIELD_NUMBER: _ClassVar[int]
    CLAIMS_FIELD_NUMBER: _ClassVar[int]
    tables: _containers.RepeatedScalarFieldContainer[str]
    group: int
    at: _timestamp_pb2.Timestamp
    claims: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, tables: _Optional[_Iterable[str]] = ..., group: _Optional[int] = ..., at: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., claims: _Optional[_Iterable[int]] = ...) -> None: ...

class ListReceiptsResponse(_message.Message):
    __slots__ = ("receipts",)
    class ReceiptsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: Receipt
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[Receipt, _Mapping]] = ...) -> None: ...
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    receipts: _containers.MessageMap[str, Receipt]
    def __init__(self, receipts: _Optional[_Mapping[str, Receipt]] = ...) -> None: ...

class Receipt(_message.Message):
    __slots__ = ("state", "revision", "imported", "options", "whole_since", "reason", "run", "proven")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        STATE_UNSPECIFIED: _ClassVar[Receipt.State]
        STATE_FIRST_LOAD: _ClassVar[Receipt.State]
        STATE_OPEN: _ClassVar[Receipt.State]
        STATE_WHOLE: _ClassVar[Receipt.State]
    STATE_UNSPECIFIED: Receipt.State
    STATE_FIRST_LOAD: Receipt.State
    STATE_OPEN: Receipt.State
    STATE_WHOLE: Receipt.State
    STATE_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    IMPORTED_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    WHOLE_SINCE_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    PROVEN_FIELD_NUMBER: _ClassVar[int]
    state: Receipt.State
    revision: int
    imported: int
    options: bytes
    whole_since: _containers.RepeatedScalarFieldContainer[int]
    reason: str
    run: int
    proven: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, state: _Optional[_Union[Receipt.State, str]] = ..., revision: _Optional[int] = ..., imported: _Optional[int] = ..., options: _Optional[bytes] = ..., whole_since: _Optional[_Iterable[int]] = ..., reason: _Optional[str] = ..., run: _Optional[int] = ..., proven: _Optional[_Iterable[int]] = ...) -> None: ...

class FindTermRequest(_message.Message):
    __slots__ = ("group", "version", "begin_term")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    BEGIN_TERM_FIELD_NUMBER: _ClassVar[int]
    group: int
    version: int
    begin_term: bool
    def __init__(self, group: _Optional[int] = ..., version: _Optional[int] = ..., begin_term: bool = ...) -> None: ...

class FindTermResponse(_message.Message):
    __slots__ = ("term", "override", "tag", "began_term")
    TERM_FIELD_NUMBER: _ClassVar[int]
    OVERRIDE_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    BEGAN_TERM_FIELD_NUMBER: _ClassVar[int]
    term: int
    override: int
    tag: int
    began_term: bool
    def __init__(self, term: _Optional[int] = ..., override: _Optional[int] = ..., tag: _Optional[int] = ..., began_term: bool = ...) -> None: ...

class RecordRescueRequest(_message.Message):
    __slots__ = ("group", "broken", "unservable", "salvaged", "version", "term", "tag", "own_term")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    BROKEN_FIELD_NUMBER: _ClassVar[int]
    UNSERVABLE_FIELD_NUMBER: _ClassVar[int]
    SALVAGED_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    OWN_TERM_FIELD_NUMBER: _ClassVar[int]
    group: int
    broken: _containers.RepeatedScalarFieldContainer[str]
    unservable: _containers.RepeatedScalarFieldContainer[str]
    salvaged: _containers.RepeatedScalarFieldContainer[int]
    version: int
    term: int
    tag: int
    own_term: bool
    def __init__(self, group: _Optional[int] = ..., broken: _Optional[_Iterable[str]] = ..., unservable: _Optional[_Iterable[str]] = ..., salvaged: _Optional[_Iterable[int]] = ..., version: _Optional[int] = ..., term: _Optional[int] = ..., tag: _Optional[int] = ..., own_term: bool = ...) -> None: ...

class RecordRescueResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class CompleteReleaseRequest(_message.Message):
    __slots__ = ("name", "force")
    NAME_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    name: str
    force: bool
    def __init__(self, name: _Optional[str] = ..., force: bool = ...) -> None: ...

class CompleteReleaseResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class PromoteReleaseRequest(_message.Message):
    __slots__ = ("name", "regions", "when_ready", "force")
    NAME_FIELD_NUMBER: _ClassVar[int]
    REGIONS_FIELD_NUMBER: _ClassVar[int]
    WHEN_READY_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    name: str
    regions: _containers.RepeatedScalarFieldContainer[str]
    when_ready: bool
    force: bool
    def __init__(self, name: _Optional[str] = ..., regions: _Optional[_Iterable[str]] = ..., when_ready: bool = ..., force: bool = ...) -> None: ...

class PromoteReleaseResponse(_message.Message):
    __slots__ = ("live_in", "waiting")
    LIVE_IN_FIELD_NUMBER: _ClassVar[int]
    WAITING_FIELD_NUMBER: _ClassVar[int]
    live_in: _containers.RepeatedScalarFieldContainer[str]
    waiting: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, live_in: _Optional[_Iterable[str]] = ..., waiting: _Optional[_Iterable[str]] = ...) -> None: ...

class RetireReleaseRequest(_message.Message):
    __slots__ = ("name", "only_if_loading", "force", "dropped")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ONLY_IF_LOADING_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    DROPPED_FIELD_NUMBER: _ClassVar[int]
    name: str
    only_if_loading: bool
    force: bool
    dropped: bool
    def __init__(self, name: _Optional[str] = ..., only_if_loading: bool = ..., force: bool = ..., dropped: bool = ...) -> None: ...

class RetireReleaseResponse(_message.Message):
    __slots__ = ("tables",)
    TABLES_FIELD_NUMBER: _ClassVar[int]
    tables: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, tables: _Optional[_Iterable[str]] = ...) -> None: ...

class ReleaseStatus(_message.Message):
    __slots__ = ("name", "state", "regions", "model")
    NAME_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    REGIONS_FIELD_NUMBER: _ClassVar[int]
    MODEL_FIELD_NUMBER: _ClassVar[int]
    name: str
    state: _directory_pb2.ReleaseState
    regions: _containers.RepeatedCompositeFieldContainer[RegionRelease]
    model: str
    def __init__(self, name: _Optional[str] = ..., state: _Optional[_Union[_directory_pb2.ReleaseState, str]] = ..., regions: _Optional[_Iterable[_Union[RegionRelease, _Mapping]]] = ..., model: _Optional[str] = ...) -> None: ...

class RegionRelease(_message.Message):
    __slots__ = ("region", "live", "next", "ready", "read", "silent", "read_unnamed", "revision")
    REGION_FIELD_NUMBER: _ClassVar[int]
    LIVE_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    READY_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    SILENT_FIELD_NUMBER: _ClassVar[int]
    READ_UNNAMED_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    region: str
    live: bool
    next: bool
    ready: bool
    read: bool
    silent: bool
    read_unnamed: bool
    revision: int
    def __init__(self, region: _Optional[str] = ..., live: bool = ..., next: bool = ..., ready: bool = ..., read: bool = ..., silent: bool = ..., read_unnamed: bool = ..., revision: _Optional[int] = ...) -> None: ...
