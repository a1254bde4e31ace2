from google.protobuf import duration_pb2 as _duration_pb2
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ReserveRequest(_message.Message):
    __slots__ = ("load", "name", "rows", "row_bytes", "progress", "finished", "table", "training", "bytes_granted", "bytes_granted_while_held")
    LOAD_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    ROW_BYTES_FIELD_NUMBER: _ClassVar[int]
    PROGRESS_FIELD_NUMBER: _ClassVar[int]
    FINISHED_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    TRAINING_FIELD_NUMBER: _ClassVar[int]
    BYTES_GRANTED_FIELD_NUMBER: _ClassVar[int]
    BYTES_GRANTED_WHILE_HELD_FIELD_NUMBER: _ClassVar[int]
    load: int
    name: str
    rows: int
    row_bytes: int
    progress: float
    finished: bool
    table: str
    training: bool
    bytes_granted: int
    bytes_granted_while_held: int
    def __init__(self, load: _Optional[int] = ..., name: _Optional[str] = ..., rows: _Optional[int] = ..., row_bytes: _Optional[int] = ..., progress: _Optional[float] = ..., finished: bool = ..., table: _Optional[str] = ..., training: bool = ..., bytes_granted: _Optional[int] = ..., bytes_granted_while_held: _Optional[int] = ...) -> None: ...

class ReserveResponse(_message.Message):
    __slots__ = ("rows", "retry_after", "paced_by", "live", "stalled", "bytes")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_FIELD_NUMBER: _ClassVar[int]
    PACED_BY_FIELD_NUMBER: _ClassVar[int]
    LIVE_FIELD_NUMBER: _ClassVar[int]
    STALLED_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    rows: int
    retry_after: _duration_pb2.Duration
    paced_by: str
    live: bool
    stalled: bool
    bytes: int
    def __init__(self, rows: _Optional[int] = ..., retry_after: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., paced_by: _Optional[str] = ..., live: bool = ..., stalled: bool = ..., bytes: _Optional[int] = ...) -> None: ...

class LoadStatus(_message.Message):
    __slots__ = ("name", "rows", "progress", "remaining", "paced_by", "first")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    PROGRESS_FIELD_NUMBER: _ClassVar[int]
    REMAINING_FIELD_NUMBER: _ClassVar[int]
    PACED_BY_FIELD_NUMBER: _ClassVar[int]
    FIRST_FIELD_NUMBER: _ClassVar[int]
    name: str
    rows: int
    progress: float
    remaining: _duration_pb2.Duration
    paced_by: str
    first: bool
    def __init__(self, name: _Optional[str] = ..., rows: _Optional[int] = ..., progress: _Optional[float] = ..., remaining: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., paced_by: _Optional[str] = ..., first: bool = ...) -> None: ...
