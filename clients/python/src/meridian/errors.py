"""The client's exceptions. A call whose timeout elapses raises the built-in TimeoutError instead."""


class MeridianError(Exception):
    """The base class. It is raised itself only for a status that this version does not know."""

    code = "UNKNOWN"

    def __init__(self, message: str, retry_after: float = 0.0) -> None:
        super().__init__(message or self.code)
        self.retry_after = retry_after
        """The delay in seconds that the server suggests before a retry, or 0."""


class LockedError(MeridianError):
    """try_acquire found a lock taken."""

    code = "LOCKED"


class LockLostError(MeridianError):
    """The grant has expired or was revoked. Another process may hold the lock."""

    code = "LOCK_LOST"


class NotHeldError(MeridianError):
    """The grant was released, or the token is not that of the current holder."""

    code = "NOT_HELD"


class UnavailableError(MeridianError):
    """No gateway, or no owner of the namespace, is reachable."""

    code = "UNAVAILABLE"


class ResourceExhaustedError(MeridianError):
    """A rate limit or a quota was reached."""

    code = "RESOURCE_EXHAUSTED"


class InvalidArgumentError(MeridianError, ValueError):
    """An argument is malformed or exceeds a limit."""

    code = "INVALID_ARGUMENT"


class NotFoundError(MeridianError):
    """The namespace does not exist."""

    code = "NOT_FOUND"


class PermissionDeniedError(MeridianError):
    """The client's identity lacks the right."""

    code = "PERMISSION_DENIED"


class FailedPreconditionError(MeridianError):
    """The state does not allow the call, as when a release names a successor that is not waiting."""

    code = "FAILED_PRECONDITION"


class ClosedError(MeridianError):
    """The session or the client is closed."""

    code = "CLOSED"


class HandoverError(MeridianError):
    """An elector asks a campaign to stop, because the election goes to another instance or was removed."""

    code = "HANDOVER"


class ShutdownTimeoutError(MeridianError):
    """A campaign still ran at its elector's shutdown timeout. The elector's remaining grants expire."""

    code = "SHUTDOWN_TIMEOUT"


class StaleTokenError(MeridianError):
    """A fence has seen a later holder. Do not retry with the same token."""

    code = "STALE_TOKEN"
