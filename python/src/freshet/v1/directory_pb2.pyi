from google.protobuf import duration_pb2 as _duration_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ReleaseState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    RELEASE_STATE_UNSPECIFIED: _ClassVar[ReleaseState]
    RELEASE_STATE_LOADING: _ClassVar[ReleaseState]
    RELEASE_STATE_COMPLETE: _ClassVar[ReleaseState]
    RELEASE_STATE_RETIRING: _ClassVar[ReleaseState]
    RELEASE_STATE_RETIRED: _ClassVar[ReleaseState]

class Role(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ROLE_UNSPECIFIED: _ClassVar[Role]
    ROLE_ORIGIN: _ClassVar[Role]
    ROLE_RELAY: _ClassVar[Role]
    ROLE_HOST: _ClassVar[Role]

class Format(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    FORMAT_UNSPECIFIED: _ClassVar[Format]
    FORMAT_FP32: _ClassVar[Format]
    FORMAT_FP16: _ClassVar[Format]
    FORMAT_BF16: _ClassVar[Format]
    FORMAT_INT8: _ClassVar[Format]

class Precision(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    PRECISION_UNSPECIFIED: _ClassVar[Precision]
    PRECISION_EXACT: _ClassVar[Precision]
    PRECISION_FIXED: _ClassVar[Precision]
    PRECISION_AUTO: _ClassVar[Precision]

class Transition(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    TRANSITION_UNSPECIFIED: _ClassVar[Transition]
    TRANSITION_JOINING: _ClassVar[Transition]
    TRANSITION_LEAVING: _ClassVar[Transition]
RELEASE_STATE_UNSPECIFIED: ReleaseState
RELEASE_STATE_LOADING: ReleaseState
RELEASE_STATE_COMPLETE: ReleaseState
RELEASE_STATE_RETIRING: ReleaseState
RELEASE_STATE_RETIRED: ReleaseState
ROLE_UNSPECIFIED: Role
ROLE_ORIGIN: Role
ROLE_RELAY: Role
ROLE_HOST: Role
FORMAT_UNSPECIFIED: Format
FORMAT_FP32: Format
FORMAT_FP16: Format
FORMAT_BF16: Format
FORMAT_INT8: Format
PRECISION_UNSPECIFIED: Precision
PRECISION_EXACT: Precision
PRECISION_FIXED: Precision
PRECISION_AUTO: Precision
TRANSITION_UNSPECIFIED: Transition
TRANSITION_JOINING: Transition
TRANSITION_LEAVING: Transition

class DescribeRequest(_message.Message):
    __slots__ = ("without_hosts", "without_tables", "only_own_hosts", "with_sites")
    WITHOUT_HOSTS_FIELD_NUMBER: _ClassVar[int]
    WITHOUT_TABLES_FIELD_NUMBER: _ClassVar[int]
    ONLY_OWN_HOSTS_FIELD_NUMBER: _ClassVar[int]
    WITH_SITES_FIELD_NUMBER: _ClassVar[int]
    without_hosts: bool
    without_tables: bool
    only_own_hosts: bool
    with_sites: bool
    def __init__(self, without_hosts: bool = ..., without_tables: bool = ..., only_own_hosts: bool = ..., with_sites: bool = ...) -> None: ...

class DescribeResponse(_message.Message):
    __slots__ = ("node", "role", "site", "cluster", "fingerprint", "cluster_id", "cluster_id_doubt", "partitions", "groups", "target", "bound", "tables", "origins", "relays", "hosts", "sites", "releases", "releases_revision", "releases_unconfirmed")
    NODE_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    SITE_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    FINGERPRINT_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_DOUBT_FIELD_NUMBER: _ClassVar[int]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    BOUND_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    ORIGINS_FIELD_NUMBER: _ClassVar[int]
    RELAYS_FIELD_NUMBER: _ClassVar[int]
    HOSTS_FIELD_NUMBER: _ClassVar[int]
    SITES_FIELD_NUMBER: _ClassVar[int]
    RELEASES_FIELD_NUMBER: _ClassVar[int]
    RELEASES_REVISION_FIELD_NUMBER: _ClassVar[int]
    RELEASES_UNCONFIRMED_FIELD_NUMBER: _ClassVar[int]
    node: str
    role: Role
    site: str
    cluster: str
    fingerprint: str
    cluster_id: str
    cluster_id_doubt: str
    partitions: int
    groups: int
    target: _duration_pb2.Duration
    bound: _duration_pb2.Duration
    tables: _containers.RepeatedCompositeFieldContainer[Table]
    origins: _containers.RepeatedCompositeFieldContainer[Node]
    relays: _containers.RepeatedCompositeFieldContainer[Node]
    hosts: _containers.RepeatedCompositeFieldContainer[Host]
    sites: _containers.RepeatedCompositeFieldContainer[Site]
    releases: _containers.RepeatedCompositeFieldContainer[Release]
    releases_revision: int
    releases_unconfirmed: bool
    def __init__(self, node: _Optional[str] = ..., role: _Optional[_Union[Role, str]] = ..., site: _Optional[str] = ..., cluster: _Optional[str] = ..., fingerprint: _Optional[str] = ..., cluster_id: _Optional[str] = ..., cluster_id_doubt: _Optional[str] = ..., partitions: _Optional[int] = ..., groups: _Optional[int] = ..., target: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., bound: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., tables: _Optional[_Iterable[_Union[Table, _Mapping]]] = ..., origins: _Optional[_Iterable[_Union[Node, _Mapping]]] = ..., relays: _Optional[_Iterable[_Union[Node, _Mapping]]] = ..., hosts: _Optional[_Iterable[_Union[Host, _Mapping]]] = ..., sites: _Optional[_Iterable[_Union[Site, _Mapping]]] = ..., releases: _Optional[_Iterable[_Union[Release, _Mapping]]] = ..., releases_revision: _Optional[int] = ..., releases_unconfirmed: bool = ...) -> None: ...

class Release(_message.Message):
    __slots__ = ("name", "state", "live_in", "versions", "unfinished_loads", "model")
    NAME_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    LIVE_IN_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    UNFINISHED_LOADS_FIELD_NUMBER: _ClassVar[int]
    MODEL_FIELD_NUMBER: _ClassVar[int]
    name: str
    state: ReleaseState
    live_in: _containers.RepeatedScalarFieldContainer[str]
    versions: _containers.RepeatedScalarFieldContainer[int]
    unfinished_loads: _containers.RepeatedScalarFieldContainer[str]
    model: str
    def __init__(self, name: _Optional[str] = ..., state: _Optional[_Union[ReleaseState, str]] = ..., live_in: _Optional[_Iterable[str]] = ..., versions: _Optional[_Iterable[int]] = ..., unfinished_loads: _Optional[_Iterable[str]] = ..., model: _Optional[str] = ...) -> None: ...

class Site(_message.Message):
    __slots__ = ("name", "networks", "subnets")
    NAME_FIELD_NUMBER: _ClassVar[int]
    NETWORKS_FIELD_NUMBER: _ClassVar[int]
    SUBNETS_FIELD_NUMBER: _ClassVar[int]
    name: str
    networks: _containers.RepeatedScalarFieldContainer[str]
    subnets: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, name: _Optional[str] = ..., networks: _Optional[_Iterable[str]] = ..., subnets: _Optional[_Iterable[str]] = ...) -> None: ...

class Table(_message.Message):
    __slots__ = ("name", "format", "dimension", "retired", "precision", "grid", "loading", "options", "imported")
    NAME_FIELD_NUMBER: _ClassVar[int]
    FORMAT_FIELD_NUMBER: _ClassVar[int]
    DIMENSION_FIELD_NUMBER: _ClassVar[int]
    RETIRED_FIELD_NUMBER: _ClassVar[int]
    PRECISION_FIELD_NUMBER: _ClassVar[int]
    GRID_FIELD_NUMBER: _ClassVar[int]
    LOADING_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    IMPORTED_FIELD_NUMBER: _ClassVar[int]
    name: str
    format: Format
    dimension: int
    retired: bool
    precision: Precision
    grid: Grid
    loading: bool
    options: bytes
    imported: bool
    def __init__(self, name: _Optional[str] = ..., format: _Optional[_Union[Format, str]] = ..., dimension: _Optional[int] = ..., retired: bool = ..., precision: _Optional[_Union[Precision, str]] = ..., grid: _Optional[_Union[Grid, _Mapping]] = ..., loading: bool = ..., options: _Optional[bytes] = ..., imported: bool = ...) -> None: ...

class Grid(_message.Message):
    __slots__ = ("step", "finer_share", "has_ttl")
    STEP_FIELD_NUMBER: _ClassVar[int]
    FINER_SHARE_FIELD_NUMBER: _ClassVar[int]
    HAS_TTL_FIELD_NUMBER: _ClassVar[int]
    step: float
    finer_share: float
    has_ttl: bool
    def __init__(self, step: _Optional[float] = ..., finer_share: _Optional[float] = ..., has_ttl: bool = ...) -> None: ...

class Node(_message.Message):
    __slots__ = ("name", "address", "shard_index", "shard_count", "serves", "transition")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    SHARD_INDEX_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    SERVES_FIELD_NUMBER: _ClassVar[int]
    TRANSITION_FIELD_NUMBER: _ClassVar[int]
    name: str
    address: str
    shard_index: int
    shard_count: int
    serves: bool
    transition: Transition
    def __init__(self, name: _Optional[str] = ..., address: _Optional[str] = ..., shard_index: _Optional[int] = ..., shard_count: _Optional[int] = ..., serves: bool = ..., transition: _Optional[_Union[Transition, str]] = ...) -> None: ...

class Host(_message.Message):
    __slots__ = ("name", "address", "shard_index", "shard_count", "ready", "reason", "unready_models", "software")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    SHARD_INDEX_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    READY_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    UNREADY_MODELS_FIELD_NUMBER: _ClassVar[int]
    SOFTWARE_FIELD_NUMBER: _ClassVar[int]
    name: str
    address: str
    shard_index: int
    shard_count: int
    ready: bool
    reason: str
    unready_models: _containers.RepeatedScalarFieldContainer[str]
    software: str
    def __init__(self, name: _Optional[str] = ..., address: _Optional[str] = ..., shard_index: _Optional[int] = ..., shard_count: _Optional[int] = ..., ready: bool = ..., reason: _Optional[str] = ..., unready_models: _Optional[_Iterable[str]] = ..., software: _Optional[str] = ...) -> None: ...
