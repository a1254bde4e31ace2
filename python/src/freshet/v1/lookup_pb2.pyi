from google.protobuf import duration_pb2 as _duration_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class LookupRequest(_message.Message):
    __slots__ = ("table", "ids", "caller_time_us", "releases_revision", "caller_id", "caller_uptime_us")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    CALLER_TIME_US_FIELD_NUMBER: _ClassVar[int]
    RELEASES_REVISION_FIELD_NUMBER: _ClassVar[int]
    CALLER_ID_FIELD_NUMBER: _ClassVar[int]
    CALLER_UPTIME_US_FIELD_NUMBER: _ClassVar[int]
    table: str
    ids: _containers.RepeatedScalarFieldContainer[int]
    caller_time_us: int
    releases_revision: int
    caller_id: int
    caller_uptime_us: int
    def __init__(self, table: _Optional[str] = ..., ids: _Optional[_Iterable[int]] = ..., caller_time_us: _Optional[int] = ..., releases_revision: _Optional[int] = ..., caller_id: _Optional[int] = ..., caller_uptime_us: _Optional[int] = ...) -> None: ...

class LookupResponse(_message.Message):
    __slots__ = ("values", "versions", "found", "lengths", "host", "good_for", "region", "checksum")
    VALUES_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    FOUND_FIELD_NUMBER: _ClassVar[int]
    LENGTHS_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    GOOD_FOR_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    values: bytes
    versions: _containers.RepeatedScalarFieldContainer[int]
    found: _containers.RepeatedScalarFieldContainer[bool]
    lengths: _containers.RepeatedScalarFieldContainer[int]
    host: str
    good_for: _duration_pb2.Duration
    region: str
    checksum: int
    def __init__(self, values: _Optional[bytes] = ..., versions: _Optional[_Iterable[int]] = ..., found: _Optional[_Iterable[bool]] = ..., lengths: _Optional[_Iterable[int]] = ..., host: _Optional[str] = ..., good_for: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., region: _Optional[str] = ..., checksum: _Optional[int] = ...) -> None: ...

class LookupManyRequest(_message.Message):
    __slots__ = ("tables", "counts", "ids", "caller_time_us", "means_base", "releases_revision", "timeout_us", "known_layer_version", "caller_id", "caller_uptime_us")
    TABLES_FIELD_NUMBER: _ClassVar[int]
    COUNTS_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    CALLER_TIME_US_FIELD_NUMBER: _ClassVar[int]
    MEANS_BASE_FIELD_NUMBER: _ClassVar[int]
    RELEASES_REVISION_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_US_FIELD_NUMBER: _ClassVar[int]
    KNOWN_LAYER_VERSION_FIELD_NUMBER: _ClassVar[int]
    CALLER_ID_FIELD_NUMBER: _ClassVar[int]
    CALLER_UPTIME_US_FIELD_NUMBER: _ClassVar[int]
    tables: _containers.RepeatedScalarFieldContainer[str]
    counts: _containers.RepeatedScalarFieldContainer[int]
    ids: bytes
    caller_time_us: int
    means_base: bool
    releases_revision: int
    timeout_us: int
    known_layer_version: int
    caller_id: int
    caller_uptime_us: int
    def __init__(self, tables: _Optional[_Iterable[str]] = ..., counts: _Optional[_Iterable[int]] = ..., ids: _Optional[bytes] = ..., caller_time_us: _Optional[int] = ..., means_base: bool = ..., releases_revision: _Optional[int] = ..., timeout_us: _Optional[int] = ..., known_layer_version: _Optional[int] = ..., caller_id: _Optional[int] = ..., caller_uptime_us: _Optional[int] = ...) -> None: ...

class LookupManyResponse(_message.Message):
    __slots__ = ("values", "versions", "found", "lengths", "host", "good_for", "region", "checksum")
    VALUES_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    FOUND_FIELD_NUMBER: _ClassVar[int]
    LENGTHS_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    GOOD_FOR_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    values: bytes
    versions: bytes
    found: bytes
    lengths: _containers.RepeatedScalarFieldContainer[int]
    host: str
    good_for: _duration_pb2.Duration
    region: str
    checksum: int
    def __init__(self, values: _Optional[bytes] = ..., versions: _Optional[bytes] = ..., found: _Optional[bytes] = ..., lengths: _Optional[_Iterable[int]] = ..., host: _Optional[str] = ..., good_for: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., region: _Optional[str] = ..., checksum: _Optional[int] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ("table", "page_token", "page_size", "part", "parts", "caller_time_us", "releases_revision", "caller_id", "caller_uptime_us")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    PAGE_SIZE_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    CALLER_TIME_US_FIELD_NUMBER: _ClassVar[int]
    RELEASES_REVISION_FIELD_NUMBER: _ClassVar[int]
    CALLER_ID_FIELD_NUMBER: _ClassVar[int]
    CALLER_UPTIME_US_FIELD_NUMBER: _ClassVar[int]
    table: str
    page_token: bytes
    page_size: int
    part: int
    parts: int
    caller_time_us: int
    releases_revision: int
    caller_id: int
    caller_uptime_us: int
    def __init__(self, table: _Optional[str] = ..., page_token: _Optional[bytes] = ..., page_size: _Optional[int] = ..., part: _Optional[int] = ..., parts: _Optional[int] = ..., caller_time_us: _Optional[int] = ..., releases_revision: _Optional[int] = ..., caller_id: _Optional[int] = ..., caller_uptime_us: _Optional[int] = ...) -> None: ...

class ScanResponse(_message.Message):
    __slots__ = ("ids", "values", "versions", "lengths", "next_page_token", "good_for", "region", "checksum")
    IDS_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    LENGTHS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    GOOD_FOR_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    ids: _containers.RepeatedScalarFieldContainer[int]
    values: bytes
    versions: _containers.RepeatedScalarFieldContainer[int]
    lengths: _containers.RepeatedScalarFieldContainer[int]
    next_page_token: bytes
    good_for: _duration_pb2.Duration
    region: str
    checksum: int
    def __init__(self, ids: _Optional[_Iterable[int]] = ..., values: _Optional[bytes] = ..., versions: _Optional[_Iterable[int]] = ..., lengths: _Optional[_Iterable[int]] = ..., next_page_token: _Optional[bytes] = ..., good_for: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., region: _Optional[str] = ..., checksum: _Optional[int] = ...) -> None: ...

class NotReady(_message.Message):
    __slots__ = ("host", "partition", "reason", "age", "ready_partitions", "more_ready_partitions")
    HOST_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    AGE_FIELD_NUMBER: _ClassVar[int]
    READY_PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    MORE_READY_PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    host: str
    partition: int
    reason: str
    age: _duration_pb2.Duration
    ready_partitions: _containers.RepeatedScalarFieldContainer[int]
    more_ready_partitions: bytes
    def __init__(self, host: _Optional[str] = ..., partition: _Optional[int] = ..., reason: _Optional[str] = ..., age: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., ready_partitions: _Optional[_Iterable[int]] = ..., more_ready_partitions: _Optional[bytes] = ...) -> None: ...
