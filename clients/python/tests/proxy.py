"""A TCP proxy in front of a test server."""

import contextlib
import socket
import socketserver
import threading

import meridian
from meridian.config import parse_endpoint


class Proxy(socketserver.ThreadingTCPServer):
    """While is_passing is clear, it delays all data silently."""

    daemon_threads = True

    def __init__(self, server_config: meridian.Config) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.config = meridian.Config([f"127.0.0.1:{self.server_address[1]}"], only_listed_endpoints=True)
        self.is_passing = threading.Event()
        self.is_passing.set()
        self._destination = parse_endpoint(server_config.endpoints[0])
        self._accepted: list[socket.socket] = []
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def drop_connections(self) -> None:
        for accepted in self._accepted:
            with contextlib.suppress(OSError):
                accepted.shutdown(socket.SHUT_RDWR)

    def server_close(self) -> None:
        self.is_passing.set()
        self.shutdown()
        self.drop_connections()
        super().server_close()

    def finish_request(self, request, client_address):
        self._accepted.append(request)
        with socket.create_connection(self._destination) as dialed:
            threading.Thread(target=self._copy_data, args=(dialed, request), daemon=True).start()
            self._copy_data(request, dialed)

    def _copy_data(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                self.is_passing.wait()
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)
