from google.protobuf import duration_pb2 as _duration_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class MirrorState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    MIRROR_STATE_UNSPECIFIED: _ClassVar[MirrorState]
    MIRROR_STATE_RUNNING: _ClassVar[MirrorState]
    MIRROR_STATE_SILENT: _ClassVar[MirrorState]
    MIRROR_STATE_CLOSED: _ClassVar[MirrorState]
MIRROR_STATE_UNSPECIFIED: MirrorState
MIRROR_STATE_RUNNING: MirrorState
MIRROR_STATE_SILENT: MirrorState
MIRROR_STATE_CLOSED: MirrorState

class ReportMirrorRequest(_message.Message):
    __slots__ = ("writer", "epoch", "behind", "closed", "tables")
    WRITER_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    BEHIND_FIELD_NUMBER: _ClassVar[int]
    CLOSED_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    writer: str
    epoch: int
    behind: _duration_pb2.Duration
    closed: bool
    tables: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, writer: _Optional[str] = ..., epoch: _Optional[int] = ..., behind: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., closed: bool = ..., tables: _Optional[_Iterable[str]] = ...) -> None: ...

class ReportMirrorResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class WriterStatus(_message.Message):
    __slots__ = ("name", "epoch", "published_ago", "mirror")
    NAME_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    PUBLISHED_AGO_FIELD_NUMBER: _ClassVar[int]
    MIRROR_FIELD_NUMBER: _ClassVar[int]
    name: str
    epoch: int
    published_ago: _duration_pb2.Duration
    mirror: MirrorStatus
    def __init__(self, name: _Optional[str] = ..., epoch: _Optional[int] = ..., published_ago: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., mirror: _Optional[_Union[MirrorStatus, _Mapping]] = ...) -> None: ...

class MirrorStatus(_message.Message):
    __slots__ = ("state", "behind", "reported_ago")
    STATE_FIELD_NUMBER: _ClassVar[int]
    BEHIND_FIELD_NUMBER: _ClassVar[int]
    REPORTED_AGO_FIELD_NUMBER: _ClassVar[int]
    state: MirrorState
    behind: _duration_pb2.Duration
    reported_ago: _duration_pb2.Duration
    def __init__(self, state: _Optional[_Union[MirrorState, str]] = ..., behind: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., reported_ago: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...
