"""The blocking client of the Meridian lock and leader election service. meridian.aio has the asyncio client."""

from meridian._blocking.client import Client, Watch
from meridian._blocking.elector import Campaign, Elector, Leadership
from meridian._blocking.listener import Candidacy, ElectionListener
from meridian._blocking.session import Grant, Session
from meridian._claim import Claim
from meridian._core.contention import ContentionReport, LockContention, TrafficSource
from meridian._core.history import HistoryRecord, HistoryUpdate
from meridian._core.listing import SessionState, WaiterState
from meridian._core.read import HolderState, LockState, PermitValidity
from meridian._core.watch import PrefixUpdate
from meridian._elector.config import ElectorConfig
from meridian.config import Config, TlsFiles
from meridian.errors import (
    ClosedError,
    FailedPreconditionError,
    HandoverError,
    InvalidArgumentError,
    LockedError,
    LockLostError,
    MeridianError,
    NotFoundError,
    NotHeldError,
    PermissionDeniedError,
    ResourceExhaustedError,
    ShutdownTimeoutError,
    StaleTokenError,
    UnavailableError,
)
from meridian.events import ClientEvent, ClientListener

__all__ = [
    "Campaign",
    "Candidacy",
    "Claim",
    "Client",
    "ClientEvent",
    "ClientListener",
    "ClosedError",
    "Config",
    "ContentionReport",
    "ElectionListener",
    "Elector",
    "ElectorConfig",
    "FailedPreconditionError",
    "Grant",
    "HandoverError",
    "HistoryRecord",
    "HistoryUpdate",
    "HolderState",
    "InvalidArgumentError",
    "Leadership",
    "LockContention",
    "LockLostError",
    "LockState",
    "LockedError",
    "MeridianError",
    "NotFoundError",
    "NotHeldError",
    "PermissionDeniedError",
    "PermitValidity",
    "PrefixUpdate",
    "ResourceExhaustedError",
    "Session",
    "SessionState",
    "ShutdownTimeoutError",
    "StaleTokenError",
    "TlsFiles",
    "TrafficSource",
    "UnavailableError",
    "WaiterState",
    "Watch",
]
