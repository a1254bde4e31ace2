from freshet.v1 import directory_pb2 as _directory_pb2
from google.protobuf import duration_pb2 as _duration_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ListTablesRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListTablesResponse(_message.Message):
    __slots__ = ("tables", "completions", "guards", "releases")
    class GuardsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: Guards
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[Guards, _Mapping]] = ...) -> None: ...
    TABLES_FIELD_NUMBER: _ClassVar[int]
    COMPLETIONS_FIELD_NUMBER: _ClassVar[int]
    GUARDS_FIELD_NUMBER: _ClassVar[int]
    RELEASES_FIELD_NUMBER: _ClassVar[int]
    tables: _containers.RepeatedCompositeFieldContainer[_directory_pb2.Table]
    completions: _containers.RepeatedCompositeFieldContainer[Completion]
    guards: _containers.MessageMap[str, Guards]
    releases: _containers.RepeatedCompositeFieldContainer[_directory_pb2.Release]
    def __init__(self, tables: _Optional[_Iterable[_Union[_directory_pb2.Table, _Mapping]]] = ..., completions: _Optional[_Iterable[_Union[Completion, _Mapping]]] = ..., guards: _Optional[_Mapping[str, Guards]] = ..., releases: _Optional[_Iterable[_Union[_directory_pb2.Release, _Mapping]]] = ...) -> None: ...

class Guards(_message.Message):
    __slots__ = ("max_norm", "max_move")
    MAX_NORM_FIELD_NUMBER: _ClassVar[int]
    MAX_MOVE_FIELD_NUMBER: _ClassVar[int]
    max_norm: float
    max_move: float
    def __init__(self, max_norm: _Optional[float] = ..., max_move: _Optional[float] = ...) -> None: ...

class Completion(_message.Message):
    __slots__ = ("release", "model", "complete", "versions", "unproved", "switched")
    RELEASE_FIELD_NUMBER: _ClassVar[int]
    MODEL_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    UNPROVED_FIELD_NUMBER: _ClassVar[int]
    SWITCHED_FIELD_NUMBER: _ClassVar[int]
    release: str
    model: str
    complete: bool
    versions: _containers.RepeatedScalarFieldContainer[int]
    unproved: bool
    switched: int
    def __init__(self, release: _Optional[str] = ..., model: _Optional[str] = ..., complete: bool = ..., versions: _Optional[_Iterable[int]] = ..., unproved: bool = ..., switched: _Optional[int] = ...) -> None: ...

class ListRequest(_message.Message):
    __slots__ = ("table", "partition", "without_values", "for_rescue")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    WITHOUT_VALUES_FIELD_NUMBER: _ClassVar[int]
    FOR_RESCUE_FIELD_NUMBER: _ClassVar[int]
    table: str
    partition: int
    without_values: bool
    for_rescue: bool
    def __init__(self, table: _Optional[str] = ..., partition: _Optional[int] = ..., without_values: bool = ..., for_rescue: bool = ..., **kwargs) -> None: ...

class ListResponse(_message.Message):
    __slots__ = ("ids", "versions", "values", "next", "as_of", "checksum", "terms")
    IDS_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    TERMS_FIELD_NUMBER: _ClassVar[int]
    ids: _containers.RepeatedScalarFieldContainer[int]
    versions: _containers.RepeatedScalarFieldContainer[int]
    values: bytes
    next: int
    as_of: int
    checksum: int
    terms: _containers.RepeatedCompositeFieldContainer[RescueRequest.Term]
    def __init__(self, ids: _Optional[_Iterable[int]] = ..., versions: _Optional[_Iterable[int]] = ..., values: _Optional[bytes] = ..., next: _Optional[int] = ..., as_of: _Optional[int] = ..., checksum: _Optional[int] = ..., terms: _Optional[_Iterable[_Union[RescueRequest.Term, _Mapping]]] = ...) -> None: ...

class NoteComparisonRequest(_message.Message):
    __slots__ = ("group", "tables")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    group: int
    tables: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, group: _Optional[int] = ..., tables: _Optional[_Iterable[str]] = ...) -> None: ...

class NoteComparisonResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class PrepareImportRequest(_message.Message):
    __slots__ = ("group", "tables", "writer", "reserve_bytes", "finished", "reserve_memory")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    WRITER_FIELD_NUMBER: _ClassVar[int]
    RESERVE_BYTES_FIELD_NUMBER: _ClassVar[int]
    FINISHED_FIELD_NUMBER: _ClassVar[int]
    RESERVE_MEMORY_FIELD_NUMBER: _ClassVar[int]
    group: int
    tables: _containers.RepeatedScalarFieldContainer[str]
    writer: str
    reserve_bytes: int
    finished: bool
    reserve_memory: int
    def __init__(self, group: _Optional[int] = ..., tables: _Optional[_Iterable[str]] = ..., writer: _Optional[str] = ..., reserve_bytes: _Optional[int] = ..., finished: bool = ..., reserve_memory: _Optional[int] = ...) -> None: ...

class PrepareImportResponse(_message.Message):
    __slots__ = ("stopped_tables", "closed", "capacity", "row_bytes", "reserved_bytes", "memory_for_rows", "memory_at_most", "reserved_memory")
    STOPPED_TABLES_FIELD_NUMBER: _ClassVar[int]
    CLOSED_FIELD_NUMBER: _ClassVar[int]
    CAPACITY_FIELD_NUMBER: _ClassVar[int]
    ROW_BYTES_FIELD_NUMBER: _ClassVar[int]
    RESERVED_BYTES_FIELD_NUMBER: _ClassVar[int]
    MEMORY_FOR_ROWS_FIELD_NUMBER: _ClassVar[int]
    MEMORY_AT_MOST_FIELD_NUMBER: _ClassVar[int]
    RESERVED_MEMORY_FIELD_NUMBER: _ClassVar[int]
    stopped_tables: _containers.RepeatedScalarFieldContainer[str]
    closed: bool
    capacity: int
    row_bytes: int
    reserved_bytes: int
    memory_for_rows: int
    memory_at_most: int
    reserved_memory: int
    def __init__(self, stopped_tables: _Optional[_Iterable[str]] = ..., closed: bool = ..., capacity: _Optional[int] = ..., row_bytes: _Optional[int] = ..., reserved_bytes: _Optional[int] = ..., memory_for_rows: _Optional[int] = ..., memory_at_most: _Optional[int] = ..., reserved_memory: _Optional[int] = ...) -> None: ...

class DropRequest(_message.Message):
    __slots__ = ("table", "group", "release")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    RELEASE_FIELD_NUMBER: _ClassVar[int]
    table: str
    group: int
    release: str
    def __init__(self, table: _Optional[str] = ..., group: _Optional[int] = ..., release: _Optional[str] = ...) -> None: ...

class DropResponse(_message.Message):
    __slots__ = ("version",)
    VERSION_FIELD_NUMBER: _ClassVar[int]
    version: int
    def __init__(self, version: _Optional[int] = ...) -> None: ...

class ExpireRequest(_message.Message):
    __slots__ = ("table", "group", "dry_run", "missing_mirrors")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    MISSING_MIRRORS_FIELD_NUMBER: _ClassVar[int]
    table: str
    group: int
    dry_run: bool
    missing_mirrors: bool
    def __init__(self, table: _Optional[str] = ..., group: _Optional[int] = ..., dry_run: bool = ..., missing_mirrors: bool = ...) -> None: ...

class ExpireResponse(_message.Message):
    __slots__ = ("rows", "missing_mirrors")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    MISSING_MIRRORS_FIELD_NUMBER: _ClassVar[int]
    rows: int
    missing_mirrors: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, rows: _Optional[int] = ..., missing_mirrors: _Optional[_Iterable[str]] = ...) -> None: ...

class RescueRequest(_message.Message):
    __slots__ = ("table", "group", "ids", "versions", "values", "deletes", "salvage_id", "guessed", "terms", "highest", "restamped", "doubtful", "take_unproven", "delete_unknown", "dry_run", "frontier", "other_cluster", "checksum")
    class Doubtful(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        DOUBTFUL_UNSPECIFIED: _ClassVar[RescueRequest.Doubtful]
        DOUBTFUL_MERGE: _ClassVar[RescueRequest.Doubtful]
        DOUBTFUL_TAKE: _ClassVar[RescueRequest.Doubtful]
        DOUBTFUL_REBASE: _ClassVar[RescueRequest.Doubtful]
    DOUBTFUL_UNSPECIFIED: RescueRequest.Doubtful
    DOUBTFUL_MERGE: RescueRequest.Doubtful
    DOUBTFUL_TAKE: RescueRequest.Doubtful
    DOUBTFUL_REBASE: RescueRequest.Doubtful
    class Term(_message.Message):
        __slots__ = ("id", "after")
        ID_FIELD_NUMBER: _ClassVar[int]
        AFTER_FIELD_NUMBER: _ClassVar[int]
        id: int
        after: int
        def __init__(self, id: _Optional[int] = ..., after: _Optional[int] = ...) -> None: ...
    TABLE_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    DELETES_FIELD_NUMBER: _ClassVar[int]
    SALVAGE_ID_FIELD_NUMBER: _ClassVar[int]
    GUESSED_FIELD_NUMBER: _ClassVar[int]
    TERMS_FIELD_NUMBER: _ClassVar[int]
    HIGHEST_FIELD_NUMBER: _ClassVar[int]
    RESTAMPED_FIELD_NUMBER: _ClassVar[int]
    DOUBTFUL_FIELD_NUMBER: _ClassVar[int]
    TAKE_UNPROVEN_FIELD_NUMBER: _ClassVar[int]
    DELETE_UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    FRONTIER_FIELD_NUMBER: _ClassVar[int]
    OTHER_CLUSTER_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    table: str
    group: int
    ids: _containers.RepeatedScalarFieldContainer[int]
    versions: _containers.RepeatedScalarFieldContainer[int]
    values: bytes
    deletes: _containers.RepeatedScalarFieldContainer[int]
    salvage_id: int
    guessed: bool
    terms: _containers.RepeatedCompositeFieldContainer[RescueRequest.Term]
    highest: int
    restamped: int
    doubtful: RescueRequest.Doubtful
    take_unproven: bool
    delete_unknown: bool
    dry_run: bool
    frontier: int
    other_cluster: bool
    checksum: int
    def __init__(self, table: _Optional[str] = ..., group: _Optional[int] = ..., ids: _Optional[_Iterable[int]] = ..., versions: _Optional[_Iterable[int]] = ..., values: _Optional[bytes] = ..., deletes: _Optional[_Iterable[int]] = ..., salvage_id: _Optional[int] = ..., guessed: bool = ..., terms: _Optional[_Iterable[_Union[RescueRequest.Term, _Mapping]]] = ..., highest: _Optional[int] = ..., restamped: _Optional[int] = ..., doubtful: _Optional[_Union[RescueRequest.Doubtful, str]] = ..., take_unproven: bool = ..., delete_unknown: bool = ..., dry_run: bool = ..., frontier: _Optional[int] = ..., other_cluster: bool = ..., checksum: _Optional[int] = ...) -> None: ...

class RescueResponse(_message.Message):
    __slots__ = ("unchanged", "changed", "added", "deleted", "superseded", "doubtful", "conflicting", "unproven", "unknown", "withholds_rows")
    UNCHANGED_FIELD_NUMBER: _ClassVar[int]
    CHANGED_FIELD_NUMBER: _ClassVar[int]
    ADDED_FIELD_NUMBER: _ClassVar[int]
    DELETED_FIELD_NUMBER: _ClassVar[int]
    SUPERSEDED_FIELD_NUMBER: _ClassVar[int]
    DOUBTFUL_FIELD_NUMBER: _ClassVar[int]
    CONFLICTING_FIELD_NUMBER: _ClassVar[int]
    UNPROVEN_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    WITHHOLDS_ROWS_FIELD_NUMBER: _ClassVar[int]
    unchanged: int
    changed: int
    added: int
    deleted: int
    superseded: int
    doubtful: int
    conflicting: int
    unproven: int
    unknown: int
    withholds_rows: bool
    def __init__(self, unchanged: _Optional[int] = ..., changed: _Optional[int] = ..., added: _Optional[int] = ..., deleted: _Optional[int] = ..., superseded: _Optional[int] = ..., doubtful: _Optional[int] = ..., conflicting: _Optional[int] = ..., unproven: _Optional[int] = ..., unknown: _Optional[int] = ..., withholds_rows: bool = ...) -> None: ...

class ReopenRequest(_message.Message):
    __slots__ = ("group", "force")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    group: int
    force: bool
    def __init__(self, group: _Optional[int] = ..., force: bool = ...) -> None: ...

class ReopenResponse(_message.Message):
    __slots__ = ("was_closed",)
    WAS_CLOSED_FIELD_NUMBER: _ClassVar[int]
    was_closed: bool
    def __init__(self, was_closed: bool = ...) -> None: ...

class ExplainRequest(_message.Message):
    __slots__ = ("table", "id")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    table: str
    id: int
    def __init__(self, table: _Optional[str] = ..., id: _Optional[int] = ...) -> None: ...

class ExplainResponse(_message.Message):
    __slots__ = ("partition", "origin", "regions")
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    REGIONS_FIELD_NUMBER: _ClassVar[int]
    partition: int
    origin: Holding
    regions: _containers.RepeatedCompositeFieldContainer[RegionHolding]
    def __init__(self, partition: _Optional[int] = ..., origin: _Optional[_Union[Holding, _Mapping]] = ..., regions: _Optional[_Iterable[_Union[RegionHolding, _Mapping]]] = ...) -> None: ...

class Holding(_message.Message):
    __slots__ = ("node", "version", "found")
    NODE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    FOUND_FIELD_NUMBER: _ClassVar[int]
    node: str
    version: int
    found: bool
    def __init__(self, node: _Optional[str] = ..., version: _Optional[int] = ..., found: bool = ...) -> None: ...

class RegionHolding(_message.Message):
    __slots__ = ("region", "relays", "silent", "current", "queued_at", "due_in")
    REGION_FIELD_NUMBER: _ClassVar[int]
    RELAYS_FIELD_NUMBER: _ClassVar[int]
    SILENT_FIELD_NUMBER: _ClassVar[int]
    CURRENT_FIELD_NUMBER: _ClassVar[int]
    QUEUED_AT_FIELD_NUMBER: _ClassVar[int]
    DUE_IN_FIELD_NUMBER: _ClassVar[int]
    region: str
    relays: _containers.RepeatedCompositeFieldContainer[Holding]
    silent: _containers.RepeatedScalarFieldContainer[str]
    current: bool
    queued_at: str
    due_in: _duration_pb2.Duration
    def __init__(self, region: _Optional[str] = ..., relays: _Optional[_Iterable[_Union[Holding, _Mapping]]] = ..., silent: _Optional[_Iterable[str]] = ..., current: bool = ..., queued_at: _Optional[str] = ..., due_in: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...
