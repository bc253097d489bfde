"""The connections to one node."""

import http.client
import io
import os
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

# A node that has been silent for SILENCE seconds is asked whether it is alive, and must then say so within PROBE.
SILENCE = 1.0
PROBE = 2.0
# A firewall may have forgotten a connection that has been idle for longer.
FRESH = 1.0
# Every node's certificate has this name, though it may lack the address that the node advertises.
NODE_NAME = "node.ebb.internal"


@dataclass(frozen=True)
class Connection:
    """A connection belongs to the process that opened it. Two that read one socket would take each other's answers."""

    wire: http.client.HTTPConnection
    owner: int = field(default_factory=os.getpid)

    def inherited(self) -> bool:
        return self.owner != os.getpid()

    def send(self, method: str, path: str, body: bytes | None, headers: dict[str, str]) -> bool:
        """Report whether all of a request went. If not, its answer may still wait to be read.

        A node or a proxy that refuses a request by its headers answers and hangs up, without reading a large body.
        """
        try:
            self.wire.request(method, path, body, headers)
        except (ConnectionError, ssl.SSLError):
            return False
        return True


class _Watched(io.RawIOBase):
    """Reads a connection until it has been silent for `patience` seconds, or its node is no longer alive."""

    def __init__(self, connection: Connection, patience: float, alive: Callable[[], bool]) -> None:
        self._connection, self._patience, self._alive = connection, patience, alive
        self._sock: socket.socket = connection.wire.sock
        # The file keeps the socket open if the connection is closed before the response has been read.
        self._file = self._sock.makefile("rb", buffering=0)
        self._sock.settimeout(SILENCE)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        if self._connection.inherited():
            raise ConnectionError("the process has forked since the request was sent")
        deadline = time.monotonic() + self._patience
        while True:
            try:
                return self._sock.recv_into(buffer)
            except TimeoutError:
                if time.monotonic() >= deadline or not self._alive():
                    raise

    def close(self) -> None:
        self._file.close()
        super().close()

    def makefile(self, _mode: str) -> io.BufferedIOBase:
        return io.BufferedReader(self)


class _ToAnyNode(http.client.HTTPConnection):
    """A TLS connection that trusts whichever of the cluster's nodes answers."""

    def __init__(self, host: str, trust: ssl.SSLContext) -> None:
        super().__init__(host, timeout=PROBE)
        self._trust = trust

    def connect(self) -> None:
        super().connect()
        self.sock = self._trust.wrap_socket(self.sock, server_hostname=NODE_NAME)


class Node:
    """Safe to share among threads, and to inherit through a fork."""

    def __init__(self, endpoint: str, trust: ssl.SSLContext | None, *, named_by_cluster: bool = False) -> None:
        self.host, self._trust, self._named_by_cluster = urlsplit(endpoint).netloc, trust, named_by_cluster
        self.shunned_until = 0.0
        self.trouble = ""
        """Why a probe last failed."""
        self._idle: deque[tuple[Connection, float]] = deque()
        """Each has the time at which it was last used."""

    def take(self, *, fresh: bool) -> Connection:
        """Return a connection that is open, and that nobody else uses. A fresh one is new, or has only just worked."""
        with suppress(IndexError):
            connection, used = self._idle.pop()
            while connection.inherited():
                connection.wire.close()  # which sends nothing, so its owner can go on using it
                connection, used = self._idle.pop()
            if not fresh or time.monotonic() - used <= FRESH:
                return connection
            connection.wire.close()
        connection = Connection(self._new())
        connection.wire.connect()
        return connection

    def response(self, connection: Connection, patience: float) -> http.client.HTTPResponse:
        """Wait for the response to the request that has been sent."""

        def watched(_: socket.socket, **options: Any) -> http.client.HTTPResponse:
            source: Any = _Watched(connection, patience, lambda: self.probe() is not None)
            return http.client.HTTPResponse(source, **options)

        connection.wire.response_class = watched  # type: ignore[assignment]
        return connection.wire.getresponse()

    def give_back(self, connection: Connection) -> None:
        """Keep a connection whose response has been read to its end, unless the node has closed it."""
        if connection.wire.sock:
            self._idle.append((connection, time.monotonic()))

    def drop_idle(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle.pop()[0].wire.close()

    def _new(self) -> http.client.HTTPConnection:
        if self._trust and self._named_by_cluster:
            return _ToAnyNode(self.host, self._trust)
        if self._trust:
            return http.client.HTTPSConnection(self.host, timeout=PROBE, context=self._trust)
        return http.client.HTTPConnection(self.host, timeout=PROBE)

    def probe(self) -> str | None:
        """Return the id of the node's cluster, "" if it names none, or None if it does not answer."""
        try:
            with closing(self._new()) as probe:
                probe.request("GET", "/healthz")
                with probe.getresponse() as response:
                    if response.status < 500:  # or a proxy is answering for it
                        return response.headers.get("Ebb-Cluster", "")
                    self.trouble = f"status {response.status}"
        except (OSError, http.client.HTTPException, ValueError) as error:
            self.trouble = repr(error)
        return None
