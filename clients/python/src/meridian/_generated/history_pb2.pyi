from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class EndCause(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    END_CAUSE_UNSPECIFIED: _ClassVar[EndCause]
    END_CAUSE_RELEASED: _ClassVar[EndCause]
    END_CAUSE_CANCELED: _ClassVar[EndCause]
    END_CAUSE_SESSION_CLOSED: _ClassVar[EndCause]
    END_CAUSE_EXPIRED: _ClassVar[EndCause]
    END_CAUSE_REVOKED: _ClassVar[EndCause]
    END_CAUSE_UNKNOWN: _ClassVar[EndCause]

class GapCause(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    GAP_CAUSE_UNSPECIFIED: _ClassVar[GapCause]
    GAP_CAUSE_NOT_ENABLED: _ClassVar[GapCause]
    GAP_CAUSE_TAKEOVER: _ClassVar[GapCause]
    GAP_CAUSE_NOT_REPLICATED: _ClassVar[GapCause]
    GAP_CAUSE_RETENTION: _ClassVar[GapCause]
    GAP_CAUSE_SIZE_LIMIT: _ClassVar[GapCause]
END_CAUSE_UNSPECIFIED: EndCause
END_CAUSE_RELEASED: EndCause
END_CAUSE_CANCELED: EndCause
END_CAUSE_SESSION_CLOSED: EndCause
END_CAUSE_EXPIRED: EndCause
END_CAUSE_REVOKED: EndCause
END_CAUSE_UNKNOWN: EndCause
GAP_CAUSE_UNSPECIFIED: GapCause
GAP_CAUSE_NOT_ENABLED: GapCause
GAP_CAUSE_TAKEOVER: GapCause
GAP_CAUSE_NOT_REPLICATED: GapCause
GAP_CAUSE_RETENTION: GapCause
GAP_CAUSE_SIZE_LIMIT: GapCause

class HistorySettings(_message.Message):
    __slots__ = ("retention_ms", "max_size", "start_index", "is_from_creation", "id")
    RETENTION_MS_FIELD_NUMBER: _ClassVar[int]
    MAX_SIZE_FIELD_NUMBER: _ClassVar[int]
    START_INDEX_FIELD_NUMBER: _ClassVar[int]
    IS_FROM_CREATION_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    retention_ms: int
    max_size: int
    start_index: int
    is_from_creation: bool
    id: int
    def __init__(self, retention_ms: _Optional[int] = ..., max_size: _Optional[int] = ..., start_index: _Optional[int] = ..., is_from_creation: bool = ..., id: _Optional[int] = ...) -> None: ...

class HistoryQuery(_message.Message):
    __slots__ = ("name", "since_us", "until_us", "follow")
    NAME_FIELD_NUMBER: _ClassVar[int]
    SINCE_US_FIELD_NUMBER: _ClassVar[int]
    UNTIL_US_FIELD_NUMBER: _ClassVar[int]
    FOLLOW_FIELD_NUMBER: _ClassVar[int]
    name: str
    since_us: int
    until_us: int
    follow: bool
    def __init__(self, name: _Optional[str] = ..., since_us: _Optional[int] = ..., until_us: _Optional[int] = ..., follow: bool = ...) -> None: ...

class HistoryRecord(_message.Message):
    __slots__ = ("name", "token", "identity", "label", "shared", "permits", "slot", "granted_at_us", "ended_at_us", "end_cause", "gap_cause", "is_start_estimated")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    SHARED_FIELD_NUMBER: _ClassVar[int]
    PERMITS_FIELD_NUMBER: _ClassVar[int]
    SLOT_FIELD_NUMBER: _ClassVar[int]
    GRANTED_AT_US_FIELD_NUMBER: _ClassVar[int]
    ENDED_AT_US_FIELD_NUMBER: _ClassVar[int]
    END_CAUSE_FIELD_NUMBER: _ClassVar[int]
    GAP_CAUSE_FIELD_NUMBER: _ClassVar[int]
    IS_START_ESTIMATED_FIELD_NUMBER: _ClassVar[int]
    name: str
    token: int
    identity: str
    label: str
    shared: bool
    permits: int
    slot: int
    granted_at_us: int
    ended_at_us: int
    end_cause: EndCause
    gap_cause: GapCause
    is_start_estimated: bool
    def __init__(self, name: _Optional[str] = ..., token: _Optional[int] = ..., identity: _Optional[str] = ..., label: _Optional[str] = ..., shared: bool = ..., permits: _Optional[int] = ..., slot: _Optional[int] = ..., granted_at_us: _Optional[int] = ..., ended_at_us: _Optional[int] = ..., end_cause: _Optional[_Union[EndCause, str]] = ..., gap_cause: _Optional[_Union[GapCause, str]] = ..., is_start_estimated: bool = ...) -> None: ...
