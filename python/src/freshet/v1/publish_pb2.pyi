from freshet.v1 import directory_pb2 as _directory_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class OpenWriterRequest(_message.Message):
    __slots__ = ("writer",)
    WRITER_FIELD_NUMBER: _ClassVar[int]
    writer: str
    def __init__(self, writer: _Optional[str] = ...) -> None: ...

class OpenWriterResponse(_message.Message):
    __slots__ = ("epoch", "now")
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    NOW_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    now: ClockReading
    def __init__(self, epoch: _Optional[int] = ..., now: _Optional[_Union[ClockReading, _Mapping]] = ...) -> None: ...

class Stamp(_message.Message):
    __slots__ = ("writer", "epoch", "sequence", "checksum")
    WRITER_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    writer: str
    epoch: int
    sequence: int
    checksum: int
    def __init__(self, writer: _Optional[str] = ..., epoch: _Optional[int] = ..., sequence: _Optional[int] = ..., checksum: _Optional[int] = ...) -> None: ...

class Rows(_message.Message):
    __slots__ = ("table", "ids", "values", "deletes", "importance", "bulk", "checksum", "paced", "rollback", "names_release")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    DELETES_FIELD_NUMBER: _ClassVar[int]
    IMPORTANCE_FIELD_NUMBER: _ClassVar[int]
    BULK_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    PACED_FIELD_NUMBER: _ClassVar[int]
    ROLLBACK_FIELD_NUMBER: _ClassVar[int]
    NAMES_RELEASE_FIELD_NUMBER: _ClassVar[int]
    table: str
    ids: _containers.RepeatedScalarFieldContainer[int]
    values: bytes
    deletes: _containers.RepeatedScalarFieldContainer[int]
    importance: _containers.RepeatedScalarFieldContainer[float]
    bulk: bool
    checksum: int
    paced: bool
    rollback: bool
    names_release: bool
    def __init__(self, table: _Optional[str] = ..., ids: _Optional[_Iterable[int]] = ..., values: _Optional[bytes] = ..., deletes: _Optional[_Iterable[int]] = ..., importance: _Optional[_Iterable[float]] = ..., bulk: bool = ..., checksum: _Optional[int] = ..., paced: bool = ..., rollback: bool = ..., names_release: bool = ...) -> None: ...

class PublishRequest(_message.Message):
    __slots__ = ("rows", "stamp", "expires", "lifetime_ms", "takes_refusals")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_FIELD_NUMBER: _ClassVar[int]
    LIFETIME_MS_FIELD_NUMBER: _ClassVar[int]
    TAKES_REFUSALS_FIELD_NUMBER: _ClassVar[int]
    rows: Rows
    stamp: Stamp
    expires: ClockReading
    lifetime_ms: int
    takes_refusals: bool
    def __init__(self, rows: _Optional[_Union[Rows, _Mapping]] = ..., stamp: _Optional[_Union[Stamp, _Mapping]] = ..., expires: _Optional[_Union[ClockReading, _Mapping]] = ..., lifetime_ms: _Optional[int] = ..., takes_refusals: bool = ...) -> None: ...

class PublishResponse(_message.Message):
    __slots__ = ("versions", "checksum", "now")
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    NOW_FIELD_NUMBER: _ClassVar[int]
    versions: _containers.RepeatedScalarFieldContainer[int]
    checksum: int
    now: ClockReading
    def __init__(self, versions: _Optional[_Iterable[int]] = ..., checksum: _Optional[int] = ..., now: _Optional[_Union[ClockReading, _Mapping]] = ...) -> None: ...

class PublishToGroupRequest(_message.Message):
    __slots__ = ("group", "rows", "stamp", "after", "expires", "lifetime_ms", "takes_refusals", "pass_on", "call", "more")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_FIELD_NUMBER: _ClassVar[int]
    LIFETIME_MS_FIELD_NUMBER: _ClassVar[int]
    TAKES_REFUSALS_FIELD_NUMBER: _ClassVar[int]
    PASS_ON_FIELD_NUMBER: _ClassVar[int]
    CALL_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    group: int
    rows: Rows
    stamp: Stamp
    after: int
    expires: ClockReading
    lifetime_ms: int
    takes_refusals: bool
    pass_on: bool
    call: int
    more: _containers.RepeatedCompositeFieldContainer[PublishToGroupRequest]
    def __init__(self, group: _Optional[int] = ..., rows: _Optional[_Union[Rows, _Mapping]] = ..., stamp: _Optional[_Union[Stamp, _Mapping]] = ..., after: _Optional[int] = ..., expires: _Optional[_Union[ClockReading, _Mapping]] = ..., lifetime_ms: _Optional[int] = ..., takes_refusals: bool = ..., pass_on: bool = ..., call: _Optional[int] = ..., more: _Optional[_Iterable[_Union[PublishToGroupRequest, _Mapping]]] = ...) -> None: ...

class PublishToNodeResponse(_message.Message):
    __slots__ = ("answers",)
    ANSWERS_FIELD_NUMBER: _ClassVar[int]
    answers: _containers.RepeatedCompositeFieldContainer[CallAnswer]
    def __init__(self, answers: _Optional[_Iterable[_Union[CallAnswer, _Mapping]]] = ...) -> None: ...

class CallAnswer(_message.Message):
    __slots__ = ("call", "published", "refusal")
    CALL_FIELD_NUMBER: _ClassVar[int]
    PUBLISHED_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_FIELD_NUMBER: _ClassVar[int]
    call: int
    published: PublishToGroupResponse
    refusal: CallRefusal
    def __init__(self, call: _Optional[int] = ..., published: _Optional[_Union[PublishToGroupResponse, _Mapping]] = ..., refusal: _Optional[_Union[CallRefusal, _Mapping]] = ...) -> None: ...

class CallRefusal(_message.Message):
    __slots__ = ("code", "message", "sequence", "now", "violation")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    NOW_FIELD_NUMBER: _ClassVar[int]
    VIOLATION_FIELD_NUMBER: _ClassVar[int]
    code: int
    message: str
    sequence: int
    now: ClockReading
    violation: GuardViolation
    def __init__(self, code: _Optional[int] = ..., message: _Optional[str] = ..., sequence: _Optional[int] = ..., now: _Optional[_Union[ClockReading, _Mapping]] = ..., violation: _Optional[_Union[GuardViolation, _Mapping]] = ...) -> None: ...

class GuardViolation(_message.Message):
    __slots__ = ("table", "id", "setting", "figure", "limit")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    SETTING_FIELD_NUMBER: _ClassVar[int]
    FIGURE_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    table: str
    id: int
    setting: str
    figure: float
    limit: float
    def __init__(self, table: _Optional[str] = ..., id: _Optional[int] = ..., setting: _Optional[str] = ..., figure: _Optional[float] = ..., limit: _Optional[float] = ...) -> None: ...

class PublishToGroupResponse(_message.Message):
    __slots__ = ("version", "unchanged", "unchanged_versions", "sequence", "now", "checksum")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    UNCHANGED_FIELD_NUMBER: _ClassVar[int]
    UNCHANGED_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    NOW_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    version: int
    unchanged: _containers.RepeatedScalarFieldContainer[int]
    unchanged_versions: _containers.RepeatedScalarFieldContainer[int]
    sequence: int
    now: ClockReading
    checksum: int
    def __init__(self, version: _Optional[int] = ..., unchanged: _Optional[_Iterable[int]] = ..., unchanged_versions: _Optional[_Iterable[int]] = ..., sequence: _Optional[int] = ..., now: _Optional[_Union[ClockReading, _Mapping]] = ..., checksum: _Optional[int] = ...) -> None: ...

class ClockReading(_message.Message):
    __slots__ = ("clock", "milliseconds")
    CLOCK_FIELD_NUMBER: _ClassVar[int]
    MILLISECONDS_FIELD_NUMBER: _ClassVar[int]
    clock: int
    milliseconds: int
    def __init__(self, clock: _Optional[int] = ..., milliseconds: _Optional[int] = ...) -> None: ...

class WatchLeadersRequest(_message.Message):
    __slots__ = ("client", "only_changes")
    CLIENT_FIELD_NUMBER: _ClassVar[int]
    ONLY_CHANGES_FIELD_NUMBER: _ClassVar[int]
    client: int
    only_changes: bool
    def __init__(self, client: _Optional[int] = ..., only_changes: bool = ...) -> None: ...

class WatchLeadersResponse(_message.Message):
    __slots__ = ("terms", "origins", "grids", "reached", "reached_grids", "unchanged")
    class TermsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class GridsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: _directory_pb2.Grid
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[_directory_pb2.Grid, _Mapping]] = ...) -> None: ...
    class ReachedEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class ReachedGridsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: _directory_pb2.Grid
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[_directory_pb2.Grid, _Mapping]] = ...) -> None: ...
    TERMS_FIELD_NUMBER: _ClassVar[int]
    ORIGINS_FIELD_NUMBER: _ClassVar[int]
    GRIDS_FIELD_NUMBER: _ClassVar[int]
    REACHED_FIELD_NUMBER: _ClassVar[int]
    REACHED_GRIDS_FIELD_NUMBER: _ClassVar[int]
    UNCHANGED_FIELD_NUMBER: _ClassVar[int]
    terms: _containers.ScalarMap[int, int]
    origins: _containers.RepeatedScalarFieldContainer[str]
    grids: _containers.MessageMap[str, _directory_pb2.Grid]
    reached: _containers.ScalarMap[int, int]
    reached_grids: _containers.MessageMap[str, _directory_pb2.Grid]
    unchanged: bool
    def __init__(self, terms: _Optional[_Mapping[int, int]] = ..., origins: _Optional[_Iterable[str]] = ..., grids: _Optional[_Mapping[str, _directory_pb2.Grid]] = ..., reached: _Optional[_Mapping[int, int]] = ..., reached_grids: _Optional[_Mapping[str, _directory_pb2.Grid]] = ..., unchanged: bool = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ("table", "ids", "local_only")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    LOCAL_ONLY_FIELD_NUMBER: _ClassVar[int]
    table: str
    ids: _containers.RepeatedScalarFieldContainer[int]
    local_only: bool
    def __init__(self, table: _Optional[str] = ..., ids: _Optional[_Iterable[int]] = ..., local_only: bool = ...) -> None: ...

class ReadResponse(_message.Message):
    __slots__ = ("versions", "values", "checksum")
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    versions: _containers.RepeatedScalarFieldContainer[int]
    values: _containers.RepeatedScalarFieldContainer[bytes]
    checksum: int
    def __init__(self, versions: _Optional[_Iterable[int]] = ..., values: _Optional[_Iterable[bytes]] = ..., checksum: _Optional[int] = ...) -> None: ...
