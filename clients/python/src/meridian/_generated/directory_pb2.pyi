from meridian._generated import history_pb2 as _history_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Policy(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    POLICY_UNSPECIFIED: _ClassVar[Policy]
    POLICY_ANY_PEER: _ClassVar[Policy]
    POLICY_MAJORITY: _ClassVar[Policy]
    POLICY_PINNED: _ClassVar[Policy]
    POLICY_FAST: _ClassVar[Policy]

class AbortCause(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ABORT_CAUSE_UNSPECIFIED: _ClassVar[AbortCause]
    ABORT_CAUSE_SOURCE_UNRESPONSIVE: _ClassVar[AbortCause]
    ABORT_CAUSE_GLOBAL_LEADER_UNRESPONSIVE: _ClassVar[AbortCause]
    ABORT_CAUSE_DESTINATION_UNRESPONSIVE: _ClassVar[AbortCause]
    ABORT_CAUSE_DESTINATION_FULL: _ClassVar[AbortCause]
    ABORT_CAUSE_DESTINATION_NOT_RENEWING: _ClassVar[AbortCause]
    ABORT_CAUSE_HISTORY_REPLACED: _ClassVar[AbortCause]
    ABORT_CAUSE_NAMESPACE_IN_USE: _ClassVar[AbortCause]
    ABORT_CAUSE_DESTINATION_OUTDATED: _ClassVar[AbortCause]
POLICY_UNSPECIFIED: Policy
POLICY_ANY_PEER: Policy
POLICY_MAJORITY: Policy
POLICY_PINNED: Policy
POLICY_FAST: Policy
ABORT_CAUSE_UNSPECIFIED: AbortCause
ABORT_CAUSE_SOURCE_UNRESPONSIVE: AbortCause
ABORT_CAUSE_GLOBAL_LEADER_UNRESPONSIVE: AbortCause
ABORT_CAUSE_DESTINATION_UNRESPONSIVE: AbortCause
ABORT_CAUSE_DESTINATION_FULL: AbortCause
ABORT_CAUSE_DESTINATION_NOT_RENEWING: AbortCause
ABORT_CAUSE_HISTORY_REPLACED: AbortCause
ABORT_CAUSE_NAMESPACE_IN_USE: AbortCause
ABORT_CAUSE_DESTINATION_OUTDATED: AbortCause

class Directory(_message.Message):
    __slots__ = ("index", "generation", "voters", "groups", "namespaces", "duration_ms", "longest_duration_ms", "fast_duration_ms", "longest_fast_duration_ms", "version", "log_id", "branch_id", "ancestors", "token_limit", "recovery", "voter_members", "may_replace_cluster", "long_prefix_validity")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    VOTERS_FIELD_NUMBER: _ClassVar[int]
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    NAMESPACES_FIELD_NUMBER: _ClassVar[int]
    DURATION_MS_FIELD_NUMBER: _ClassVar[int]
    LONGEST_DURATION_MS_FIELD_NUMBER: _ClassVar[int]
    FAST_DURATION_MS_FIELD_NUMBER: _ClassVar[int]
    LONGEST_FAST_DURATION_MS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    BRANCH_ID_FIELD_NUMBER: _ClassVar[int]
    ANCESTORS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_LIMIT_FIELD_NUMBER: _ClassVar[int]
    RECOVERY_FIELD_NUMBER: _ClassVar[int]
    VOTER_MEMBERS_FIELD_NUMBER: _ClassVar[int]
    MAY_REPLACE_CLUSTER_FIELD_NUMBER: _ClassVar[int]
    LONG_PREFIX_VALIDITY_FIELD_NUMBER: _ClassVar[int]
    index: int
    generation: int
    voters: _containers.RepeatedCompositeFieldContainer[Voter]
    groups: _containers.RepeatedCompositeFieldContainer[Group]
    namespaces: _containers.RepeatedCompositeFieldContainer[Namespace]
    duration_ms: int
    longest_duration_ms: int
    fast_duration_ms: int
    longest_fast_duration_ms: int
    version: int
    log_id: int
    branch_id: int
    ancestors: _containers.RepeatedCompositeFieldContainer[Branch]
    token_limit: int
    recovery: Recovery
    voter_members: GroupMembers
    may_replace_cluster: bool
    long_prefix_validity: ResidualValidity
    def __init__(self, index: _Optional[int] = ..., generation: _Optional[int] = ..., voters: _Optional[_Iterable[_Union[Voter, _Mapping]]] = ..., groups: _Optional[_Iterable[_Union[Group, _Mapping]]] = ..., namespaces: _Optional[_Iterable[_Union[Namespace, _Mapping]]] = ..., duration_ms: _Optional[int] = ..., longest_duration_ms: _Optional[int] = ..., fast_duration_ms: _Optional[int] = ..., longest_fast_duration_ms: _Optional[int] = ..., version: _Optional[int] = ..., log_id: _Optional[int] = ..., branch_id: _Optional[int] = ..., ancestors: _Optional[_Iterable[_Union[Branch, _Mapping]]] = ..., token_limit: _Optional[int] = ..., recovery: _Optional[_Union[Recovery, _Mapping]] = ..., voter_members: _Optional[_Union[GroupMembers, _Mapping]] = ..., may_replace_cluster: bool = ..., long_prefix_validity: _Optional[_Union[ResidualValidity, _Mapping]] = ...) -> None: ...

class Branch(_message.Message):
    __slots__ = ("id", "last_index")
    ID_FIELD_NUMBER: _ClassVar[int]
    LAST_INDEX_FIELD_NUMBER: _ClassVar[int]
    id: int
    last_index: int
    def __init__(self, id: _Optional[int] = ..., last_index: _Optional[int] = ...) -> None: ...

class Recovery(_message.Message):
    __slots__ = ("id", "verifying", "groups", "wait_ms", "token_floor", "follows_group_revert", "precedes_registrations")
    ID_FIELD_NUMBER: _ClassVar[int]
    VERIFYING_FIELD_NUMBER: _ClassVar[int]
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FLOOR_FIELD_NUMBER: _ClassVar[int]
    FOLLOWS_GROUP_REVERT_FIELD_NUMBER: _ClassVar[int]
    PRECEDES_REGISTRATIONS_FIELD_NUMBER: _ClassVar[int]
    id: int
    verifying: bool
    groups: _containers.RepeatedCompositeFieldContainer[RecoveryGroup]
    wait_ms: int
    token_floor: int
    follows_group_revert: bool
    precedes_registrations: bool
    def __init__(self, id: _Optional[int] = ..., verifying: bool = ..., groups: _Optional[_Iterable[_Union[RecoveryGroup, _Mapping]]] = ..., wait_ms: _Optional[int] = ..., token_floor: _Optional[int] = ..., follows_group_revert: bool = ..., precedes_registrations: bool = ...) -> None: ...

class RecoveryGroup(_message.Message):
    __slots__ = ("name", "region", "reported", "intact", "running_policies", "history_id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    REPORTED_FIELD_NUMBER: _ClassVar[int]
    INTACT_FIELD_NUMBER: _ClassVar[int]
    RUNNING_POLICIES_FIELD_NUMBER: _ClassVar[int]
    HISTORY_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    region: str
    reported: bool
    intact: bool
    running_policies: _containers.RepeatedScalarFieldContainer[Policy]
    history_id: int
    def __init__(self, name: _Optional[str] = ..., region: _Optional[str] = ..., reported: bool = ..., intact: bool = ..., running_policies: _Optional[_Iterable[_Union[Policy, str]]] = ..., history_id: _Optional[int] = ...) -> None: ...

class Voter(_message.Message):
    __slots__ = ("node", "region", "witness", "destroyed")
    NODE_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    WITNESS_FIELD_NUMBER: _ClassVar[int]
    DESTROYED_FIELD_NUMBER: _ClassVar[int]
    node: str
    region: str
    witness: bool
    destroyed: bool
    def __init__(self, node: _Optional[str] = ..., region: _Optional[str] = ..., witness: bool = ..., destroyed: bool = ...) -> None: ...

class Group(_message.Message):
    __slots__ = ("name", "region", "leases", "draining", "destroyed", "lapse_count", "log_id", "history_id", "members", "start_index", "founders", "removing")
    NAME_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    LEASES_FIELD_NUMBER: _ClassVar[int]
    DRAINING_FIELD_NUMBER: _ClassVar[int]
    DESTROYED_FIELD_NUMBER: _ClassVar[int]
    LAPSE_COUNT_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    HISTORY_ID_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    START_INDEX_FIELD_NUMBER: _ClassVar[int]
    FOUNDERS_FIELD_NUMBER: _ClassVar[int]
    REMOVING_FIELD_NUMBER: _ClassVar[int]
    name: str
    region: str
    leases: _containers.RepeatedCompositeFieldContainer[Lease]
    draining: bool
    destroyed: bool
    lapse_count: int
    log_id: int
    history_id: int
    members: GroupMembers
    start_index: int
    founders: _containers.RepeatedScalarFieldContainer[str]
    removing: bool
    def __init__(self, name: _Optional[str] = ..., region: _Optional[str] = ..., leases: _Optional[_Iterable[_Union[Lease, _Mapping]]] = ..., draining: bool = ..., destroyed: bool = ..., lapse_count: _Optional[int] = ..., log_id: _Optional[int] = ..., history_id: _Optional[int] = ..., members: _Optional[_Union[GroupMembers, _Mapping]] = ..., start_index: _Optional[int] = ..., founders: _Optional[_Iterable[str]] = ..., removing: bool = ...) -> None: ...

class GroupMembers(_message.Message):
    __slots__ = ("nodes", "log_id", "index", "machines")
    NODES_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    MACHINES_FIELD_NUMBER: _ClassVar[int]
    nodes: _containers.RepeatedScalarFieldContainer[str]
    log_id: int
    index: int
    machines: _containers.RepeatedCompositeFieldContainer[RecordedMachine]
    def __init__(self, nodes: _Optional[_Iterable[str]] = ..., log_id: _Optional[int] = ..., index: _Optional[int] = ..., machines: _Optional[_Iterable[_Union[RecordedMachine, _Mapping]]] = ...) -> None: ...

class RecordedMachine(_message.Message):
    __slots__ = ("node", "id", "is_pending", "previous_id")
    NODE_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    IS_PENDING_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_ID_FIELD_NUMBER: _ClassVar[int]
    node: str
    id: int
    is_pending: bool
    previous_id: int
    def __init__(self, node: _Optional[str] = ..., id: _Optional[int] = ..., is_pending: bool = ..., previous_id: _Optional[int] = ...) -> None: ...

class Lease(_message.Message):
    __slots__ = ("policy", "epoch", "revoked", "terms", "previous_terms")
    POLICY_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    REVOKED_FIELD_NUMBER: _ClassVar[int]
    TERMS_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_TERMS_FIELD_NUMBER: _ClassVar[int]
    policy: Policy
    epoch: int
    revoked: bool
    terms: LeaseTerms
    previous_terms: LeaseTerms
    def __init__(self, policy: _Optional[_Union[Policy, str]] = ..., epoch: _Optional[int] = ..., revoked: bool = ..., terms: _Optional[_Union[LeaseTerms, _Mapping]] = ..., previous_terms: _Optional[_Union[LeaseTerms, _Mapping]] = ...) -> None: ...

class LeaseTerms(_message.Message):
    __slots__ = ("voters", "renewal_quorum", "duration_ms", "regions")
    VOTERS_FIELD_NUMBER: _ClassVar[int]
    RENEWAL_QUORUM_FIELD_NUMBER: _ClassVar[int]
    DURATION_MS_FIELD_NUMBER: _ClassVar[int]
    REGIONS_FIELD_NUMBER: _ClassVar[int]
    voters: _containers.RepeatedScalarFieldContainer[str]
    renewal_quorum: int
    duration_ms: int
    regions: _containers.RepeatedCompositeFieldContainer[AcceptorSet]
    def __init__(self, voters: _Optional[_Iterable[str]] = ..., renewal_quorum: _Optional[int] = ..., duration_ms: _Optional[int] = ..., regions: _Optional[_Iterable[_Union[AcceptorSet, _Mapping]]] = ...) -> None: ...

class AcceptorSet(_message.Message):
    __slots__ = ("region", "acceptors")
    REGION_FIELD_NUMBER: _ClassVar[int]
    ACCEPTORS_FIELD_NUMBER: _ClassVar[int]
    region: str
    acceptors: _containers.RepeatedCompositeFieldContainer[Acceptor]
    def __init__(self, region: _Optional[str] = ..., acceptors: _Optional[_Iterable[_Union[Acceptor, _Mapping]]] = ...) -> None: ...

class Acceptor(_message.Message):
    __slots__ = ("node", "group", "group_start_index", "weight")
    NODE_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    GROUP_START_INDEX_FIELD_NUMBER: _ClassVar[int]
    WEIGHT_FIELD_NUMBER: _ClassVar[int]
    node: str
    group: str
    group_start_index: int
    weight: int
    def __init__(self, node: _Optional[str] = ..., group: _Optional[str] = ..., group_start_index: _Optional[int] = ..., weight: _Optional[int] = ...) -> None: ...

class Namespace(_message.Message):
    __slots__ = ("name", "group", "policy", "epoch", "table_id", "imported", "home_group", "failover_regions", "move", "deleted", "token_floor", "token_limit", "token_weight", "creation_id", "last_abort", "uses_default_policy", "max_ttl_ms", "lease_overrun_ms", "residual_validity", "suspended_group", "secondary", "activated_secondary_id", "history", "last_takeover", "initial_epoch")
    NAME_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    POLICY_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    TABLE_ID_FIELD_NUMBER: _ClassVar[int]
    IMPORTED_FIELD_NUMBER: _ClassVar[int]
    HOME_GROUP_FIELD_NUMBER: _ClassVar[int]
    FAILOVER_REGIONS_FIELD_NUMBER: _ClassVar[int]
    MOVE_FIELD_NUMBER: _ClassVar[int]
    DELETED_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FLOOR_FIELD_NUMBER: _ClassVar[int]
    TOKEN_LIMIT_FIELD_NUMBER: _ClassVar[int]
    TOKEN_WEIGHT_FIELD_NUMBER: _ClassVar[int]
    CREATION_ID_FIELD_NUMBER: _ClassVar[int]
    LAST_ABORT_FIELD_NUMBER: _ClassVar[int]
    USES_DEFAULT_POLICY_FIELD_NUMBER: _ClassVar[int]
    MAX_TTL_MS_FIELD_NUMBER: _ClassVar[int]
    LEASE_OVERRUN_MS_FIELD_NUMBER: _ClassVar[int]
    RESIDUAL_VALIDITY_FIELD_NUMBER: _ClassVar[int]
    SUSPENDED_GROUP_FIELD_NUMBER: _ClassVar[int]
    SECONDARY_FIELD_NUMBER: _ClassVar[int]
    ACTIVATED_SECONDARY_ID_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    LAST_TAKEOVER_FIELD_NUMBER: _ClassVar[int]
    INITIAL_EPOCH_FIELD_NUMBER: _ClassVar[int]
    name: str
    group: str
    policy: Policy
    epoch: int
    table_id: int
    imported: bool
    home_group: str
    failover_regions: _containers.RepeatedScalarFieldContainer[str]
    move: Move
    deleted: bool
    token_floor: int
    token_limit: int
    token_weight: int
    creation_id: int
    last_abort: MoveAbort
    uses_default_policy: bool
    max_ttl_ms: int
    lease_overrun_ms: int
    residual_validity: ResidualValidity
    suspended_group: str
    secondary: Secondary
    activated_secondary_id: int
    history: _history_pb2.HistorySettings
    last_takeover: TakeoverRecord
    initial_epoch: int
    def __init__(self, name: _Optional[str] = ..., group: _Optional[str] = ..., policy: _Optional[_Union[Policy, str]] = ..., epoch: _Optional[int] = ..., table_id: _Optional[int] = ..., imported: bool = ..., home_group: _Optional[str] = ..., failover_regions: _Optional[_Iterable[str]] = ..., move: _Optional[_Union[Move, _Mapping]] = ..., deleted: bool = ..., token_floor: _Optional[int] = ..., token_limit: _Optional[int] = ..., token_weight: _Optional[int] = ..., creation_id: _Optional[int] = ..., last_abort: _Optional[_Union[MoveAbort, _Mapping]] = ..., uses_default_policy: bool = ..., max_ttl_ms: _Optional[int] = ..., lease_overrun_ms: _Optional[int] = ..., residual_validity: _Optional[_Union[ResidualValidity, _Mapping]] = ..., suspended_group: _Optional[str] = ..., secondary: _Optional[_Union[Secondary, _Mapping]] = ..., activated_secondary_id: _Optional[int] = ..., history: _Optional[_Union[_history_pb2.HistorySettings, _Mapping]] = ..., last_takeover: _Optional[_Union[TakeoverRecord, _Mapping]] = ..., initial_epoch: _Optional[int] = ...) -> None: ...

class TakeoverRecord(_message.Message):
    __slots__ = ("source_group", "destination_group", "time_seconds", "kept_remote_sessions")
    SOURCE_GROUP_FIELD_NUMBER: _ClassVar[int]
    DESTINATION_GROUP_FIELD_NUMBER: _ClassVar[int]
    TIME_SECONDS_FIELD_NUMBER: _ClassVar[int]
    KEPT_REMOTE_SESSIONS_FIELD_NUMBER: _ClassVar[int]
    source_group: str
    destination_group: str
    time_seconds: int
    kept_remote_sessions: bool
    def __init__(self, source_group: _Optional[str] = ..., destination_group: _Optional[str] = ..., time_seconds: _Optional[int] = ..., kept_remote_sessions: bool = ...) -> None: ...

class Secondary(_message.Message):
    __slots__ = ("group", "id", "is_complete")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    IS_COMPLETE_FIELD_NUMBER: _ClassVar[int]
    group: str
    id: int
    is_complete: bool
    def __init__(self, group: _Optional[str] = ..., id: _Optional[int] = ..., is_complete: bool = ...) -> None: ...

class ResidualValidity(_message.Message):
    __slots__ = ("index", "duration_ms", "elapsed_ms", "source_group", "source_policy", "source_overrun_ms")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    DURATION_MS_FIELD_NUMBER: _ClassVar[int]
    ELAPSED_MS_FIELD_NUMBER: _ClassVar[int]
    SOURCE_GROUP_FIELD_NUMBER: _ClassVar[int]
    SOURCE_POLICY_FIELD_NUMBER: _ClassVar[int]
    SOURCE_OVERRUN_MS_FIELD_NUMBER: _ClassVar[int]
    index: int
    duration_ms: int
    elapsed_ms: int
    source_group: str
    source_policy: Policy
    source_overrun_ms: int
    def __init__(self, index: _Optional[int] = ..., duration_ms: _Optional[int] = ..., elapsed_ms: _Optional[int] = ..., source_group: _Optional[str] = ..., source_policy: _Optional[_Union[Policy, str]] = ..., source_overrun_ms: _Optional[int] = ...) -> None: ...

class MoveAbort(_message.Message):
    __slots__ = ("move_id", "destination_group", "cause", "count")
    MOVE_ID_FIELD_NUMBER: _ClassVar[int]
    DESTINATION_GROUP_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    move_id: int
    destination_group: str
    cause: AbortCause
    count: int
    def __init__(self, move_id: _Optional[int] = ..., destination_group: _Optional[str] = ..., cause: _Optional[_Union[AbortCause, str]] = ..., count: _Optional[int] = ...) -> None: ...

class Move(_message.Message):
    __slots__ = ("id", "destination_group", "policy", "sets_home_group", "requires_no_locks", "max_ttl_ms", "records_source")
    ID_FIELD_NUMBER: _ClassVar[int]
    DESTINATION_GROUP_FIELD_NUMBER: _ClassVar[int]
    POLICY_FIELD_NUMBER: _ClassVar[int]
    SETS_HOME_GROUP_FIELD_NUMBER: _ClassVar[int]
    REQUIRES_NO_LOCKS_FIELD_NUMBER: _ClassVar[int]
    MAX_TTL_MS_FIELD_NUMBER: _ClassVar[int]
    RECORDS_SOURCE_FIELD_NUMBER: _ClassVar[int]
    id: int
    destination_group: str
    policy: Policy
    sets_home_group: bool
    requires_no_locks: bool
    max_ttl_ms: int
    records_source: bool
    def __init__(self, id: _Optional[int] = ..., destination_group: _Optional[str] = ..., policy: _Optional[_Union[Policy, str]] = ..., sets_home_group: bool = ..., requires_no_locks: bool = ..., max_ttl_ms: _Optional[int] = ..., records_source: bool = ...) -> None: ...
