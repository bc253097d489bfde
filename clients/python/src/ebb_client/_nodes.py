"""Single requests to a cluster's nodes."""

import http.client
import json
import random
import ssl
import time
from collections.abc import Generator, Iterator, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

from ._cluster import choose_cluster
from ._encoding import parse_exactly
from ._error import EbbError, unanswered
from ._node import PROBE, Node
from ._routes import Routes

# For so long, a node that has failed gets requests only if all the others have too.
SHUN = 2.0
# The time that is allowed for sending each byte of a body.
PER_BYTE = 20.0 / (1 << 20)
# A node adds this to a request's timeout for each byte of its body, and its answer then has SLACK seconds to arrive.
EXTRA_PER_BYTE = 2.0 / (1 << 20)
SLACK = 1.0
# A node reads 64 KiB of a request's URL and headers.
LONGEST_PATH = 60 << 10
# With these statuses, a server or a proxy refuses a request that it will not read.
TOO_LARGE = (413, 414, 431)
# After these, the endpoints may do better than the node that was a key's leader.
NODE_TROUBLE = ("unavailable", "unknown_outcome")
ANY_TIMESTAMP = 1_700_000_000_000_000


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    body: object = None
    idempotency_key: str | None = None
    timeout: float | None = None
    """The most that a node may spend on one try. Without this, it works for as long as the client waits."""
    call: str | None = None
    """What the copies of a change to the cluster's records have in common."""
    key: bytes | None = None
    """The key whose leader serves it with no further hop."""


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


def _too_large(message: str) -> EbbError:
    return EbbError({"code": "limit", "outcome": "not_applied", "message": message})


def _failure(response: http.client.HTTPResponse) -> EbbError:
    body = response.read()
    if response.status in TOO_LARGE and "Ebb-Time" not in response.headers:
        return _too_large(f"a proxy has refused the request as too large, with status {response.status}")
    if not body.startswith(b"{"):
        raise ValueError(f"status {response.status}, and no answer of Ebb's")
    return EbbError(json.loads(body)["error"])


class Nodes:
    """Safe to share among threads."""

    def __init__(
        self, endpoints: Sequence[str], token: str | None, ca_file: str | None, cluster: str | None, *, direct: bool
    ) -> None:
        schemes = {urlsplit(endpoint).scheme for endpoint in endpoints}
        if schemes not in ({"http"}, {"https"}):
            raise ValueError("give a list of endpoints that all start with https://, or all with http://")
        if token and schemes == {"http"}:
            raise ValueError("a token is sent only over https")
        if cluster == "":
            raise ValueError("the cluster's id is empty")
        trust = ssl.create_default_context(cafile=ca_file) if schemes == {"https"} else None
        self._nodes = [Node(endpoint, trust) for endpoint in endpoints]
        self._routes, self._direct = Routes(self._nodes, trust), direct
        self._token = token
        # The latest cluster time that a node has given. It dates writes, so that one which is held up is refused.
        self._seen = 1
        # Every request names it, and the nodes of any other refuse. If it is "", the first answer to name one sets it.
        self._cluster = cluster or ("" if len(endpoints) == 1 else None)

    def close(self) -> None:
        for node in self._all():
            node.drop_idle()

    def _all(self) -> list[Node]:
        return self._nodes + self._routes.nodes()

    @property
    def seen(self) -> int:
        """A time that has passed in the cluster."""
        return self._seen

    def time(self, left: float) -> int:
        """Ask a node for its time. Unlike "now", that needs no quorum of the timekeepers."""
        self.ask(Request("GET", f"/v1/timestamp?of={ANY_TIMESTAMP}"), left)
        return self._seen

    def ask(self, request: Request, left: float) -> Any:
        """Send a request once, and return the one object that answers it. The call has `left` seconds."""
        for answer in list(self.stream(request, left)):
            return answer
        raise unanswered("the answer is empty", may_have_arrived=True)

    def stream(self, request: Request, left: float) -> Generator[Any, None, None]:
        """Send a request once, and yield the lines of its answer until it ends, or is silent for `left` seconds."""
        if len(request.path) > LONGEST_PATH:
            raise _too_large(f"a query may have {LONGEST_PATH >> 10} KiB; name fewer keys in each call")
        body = None if request.body is None else json.dumps(request.body, ensure_ascii=False).encode()
        size, timeout = len(body or b""), min(left, request.timeout or left)
        patience = timeout + EXTRA_PER_BYTE * size + SLACK
        if self._cluster is None:
            chosen = choose_cluster(self._nodes)
            self._cluster = self._cluster or chosen
        leader = self._routes.leader(request.key, self._cluster) if request.key and self._cluster else None
        node = leader.node if leader else self._any()
        connection, failure = None, None
        try:
            # A dead connection looks like a slow answer, so a try that leaves no time for another must not risk one.
            connection = node.take(fresh=patience >= left)
            connection.wire.sock.settimeout(min(PROBE + PER_BYTE * size, patience))
            sent = connection.send(request.method, request.path, body, self._headers(request, body, timeout))
            with node.response(connection, patience) as response:
                self._seen = max(self._seen, int(response.headers.get("Ebb-Time", 0)))
                self._cluster = self._cluster or response.headers.get("Ebb-Cluster", "")
                if hint := response.headers.get("Ebb-Route"):
                    self._routes.learn(hint)
                if response.status == 200:
                    yield from map(parse_exactly, _lines(response))
                else:
                    failure = _failure(response)
            if not sent:
                connection.wire.close()
            # A signal's exception may come between any two steps, and must not close what another call can take.
            finished, connection = connection, None
            node.give_back(finished)
        except (OSError, http.client.HTTPException, ValueError, LookupError, TypeError) as error:
            node.shunned_until = time.monotonic() + SHUN
            if leader:
                leader.note(served=False)
            # A firewall that has forgotten this connection has probably forgotten the other nodes' too.
            for suspect in self._all() if connection and isinstance(error, TimeoutError) else [node]:
                suspect.drop_idle()
            raise unanswered(f"{node.host}: {error!r}", may_have_arrived=connection is not None) from error
        finally:
            if connection:
                connection.wire.close()
        if leader:
            leader.note(served=failure is None or failure.code not in NODE_TROUBLE)
        if failure:
            raise failure

    def _any(self) -> Node:
        return random.choice([n for n in self._nodes if n.shunned_until < time.monotonic()] or self._nodes)

    def _headers(self, request: Request, body: bytes | None, timeout: float) -> dict[str, str]:
        headers = {"Content-Type": "application/json"} if body else {}
        if self._token:
            headers["Authorization"] = f"Bearer {self._token.strip()}"
        if self._cluster:
            headers["Ebb-Cluster"] = self._cluster
        if request.key and self._direct:
            headers["Ebb-Routes"] = "1"
        if request.call is not None:
            headers["Ebb-Call"] = request.call
        headers["Ebb-Sent"] = str(self._seen)
        if request.idempotency_key is not None:
            headers["Idempotency-Key"] = request.idempotency_key
        if request.timeout is not None:
            headers["Ebb-Timeout-Ms"] = str(max(1, int(timeout * 1000)))
        return headers
