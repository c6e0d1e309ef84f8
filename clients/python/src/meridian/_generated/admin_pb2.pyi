from meridian._generated import directory_pb2 as _directory_pb2
from meridian._generated import election_pb2 as _election_pb2
from meridian._generated import history_pb2 as _history_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Role(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ROLE_UNSPECIFIED: _ClassVar[Role]
    ROLE_GATEWAY: _ClassVar[Role]
    ROLE_REPLICA: _ClassVar[Role]
    ROLE_VOTER: _ClassVar[Role]
ROLE_UNSPECIFIED: Role
ROLE_GATEWAY: Role
ROLE_REPLICA: Role
ROLE_VOTER: Role

class AdminRequest(_message.Message):
    __slots__ = ("node", "role", "group", "request_ticket", "ticket", "namespace_page", "get_directory", "create_namespace", "delete_namespace", "move_namespace", "drain_region", "add_group", "remove_group", "set_duration", "attest_destroyed", "set_failover_regions", "set_history", "add_member", "remove_member", "transfer_leadership", "get_node_status", "attest_disk_current", "attest_stopped", "finish_upgrade")
    NODE_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    REQUEST_TICKET_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    NAMESPACE_PAGE_FIELD_NUMBER: _ClassVar[int]
    GET_DIRECTORY_FIELD_NUMBER: _ClassVar[int]
    CREATE_NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    DELETE_NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    MOVE_NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    DRAIN_REGION_FIELD_NUMBER: _ClassVar[int]
    ADD_GROUP_FIELD_NUMBER: _ClassVar[int]
    REMOVE_GROUP_FIELD_NUMBER: _ClassVar[int]
    SET_DURATION_FIELD_NUMBER: _ClassVar[int]
    ATTEST_DESTROYED_FIELD_NUMBER: _ClassVar[int]
    SET_FAILOVER_REGIONS_FIELD_NUMBER: _ClassVar[int]
    SET_HISTORY_FIELD_NUMBER: _ClassVar[int]
    ADD_MEMBER_FIELD_NUMBER: _ClassVar[int]
    REMOVE_MEMBER_FIELD_NUMBER: _ClassVar[int]
    TRANSFER_LEADERSHIP_FIELD_NUMBER: _ClassVar[int]
    GET_NODE_STATUS_FIELD_NUMBER: _ClassVar[int]
    ATTEST_DISK_CURRENT_FIELD_NUMBER: _ClassVar[int]
    ATTEST_STOPPED_FIELD_NUMBER: _ClassVar[int]
    FINISH_UPGRADE_FIELD_NUMBER: _ClassVar[int]
    node: str
    role: Role
    group: str
    request_ticket: bool
    ticket: int
    namespace_page: NamespacePage
    get_directory: GetDirectory
    create_namespace: CreateNamespace
    delete_namespace: DeleteNamespace
    move_namespace: MoveNamespace
    drain_region: DrainRegion
    add_group: AddGroup
    remove_group: RemoveGroup
    set_duration: SetDuration
    attest_destroyed: AttestDestroyed
    set_failover_regions: SetFailoverRegions
    set_history: SetHistory
    add_member: AddMember
    remove_member: RemoveMember
    transfer_leadership: TransferLeadership
    get_node_status: GetNodeStatus
    attest_disk_current: AttestDiskCurrent
    attest_stopped: AttestStopped
    finish_upgrade: FinishUpgrade
    def __init__(self, node: _Optional[str] = ..., role: _Optional[_Union[Role, str]] = ..., group: _Optional[str] = ..., request_ticket: bool = ..., ticket: _Optional[int] = ..., namespace_page: _Optional[_Union[NamespacePage, _Mapping]] = ..., get_directory: _Optional[_Union[GetDirectory, _Mapping]] = ..., create_namespace: _Optional[_Union[CreateNamespace, _Mapping]] = ..., delete_namespace: _Optional[_Union[DeleteNamespace, _Mapping]] = ..., move_namespace: _Optional[_Union[MoveNamespace, _Mapping]] = ..., drain_region: _Optional[_Union[DrainRegion, _Mapping]] = ..., add_group: _Optional[_Union[AddGroup, _Mapping]] = ..., remove_group: _Optional[_Union[RemoveGroup, _Mapping]] = ..., set_duration: _Optional[_Union[SetDuration, _Mapping]] = ..., attest_destroyed: _Optional[_Union[AttestDestroyed, _Mapping]] = ..., set_failover_regions: _Optional[_Union[SetFailoverRegions, _Mapping]] = ..., set_history: _Optional[_Union[SetHistory, _Mapping]] = ..., add_member: _Optional[_Union[AddMember, _Mapping]] = ..., remove_member: _Optional[_Union[RemoveMember, _Mapping]] = ..., transfer_leadership: _Optional[_Union[TransferLeadership, _Mapping]] = ..., get_node_status: _Optional[_Union[GetNodeStatus, _Mapping]] = ..., attest_disk_current: _Optional[_Union[AttestDiskCurrent, _Mapping]] = ..., attest_stopped: _Optional[_Union[AttestStopped, _Mapping]] = ..., finish_upgrade: _Optional[_Union[FinishUpgrade, _Mapping]] = ...) -> None: ...

class NamespacePage(_message.Message):
    __slots__ = ("first_name", "max_count")
    FIRST_NAME_FIELD_NUMBER: _ClassVar[int]
    MAX_COUNT_FIELD_NUMBER: _ClassVar[int]
    first_name: str
    max_count: int
    def __init__(self, first_name: _Optional[str] = ..., max_count: _Optional[int] = ...) -> None: ...

class GetDirectory(_message.Message):
    __slots__ = ("cached", "complete", "reader_version")
    CACHED_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_FIELD_NUMBER: _ClassVar[int]
    READER_VERSION_FIELD_NUMBER: _ClassVar[int]
    cached: bool
    complete: bool
    reader_version: int
    def __init__(self, cached: bool = ..., complete: bool = ..., reader_version: _Optional[int] = ...) -> None: ...

class CreateNamespace(_message.Message):
    __slots__ = ("name", "region", "group", "policy", "failover_regions", "creation_id", "max_ttl_ms", "additional_names", "history")
    NAME_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    POLICY_FIELD_NUMBER: _ClassVar[int]
    FAILOVER_REGIONS_FIELD_NUMBER: _ClassVar[int]
    CREATION_ID_FIELD_NUMBER: _ClassVar[int]
    MAX_TTL_MS_FIELD_NUMBER: _ClassVar[int]
    ADDITIONAL_NAMES_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    name: str
    region: str
    group: str
    policy: _directory_pb2.Policy
    failover_regions: _containers.RepeatedScalarFieldContainer[str]
    creation_id: int
    max_ttl_ms: int
    additional_names: _containers.RepeatedScalarFieldContainer[str]
    history: _history_pb2.HistorySettings
    def __init__(self, name: _Optional[str] = ..., region: _Optional[str] = ..., group: _Optional[str] = ..., policy: _Optional[_Union[_directory_pb2.Policy, str]] = ..., failover_regions: _Optional[_Iterable[str]] = ..., creation_id: _Optional[int] = ..., max_ttl_ms: _Optional[int] = ..., additional_names: _Optional[_Iterable[str]] = ..., history: _Optional[_Union[_history_pb2.HistorySettings, _Mapping]] = ...) -> None: ...

class DeleteNamespace(_message.Message):
    __slots__ = ("name", "force")
    NAME_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    name: str
    force: bool
    def __init__(self, name: _Optional[str] = ..., force: bool = ...) -> None: ...

class MoveNamespace(_message.Message):
    __slots__ = ("name", "region", "group", "policy", "max_ttl_ms")
    NAME_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    POLICY_FIELD_NUMBER: _ClassVar[int]
    MAX_TTL_MS_FIELD_NUMBER: _ClassVar[int]
    name: str
    region: str
    group: str
    policy: _directory_pb2.Policy
    max_ttl_ms: int
    def __init__(self, name: _Optional[str] = ..., region: _Optional[str] = ..., group: _Optional[str] = ..., policy: _Optional[_Union[_directory_pb2.Policy, str]] = ..., max_ttl_ms: _Optional[int] = ...) -> None: ...

class SetFailoverRegions(_message.Message):
    __slots__ = ("name", "failover_regions")
    NAME_FIELD_NUMBER: _ClassVar[int]
    FAILOVER_REGIONS_FIELD_NUMBER: _ClassVar[int]
    name: str
    failover_regions: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, name: _Optional[str] = ..., failover_regions: _Optional[_Iterable[str]] = ...) -> None: ...

class SetHistory(_message.Message):
    __slots__ = ("name", "history")
    NAME_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    name: str
    history: _history_pb2.HistorySettings
    def __init__(self, name: _Optional[str] = ..., history: _Optional[_Union[_history_pb2.HistorySettings, _Mapping]] = ...) -> None: ...

class DrainRegion(_message.Message):
    __slots__ = ("region", "draining")
    REGION_FIELD_NUMBER: _ClassVar[int]
    DRAINING_FIELD_NUMBER: _ClassVar[int]
    region: str
    draining: bool
    def __init__(self, region: _Optional[str] = ..., draining: bool = ...) -> None: ...

class AddGroup(_message.Message):
    __slots__ = ("name", "region")
    NAME_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    name: str
    region: str
    def __init__(self, name: _Optional[str] = ..., region: _Optional[str] = ...) -> None: ...

class RemoveGroup(_message.Message):
    __slots__ = ("name",)
    NAME_FIELD_NUMBER: _ClassVar[int]
    name: str
    def __init__(self, name: _Optional[str] = ...) -> None: ...

class SetDuration(_message.Message):
    __slots__ = ("duration_ms", "policy")
    DURATION_MS_FIELD_NUMBER: _ClassVar[int]
    POLICY_FIELD_NUMBER: _ClassVar[int]
    duration_ms: int
    policy: _directory_pb2.Policy
    def __init__(self, duration_ms: _Optional[int] = ..., policy: _Optional[_Union[_directory_pb2.Policy, str]] = ...) -> None: ...

class AttestDestroyed(_message.Message):
    __slots__ = ("voter", "region", "group")
    VOTER_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    voter: str
    region: str
    group: str
    def __init__(self, voter: _Optional[str] = ..., region: _Optional[str] = ..., group: _Optional[str] = ...) -> None: ...

class AddMember(_message.Message):
    __slots__ = ("node",)
    NODE_FIELD_NUMBER: _ClassVar[int]
    node: str
    def __init__(self, node: _Optional[str] = ...) -> None: ...

class RemoveMember(_message.Message):
    __slots__ = ("node",)
    NODE_FIELD_NUMBER: _ClassVar[int]
    node: str
    def __init__(self, node: _Optional[str] = ...) -> None: ...

class TransferLeadership(_message.Message):
    __slots__ = ("node",)
    NODE_FIELD_NUMBER: _ClassVar[int]
    node: str
    def __init__(self, node: _Optional[str] = ...) -> None: ...

class GetNodeStatus(_message.Message):
    __slots__ = ("identity_id",)
    IDENTITY_ID_FIELD_NUMBER: _ClassVar[int]
    identity_id: int
    def __init__(self, identity_id: _Optional[int] = ...) -> None: ...

class AttestDiskCurrent(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class AttestStopped(_message.Message):
    __slots__ = ("nodes",)
    NODES_FIELD_NUMBER: _ClassVar[int]
    nodes: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, nodes: _Optional[_Iterable[str]] = ...) -> None: ...

class FinishUpgrade(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class AdminResponse(_message.Message):
    __slots__ = ("directory", "node_status", "cluster", "compressed_response", "ticket", "ticket_expired", "max_clock_drift", "peer_addresses")
    DIRECTORY_FIELD_NUMBER: _ClassVar[int]
    NODE_STATUS_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    COMPRESSED_RESPONSE_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    TICKET_EXPIRED_FIELD_NUMBER: _ClassVar[int]
    MAX_CLOCK_DRIFT_FIELD_NUMBER: _ClassVar[int]
    PEER_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    directory: _directory_pb2.Directory
    node_status: NodeStatus
    cluster: str
    compressed_response: bytes
    ticket: int
    ticket_expired: bool
    max_clock_drift: float
    peer_addresses: _containers.RepeatedCompositeFieldContainer[PeerAddress]
    def __init__(self, directory: _Optional[_Union[_directory_pb2.Directory, _Mapping]] = ..., node_status: _Optional[_Union[NodeStatus, _Mapping]] = ..., cluster: _Optional[str] = ..., compressed_response: _Optional[bytes] = ..., ticket: _Optional[int] = ..., ticket_expired: bool = ..., max_clock_drift: _Optional[float] = ..., peer_addresses: _Optional[_Iterable[_Union[PeerAddress, _Mapping]]] = ...) -> None: ...

class PeerAddress(_message.Message):
    __slots__ = ("node", "address")
    NODE_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    node: str
    address: str
    def __init__(self, node: _Optional[str] = ..., address: _Optional[str] = ...) -> None: ...

class NodeStatus(_message.Message):
    __slots__ = ("node", "region", "role", "group", "directory_index", "consensus", "leases", "namespaces", "routes", "counters", "topology", "log_id", "state_size", "promises", "recovery_remaining_ms", "tokens_ahead_of_clock", "unfenced_nodes", "unlisted_nodes", "topology_hash", "identity_name", "busy_percent", "dominant_namespace", "steering", "audit_failure", "release", "latest_cluster_version", "defers_upgrade", "wait_durations", "hold_durations", "failbacks", "fetched_history_count")
    class CountersEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    NODE_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    DIRECTORY_INDEX_FIELD_NUMBER: _ClassVar[int]
    CONSENSUS_FIELD_NUMBER: _ClassVar[int]
    LEASES_FIELD_NUMBER: _ClassVar[int]
    NAMESPACES_FIELD_NUMBER: _ClassVar[int]
    ROUTES_FIELD_NUMBER: _ClassVar[int]
    COUNTERS_FIELD_NUMBER: _ClassVar[int]
    TOPOLOGY_FIELD_NUMBER: _ClassVar[int]
    LOG_ID_FIELD_NUMBER: _ClassVar[int]
    STATE_SIZE_FIELD_NUMBER: _ClassVar[int]
    PROMISES_FIELD_NUMBER: _ClassVar[int]
    RECOVERY_REMAINING_MS_FIELD_NUMBER: _ClassVar[int]
    TOKENS_AHEAD_OF_CLOCK_FIELD_NUMBER: _ClassVar[int]
    UNFENCED_NODES_FIELD_NUMBER: _ClassVar[int]
    UNLISTED_NODES_FIELD_NUMBER: _ClassVar[int]
    TOPOLOGY_HASH_FIELD_NUMBER: _ClassVar[int]
    IDENTITY_NAME_FIELD_NUMBER: _ClassVar[int]
    BUSY_PERCENT_FIELD_NUMBER: _ClassVar[int]
    DOMINANT_NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    STEERING_FIELD_NUMBER: _ClassVar[int]
    AUDIT_FAILURE_FIELD_NUMBER: _ClassVar[int]
    RELEASE_FIELD_NUMBER: _ClassVar[int]
    LATEST_CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    DEFERS_UPGRADE_FIELD_NUMBER: _ClassVar[int]
    WAIT_DURATIONS_FIELD_NUMBER: _ClassVar[int]
    HOLD_DURATIONS_FIELD_NUMBER: _ClassVar[int]
    FAILBACKS_FIELD_NUMBER: _ClassVar[int]
    FETCHED_HISTORY_COUNT_FIELD_NUMBER: _ClassVar[int]
    node: str
    region: str
    role: Role
    group: str
    directory_index: int
    consensus: ConsensusStatus
    leases: _containers.RepeatedCompositeFieldContainer[LeaseStatus]
    namespaces: _containers.RepeatedCompositeFieldContainer[NamespaceStatus]
    routes: _containers.RepeatedCompositeFieldContainer[RouteStatus]
    counters: _containers.ScalarMap[str, int]
    topology: _containers.RepeatedCompositeFieldContainer[NodeDescription]
    log_id: int
    state_size: StateSize
    promises: _containers.RepeatedCompositeFieldContainer[LeaseStatus]
    recovery_remaining_ms: int
    tokens_ahead_of_clock: bool
    unfenced_nodes: _containers.RepeatedScalarFieldContainer[str]
    unlisted_nodes: _containers.RepeatedScalarFieldContainer[str]
    topology_hash: int
    identity_name: str
    busy_percent: int
    dominant_namespace: str
    steering: SteeringStatus
    audit_failure: str
    release: str
    latest_cluster_version: int
    defers_upgrade: bool
    wait_durations: DurationHistogram
    hold_durations: DurationHistogram
    failbacks: _containers.RepeatedCompositeFieldContainer[FailbackStatus]
    fetched_history_count: int
    def __init__(self, node: _Optional[str] = ..., region: _Optional[str] = ..., role: _Optional[_Union[Role, str]] = ..., group: _Optional[str] = ..., directory_index: _Optional[int] = ..., consensus: _Optional[_Union[ConsensusStatus, _Mapping]] = ..., leases: _Optional[_Iterable[_Union[LeaseStatus, _Mapping]]] = ..., namespaces: _Optional[_Iterable[_Union[NamespaceStatus, _Mapping]]] = ..., routes: _Optional[_Iterable[_Union[RouteStatus, _Mapping]]] = ..., counters: _Optional[_Mapping[str, int]] = ..., topology: _Optional[_Iterable[_Union[NodeDescription, _Mapping]]] = ..., log_id: _Optional[int] = ..., state_size: _Optional[_Union[StateSize, _Mapping]] = ..., promises: _Optional[_Iterable[_Union[LeaseStatus, _Mapping]]] = ..., recovery_remaining_ms: _Optional[int] = ..., tokens_ahead_of_clock: bool = ..., unfenced_nodes: _Optional[_Iterable[str]] = ..., unlisted_nodes: _Optional[_Iterable[str]] = ..., topology_hash: _Optional[int] = ..., identity_name: _Optional[str] = ..., busy_percent: _Optional[int] = ..., dominant_namespace: _Optional[str] = ..., steering: _Optional[_Union[SteeringStatus, _Mapping]] = ..., audit_failure: _Optional[str] = ..., release: _Optional[str] = ..., latest_cluster_version: _Optional[int] = ..., defers_upgrade: bool = ..., wait_durations: _Optional[_Union[DurationHistogram, _Mapping]] = ..., hold_durations: _Optional[_Union[DurationHistogram, _Mapping]] = ..., failbacks: _Optional[_Iterable[_Union[FailbackStatus, _Mapping]]] = ..., fetched_history_count: _Optional[int] = ...) -> None: ...

class FailbackStatus(_message.Message):
    __slots__ = ("group", "policy", "is_renewing", "remaining_ms")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    POLICY_FIELD_NUMBER: _ClassVar[int]
    IS_RENEWING_FIELD_NUMBER: _ClassVar[int]
    REMAINING_MS_FIELD_NUMBER: _ClassVar[int]
    group: str
    policy: _directory_pb2.Policy
    is_renewing: bool
    remaining_ms: int
    def __init__(self, group: _Optional[str] = ..., policy: _Optional[_Union[_directory_pb2.Policy, str]] = ..., is_renewing: bool = ..., remaining_ms: _Optional[int] = ...) -> None: ...

class DurationHistogram(_message.Message):
    __slots__ = ("first_bound_ms", "counts", "sum_seconds")
    FIRST_BOUND_MS_FIELD_NUMBER: _ClassVar[int]
    COUNTS_FIELD_NUMBER: _ClassVar[int]
    SUM_SECONDS_FIELD_NUMBER: _ClassVar[int]
    first_bound_ms: int
    counts: _containers.RepeatedScalarFieldContainer[int]
    sum_seconds: float
    def __init__(self, first_bound_ms: _Optional[int] = ..., counts: _Optional[_Iterable[int]] = ..., sum_seconds: _Optional[float] = ...) -> None: ...

class SteeringStatus(_message.Message):
    __slots__ = ("degradation", "round_trip_us", "load")
    DEGRADATION_FIELD_NUMBER: _ClassVar[int]
    ROUND_TRIP_US_FIELD_NUMBER: _ClassVar[int]
    LOAD_FIELD_NUMBER: _ClassVar[int]
    degradation: str
    round_trip_us: int
    load: int
    def __init__(self, degradation: _Optional[str] = ..., round_trip_us: _Optional[int] = ..., load: _Optional[int] = ...) -> None: ...

class StateSize(_message.Message):
    __slots__ = ("bytes", "max_bytes", "largest_identity_name", "largest_identity_bytes", "identity_share_bytes")
    BYTES_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    LARGEST_IDENTITY_NAME_FIELD_NUMBER: _ClassVar[int]
    LARGEST_IDENTITY_BYTES_FIELD_NUMBER: _ClassVar[int]
    IDENTITY_SHARE_BYTES_FIELD_NUMBER: _ClassVar[int]
    bytes: int
    max_bytes: int
    largest_identity_name: str
    largest_identity_bytes: int
    identity_share_bytes: int
    def __init__(self, bytes: _Optional[int] = ..., max_bytes: _Optional[int] = ..., largest_identity_name: _Optional[str] = ..., largest_identity_bytes: _Optional[int] = ..., identity_share_bytes: _Optional[int] = ...) -> None: ...

class NodeDescription(_message.Message):
    __slots__ = ("node", "region", "group", "roles", "additional_groups")
    NODE_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    ROLES_FIELD_NUMBER: _ClassVar[int]
    ADDITIONAL_GROUPS_FIELD_NUMBER: _ClassVar[int]
    node: str
    region: str
    group: str
    roles: _containers.RepeatedScalarFieldContainer[Role]
    additional_groups: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, node: _Optional[str] = ..., region: _Optional[str] = ..., group: _Optional[str] = ..., roles: _Optional[_Iterable[_Union[Role, str]]] = ..., additional_groups: _Optional[_Iterable[str]] = ...) -> None: ...

class ConsensusStatus(_message.Message):
    __slots__ = ("state", "leader", "term", "last_index", "applied_index", "snapshot_index", "voters", "learners", "awaited_nodes", "unverified_nodes", "has_lost_majority", "unresponsive_voters")
    STATE_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    LAST_INDEX_FIELD_NUMBER: _ClassVar[int]
    APPLIED_INDEX_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_INDEX_FIELD_NUMBER: _ClassVar[int]
    VOTERS_FIELD_NUMBER: _ClassVar[int]
    LEARNERS_FIELD_NUMBER: _ClassVar[int]
    AWAITED_NODES_FIELD_NUMBER: _ClassVar[int]
    UNVERIFIED_NODES_FIELD_NUMBER: _ClassVar[int]
    HAS_LOST_MAJORITY_FIELD_NUMBER: _ClassVar[int]
    UNRESPONSIVE_VOTERS_FIELD_NUMBER: _ClassVar[int]
    state: str
    leader: str
    term: int
    last_index: int
    applied_index: int
    snapshot_index: int
    voters: _containers.RepeatedScalarFieldContainer[str]
    learners: _containers.RepeatedScalarFieldContainer[str]
    awaited_nodes: _containers.RepeatedScalarFieldContainer[str]
    unverified_nodes: _containers.RepeatedScalarFieldContainer[str]
    has_lost_majority: bool
    unresponsive_voters: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, state: _Optional[str] = ..., leader: _Optional[str] = ..., term: _Optional[int] = ..., last_index: _Optional[int] = ..., applied_index: _Optional[int] = ..., snapshot_index: _Optional[int] = ..., voters: _Optional[_Iterable[str]] = ..., learners: _Optional[_Iterable[str]] = ..., awaited_nodes: _Optional[_Iterable[str]] = ..., unverified_nodes: _Optional[_Iterable[str]] = ..., has_lost_majority: bool = ..., unresponsive_voters: _Optional[_Iterable[str]] = ...) -> None: ...

class LeaseStatus(_message.Message):
    __slots__ = ("group", "policy", "epoch", "remaining_ms")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    POLICY_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    REMAINING_MS_FIELD_NUMBER: _ClassVar[int]
    group: str
    policy: _directory_pb2.Policy
    epoch: int
    remaining_ms: int
    def __init__(self, group: _Optional[str] = ..., policy: _Optional[_Union[_directory_pb2.Policy, str]] = ..., epoch: _Optional[int] = ..., remaining_ms: _Optional[int] = ...) -> None: ...

class NamespaceStatus(_message.Message):
    __slots__ = ("name", "epoch", "serving", "session_count", "lock_count", "waiter_count", "surrendered_ms", "requests_per_second", "election_sets", "secondary_lag_ms", "lost_hold_age_ms")
    NAME_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    SERVING_FIELD_NUMBER: _ClassVar[int]
    SESSION_COUNT_FIELD_NUMBER: _ClassVar[int]
    LOCK_COUNT_FIELD_NUMBER: _ClassVar[int]
    WAITER_COUNT_FIELD_NUMBER: _ClassVar[int]
    SURRENDERED_MS_FIELD_NUMBER: _ClassVar[int]
    REQUESTS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    ELECTION_SETS_FIELD_NUMBER: _ClassVar[int]
    SECONDARY_LAG_MS_FIELD_NUMBER: _ClassVar[int]
    LOST_HOLD_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    name: str
    epoch: int
    serving: bool
    session_count: int
    lock_count: int
    waiter_count: int
    surrendered_ms: int
    requests_per_second: int
    election_sets: _containers.RepeatedCompositeFieldContainer[_election_pb2.ElectionSetStatus]
    secondary_lag_ms: int
    lost_hold_age_ms: int
    def __init__(self, name: _Optional[str] = ..., epoch: _Optional[int] = ..., serving: bool = ..., session_count: _Optional[int] = ..., lock_count: _Optional[int] = ..., waiter_count: _Optional[int] = ..., surrendered_ms: _Optional[int] = ..., requests_per_second: _Optional[int] = ..., election_sets: _Optional[_Iterable[_Union[_election_pb2.ElectionSetStatus, _Mapping]]] = ..., secondary_lag_ms: _Optional[int] = ..., lost_hold_age_ms: _Optional[int] = ...) -> None: ...

class RouteStatus(_message.Message):
    __slots__ = ("group", "region", "leader", "reachable", "round_trip_us", "relay", "median_round_trip_us", "base_round_trip_us")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    REACHABLE_FIELD_NUMBER: _ClassVar[int]
    ROUND_TRIP_US_FIELD_NUMBER: _ClassVar[int]
    RELAY_FIELD_NUMBER: _ClassVar[int]
    MEDIAN_ROUND_TRIP_US_FIELD_NUMBER: _ClassVar[int]
    BASE_ROUND_TRIP_US_FIELD_NUMBER: _ClassVar[int]
    group: str
    region: str
    leader: str
    reachable: bool
    round_trip_us: int
    relay: str
    median_round_trip_us: int
    base_round_trip_us: int
    def __init__(self, group: _Optional[str] = ..., region: _Optional[str] = ..., leader: _Optional[str] = ..., reachable: bool = ..., round_trip_us: _Optional[int] = ..., relay: _Optional[str] = ..., median_round_trip_us: _Optional[int] = ..., base_round_trip_us: _Optional[int] = ...) -> None: ...
