"""Which node leads which keys, as far as the nodes have said. Any node answers any call, so this only saves a hop."""

import ssl
import threading
import time
from base64 import b64decode
from bisect import bisect_left, bisect_right
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from ._node import PROBE, Node

# A connection costs as much as a dozen hops. So a leader gets calls only while it is wanted OFTEN times in a PERIOD.
OFTEN = 12
PERIOD = 30.0
# The longest time between two probes of a leader that cannot be reached.
LONGEST_PAUSE = 300.0
# The most leaders beside the endpoints, so that their connections fit a process's descriptors, and the most routes.
MOST_LEADERS = 32
MOST_ROUTES = 10_000


def key_in(member: Any) -> bytes | None:
    """Return the bytes of a key in a request, or None if it is not one."""
    with suppress(ValueError, TypeError, LookupError):
        if isinstance(member, str):
            return member.encode()
        return b64decode(member["base64"]) if isinstance(member, Mapping) else bytes(memoryview(member))
    return None


def first_key(txn: Mapping[str, Any]) -> bytes | None:
    """Return the key whose leader runs a transaction, if that is simply the first that it writes."""
    with suppress(TypeError, LookupError, AttributeError):
        write = txn["then"][0]
        return key_in(write.get("put") or write.get("add") or write.get("delete"))
    return None


class Leader:
    """A node that has been named as one. No call waits to find out whether it can be reached."""

    def __init__(self, node: Node) -> None:
        self.node, self.period_ends = node, time.monotonic() + PERIOD
        self._reached, self._next_probe, self._pause = False, 0.0, PROBE
        self._wanted = self._wanted_before = 0

    def want(self, cluster: str) -> bool:
        """Report whether a call should go straight to it."""
        now = time.monotonic()
        if now > self.period_ends:
            self._wanted_before = self._wanted if now < self.period_ends + PERIOD else 0
            self._wanted, self.period_ends = 0, now + PERIOD
        self._wanted += 1
        if self._wanted + self._wanted_before < OFTEN:
            self._reached = False
        elif not self._reached and now >= self._next_probe:
            self._next_probe, self._pause = now + self._pause, min(2 * self._pause, LONGEST_PAUSE)
            with suppress(RuntimeError):  # no thread can be started
                threading.Thread(target=self._probe, args=(cluster,), daemon=True).start()
        return self._reached

    def _probe(self, cluster: str) -> None:
        self._reached = self.node.probe() == cluster

    def note(self, *, served: bool) -> None:
        if served:
            self._pause = PROBE
        else:
            self._reached, self._next_probe = False, time.monotonic() + self._pause


class Route(NamedTuple):
    start: bytes
    end: bytes
    address: str


class Routes:
    """Safe to share among threads, and has no lock that a fork could inherit. A race may lose a route."""

    def __init__(self, endpoints: Sequence[Node], trust: ssl.SSLContext | None) -> None:
        self._trust, self._endpoints = trust, {node.host: Leader(node) for node in endpoints}
        self._others: dict[str, Leader] = {}
        self._routes: list[Route] = []
        """In key order. It is replaced, and never changed."""

    def nodes(self) -> list[Node]:
        """Return those that are not endpoints."""
        return [leader.node for leader in list(self._others.values())]

    def leader(self, key: bytes, cluster: str) -> Leader | None:
        routes = self._routes
        after = bisect_right(routes, key, key=lambda route: route.start)
        if after == 0 or b"" < routes[after - 1].end <= key:
            return None
        address = routes[after - 1].address
        leader = self._endpoints.get(address) or self._others.get(address)
        return leader if leader and leader.want(cluster) else None

    def learn(self, hint: str) -> None:
        """Take the value of the header Ebb-Route."""
        with suppress(ValueError):
            address, start, end = hint.split(",")
            new, routes = Route(b64decode(start), b64decode(end), address), self._routes
            first = bisect_left(routes, new.start, key=lambda route: route.start)
            if not self._meet(address) or routes[first : first + 1] == [new]:
                return
            if first > 0 and not b"" < routes[first - 1].end <= new.start:
                first -= 1
            after = bisect_left(routes, new.end, key=lambda route: route.start) if new.end else len(routes)
            self._routes = [*routes[:first], new, *routes[after:]] if len(routes) < MOST_ROUTES else [new]

    def _meet(self, address: str) -> bool:
        """Report whether there is a leader with an address, or room for it."""
        if address in self._endpoints or address in self._others:
            return True
        for other, leader in list(self._others.items()):
            if leader.period_ends + PERIOD < time.monotonic():
                self._others.pop(other, leader).node.drop_idle()
        if len(self._others) < MOST_LEADERS:
            self._others[address] = Leader(Node(f"//{address}", self._trust, named_by_cluster=True))
        return address in self._others
