"""One run of a transaction function. Where its reads come from, and what becomes of its writes, is up to the caller."""

import re
from collections.abc import Callable, Mapping, Sequence
from types import AsyncGeneratorType, GeneratorType
from typing import Protocol, TypeAlias, TypeVar

from . import schema
from ._error import EbbError

NUMBERS = range(-(1 << 63), 1 << 63)
# A run's reads are confirmed after so many, and whenever their number has doubled since.
FIRST_CONFIRMED = 32

Result = TypeVar("Result")
Write: TypeAlias = bytes | int | None
"""A value to put, an amount to add, or None to delete."""


class Outdated(BaseException):
    """Ends a run of a function whose reads have changed. The function's own `except Exception` lets it through."""


class Source(Protocol):
    """The reads of one run. One that finds the earlier ones changed may raise Outdated."""

    def get(self, keys: list[bytes]) -> list[bytes | None]: ...

    def confirm_so_far(self) -> None:
        """Raise Outdated unless the reads so far show one state."""

    def scan(self, prefix: bytes) -> dict[bytes, bytes | None]: ...


def _bytes(data: str | bytes) -> bytes:
    if isinstance(data, str):
        return data.encode()
    if isinstance(data, bytes | bytearray | memoryview):
        return bytes(data)
    raise TypeError(f"a key or a value is str or bytes, and not {type(data).__name__}")


def _sum(key: bytes, value: bytes | None, amount: int) -> bytes:
    """Add as a node does, and refuse what it would."""
    number = value if value is not None else b"0"
    if not re.fullmatch(b"[-+]?[0-9]+", number) or int(number) not in NUMBERS:
        raise ValueError(f"the value of {key!r} is not a whole number of 64 bits, so nothing can be added to it")
    if amount not in NUMBERS or int(number) + amount not in NUMBERS:
        raise ValueError(f"adding {amount} to {key!r} would overflow 64 bits")
    return b"%d" % (int(number) + amount)


def with_write(writes: Mapping[bytes, Write], key: bytes, stored: bytes | None) -> bytes | None:
    """Return what a key holds after some writes."""
    write = writes.get(key, stored)
    return _sum(key, stored, write) if isinstance(write, int) else write


def merged(writes: Mapping[bytes, Write], key: bytes, later: Write) -> Write:
    """Return the one write that stands for a key's earlier ones and a later one."""
    earlier = writes.get(key, 0)
    if not isinstance(later, int):
        return later
    return earlier + later if isinstance(earlier, int) else _sum(key, earlier, later)


def wire_writes(writes: Mapping[bytes, Write], encode: Callable[[bytes], schema.Bytes]) -> list[schema.Write]:
    def wire(key: bytes, write: Write) -> schema.Write:
        if write is None:
            return {"delete": encode(key)}
        if isinstance(write, int):
            return {"add": encode(key), "amount": str(write)}
        return {"put": encode(key), "value": encode(write)}

    return [wire(key, write) for key, write in writes.items()]


class Transaction:
    """One run of a transaction function. Its reads include the run's own writes.

    The run whose result or error is returned has seen one state of the database. An earlier one may have seen several.
    After a read has failed the run writes nothing, even if the function catches the error.
    """

    def __init__(self, source: Source) -> None:
        self._source = source
        self._read: dict[bytes, bytes | None] = {}
        self._writes: dict[bytes, Write] = {}
        self._failure: Outdated | EbbError | None = None
        self._ended = False
        self._reads, self._confirm_at = 0, FIRST_CONFIRMED

    def get(self, key: str | bytes) -> bytes | None:
        """Return a key's value, or None if it is absent. The commit depends on that."""
        return self.get_many([key])[0]

    def get_many(self, keys: Sequence[str | bytes]) -> list[bytes | None]:
        """Return the values of several keys, with one call."""
        if isinstance(keys, str | bytes):
            raise TypeError("give a list of keys, and not one string")
        wanted = [_bytes(key) for key in keys]
        self._count(len(wanted))
        unknown = [key for key in wanted if key not in self._read and isinstance(self._writes.get(key, 0), int)]
        if unknown := list(dict.fromkeys(unknown)):
            self._read.update(zip(unknown, self._ask(lambda: self._source.get(unknown)), strict=True))
        return [with_write(self._writes, key, self._read.get(key)) for key in wanted]

    def scan(self, prefix: str | bytes) -> list[tuple[bytes, bytes]]:
        """Return the keys that have a prefix, with their values. The commit depends on them, and on any new one."""
        start = _bytes(prefix)
        self._count(1)
        rows = self._ask(lambda: self._source.scan(start))
        self._read |= rows
        keys = sorted({*rows, *(key for key in self._writes if key.startswith(start))})
        return [(key, value) for key in keys if (value := with_write(self._writes, key, rows.get(key))) is not None]

    def put(self, key: str | bytes, value: str | bytes) -> None:
        self._write(_bytes(key), _bytes(value))

    def delete(self, key: str | bytes) -> None:
        self._write(_bytes(key), None)

    def add(self, key: str | bytes, amount: int) -> None:
        """Add to a key's number. Unless the function also reads the key, other writers of it cause no new run."""
        if not isinstance(amount, int) or isinstance(amount, bool):
            raise TypeError(f"an amount is an int, and not {type(amount).__name__}")
        self._write(_bytes(key), int(amount))

    def _check_running(self) -> None:
        if self._ended:
            raise TypeError("the transaction function has returned")

    def _write(self, key: bytes, write: Write) -> None:
        self._check_running()
        self._writes[key] = merged(self._writes, key, write)

    def _count(self, reads: int) -> None:
        """A function may loop for ever on a mixed state, even on keys that it has read already."""
        if self._reads >= self._confirm_at:
            self._ask(self._source.confirm_so_far)
            self._confirm_at = 2 * self._reads
        self._reads += reads

    def _ask(self, read: Callable[[], Result]) -> Result:
        self._check_running()
        if self._failure:
            raise self._failure
        try:
            return read()
        except (Outdated, EbbError) as failure:
            self._failure = failure
            raise


def run(function: Callable[[Transaction], Result], source: Source) -> tuple[Result, dict[bytes, Write]]:
    """Run a function once, and return its result and its writes. Raise Outdated if it should be run again."""
    tx = Transaction(source)
    try:
        result = function(tx)
    except (Outdated, Exception):
        if not isinstance(tx._failure, Outdated):  # or else the error may only follow from the conflict
            raise
    finally:
        tx._ended = True
    if tx._failure:
        raise tx._failure
    if hasattr(result, "__await__"):
        raise TypeError("a transaction function cannot be async, since the client's calls block")
    if isinstance(result, GeneratorType | AsyncGeneratorType):
        raise TypeError("a transaction function cannot return a generator, which would run after the commit")
    return result, tx._writes
