"""Transaction functions: a program reads and writes as if it were alone, and is run again if it was not."""

import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING

from . import schema
from ._encoding import binary, key_of, value_of
from ._error import EbbError
from ._keys import AUTOMATIC, check_key
from ._transaction import Outdated, Result, Transaction, Write, run, wire_writes

if TYPE_CHECKING:
    from ._client import Ebb

LONGEST_PAUSE = 0.2


class _Attempt:
    """Reads the present, which needs no right to history, and makes each read a condition of the commit."""

    def __init__(self, db: "Ebb", idempotency_key: str | None) -> None:
        self._db, self._key = db, idempotency_key
        self._conditions: list[schema.Condition] = []
        self._held: tuple[int, int] | None = None
        """The first and last timestamps at which all the conditions are known to have held."""

    def get(self, keys: list[bytes]) -> list[bytes | None]:
        with self._reading():
            got = self._db.get_many(keys)
            for key, version in zip(keys, got["versions"], strict=True):
                self._conditions.append({"written": binary(key), "at": version["at"] if version["exists"] else "0"})
            # A time of 0 may stand for a deletion that has been collected, so it says nothing of earlier moments.
            read_at = int(got["as_of"])
            self._fit(max(int(version["at"]) or read_at for version in got["versions"]), read_at)
        return [value_of(version) for version in got["versions"]]

    def scan(self, prefix: bytes) -> dict[bytes, bytes | None]:
        with self._reading():
            # A run that writes nothing may never be confirmed, so its first read must be current.
            rows, since = self._db.scan_all(prefix=prefix, linearizable=self._held is None)
            self._conditions.append({"unchanged": {"prefix": binary(prefix)}, "since": since})
            self._fit(int(since), int(since))
        return {key_of(row): value_of(row) for row in rows}

    def commit(self, writes: dict[bytes, Write], tag: str | None) -> None:
        request: schema.TxnRequest = {"if": self._conditions, "then": wire_writes(writes, binary)}
        if tag is not None:
            request["tag"] = tag
        if self._key is not None:
            request["forget_failure"] = True
        if writes or (self._conditions and self._key is not None):
            self._send(request, self._key)

    def _fit(self, first: int, last: int) -> None:
        """Take in a read that held from one timestamp to another. If the others share none of those, confirm them all.

        A get is made beneath any write that is still under way, so a later one may have an earlier timestamp.
        """
        if self._held is not None:
            first, last = max(first, self._held[0]), min(last, self._held[1])
        if first > last:
            first = last = int(self._send({"if": self._conditions}, None)["at"])
        self._held = first, last

    def _send(self, request: schema.TxnRequest, idempotency_key: str | None) -> schema.TxnResult:
        try:
            return self._db.txn(request, idempotency_key=idempotency_key)
        except EbbError as error:
            if error.code == "condition_failed":
                raise Outdated from error
            error.transaction = request
            raise

    @contextmanager
    def _reading(self) -> Iterator[None]:
        try:
            yield
        except EbbError as error:
            lost: schema.Problem = {**error.problem, "code": "unavailable"}
            raise _uncommitted(lost if error.code == "unknown_outcome" else error.problem, self._key) from error


def _uncommitted(problem: schema.Problem, idempotency_key: str | None) -> EbbError:
    """Return the error of a call that has written nothing. It has not looked for an earlier call with its key."""
    error = EbbError({**problem, "outcome": "not_applied" if idempotency_key is None else "unknown"})
    error.idempotency_key = idempotency_key
    return error


def transact(
    db: "Ebb", function: Callable[[Transaction], Result], tag: str | None, idempotency_key: str | None, timeout: float
) -> Result:
    """Run a function until it commits, or until a conflict finds the time up."""
    if idempotency_key is not None:
        check_key(idempotency_key)
        if idempotency_key.startswith(AUTOMATIC):  # it counts only beside the same first written key
            raise ValueError("that key serves only the very same transaction; give the error's transaction to txn()")
    deadline, pause = time.monotonic() + timeout, 0.002
    while True:
        with suppress(Outdated):
            attempt = _Attempt(db, idempotency_key)
            result, writes = run(function, attempt)
            attempt.commit(writes, tag)
            return result
        if time.monotonic() + pause >= deadline:
            message = f"other writers kept changing what the transaction read, for {timeout:g} s"
            raise _uncommitted({"code": "conflict", "outcome": "not_applied", "message": message}, idempotency_key)
        time.sleep(random.uniform(0, pause))
        pause = min(2 * pause, LONGEST_PAUSE)
