from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ElectionSetMemberState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ELECTION_SET_MEMBER_STATE_UNSPECIFIED: _ClassVar[ElectionSetMemberState]
    ELECTION_SET_MEMBER_STATE_ACTIVE: _ClassVar[ElectionSetMemberState]
    ELECTION_SET_MEMBER_STATE_PROBATION: _ClassVar[ElectionSetMemberState]
    ELECTION_SET_MEMBER_STATE_BACKOFF: _ClassVar[ElectionSetMemberState]
    ELECTION_SET_MEMBER_STATE_LEAVING: _ClassVar[ElectionSetMemberState]
    ELECTION_SET_MEMBER_STATE_UNRESPONSIVE: _ClassVar[ElectionSetMemberState]
ELECTION_SET_MEMBER_STATE_UNSPECIFIED: ElectionSetMemberState
ELECTION_SET_MEMBER_STATE_ACTIVE: ElectionSetMemberState
ELECTION_SET_MEMBER_STATE_PROBATION: ElectionSetMemberState
ELECTION_SET_MEMBER_STATE_BACKOFF: ElectionSetMemberState
ELECTION_SET_MEMBER_STATE_LEAVING: ElectionSetMemberState
ELECTION_SET_MEMBER_STATE_UNRESPONSIVE: ElectionSetMemberState

class ElectionSetPoll(_message.Message):
    __slots__ = ("member_id", "label", "weight", "priority", "in_preferred_region", "elections_digest", "elections", "session_id", "leader_count", "leaving", "assignment_version", "declined_indexes")
    MEMBER_ID_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    WEIGHT_FIELD_NUMBER: _ClassVar[int]
    PRIORITY_FIELD_NUMBER: _ClassVar[int]
    IN_PREFERRED_REGION_FIELD_NUMBER: _ClassVar[int]
    ELECTIONS_DIGEST_FIELD_NUMBER: _ClassVar[int]
    ELECTIONS_FIELD_NUMBER: _ClassVar[int]
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    LEADER_COUNT_FIELD_NUMBER: _ClassVar[int]
    LEAVING_FIELD_NUMBER: _ClassVar[int]
    ASSIGNMENT_VERSION_FIELD_NUMBER: _ClassVar[int]
    DECLINED_INDEXES_FIELD_NUMBER: _ClassVar[int]
    member_id: int
    label: str
    weight: int
    priority: int
    in_preferred_region: bool
    elections_digest: bytes
    elections: _containers.RepeatedScalarFieldContainer[str]
    session_id: int
    leader_count: int
    leaving: bool
    assignment_version: int
    declined_indexes: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, member_id: _Optional[int] = ..., label: _Optional[str] = ..., weight: _Optional[int] = ..., priority: _Optional[int] = ..., in_preferred_region: bool = ..., elections_digest: _Optional[bytes] = ..., elections: _Optional[_Iterable[str]] = ..., session_id: _Optional[int] = ..., leader_count: _Optional[int] = ..., leaving: bool = ..., assignment_version: _Optional[int] = ..., declined_indexes: _Optional[_Iterable[int]] = ...) -> None: ...

class ElectionSetReply(_message.Message):
    __slots__ = ("needs_elections", "assignment", "poll_after_ms")
    NEEDS_ELECTIONS_FIELD_NUMBER: _ClassVar[int]
    ASSIGNMENT_FIELD_NUMBER: _ClassVar[int]
    POLL_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    needs_elections: bool
    assignment: ElectionAssignment
    poll_after_ms: int
    def __init__(self, needs_elections: bool = ..., assignment: _Optional[_Union[ElectionAssignment, _Mapping]] = ..., poll_after_ms: _Optional[int] = ...) -> None: ...

class ElectionAssignment(_message.Message):
    __slots__ = ("version", "campaign_indexes", "handovers", "revoked_tokens")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    CAMPAIGN_INDEXES_FIELD_NUMBER: _ClassVar[int]
    HANDOVERS_FIELD_NUMBER: _ClassVar[int]
    REVOKED_TOKENS_FIELD_NUMBER: _ClassVar[int]
    version: int
    campaign_indexes: _containers.RepeatedScalarFieldContainer[int]
    handovers: _containers.RepeatedCompositeFieldContainer[ElectionHandover]
    revoked_tokens: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, version: _Optional[int] = ..., campaign_indexes: _Optional[_Iterable[int]] = ..., handovers: _Optional[_Iterable[_Union[ElectionHandover, _Mapping]]] = ..., revoked_tokens: _Optional[_Iterable[int]] = ...) -> None: ...

class ElectionHandover(_message.Message):
    __slots__ = ("index", "successor")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    SUCCESSOR_FIELD_NUMBER: _ClassVar[int]
    index: int
    successor: str
    def __init__(self, index: _Optional[int] = ..., successor: _Optional[str] = ...) -> None: ...

class ElectionMove(_message.Message):
    __slots__ = ("election", "successor", "revoke")
    ELECTION_FIELD_NUMBER: _ClassVar[int]
    SUCCESSOR_FIELD_NUMBER: _ClassVar[int]
    REVOKE_FIELD_NUMBER: _ClassVar[int]
    election: str
    successor: str
    revoke: bool
    def __init__(self, election: _Optional[str] = ..., successor: _Optional[str] = ..., revoke: bool = ...) -> None: ...

class ElectionSetStatus(_message.Message):
    __slots__ = ("name", "member_count", "failing_member_count", "election_count", "leaderless_count", "pending_handover_count", "unresponsive_leader_count", "leader_change_total", "failure_total", "members", "leaderless_elections")
    NAME_FIELD_NUMBER: _ClassVar[int]
    MEMBER_COUNT_FIELD_NUMBER: _ClassVar[int]
    FAILING_MEMBER_COUNT_FIELD_NUMBER: _ClassVar[int]
    ELECTION_COUNT_FIELD_NUMBER: _ClassVar[int]
    LEADERLESS_COUNT_FIELD_NUMBER: _ClassVar[int]
    PENDING_HANDOVER_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNRESPONSIVE_LEADER_COUNT_FIELD_NUMBER: _ClassVar[int]
    LEADER_CHANGE_TOTAL_FIELD_NUMBER: _ClassVar[int]
    FAILURE_TOTAL_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    LEADERLESS_ELECTIONS_FIELD_NUMBER: _ClassVar[int]
    name: str
    member_count: int
    failing_member_count: int
    election_count: int
    leaderless_count: int
    pending_handover_count: int
    unresponsive_leader_count: int
    leader_change_total: int
    failure_total: int
    members: _containers.RepeatedCompositeFieldContainer[ElectionSetMember]
    leaderless_elections: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, name: _Optional[str] = ..., member_count: _Optional[int] = ..., failing_member_count: _Optional[int] = ..., election_count: _Optional[int] = ..., leaderless_count: _Optional[int] = ..., pending_handover_count: _Optional[int] = ..., unresponsive_leader_count: _Optional[int] = ..., leader_change_total: _Optional[int] = ..., failure_total: _Optional[int] = ..., members: _Optional[_Iterable[_Union[ElectionSetMember, _Mapping]]] = ..., leaderless_elections: _Optional[_Iterable[str]] = ...) -> None: ...

class ElectionSetMember(_message.Message):
    __slots__ = ("label", "state", "weight", "priority", "election_count", "leader_count", "standby_count", "failure_count", "backoff_remaining_ms")
    LABEL_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    WEIGHT_FIELD_NUMBER: _ClassVar[int]
    PRIORITY_FIELD_NUMBER: _ClassVar[int]
    ELECTION_COUNT_FIELD_NUMBER: _ClassVar[int]
    LEADER_COUNT_FIELD_NUMBER: _ClassVar[int]
    STANDBY_COUNT_FIELD_NUMBER: _ClassVar[int]
    FAILURE_COUNT_FIELD_NUMBER: _ClassVar[int]
    BACKOFF_REMAINING_MS_FIELD_NUMBER: _ClassVar[int]
    label: str
    state: ElectionSetMemberState
    weight: int
    priority: int
    election_count: int
    leader_count: int
    standby_count: int
    failure_count: int
    backoff_remaining_ms: int
    def __init__(self, label: _Optional[str] = ..., state: _Optional[_Union[ElectionSetMemberState, str]] = ..., weight: _Optional[int] = ..., priority: _Optional[int] = ..., election_count: _Optional[int] = ..., leader_count: _Optional[int] = ..., standby_count: _Optional[int] = ..., failure_count: _Optional[int] = ..., backoff_remaining_ms: _Optional[int] = ...) -> None: ...
