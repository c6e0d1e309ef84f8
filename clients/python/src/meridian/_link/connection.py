"""One socket to a gateway or a host agent."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable
from typing import cast

from meridian._core.channel import PING_ID
from meridian._fork import fork_listeners
from meridian._generated import wire_pb2 as wire
from meridian._link.addresses import Address
from meridian._link.framing import PREFACE, FrameReader, encode_frame, encode_request
from meridian._link.liveness import LivenessMonitor
from meridian._link.tls import AgentAuthenticationError, Credentials, TlsSession

FLUSH_SIZE = 4096
"""A frame is written once it has this size, so that the server works while later requests are encoded."""
_PING = wire.Request(id=PING_ID, operation=wire.OPERATION_PING)
_STANDBY_PING = wire.Request(id=PING_ID, operation=wire.OPERATION_PING, standby=True)


class Connection(asyncio.Protocol):
    """Joins the requests of one event loop iteration into a frame, and passes responses to on_response."""

    def __init__(self, address: Address, credentials: Credentials | None) -> None:
        self.address = address
        self.on_response: Callable[[wire.Response], None] | None = None
        self.on_state_change: Callable[[], None] | None = None
        """Runs after a change of is_suspect or close_cause."""
        self.on_standby_pong: Callable[[wire.Response], None] | None = None
        self.has_ready_standby: Callable[[], bool] = lambda: False
        """Returns whether a standby could replace the connection."""
        self._finish_probe: Callable[[Connection], None] | None = None
        self._unanswered_ping_count = 0
        """Counts the PINGs with PING_ID, which are answered in order."""
        self._ping_count_through_probe = 0
        """Counts the unanswered PINGs up to and including that of the probe."""
        self.close_cause: OSError | None = None
        self.has_input = False
        self.handshake_ended = asyncio.Event()
        self.first_pong = wire.Response()
        """The answer to the first PING, or to that of an activation, which ends the handshake."""
        self._is_standby = False
        self._loop = asyncio.get_running_loop()
        self._tls = TlsSession(credentials) if credentials else None
        self._transport: asyncio.Transport | None = None
        self._liveness: LivenessMonitor | None = None
        self._reader = FrameReader()
        self._output = bytearray()
        fork_listeners.add(self)

    @property
    def is_suspect(self) -> bool:
        return self._liveness is not None and self._liveness.is_suspect

    def send_request(self, request: wire.Request) -> None:
        if self.close_cause or not self._liveness:
            return
        self._liveness.record_request()
        if not self._output:
            self._loop.call_soon(self._flush_frame)
        self._output += encode_request(request)
        if len(self._output) >= FLUSH_SIZE:
            self._flush_frame()

    def send_ping(self) -> None:
        self._unanswered_ping_count += 1
        self.send_request(_PING)

    def stop_monitor(self) -> None:
        """Starts the connection's time as a standby."""
        if self._liveness:
            self._liveness.stop()
        self._liveness, self._is_standby = None, True
        self.handshake_ended.set()

    def send_probe(self, on_answer: Callable[["Connection"], None]) -> None:
        """Sends a PING, and calls on_answer at the answer to that PING."""
        self.send_ping()
        self._finish_probe, self._ping_count_through_probe = on_answer, self._unanswered_ping_count

    def send_standby_ping(self) -> None:
        self._write_request(_STANDBY_PING)

    def send_activation(self) -> None:
        self.handshake_ended.clear()
        self._write_request(_PING)

    def check_certificate(self, credentials: Credentials) -> None:
        """Raises OSError if credentials no longer trust the gateway."""
        if self._tls:
            self._tls.recheck_certificate(credentials)

    def close(self, cause: OSError | None = None) -> None:
        if self.close_cause:
            return
        self.close_cause = cause or ConnectionError("the connection was closed")
        self.handshake_ended.set()
        if self._liveness:
            self._liveness.stop()
        if self._transport:
            self._transport.abort()
        self.handle_liveness_change()

    def handle_fork(self) -> None:
        """Replaces the child's descriptor with an unconnected socket.

        The child's event loop could otherwise read the parent's input, write its buffered output again, or remove the
        socket from the selector that both processes share.
        """
        transport, self._transport = self._transport, None
        self.close_cause = ConnectionError("the connection belongs to the parent process")
        if transport and (inherited := transport.get_extra_info("socket")):
            with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as unconnected:
                os.dup2(unconnected.fileno(), inherited.fileno(), inheritable=False)

    def handle_liveness_change(self) -> None:
        if self.on_state_change:
            self.on_state_change()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self._tls:
            self._decrypt_input(self._tls, b"")
        else:
            self._write_preface()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(exc if isinstance(exc, OSError) else None)

    def data_received(self, data: bytes) -> None:
        self.has_input = True
        if self._liveness:
            self._liveness.record_input()
        try:
            responses = self._reader.decode_chunk(self._decrypt_input(self._tls, data) if self._tls else data)
        except OSError as error:
            self.close(error)
            return
        for response in responses:
            if not self.close_cause:
                self._handle_response(response)

    def _handle_response(self, response: wire.Response) -> None:
        request_id = response.id
        if self._is_standby:
            self._handle_standby_response(response)
        elif not self._liveness and response.status == wire.STATUS_PERMISSION_DENIED:
            self.close(AgentAuthenticationError(response.message))
        elif response.status != wire.STATUS_OK and (request_id == 0 or not self._liveness):
            self.close(ConnectionError(response.message))
        elif not self._liveness:
            self._finish_handshake(response)
        else:
            self._liveness.record_response(request_id, request_id == PING_ID and response.status == wire.STATUS_OK)
            if request_id == PING_ID:
                self._record_pong()
            if self.on_response:
                self.on_response(response)

    def _record_pong(self) -> None:
        self._unanswered_ping_count = max(self._unanswered_ping_count - 1, 0)
        self._ping_count_through_probe -= 1
        if self._finish_probe and self._ping_count_through_probe == 0:
            self._finish_probe(self)

    def _handle_standby_response(self, response: wire.Response) -> None:
        """Before the first response with standby set, the rest of the connection's earlier use may arrive."""
        if response.id > PING_ID:
            return
        if response.status != wire.STATUS_OK:
            self.close()
        elif response.standby and self.on_standby_pong:
            self.on_standby_pong(response)
        elif not response.standby and response.id == PING_ID and not self.handshake_ended.is_set():
            self._finish_handshake(response)

    def _finish_handshake(self, pong: wire.Response) -> None:
        self.first_pong, self._liveness, self._is_standby = pong, LivenessMonitor(self), False
        self._unanswered_ping_count = 0
        self.handshake_ended.set()

    def _decrypt_input(self, tls: TlsSession, ciphertext: bytes) -> bytes:
        was_established = tls.is_established
        try:
            plaintext = tls.decrypt(ciphertext)
            if tls.is_established and not was_established:
                self._write_preface()
            return plaintext
        finally:
            self._write_to_socket(tls.take_output())

    def _write_preface(self) -> None:
        self._write_plaintext(PREFACE + encode_frame(encode_request(_PING)))

    def _write_request(self, request: wire.Request) -> None:
        self._output += encode_request(request)
        self._flush_frame()

    def _flush_frame(self) -> None:
        if self._output and not self.close_cause:
            self._write_plaintext(encode_frame(self._output))
            self._output.clear()

    def _write_plaintext(self, data: bytes) -> None:
        if self._tls:
            self._tls.encrypt(data)
            data = self._tls.take_output()
        self._write_to_socket(data)

    def _write_to_socket(self, data: bytes) -> None:
        if data and self._transport and not self._transport.is_closing():
            self._transport.write(data)
