"""Reads of the history of a namespace's grants."""

import asyncio
from collections.abc import AsyncIterator
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Self

from meridian._core.listing import Listing, ListKind
from meridian._core.session import ClientState
from meridian._generated import history_pb2
from meridian._generated import wire_pb2 as wire
from meridian._wire import check_name, parse_path

_EPOCH = datetime.fromtimestamp(0, UTC)
_MICROSECOND = timedelta(microseconds=1)
# The seconds that a follower waits after a page with the latest event.
_POLL_INTERVAL = 0.25


@dataclass(frozen=True, slots=True)
class HistoryRecord:
    """One grant of one lock or, if token is None, a gap: a period from which grants may be missing."""

    name: str
    """The lock's name within its namespace."""
    token: int | None
    identity: str
    """The identity in the certificate of the holder's client."""
    label: str
    shared: bool
    permits: int
    slot: int
    granted_at: datetime | None
    """For a gap: its start, or None if it covers all earlier time."""
    is_start_estimated: bool
    """The grant started in a gap, so granted_at is computed from its duration."""
    ended_at: datetime | None
    """None while the grant is held."""
    end_cause: str | None
    """One of released, canceled, session_closed, expired and revoked, or unknown if the grant ended by ended_at."""
    gap_cause: str | None
    """One of not_enabled, takeover, not_replicated, retention and size_limit."""

    @classmethod
    def from_message(cls, record: history_pb2.HistoryRecord) -> Self:
        return cls(
            record.name,
            record.token or None,
            record.identity,
            record.label,
            record.shared,
            record.permits,
            record.slot,
            _decode_time(record.granted_at_us),
            record.is_start_estimated,
            _decode_time(record.ended_at_us),
            _END_CAUSES.get(record.end_cause, "unknown") if record.end_cause else None,
            _GAP_CAUSES.get(record.gap_cause, "unknown") if record.gap_cause else None,
        )


@dataclass(frozen=True, slots=True)
class HistoryUpdate:
    """One step of follow_history."""

    records: list[HistoryRecord]
    """Has each grant without an end at its start, and complete at its end."""
    cursor: str
    """Continues after records, at any gateway, and after moves and takeovers."""
    is_current: bool
    """The records end with the latest event."""


_END_CAUSES = {number: name.removeprefix("END_CAUSE_").lower() for name, number in history_pb2.EndCause.items()}
_GAP_CAUSES = {number: name.removeprefix("GAP_CAUSE_").lower() for name, number in history_pb2.GapCause.items()}


def _decode_time(microseconds: int) -> datetime | None:
    return _EPOCH + microseconds * _MICROSECOND if microseconds else None


def _encode_time(time: datetime | None, minimum: int) -> int:
    """A time without a zone is local."""
    return 0 if time is None else max((time.astimezone(UTC) - _EPOCH) // _MICROSECOND, minimum)


def _decode_records(page: wire.ListPage) -> list[HistoryRecord]:
    return list(map(HistoryRecord.from_message, page.history))


def _decode_update(page: wire.ListPage) -> list[HistoryUpdate]:
    return [HistoryUpdate(_decode_records(page), page.next_page_token, page.is_current)]


def _build_query(
    path: str, prefix: bool, since: datetime | None, until: datetime | None
) -> tuple[str, str, history_pb2.HistoryQuery]:
    """Returns the namespace, the prefix and the query."""
    namespace, name, _ = parse_path(path)
    query = history_pb2.HistoryQuery(since_us=_encode_time(since, 0), until_us=_encode_time(until, 1))
    if prefix:
        return namespace, name, query
    check_name("name", name)
    query.name = name
    return namespace, "", query


def create_history_listing(
    client: ClientState,
    path: str,
    prefix: bool,
    since: datetime | None,
    until: datetime | None,
    timeout: float | None,
    wait_for_availability: bool,
) -> Listing[HistoryRecord]:
    namespace, name_prefix, query = _build_query(path, prefix, since, until)
    kind = ListKind(wire.LIST_KIND_HISTORY, _decode_records)
    return Listing(client, kind, namespace, name_prefix, timeout, wait_for_availability, history=query)


class HistoryFollower:
    """Polls for the events after a cursor."""

    def __init__(self, client: ClientState, path: str, prefix: bool, since: datetime | None, cursor: str) -> None:
        namespace, name_prefix, query = _build_query(path, prefix, since, None)
        query.follow = True
        kind = ListKind(wire.LIST_KIND_HISTORY, _decode_update)
        self._pages = Listing(client, kind, namespace, name_prefix, None, True, history=query, page_token=cursor)
        self._is_current = False

    async def read_update(self) -> HistoryUpdate:
        """Waits for events, except that it reports when it has first caught up."""
        while True:
            if was_current := self._is_current:
                await asyncio.sleep(_POLL_INTERVAL)
            [update] = await self._pages.read_page()
            self._is_current = update.is_current
            if update.records or (update.is_current and not was_current):
                return update

    async def iterate_updates(self) -> AsyncIterator[HistoryUpdate]:
        while True:
            yield await self.read_update()
