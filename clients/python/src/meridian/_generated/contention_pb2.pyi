from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ContentionQuery(_message.Message):
    __slots__ = ("cursor", "window_ms")
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    WINDOW_MS_FIELD_NUMBER: _ClassVar[int]
    cursor: str
    window_ms: int
    def __init__(self, cursor: _Optional[str] = ..., window_ms: _Optional[int] = ...) -> None: ...

class ContentionReport(_message.Message):
    __slots__ = ("cursor", "interval_us", "locks", "sources")
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    INTERVAL_US_FIELD_NUMBER: _ClassVar[int]
    LOCKS_FIELD_NUMBER: _ClassVar[int]
    SOURCES_FIELD_NUMBER: _ClassVar[int]
    cursor: str
    interval_us: int
    locks: _containers.RepeatedCompositeFieldContainer[LockContention]
    sources: _containers.RepeatedCompositeFieldContainer[TrafficSource]
    def __init__(self, cursor: _Optional[str] = ..., interval_us: _Optional[int] = ..., locks: _Optional[_Iterable[_Union[LockContention, _Mapping]]] = ..., sources: _Optional[_Iterable[_Union[TrafficSource, _Mapping]]] = ...) -> None: ...

class LockContention(_message.Message):
    __slots__ = ("name", "grant_count", "rejection_count", "waiter_count", "wait_count", "total_wait_us", "max_wait_us", "hold_count", "total_hold_us", "max_hold_us")
    NAME_FIELD_NUMBER: _ClassVar[int]
    GRANT_COUNT_FIELD_NUMBER: _ClassVar[int]
    REJECTION_COUNT_FIELD_NUMBER: _ClassVar[int]
    WAITER_COUNT_FIELD_NUMBER: _ClassVar[int]
    WAIT_COUNT_FIELD_NUMBER: _ClassVar[int]
    TOTAL_WAIT_US_FIELD_NUMBER: _ClassVar[int]
    MAX_WAIT_US_FIELD_NUMBER: _ClassVar[int]
    HOLD_COUNT_FIELD_NUMBER: _ClassVar[int]
    TOTAL_HOLD_US_FIELD_NUMBER: _ClassVar[int]
    MAX_HOLD_US_FIELD_NUMBER: _ClassVar[int]
    name: str
    grant_count: int
    rejection_count: int
    waiter_count: int
    wait_count: int
    total_wait_us: int
    max_wait_us: int
    hold_count: int
    total_hold_us: int
    max_hold_us: int
    def __init__(self, name: _Optional[str] = ..., grant_count: _Optional[int] = ..., rejection_count: _Optional[int] = ..., waiter_count: _Optional[int] = ..., wait_count: _Optional[int] = ..., total_wait_us: _Optional[int] = ..., max_wait_us: _Optional[int] = ..., hold_count: _Optional[int] = ..., total_hold_us: _Optional[int] = ..., max_hold_us: _Optional[int] = ...) -> None: ...

class TrafficSource(_message.Message):
    __slots__ = ("region", "identity", "grant_count", "rejection_count")
    REGION_FIELD_NUMBER: _ClassVar[int]
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    GRANT_COUNT_FIELD_NUMBER: _ClassVar[int]
    REJECTION_COUNT_FIELD_NUMBER: _ClassVar[int]
    region: str
    identity: str
    grant_count: int
    rejection_count: int
    def __init__(self, region: _Optional[str] = ..., identity: _Optional[str] = ..., grant_count: _Optional[int] = ..., rejection_count: _Optional[int] = ...) -> None: ...
