from meridian._generated import admin_pb2 as _admin_pb2
from meridian._generated import contention_pb2 as _contention_pb2
from meridian._generated import election_pb2 as _election_pb2
from meridian._generated import history_pb2 as _history_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Operation(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    OPERATION_UNSPECIFIED: _ClassVar[Operation]
    OPERATION_ACQUIRE: _ClassVar[Operation]
    OPERATION_RELEASE: _ClassVar[Operation]
    OPERATION_CANCEL: _ClassVar[Operation]
    OPERATION_PROCLAIM: _ClassVar[Operation]
    OPERATION_OPEN_SESSION: _ClassVar[Operation]
    OPERATION_CLOSE_SESSION: _ClassVar[Operation]
    OPERATION_FORCE_RELEASE: _ClassVar[Operation]
    OPERATION_DISCONNECT: _ClassVar[Operation]
    OPERATION_RENEW: _ClassVar[Operation]
    OPERATION_ABANDON_SESSION: _ClassVar[Operation]
    OPERATION_GET: _ClassVar[Operation]
    OPERATION_VALIDATE_TOKEN: _ClassVar[Operation]
    OPERATION_LIST: _ClassVar[Operation]
    OPERATION_WATCH: _ClassVar[Operation]
    OPERATION_UNWATCH: _ClassVar[Operation]
    OPERATION_PING: _ClassVar[Operation]
    OPERATION_ADMIN: _ClassVar[Operation]
    OPERATION_DESCRIBE_HOST: _ClassVar[Operation]
    OPERATION_POLL_PREFIX: _ClassVar[Operation]
    OPERATION_POLL_ELECTION_SET: _ClassVar[Operation]
    OPERATION_GET_ELECTION_SET: _ClassVar[Operation]
    OPERATION_MOVE_ELECTION: _ClassVar[Operation]
    OPERATION_SELECT_STREAM: _ClassVar[Operation]
    OPERATION_BIND_SESSION: _ClassVar[Operation]

class StreamAction(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    STREAM_ACTION_UNSPECIFIED: _ClassVar[StreamAction]
    STREAM_ACTION_ACKNOWLEDGE: _ClassVar[StreamAction]
    STREAM_ACTION_CLOSE: _ClassVar[StreamAction]

class Status(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    STATUS_OK: _ClassVar[Status]
    STATUS_QUEUED: _ClassVar[Status]
    STATUS_LOCKED: _ClassVar[Status]
    STATUS_NOT_HELD: _ClassVar[Status]
    STATUS_SESSION_EXPIRED: _ClassVar[Status]
    STATUS_RETRY: _ClassVar[Status]
    STATUS_UNAVAILABLE: _ClassVar[Status]
    STATUS_RESOURCE_EXHAUSTED: _ClassVar[Status]
    STATUS_INVALID_ARGUMENT: _ClassVar[Status]
    STATUS_NOT_FOUND: _ClassVar[Status]
    STATUS_ALREADY_EXISTS: _ClassVar[Status]
    STATUS_PERMISSION_DENIED: _ClassVar[Status]
    STATUS_FAILED_PRECONDITION: _ClassVar[Status]
    STATUS_ACQUISITION_ENDED: _ClassVar[Status]

class ErrorReason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ERROR_REASON_UNSPECIFIED: _ClassVar[ErrorReason]
    ERROR_REASON_FOREIGN_SESSION: _ClassVar[ErrorReason]
    ERROR_REASON_TTL_TOO_LONG: _ClassVar[ErrorReason]
    ERROR_REASON_MINIMUM_HOLD: _ClassVar[ErrorReason]
    ERROR_REASON_PERMIT_MISMATCH: _ClassVar[ErrorReason]

class Event(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    EVENT_UNSPECIFIED: _ClassVar[Event]
    EVENT_GRANTED: _ClassVar[Event]
    EVENT_RESYNC: _ClassVar[Event]
    EVENT_AVAILABLE: _ClassVar[Event]
    EVENT_ASSIGNMENT_CHANGED: _ClassVar[Event]
    EVENT_REDIRECT: _ClassVar[Event]

class ListKind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    LIST_KIND_UNSPECIFIED: _ClassVar[ListKind]
    LIST_KIND_LOCKS: _ClassVar[ListKind]
    LIST_KIND_WAITERS: _ClassVar[ListKind]
    LIST_KIND_SESSIONS: _ClassVar[ListKind]
    LIST_KIND_HOLDERS: _ClassVar[ListKind]
    LIST_KIND_HISTORY: _ClassVar[ListKind]
    LIST_KIND_CONTENTION: _ClassVar[ListKind]
OPERATION_UNSPECIFIED: Operation
OPERATION_ACQUIRE: Operation
OPERATION_RELEASE: Operation
OPERATION_CANCEL: Operation
OPERATION_PROCLAIM: Operation
OPERATION_OPEN_SESSION: Operation
OPERATION_CLOSE_SESSION: Operation
OPERATION_FORCE_RELEASE: Operation
OPERATION_DISCONNECT: Operation
OPERATION_RENEW: Operation
OPERATION_ABANDON_SESSION: Operation
OPERATION_GET: Operation
OPERATION_VALIDATE_TOKEN: Operation
OPERATION_LIST: Operation
OPERATION_WATCH: Operation
OPERATION_UNWATCH: Operation
OPERATION_PING: Operation
OPERATION_ADMIN: Operation
OPERATION_DESCRIBE_HOST: Operation
OPERATION_POLL_PREFIX: Operation
OPERATION_POLL_ELECTION_SET: Operation
OPERATION_GET_ELECTION_SET: Operation
OPERATION_MOVE_ELECTION: Operation
OPERATION_SELECT_STREAM: Operation
OPERATION_BIND_SESSION: Operation
STREAM_ACTION_UNSPECIFIED: StreamAction
STREAM_ACTION_ACKNOWLEDGE: StreamAction
STREAM_ACTION_CLOSE: StreamAction
STATUS_OK: Status
STATUS_QUEUED: Status
STATUS_LOCKED: Status
STATUS_NOT_HELD: Status
STATUS_SESSION_EXPIRED: Status
STATUS_RETRY: Status
STATUS_UNAVAILABLE: Status
STATUS_RESOURCE_EXHAUSTED: Status
STATUS_INVALID_ARGUMENT: Status
STATUS_NOT_FOUND: Status
STATUS_ALREADY_EXISTS: Status
STATUS_PERMISSION_DENIED: Status
STATUS_FAILED_PRECONDITION: Status
STATUS_ACQUISITION_ENDED: Status
ERROR_REASON_UNSPECIFIED: ErrorReason
ERROR_REASON_FOREIGN_SESSION: ErrorReason
ERROR_REASON_TTL_TOO_LONG: ErrorReason
ERROR_REASON_MINIMUM_HOLD: ErrorReason
ERROR_REASON_PERMIT_MISMATCH: ErrorReason
EVENT_UNSPECIFIED: Event
EVENT_GRANTED: Event
EVENT_RESYNC: Event
EVENT_AVAILABLE: Event
EVENT_ASSIGNMENT_CHANGED: Event
EVENT_REDIRECT: Event
LIST_KIND_UNSPECIFIED: ListKind
LIST_KIND_LOCKS: ListKind
LIST_KIND_WAITERS: ListKind
LIST_KIND_SESSIONS: ListKind
LIST_KIND_HOLDERS: ListKind
LIST_KIND_HISTORY: ListKind
LIST_KIND_CONTENTION: ListKind

class RequestFrame(_message.Message):
    __slots__ = ("requests",)
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[Request]
    def __init__(self, requests: _Optional[_Iterable[_Union[Request, _Mapping]]] = ...) -> None: ...

class ResponseFrame(_message.Message):
    __slots__ = ("responses",)
    RESPONSES_FIELD_NUMBER: _ClassVar[int]
    responses: _containers.RepeatedCompositeFieldContainer[Response]
    def __init__(self, responses: _Optional[_Iterable[_Union[Response, _Mapping]]] = ...) -> None: ...

class ProcessName(_message.Message):
    __slots__ = ("boot_id", "pid_namespace", "pid", "pidfd_inode", "is_sole_worker")
    BOOT_ID_FIELD_NUMBER: _ClassVar[int]
    PID_NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    PID_FIELD_NUMBER: _ClassVar[int]
    PIDFD_INODE_FIELD_NUMBER: _ClassVar[int]
    IS_SOLE_WORKER_FIELD_NUMBER: _ClassVar[int]
    boot_id: str
    pid_namespace: int
    pid: int
    pidfd_inode: int
    is_sole_worker: bool
    def __init__(self, boot_id: _Optional[str] = ..., pid_namespace: _Optional[int] = ..., pid: _Optional[int] = ..., pidfd_inode: _Optional[int] = ..., is_sole_worker: bool = ...) -> None: ...

class Host(_message.Message):
    __slots__ = ("id", "dialed_address")
    ID_FIELD_NUMBER: _ClassVar[int]
    DIALED_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    id: str
    dialed_address: str
    def __init__(self, id: _Optional[str] = ..., dialed_address: _Optional[str] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ("id", "operation", "namespace", "name", "session_id", "incarnation", "acquire_id", "token", "wait", "value", "attach", "additional_names", "session_ids", "incarnations", "successor", "watch_id", "list", "admin", "prefix_poll", "existing_only", "single_use", "value_sequence", "min_hold_ms", "unless_holding", "shared", "permits", "list_capabilities", "election_set", "election_move", "stream_id", "stream_action", "process", "host", "standby")
    ID_FIELD_NUMBER: _ClassVar[int]
    OPERATION_FIELD_NUMBER: _ClassVar[int]
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    INCARNATION_FIELD_NUMBER: _ClassVar[int]
    ACQUIRE_ID_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    WAIT_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    ATTACH_FIELD_NUMBER: _ClassVar[int]
    ADDITIONAL_NAMES_FIELD_NUMBER: _ClassVar[int]
    SESSION_IDS_FIELD_NUMBER: _ClassVar[int]
    INCARNATIONS_FIELD_NUMBER: _ClassVar[int]
    SUCCESSOR_FIELD_NUMBER: _ClassVar[int]
    WATCH_ID_FIELD_NUMBER: _ClassVar[int]
    LIST_FIELD_NUMBER: _ClassVar[int]
    ADMIN_FIELD_NUMBER: _ClassVar[int]
    PREFIX_POLL_FIELD_NUMBER: _ClassVar[int]
    EXISTING_ONLY_FIELD_NUMBER: _ClassVar[int]
    SINGLE_USE_FIELD_NUMBER: _ClassVar[int]
    VALUE_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    MIN_HOLD_MS_FIELD_NUMBER: _ClassVar[int]
    UNLESS_HOLDING_FIELD_NUMBER: _ClassVar[int]
    SHARED_FIELD_NUMBER: _ClassVar[int]
    PERMITS_FIELD_NUMBER: _ClassVar[int]
    LIST_CAPABILITIES_FIELD_NUMBER: _ClassVar[int]
    ELECTION_SET_FIELD_NUMBER: _ClassVar[int]
    ELECTION_MOVE_FIELD_NUMBER: _ClassVar[int]
    STREAM_ID_FIELD_NUMBER: _ClassVar[int]
    STREAM_ACTION_FIELD_NUMBER: _ClassVar[int]
    PROCESS_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    STANDBY_FIELD_NUMBER: _ClassVar[int]
    id: int
    operation: Operation
    namespace: str
    name: str
    session_id: int
    incarnation: int
    acquire_id: int
    token: int
    wait: bool
    value: bytes
    attach: Attach
    additional_names: _containers.RepeatedScalarFieldContainer[str]
    session_ids: _containers.RepeatedScalarFieldContainer[int]
    incarnations: _containers.RepeatedScalarFieldContainer[int]
    successor: str
    watch_id: int
    list: ListQuery
    admin: _admin_pb2.AdminRequest
    prefix_poll: PrefixPoll
    existing_only: bool
    single_use: bool
    value_sequence: int
    min_hold_ms: int
    unless_holding: bool
    shared: bool
    permits: int
    list_capabilities: bool
    election_set: _election_pb2.ElectionSetPoll
    election_move: _election_pb2.ElectionMove
    stream_id: int
    stream_action: StreamAction
    process: ProcessName
    host: Host
    standby: bool
    def __init__(self, id: _Optional[int] = ..., operation: _Optional[_Union[Operation, str]] = ..., namespace: _Optional[str] = ..., name: _Optional[str] = ..., session_id: _Optional[int] = ..., incarnation: _Optional[int] = ..., acquire_id: _Optional[int] = ..., token: _Optional[int] = ..., wait: bool = ..., value: _Optional[bytes] = ..., attach: _Optional[_Union[Attach, _Mapping]] = ..., additional_names: _Optional[_Iterable[str]] = ..., session_ids: _Optional[_Iterable[int]] = ..., incarnations: _Optional[_Iterable[int]] = ..., successor: _Optional[str] = ..., watch_id: _Optional[int] = ..., list: _Optional[_Union[ListQuery, _Mapping]] = ..., admin: _Optional[_Union[_admin_pb2.AdminRequest, _Mapping]] = ..., prefix_poll: _Optional[_Union[PrefixPoll, _Mapping]] = ..., existing_only: bool = ..., single_use: bool = ..., value_sequence: _Optional[int] = ..., min_hold_ms: _Optional[int] = ..., unless_holding: bool = ..., shared: bool = ..., permits: _Optional[int] = ..., list_capabilities: bool = ..., election_set: _Optional[_Union[_election_pb2.ElectionSetPoll, _Mapping]] = ..., election_move: _Optional[_Union[_election_pb2.ElectionMove, _Mapping]] = ..., stream_id: _Optional[int] = ..., stream_action: _Optional[_Union[StreamAction, str]] = ..., process: _Optional[_Union[ProcessName, _Mapping]] = ..., host: _Optional[_Union[Host, _Mapping]] = ..., standby: bool = ...) -> None: ...

class Attach(_message.Message):
    __slots__ = ("nonce", "ttl_ms", "label", "directory_index", "directory_log_id", "identity")
    NONCE_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    DIRECTORY_INDEX_FIELD_NUMBER: _ClassVar[int]
    DIRECTORY_LOG_ID_FIELD_NUMBER: _ClassVar[int]
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    nonce: int
    ttl_ms: int
    label: str
    directory_index: int
    directory_log_id: int
    identity: str
    def __init__(self, nonce: _Optional[int] = ..., ttl_ms: _Optional[int] = ..., label: _Optional[str] = ..., directory_index: _Optional[int] = ..., directory_log_id: _Optional[int] = ..., identity: _Optional[str] = ...) -> None: ...

class Response(_message.Message):
    __slots__ = ("id", "status", "token", "incarnation", "validity_ms", "event", "session_id", "acquire_id", "notification_count", "renewals", "state", "message", "retry_after_ms", "page", "admin", "prefix_update", "stale", "last_request_id", "redundant", "sessions_lost", "reason", "max_ttl_ms", "slot", "namespace", "announces_availability", "directory_index", "directory_log_id", "capabilities", "election_set", "election_set_status", "stream_id", "stream_acknowledged", "stream_local_cost", "gateway_address", "gateway_degraded", "standby_spread_ms", "standby", "datagram_secret", "identity_hash")
    ID_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    INCARNATION_FIELD_NUMBER: _ClassVar[int]
    VALIDITY_MS_FIELD_NUMBER: _ClassVar[int]
    EVENT_FIELD_NUMBER: _ClassVar[int]
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    ACQUIRE_ID_FIELD_NUMBER: _ClassVar[int]
    NOTIFICATION_COUNT_FIELD_NUMBER: _ClassVar[int]
    RENEWALS_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    ADMIN_FIELD_NUMBER: _ClassVar[int]
    PREFIX_UPDATE_FIELD_NUMBER: _ClassVar[int]
    STALE_FIELD_NUMBER: _ClassVar[int]
    LAST_REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    REDUNDANT_FIELD_NUMBER: _ClassVar[int]
    SESSIONS_LOST_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    MAX_TTL_MS_FIELD_NUMBER: _ClassVar[int]
    SLOT_FIELD_NUMBER: _ClassVar[int]
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    ANNOUNCES_AVAILABILITY_FIELD_NUMBER: _ClassVar[int]
    DIRECTORY_INDEX_FIELD_NUMBER: _ClassVar[int]
    DIRECTORY_LOG_ID_FIELD_NUMBER: _ClassVar[int]
    CAPABILITIES_FIELD_NUMBER: _ClassVar[int]
    ELECTION_SET_FIELD_NUMBER: _ClassVar[int]
    ELECTION_SET_STATUS_FIELD_NUMBER: _ClassVar[int]
    STREAM_ID_FIELD_NUMBER: _ClassVar[int]
    STREAM_ACKNOWLEDGED_FIELD_NUMBER: _ClassVar[int]
    STREAM_LOCAL_COST_FIELD_NUMBER: _ClassVar[int]
    GATEWAY_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    GATEWAY_DEGRADED_FIELD_NUMBER: _ClassVar[int]
    STANDBY_SPREAD_MS_FIELD_NUMBER: _ClassVar[int]
    STANDBY_FIELD_NUMBER: _ClassVar[int]
    DATAGRAM_SECRET_FIELD_NUMBER: _ClassVar[int]
    IDENTITY_HASH_FIELD_NUMBER: _ClassVar[int]
    id: int
    status: Status
    token: int
    incarnation: int
    validity_ms: int
    event: Event
    session_id: int
    acquire_id: int
    notification_count: int
    renewals: _containers.RepeatedScalarFieldContainer[int]
    state: LockState
    message: str
    retry_after_ms: int
    page: ListPage
    admin: _admin_pb2.AdminResponse
    prefix_update: PrefixUpdate
    stale: bool
    last_request_id: int
    redundant: bool
    sessions_lost: bool
    reason: ErrorReason
    max_ttl_ms: int
    slot: int
    namespace: str
    announces_availability: bool
    directory_index: int
    directory_log_id: int
    capabilities: _containers.RepeatedScalarFieldContainer[str]
    election_set: _election_pb2.ElectionSetReply
    election_set_status: _election_pb2.ElectionSetStatus
    stream_id: int
    stream_acknowledged: bool
    stream_local_cost: int
    gateway_address: str
    gateway_degraded: bool
    standby_spread_ms: int
    standby: bool
    datagram_secret: bytes
    identity_hash: int
    def __init__(self, id: _Optional[int] = ..., status: _Optional[_Union[Status, str]] = ..., token: _Optional[int] = ..., incarnation: _Optional[int] = ..., validity_ms: _Optional[int] = ..., event: _Optional[_Union[Event, str]] = ..., session_id: _Optional[int] = ..., acquire_id: _Optional[int] = ..., notification_count: _Optional[int] = ..., renewals: _Optional[_Iterable[int]] = ..., state: _Optional[_Union[LockState, _Mapping]] = ..., message: _Optional[str] = ..., retry_after_ms: _Optional[int] = ..., page: _Optional[_Union[ListPage, _Mapping]] = ..., admin: _Optional[_Union[_admin_pb2.AdminResponse, _Mapping]] = ..., prefix_update: _Optional[_Union[PrefixUpdate, _Mapping]] = ..., stale: bool = ..., last_request_id: _Optional[int] = ..., redundant: bool = ..., sessions_lost: bool = ..., reason: _Optional[_Union[ErrorReason, str]] = ..., max_ttl_ms: _Optional[int] = ..., slot: _Optional[int] = ..., namespace: _Optional[str] = ..., announces_availability: bool = ..., directory_index: _Optional[int] = ..., directory_log_id: _Optional[int] = ..., capabilities: _Optional[_Iterable[str]] = ..., election_set: _Optional[_Union[_election_pb2.ElectionSetReply, _Mapping]] = ..., election_set_status: _Optional[_Union[_election_pb2.ElectionSetStatus, _Mapping]] = ..., stream_id: _Optional[int] = ..., stream_acknowledged: bool = ..., stream_local_cost: _Optional[int] = ..., gateway_address: _Optional[str] = ..., gateway_degraded: bool = ..., standby_spread_ms: _Optional[int] = ..., standby: bool = ..., datagram_secret: _Optional[bytes] = ..., identity_hash: _Optional[int] = ...) -> None: ...

class LockState(_message.Message):
    __slots__ = ("name", "held", "token", "value", "session_id", "label", "waiter_count", "region", "revision", "retained_token", "retained_ms", "identity", "held_ms", "shared", "permits", "holder_count", "newest_token", "holders", "stale", "sent_after_ms")
    NAME_FIELD_NUMBER: _ClassVar[int]
    HELD_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    WAITER_COUNT_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    RETAINED_TOKEN_FIELD_NUMBER: _ClassVar[int]
    RETAINED_MS_FIELD_NUMBER: _ClassVar[int]
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    HELD_MS_FIELD_NUMBER: _ClassVar[int]
    SHARED_FIELD_NUMBER: _ClassVar[int]
    PERMITS_FIELD_NUMBER: _ClassVar[int]
    HOLDER_COUNT_FIELD_NUMBER: _ClassVar[int]
    NEWEST_TOKEN_FIELD_NUMBER: _ClassVar[int]
    HOLDERS_FIELD_NUMBER: _ClassVar[int]
    STALE_FIELD_NUMBER: _ClassVar[int]
    SENT_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    name: str
    held: bool
    token: int
    value: bytes
    session_id: int
    label: str
    waiter_count: int
    region: str
    revision: int
    retained_token: int
    retained_ms: int
    identity: str
    held_ms: int
    shared: bool
    permits: int
    holder_count: int
    newest_token: int
    holders: _containers.RepeatedCompositeFieldContainer[HolderState]
    stale: bool
    sent_after_ms: int
    def __init__(self, name: _Optional[str] = ..., held: bool = ..., token: _Optional[int] = ..., value: _Optional[bytes] = ..., session_id: _Optional[int] = ..., label: _Optional[str] = ..., waiter_count: _Optional[int] = ..., region: _Optional[str] = ..., revision: _Optional[int] = ..., retained_token: _Optional[int] = ..., retained_ms: _Optional[int] = ..., identity: _Optional[str] = ..., held_ms: _Optional[int] = ..., shared: bool = ..., permits: _Optional[int] = ..., holder_count: _Optional[int] = ..., newest_token: _Optional[int] = ..., holders: _Optional[_Iterable[_Union[HolderState, _Mapping]]] = ..., stale: bool = ..., sent_after_ms: _Optional[int] = ...) -> None: ...

class HolderState(_message.Message):
    __slots__ = ("name", "token", "session_id", "label", "identity", "held_ms", "shared", "permits", "slot")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    HELD_MS_FIELD_NUMBER: _ClassVar[int]
    SHARED_FIELD_NUMBER: _ClassVar[int]
    PERMITS_FIELD_NUMBER: _ClassVar[int]
    SLOT_FIELD_NUMBER: _ClassVar[int]
    name: str
    token: int
    session_id: int
    label: str
    identity: str
    held_ms: int
    shared: bool
    permits: int
    slot: int
    def __init__(self, name: _Optional[str] = ..., token: _Optional[int] = ..., session_id: _Optional[int] = ..., label: _Optional[str] = ..., identity: _Optional[str] = ..., held_ms: _Optional[int] = ..., shared: bool = ..., permits: _Optional[int] = ..., slot: _Optional[int] = ...) -> None: ...

class PrefixPoll(_message.Message):
    __slots__ = ("prefix", "cursor")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    cursor: str
    def __init__(self, prefix: _Optional[str] = ..., cursor: _Optional[str] = ...) -> None: ...

class PrefixUpdate(_message.Message):
    __slots__ = ("restart", "locks", "complete", "revision", "cursor", "stale", "sent_after_ms")
    RESTART_FIELD_NUMBER: _ClassVar[int]
    LOCKS_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    STALE_FIELD_NUMBER: _ClassVar[int]
    SENT_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    restart: bool
    locks: _containers.RepeatedCompositeFieldContainer[LockState]
    complete: bool
    revision: int
    cursor: str
    stale: bool
    sent_after_ms: int
    def __init__(self, restart: bool = ..., locks: _Optional[_Iterable[_Union[LockState, _Mapping]]] = ..., complete: bool = ..., revision: _Optional[int] = ..., cursor: _Optional[str] = ..., stale: bool = ..., sent_after_ms: _Optional[int] = ...) -> None: ...

class ListQuery(_message.Message):
    __slots__ = ("kind", "prefix", "page_size", "page_token", "candidate_label", "history", "contention")
    KIND_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    PAGE_SIZE_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    CANDIDATE_LABEL_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    CONTENTION_FIELD_NUMBER: _ClassVar[int]
    kind: ListKind
    prefix: str
    page_size: int
    page_token: str
    candidate_label: str
    history: _history_pb2.HistoryQuery
    contention: _contention_pb2.ContentionQuery
    def __init__(self, kind: _Optional[_Union[ListKind, str]] = ..., prefix: _Optional[str] = ..., page_size: _Optional[int] = ..., page_token: _Optional[str] = ..., candidate_label: _Optional[str] = ..., history: _Optional[_Union[_history_pb2.HistoryQuery, _Mapping]] = ..., contention: _Optional[_Union[_contention_pb2.ContentionQuery, _Mapping]] = ...) -> None: ...

class ListPage(_message.Message):
    __slots__ = ("locks", "waiters", "sessions", "holders", "history", "is_current", "contention", "next_page_token")
    LOCKS_FIELD_NUMBER: _ClassVar[int]
    WAITERS_FIELD_NUMBER: _ClassVar[int]
    SESSIONS_FIELD_NUMBER: _ClassVar[int]
    HOLDERS_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    IS_CURRENT_FIELD_NUMBER: _ClassVar[int]
    CONTENTION_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    locks: _containers.RepeatedCompositeFieldContainer[LockState]
    waiters: _containers.RepeatedCompositeFieldContainer[WaiterState]
    sessions: _containers.RepeatedCompositeFieldContainer[SessionState]
    holders: _containers.RepeatedCompositeFieldContainer[HolderState]
    history: _containers.RepeatedCompositeFieldContainer[_history_pb2.HistoryRecord]
    is_current: bool
    contention: _contention_pb2.ContentionReport
    next_page_token: str
    def __init__(self, locks: _Optional[_Iterable[_Union[LockState, _Mapping]]] = ..., waiters: _Optional[_Iterable[_Union[WaiterState, _Mapping]]] = ..., sessions: _Optional[_Iterable[_Union[SessionState, _Mapping]]] = ..., holders: _Optional[_Iterable[_Union[HolderState, _Mapping]]] = ..., history: _Optional[_Iterable[_Union[_history_pb2.HistoryRecord, _Mapping]]] = ..., is_current: bool = ..., contention: _Optional[_Union[_contention_pb2.ContentionReport, _Mapping]] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class WaiterState(_message.Message):
    __slots__ = ("name", "session_id", "label", "revision", "suspended", "identity", "waited_ms", "shared", "permits")
    NAME_FIELD_NUMBER: _ClassVar[int]
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    SUSPENDED_FIELD_NUMBER: _ClassVar[int]
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    WAITED_MS_FIELD_NUMBER: _ClassVar[int]
    SHARED_FIELD_NUMBER: _ClassVar[int]
    PERMITS_FIELD_NUMBER: _ClassVar[int]
    name: str
    session_id: int
    label: str
    revision: int
    suspended: bool
    identity: str
    waited_ms: int
    shared: bool
    permits: int
    def __init__(self, name: _Optional[str] = ..., session_id: _Optional[int] = ..., label: _Optional[str] = ..., revision: _Optional[int] = ..., suspended: bool = ..., identity: _Optional[str] = ..., waited_ms: _Optional[int] = ..., shared: bool = ..., permits: _Optional[int] = ...) -> None: ...

class SessionState(_message.Message):
    __slots__ = ("session_id", "label", "ttl_ms", "expires_in_ms", "lock_count", "waiter_count", "disconnected", "revoked", "requested_ttl_ms", "identity")
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_IN_MS_FIELD_NUMBER: _ClassVar[int]
    LOCK_COUNT_FIELD_NUMBER: _ClassVar[int]
    WAITER_COUNT_FIELD_NUMBER: _ClassVar[int]
    DISCONNECTED_FIELD_NUMBER: _ClassVar[int]
    REVOKED_FIELD_NUMBER: _ClassVar[int]
    REQUESTED_TTL_MS_FIELD_NUMBER: _ClassVar[int]
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    session_id: int
    label: str
    ttl_ms: int
    expires_in_ms: int
    lock_count: int
    waiter_count: int
    disconnected: bool
    revoked: bool
    requested_ttl_ms: int
    identity: str
    def __init__(self, session_id: _Optional[int] = ..., label: _Optional[str] = ..., ttl_ms: _Optional[int] = ..., expires_in_ms: _Optional[int] = ..., lock_count: _Optional[int] = ..., waiter_count: _Optional[int] = ..., disconnected: bool = ..., revoked: bool = ..., requested_ttl_ms: _Optional[int] = ..., identity: _Optional[str] = ...) -> None: ...
