"""What a draft remembers of its functions, so that it can run them again in their order."""

from bisect import bisect_left, insort
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import chain
from typing import Literal

from ._transaction import Transaction


@dataclass(frozen=True, slots=True)
class Footprint:
    """The keys of a step. Those that it puts or deletes count as read.

    Two steps clash if one writes what the other reads, and only then does their order matter.
    """

    read: list[bytes]
    scanned: list[bytes]
    written: list[bytes]


@dataclass(frozen=True, slots=True)
class Step:
    """The latest run of a function. A draft's rest has all of its steps, at the same ranks."""

    function: Callable[[Transaction], object]
    opening: list[bytes]
    """The keys that the function asked for before it knew anything, so every run must ask for the same."""
    footprint: Footprint
    state: Literal["drafted", "silent", "done", "waiting"]
    """It has a transaction in this draft, wrote nothing, was committed by an earlier fix, or could not be run again."""


class SortedKeys:
    """Sorts the keys that it is given only once some are asked for, since most drafts never scan."""

    def __init__(self) -> None:
        self._sorted: list[bytes] = []
        self._new: list[bytes] = []

    def add(self, key: bytes) -> None:
        self._new.append(key)

    def within(self, prefix: bytes) -> Iterator[bytes]:
        for key in sorted(self._new):
            insort(self._sorted, key)
        self._new.clear()
        for i in range(bisect_left(self._sorted, prefix), len(self._sorted)):
            if not self._sorted[i].startswith(prefix):
                return
            yield self._sorted[i]


class Footprints:
    """The highest rank of the steps that read each key, and of those that wrote it. Add them in the order of rank."""

    def __init__(self) -> None:
        self._read: dict[bytes, int] = {}
        self._scanned: dict[bytes, int] = {}
        self._lengths: set[int] = set()
        self._written: dict[bytes, int] = {}
        self._keys = SortedKeys()

    def add(self, rank: int, footprint: Footprint) -> None:
        self._read |= dict.fromkeys(footprint.read, rank)
        self._scanned |= dict.fromkeys(footprint.scanned, rank)
        self._lengths.update(map(len, footprint.scanned))
        for key in footprint.written:
            if key not in self._written:
                self._keys.add(key)
            self._written[key] = rank

    def clash(self, footprint: Footprint, rank: int = 0) -> bytes | None:
        """Return a key at which a footprint clashes with a step of some rank or higher."""
        for key in chain(footprint.read, *map(self._keys.within, footprint.scanned)):
            if self._written.get(key, -1) >= rank:
                return key
        for key in footprint.written:
            if max([self._read.get(key, -1), *(self._scanned.get(key[:n], -1) for n in self._lengths)]) >= rank:
                return key
        return None
