"""Transaction functions: a program reads and writes as if it were alone, and is run again if it was not."""

import random
import time
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, TypeVar

from . import schema
from ._encoding import binary, key_of, value_of
from ._error import EbbError

if TYPE_CHECKING:
    from ._client import Ebb

LONGEST_PAUSE = 0.2

Result = TypeVar("Result")


class _Outdated(BaseException):
    """Ends a run of a function whose reads have changed. The function's own `except Exception` lets it through."""


def _bytes(data: str | bytes) -> bytes:
    if isinstance(data, str):
        return data.encode()
    if isinstance(data, bytes | bytearray | memoryview):
        return bytes(data)
    raise TypeError(f"a key or a value is str or bytes, and not {type(data).__name__}")


def _sum(key: bytes, value: bytes | None, amount: int) -> bytes:
    number = value if value is not None else b"0"
    if not number.removeprefix(b"-").isdigit():
        raise ValueError(f"the value of {key!r} is not a whole number, so nothing can be added to it")
    return b"%d" % (int(number) + amount)


class Transaction:
    """One run of a transaction function. Its reads show one state of the database, with the run's own writes."""

    def __init__(self, db: "Ebb") -> None:
        self._db = db
        self._read: dict[bytes, bytes | None] = {}
        self._conditions: list[schema.Condition] = []
        self._held_at = 0
        """A timestamp at which all the conditions held."""
        self._writes: dict[bytes, bytes | int | None] = {}
        """A value to put, an amount to add, or None to delete."""
        self._conflict: EbbError | None = None

    def get(self, key: str | bytes) -> bytes | None:
        """Return a key's value, or None if it is absent. The commit depends on that."""
        return self.get_many([key])[0]

    def get_many(self, keys: Sequence[str | bytes]) -> list[bytes | None]:
        """Return the values of several keys, with one call."""
        if isinstance(keys, str | bytes):
            raise TypeError("give a list of keys, and not one string")
        wanted = [_bytes(key) for key in keys]
        unknown = [key for key in wanted if key not in self._read and isinstance(self._writes.get(key, 0), int)]
        if unknown := list(dict.fromkeys(unknown)):
            got = self._db.get_many(unknown)
            self._held_at = self._held_at or int(got["as_of"])
            for key, version in zip(unknown, got["versions"], strict=True):
                self._read[key] = value_of(version)
                self._conditions.append({"written": binary(key), "at": version["at"] if version["exists"] else "0"})
            if any(int(version["at"]) > self._held_at for version in got["versions"]):
                self._confirm()
        return [self._with_write(key, self._read.get(key)) for key in wanted]

    def scan(self, prefix: str | bytes) -> list[tuple[bytes, bytes]]:
        """Return the keys that have a prefix, with their values. The commit depends on them, and on any new one."""
        start, since = _bytes(prefix), self._db.timestamp()
        rows = {key_of(row): value_of(row) for row in self._db.scan(prefix=start)}
        self._read |= rows
        self._conditions.append({"unchanged": {"prefix": binary(start)}, "since": since})
        if self._held_at:
            self._confirm()
        self._held_at = self._held_at or int(since)
        keys = sorted({*rows, *(key for key in self._writes if key.startswith(start))})
        return [(key, value) for key in keys if (value := self._with_write(key, rows.get(key))) is not None]

    def put(self, key: str | bytes, value: str | bytes) -> None:
        self._writes[_bytes(key)] = _bytes(value)

    def delete(self, key: str | bytes) -> None:
        self._writes[_bytes(key)] = None

    def add(self, key: str | bytes, amount: int) -> None:
        """Add to a key's number. Unless the function also reads the key, other writers of it cause no new run."""
        if not isinstance(amount, int) or isinstance(amount, bool):
            raise TypeError(f"an amount is an int, and not {type(amount).__name__}")
        name = _bytes(key)
        earlier = self._writes.get(name, 0)
        self._writes[name] = earlier + amount if isinstance(earlier, int) else _sum(name, earlier, amount)

    def _with_write(self, key: bytes, stored: bytes | None) -> bytes | None:
        write = self._writes.get(key, stored)
        return _sum(key, stored, write) if isinstance(write, int) else write

    def _confirm(self) -> None:
        """Make sure that the reads so far fit together, now that one is newer than the others."""
        self._held_at = int(self._send({"if": self._conditions}, None)["at"])

    def _send(self, request: schema.TxnRequest, idempotency_key: str | None) -> schema.TxnResult:
        try:
            return self._db.txn(request, idempotency_key=idempotency_key)
        except EbbError as error:
            if error.code != "condition_failed":
                raise
            self._conflict = error
            raise _Outdated from None

    def _commit(self, tag: str | None, idempotency_key: str | None) -> None:
        writes = [_write(key, write) for key, write in self._writes.items()]
        request: schema.TxnRequest = {"if": self._conditions, "then": writes}
        if tag is not None:
            request["tag"] = tag
        if idempotency_key is not None:
            request["forget_failure"] = True
        if writes or (self._conditions and idempotency_key is not None):
            self._send(request, idempotency_key)


def _write(key: bytes, write: bytes | int | None) -> schema.Write:
    if write is None:
        return {"delete": binary(key)}
    if isinstance(write, int):
        return {"add": binary(key), "amount": str(write)}
    return {"put": binary(key), "value": binary(write)}


def transact(
    db: "Ebb", function: Callable[[Transaction], Result], tag: str | None, idempotency_key: str | None, timeout: float
) -> Result:
    """Run a function until it commits, or until a conflict finds the time up."""
    deadline, pause = time.monotonic() + timeout, 0.002
    while True:
        tx = Transaction(db)
        try:
            result = function(tx)
            if hasattr(result, "__await__"):
                raise TypeError("a transaction function cannot be async, since the client's calls block")
            if tx._conflict is None:
                tx._commit(tag, idempotency_key)
                return result
        except (_Outdated, Exception):
            if tx._conflict is None:  # or else the error may only follow from the conflict
                raise
        if time.monotonic() + pause >= deadline:
            message = f"other writers kept changing what the transaction read, for {timeout:g} s"
            raise EbbError({"code": "conflict", "outcome": "not_applied", "message": message}) from tx._conflict
        time.sleep(random.uniform(0, pause))
        pause = min(2 * pause, LONGEST_PAUSE)
