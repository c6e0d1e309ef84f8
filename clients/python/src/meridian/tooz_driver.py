"""A lock driver for OpenStack's tooz, which loads it for URLs such as meridian://HOST:PORT/NAMESPACE."""

import contextlib
import dataclasses
import math
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from typing import Any
from urllib.parse import parse_qs

import tooz
from oslo_utils.netutils import SplitResult
from tooz import coordination, locking, utils

import meridian
from meridian._clock import read_clock
from meridian._core.session import DEFAULT_TTL, STOP_TIMEOUT

_SHORT_GRANT_RETRY_DELAY = 0.25
_MAX_PROBE_COUNT = 3
_TLS_OPTIONS = ("ca_file", "cert_file", "key_file")
_OPTIONS = ("ttl", "stop_timeout", *_TLS_OPTIONS)


@contextlib.contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except meridian.UnavailableError as error:
        raise coordination.ToozConnectionError(str(error)) from error
    except (meridian.MeridianError, ValueError) as error:
        raise tooz.ToozError(str(error)) from error


def _decode_name(name: bytes | str) -> str:
    return name if isinstance(name, str) else name.decode()


def _get_wait_timeout(deadline: float) -> float:
    return min(max(0, deadline - read_clock()), threading.TIMEOUT_MAX)


class MeridianDriver(coordination.CoordinationDriver):
    """Provides exclusive and shared locks. The client renews them itself, so it needs no heartbeat."""

    CHARACTERISTICS = (
        coordination.Characteristics.DISTRIBUTED_ACROSS_THREADS,
        coordination.Characteristics.DISTRIBUTED_ACROSS_PROCESSES,
        coordination.Characteristics.DISTRIBUTED_ACROSS_HOSTS,
        coordination.Characteristics.LINEARIZABLE,
    )

    def __init__(self, member_id: bytes, parsed_url: SplitResult, options: dict[str, Any]) -> None:
        super().__init__(member_id, parsed_url, options)
        self._client: meridian.Client | None = None
        self._session: meridian.Session | None = None
        self._held_grants: dict[meridian.Grant, threading.Thread] = {}
        self._grant_removed = threading.Condition()
        self.readers = _Readers()
        self.namespace = parsed_url.path.removeprefix("/")
        if not self.namespace or "/" in self.namespace:
            raise tooz.ToozError(f"the URL's path ({parsed_url.path!r}) must be /NAMESPACE")
        options = utils.collapse(options)
        # An application passes the same keyword arguments to every driver, but the URL is written for this one.
        if unknown := sorted(parse_qs(parsed_url.query).keys() - _OPTIONS):
            raise tooz.ToozError(f"the URL's options {unknown} are not among {list(_OPTIONS)}")
        tls_paths = [options[name] for name in _TLS_OPTIONS if name in options]
        if len(tls_paths) not in (0, len(_TLS_OPTIONS)):
            raise tooz.ToozError(f"the options {list(_TLS_OPTIONS)} must be set together")
        with _translate_errors():
            self._ttl = float(options.get("ttl", DEFAULT_TTL))
            self.stop_timeout = float(options.get("stop_timeout", STOP_TIMEOUT))
            endpoints = parsed_url.netloc
            self._config = meridian.Config(endpoints.split(",")) if endpoints else meridian.Config.from_environment()
        if not self.stop_timeout >= 0:
            raise tooz.ToozError(f"stop_timeout ({self.stop_timeout}) must be at least 0")
        if tls_paths:
            self._config = dataclasses.replace(self._config, tls=meridian.TlsFiles(*tls_paths))

    def get_lock(self, name: bytes | str) -> "MeridianLock":
        with _translate_errors():
            return MeridianLock(self, _decode_name(name))

    def get_session(self) -> meridian.Session:
        if self._session is None:
            raise tooz.ToozError("the coordinator is not started")
        return self._session

    def is_running(self) -> bool:
        return self._session is not None

    def add_held_grant(self, grant: meridian.Grant) -> None:
        """Makes stop() wait for the grant's release. Raises ToozError if stop() has begun."""
        with self._grant_removed:
            self.get_session()
            self._held_grants[grant] = threading.current_thread()

    def remove_held_grant(self, grant: meridian.Grant) -> None:
        with self._grant_removed:
            self._held_grants.pop(grant, None)
            self._grant_removed.notify_all()

    def _start(self) -> None:
        with _translate_errors(), contextlib.ExitStack() as stack:
            client = stack.enter_context(meridian.Client.connect(self._config))
            session = client.create_session(ttl=self._ttl, label=_decode_name(self._member_id))
            self._check_stop_timeout(session)
            self._client, self._session = client, session
            stack.pop_all()

    def _stop(self) -> None:
        if self._client is not None and self._client._thread.is_blocking_loop():
            # A green signal handler can neither wait nor take a mutex. Its close leaves the locks to expire.
            interrupted_client, self._client, self._session = self._client, None, None
            self._held_grants, self.readers = {}, _Readers()
            interrupted_client.close()
            return
        with self._grant_removed:
            client, session, self._client, self._session = self._client, self._session, None, None
            # The close frees every lock, and a holder works for stop_timeout after its last check.
            self._grant_removed.wait_for(lambda: not self._held_grants, self.stop_timeout)
            holders = list(self._held_grants.values())  # Even the current thread, which a signal may have interrupted.
            self._held_grants.clear()
        self.readers.clear()
        if session is not None and any(holder.is_alive() for holder in holders):
            session._abandon_grants()
        if client is not None:
            with contextlib.suppress(meridian.UnavailableError):  # The locks then expire.
                client.close()

    def _check_stop_timeout(self, session: meridian.Session) -> None:
        """A renewal is due after at most a third of the validity, so half leaves it time to arrive."""
        for _ in range(_MAX_PROBE_COUNT):
            with session.try_acquire(f"{self.namespace}/validity-probe/{uuid.uuid4()}") as grant:
                limit = grant.get_remaining() / 2
            if self.stop_timeout <= limit:
                return
        raise tooz.ToozError(
            f"stop_timeout ({self.stop_timeout} s) must be at most {limit:.2f} s, half of a grant's validity in "
            f"namespace {self.namespace}; or else ttl and the namespace's lease must both exceed "
            f"{2 * self.stop_timeout} s"
        )


@dataclasses.dataclass(eq=False)
class _Hold:
    """A grant, and the thread that has acquired it."""

    grant: meridian.Grant
    thread: threading.Thread
    acquisition_count: int = 1
    is_lost: bool = False


class _Readers:
    """The shared holds of a coordinator. A thread re-enters its own through any lock object with that path."""

    def __init__(self) -> None:
        self._mutex = threading.Lock()
        self._holds: dict[tuple[str, threading.Thread], _Hold] = {}

    def add_hold(self, hold: _Hold) -> None:
        with self._mutex:
            self._holds[hold.grant.path, hold.thread] = hold

    def reenter_hold(self, path: str, is_valid: Callable[[_Hold], bool]) -> _Hold | None:
        with self._mutex:
            if hold := self._holds.get((path, threading.current_thread())):
                if not is_valid(hold):
                    raise tooz.ToozError(f"the lock {path} was lost; release it before the next acquisition")
                hold.acquisition_count += 1
            return hold

    def leave_hold(self, hold: _Hold) -> bool:
        """Undoes one acquisition, and returns whether it was the last."""
        with self._mutex:
            hold.acquisition_count -= 1
            if hold.acquisition_count == 0 and self._holds.get(key := (hold.grant.path, hold.thread)) is hold:
                del self._holds[key]
            return hold.acquisition_count == 0

    def clear(self) -> None:
        with self._mutex:
            self._holds.clear()


class MeridianLock(locking.Lock):
    """An exclusive or shared lock with a fencing token. Any thread may release it.

    Only a shared lock is reentrant. Each thread that shares it has its own grant, and any other thread uses the oldest.
    """

    def __init__(self, driver: MeridianDriver, name: str) -> None:
        super().__init__(name.encode())
        self.path = f"{driver.namespace}/{name}"
        """Identifies the lock to a fence."""
        self._driver = driver
        # A writer has it until its release, so that a holder that has lost its grant cannot read its successor's token.
        # A reader has it only while it acquires.
        self._mutex = threading.Lock()
        self._holds_changed = threading.Condition()
        self._holds: list[_Hold] = []
        """One entry for each acquisition through this object."""

    @property
    def token(self) -> int:
        """The fencing token. Raises ToozError unless is_still_owner()."""
        return self.claim.token

    @property
    def claim(self) -> meridian.Claim:
        """Like token, with the grant's mode. A fence needs this for a shared lock."""
        if (hold := self._find_hold()) and self._is_valid(hold):
            return meridian.Claim(hold.grant.token, hold.grant.shared)
        raise tooz.ToozError(f"the lock {self.path} is not held")

    def is_still_owner(self) -> bool:
        """Returns whether the grant outlasts stop_timeout. False is final, until the next acquisition."""
        hold = self._find_hold()
        return hold is not None and self._is_valid(hold)

    def acquire(self, blocking: bool | float = True, shared: bool = False, timeout: float | None = None) -> bool:
        if shared and self._reenter_shared_hold():
            return True
        is_blocking, timeout = utils.convert_blocking(blocking, timeout)
        timeout = timeout if is_blocking else 0
        deadline = read_clock() + (math.inf if timeout is None else timeout)
        if not self._mutex.acquire(timeout=_get_wait_timeout(deadline)):
            return False
        try:
            with contextlib.ExitStack() as cleanup:
                if shared:
                    self._mutex.release()
                else:
                    cleanup.callback(self._mutex.release)
                    with self._holds_changed:
                        if not self._holds_changed.wait_for(lambda: not self._holds, _get_wait_timeout(deadline)):
                            return False
                with _translate_errors():
                    grant = self._acquire_grant(shared, deadline)
                self._driver.add_held_grant(grant)  # If it fails, the client's close frees the lock.
                cleanup.pop_all()
        except TimeoutError:
            return False
        hold = _Hold(grant, threading.current_thread())
        if shared:
            self._driver.readers.add_hold(hold)
        with self._holds_changed:
            self._holds.append(hold)
        return True

    def release(self) -> bool:
        """Returns False if the lock was not held, or was lost."""
        with self._holds_changed:
            if not (hold := self._find_hold()):
                return False
            was_owner = self._is_valid(hold)
            self._holds.remove(hold)
            if hold.grant.shared and not self._driver.readers.leave_hold(hold):
                self._holds_changed.notify_all()
                return was_owner
        try:
            with contextlib.suppress(meridian.MeridianError):  # It continues in the background, or the grant expires.
                hold.grant.release()
        finally:
            self._driver.remove_held_grant(hold.grant)
            with self._holds_changed:
                self._holds_changed.notify_all()
            if not hold.grant.shared:
                self._mutex.release()
        return was_owner

    def _reenter_shared_hold(self) -> bool:
        """A second grant would wait behind a writer, which waits for the first."""
        if hold := self._driver.readers.reenter_hold(self.path, self._is_valid):
            with self._holds_changed:
                self._holds.append(hold)
        return hold is not None

    def _acquire_grant(self, shared: bool, deadline: float) -> meridian.Grant:
        """An isolated owner's grants become shorter, so a waiting call tries again until deadline."""
        is_waiting = deadline > read_clock()
        while True:
            timeout = None if deadline == math.inf else deadline - read_clock()
            grant = self._driver.get_session().acquire(
                self.path, timeout=timeout, wait_for_availability=is_waiting, shared=shared
            )
            if grant.get_remaining() > self._driver.stop_timeout:
                return grant
            with contextlib.suppress(meridian.MeridianError):
                grant.release()
            if not is_waiting:
                raise meridian.UnavailableError(
                    f"the grant of {self.path} was released, because it did not outlast "
                    f"stop_timeout ({self._driver.stop_timeout} s)"
                )
            time.sleep(min(_SHORT_GRANT_RETRY_DELAY, _get_wait_timeout(deadline)))
            if read_clock() >= deadline:
                raise TimeoutError

    def _find_hold(self) -> _Hold | None:
        with self._holds_changed:
            own_holds = [hold for hold in self._holds if hold.thread is threading.current_thread()]
            return next(iter(own_holds or self._holds), None)

    def _is_valid(self, hold: _Hold) -> bool:
        if not self._driver.is_running() or hold.grant.get_remaining() <= self._driver.stop_timeout:
            hold.is_lost = True
        return not hold.is_lost
