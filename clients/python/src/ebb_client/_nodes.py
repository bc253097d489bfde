"""Single requests to a cluster's nodes."""

import http.client
import io
import json
import random
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

from ._error import EbbError, unanswered

# A node that has been silent for SILENCE seconds is asked whether it is alive, and must then say so within PROBE.
SILENCE = 1.0
PROBE = 2.0
# For so long, a node that has failed gets requests only if all the others have too.
SHUN = 2.0
# The time that is allowed for sending each byte of a body.
PER_BYTE = 20.0 / (1 << 20)


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    body: object = None
    idempotency_key: str | None = None
    timeout: float | None = None
    """How long the node may work on it. Without this, it takes as long as it needs."""


class _Watched(io.RawIOBase):
    """Reads a socket for as long as its node is alive.

    A request may rightly take minutes, so it has no time limit. But a paused node closes no connection.
    """

    def __init__(self, sock: socket.socket, alive: Callable[[], bool]) -> None:
        # The file keeps the socket open if the connection is closed before the response has been read.
        self._sock, self._file, self._alive = sock, sock.makefile("rb", buffering=0), alive

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while True:
            try:
                return self._sock.recv_into(buffer)
            except TimeoutError:
                if not self._alive():
                    raise

    def close(self) -> None:
        self._file.close()
        super().close()

    def makefile(self, _mode: str) -> io.BufferedIOBase:
        return io.BufferedReader(self)


def _lines(response: http.client.HTTPResponse) -> Iterator[bytes]:
    """Yield the lines of a response. Its own iterator would take a connection that is cut between lines for the end."""
    start: list[bytes] = []
    while piece := response.read1(1 << 16):
        *ends, rest = piece.split(b"\n")
        for end in ends:
            yield b"".join([*start, end])
            start = []
        start.append(rest)
    if any(start) or response.length:
        raise http.client.IncompleteRead(b"")


class _Node:
    def __init__(self, endpoint: str, trust: ssl.SSLContext | None) -> None:
        self.host, self._trust = urlsplit(endpoint).netloc, trust
        self.shunned_until = 0.0
        self.idle: deque[http.client.HTTPConnection] = deque()

        def watched(sock: socket.socket, **options: Any) -> http.client.HTTPResponse:
            sock.settimeout(SILENCE)
            return http.client.HTTPResponse(_Watched(sock, self._alive), **options)  # type: ignore[arg-type]

        self._response_class: Any = watched

    def take(self) -> http.client.HTTPConnection:
        """Return a connection that is open."""
        try:
            return self.idle.pop()
        except IndexError:
            connection = self._new()
            connection.response_class = self._response_class
            connection.connect()
            return connection

    def drop_idle(self) -> None:
        try:
            while True:
                self.idle.pop().close()
        except IndexError:
            pass

    def _new(self) -> http.client.HTTPConnection:
        if self._trust:
            return http.client.HTTPSConnection(self.host, timeout=PROBE, context=self._trust)
        return http.client.HTTPConnection(self.host, timeout=PROBE)

    def _alive(self) -> bool:
        try:
            with closing(self._new()) as probe:
                probe.request("GET", "/healthz")
                probe.getresponse().read()
        except (OSError, http.client.HTTPException):
            return False
        return True


class Nodes:
    """Safe to share among threads."""

    def __init__(self, endpoints: Sequence[str], token: str | None, ca_file: str | None) -> None:
        schemes = {urlsplit(endpoint).scheme for endpoint in endpoints}
        if schemes not in ({"http"}, {"https"}):
            raise ValueError("give a list of endpoints that all start with https://, or all with http://")
        if token and schemes == {"http"}:
            raise ValueError("a token is sent only over https")
        trust = ssl.create_default_context(cafile=ca_file) if schemes == {"https"} else None
        self._nodes = [_Node(endpoint, trust) for endpoint in endpoints]
        self._token = token
        # The latest cluster time that a node has given. It dates writes, so that one which is held up is refused.
        self._seen = 1

    def close(self) -> None:
        for node in self._nodes:
            node.drop_idle()

    def ask(self, request: Request) -> Any:
        """Send a request once, and return the one object that answers it."""
        for answer in list(self.stream(request)):
            return answer
        raise unanswered("the answer is empty", may_have_arrived=True)

    def stream(self, request: Request) -> Generator[Any, None, None]:
        """Send a request once, and yield the lines of its answer as they come."""
        body = None if request.body is None else json.dumps(request.body, ensure_ascii=False).encode()
        node = random.choice([n for n in self._nodes if n.shunned_until < time.monotonic()] or self._nodes)
        connection, failure = None, None
        try:
            connection = node.take()
            connection.sock.settimeout(PROBE + PER_BYTE * len(body or b""))
            connection.request(request.method, request.path, body, self._headers(request, body))
            with connection.getresponse() as response:
                self._seen = max(self._seen, int(response.headers.get("Ebb-Time", 0)))
                if response.status == 200:
                    yield from map(json.loads, _lines(response))
                else:
                    failure = EbbError(json.load(response)["error"])
            if connection.sock:
                node.idle.append(connection)
                connection = None
        except (OSError, http.client.HTTPException, ValueError, LookupError, TypeError) as error:
            node.shunned_until = time.monotonic() + SHUN
            node.drop_idle()
            raise unanswered(f"{node.host}: {error!r}", may_have_arrived=connection is not None) from error
        finally:
            if connection:
                connection.close()
        if failure:
            raise failure

    def _headers(self, request: Request, body: bytes | None) -> dict[str, str]:
        headers = {"Content-Type": "application/json"} if body else {}
        if self._token:
            headers["Authorization"] = f"Bearer {self._token.strip()}"
        headers["Ebb-Sent"] = str(self._seen)
        if request.idempotency_key is not None:
            headers["Idempotency-Key"] = request.idempotency_key
        if request.timeout is not None:
            headers["Ebb-Timeout-Ms"] = str(max(1, int(request.timeout * 1000)))
        return headers
