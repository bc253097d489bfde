"""Transaction functions: a program reads and writes as if it were alone, and is run again if it was not.

Each read becomes a condition that nothing has changed it since. Before a run's result or error is returned, the cluster
confirms them all, unless they came from one current read. A condition that has failed can never hold again, so a commit
that was held up on its way cannot land after the run has been given up.
"""

import random
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING, Any

from . import queries, schema
from ._encoding import binary, key_of, value_of
from ._error import EbbError
from ._keys import AUTOMATIC, check_key
from ._resend import may_pass
from ._transaction import Outdated, Result, Transaction, Write, run, wire_writes

if TYPE_CHECKING:
    from ._client import Ebb

LONGEST_PAUSE = 0.2
# So many conditions fit one transaction, however long their keys are.
MOST_CONFIRMED = 2000
# A commit may be refused with these before its conditions are looked at.
REFUSALS = ("invalid", "limit", "denied", "erased")


class _Attempt:
    """One run's dealings with the cluster. It reads the present, which needs no right to history."""

    def __init__(self, db: "Ebb", idempotency_key: str | None, turn: str) -> None:
        self._db, self._key, self._turn = db, idempotency_key, turn
        self._fetches = 0
        self._values: dict[bytes, tuple[bytes | None, schema.Condition]] = {}
        self._listings: dict[bytes, tuple[dict[bytes, bytes | None], schema.Condition]] = {}
        self._keys: list[bytes] = []
        self._prefixes: list[bytes] = []
        """These and the keys are what the function has asked for. More may have been fetched."""
        self._conditions: list[schema.Condition] = []
        self._confirmed = 0
        """How many of the conditions have been seen to hold together."""
        self._lost_read: EbbError | None = None

    def get(self, keys: list[bytes]) -> list[bytes | None]:
        self._fetch([key for key in keys if key not in self._values], [])
        self._keys += keys
        self._conditions += [self._values[key][1] for key in keys]
        return [self._values[key][0] for key in keys]

    def scan(self, prefix: bytes) -> dict[bytes, bytes | None]:
        self._fetch([], [] if prefix in self._listings else [prefix])
        rows, condition = self._listings[prefix]
        if prefix not in self._prefixes:
            self._prefixes.append(prefix)
            self._conditions.append(condition)
        return rows

    def confirm_so_far(self) -> None:
        if self._fetches > 1 and len(self._conditions) > self._confirmed:
            self._confirm(self._conditions, ends_turn=False)
            self._confirmed = len(self._conditions)

    def keys_read(self) -> list[bytes]:
        return list({*self._keys, *(key for prefix in self._prefixes for key in self._listings[prefix][0])})

    def prefetch(self, earlier: "_Attempt") -> None:
        """Fetch at one time all that an earlier run read. A run that only reads the same again then cannot conflict."""
        try:
            self._fetch(earlier._keys, earlier._prefixes)
        except EbbError as error:
            if may_pass(error):  # it has taken a whole timeout; the run meets any other error itself, if it matters
                raise

    def complete(self, function: Callable[[Transaction], Result], tag: str | None) -> Result:
        """Run the function and commit. Raise Outdated if it should be run again."""
        try:
            result, writes = run(function, self)
        except Exception as error:
            if error is not self._lost_read:
                self._refuse_used_key()
                self._confirm_reads()
            raise
        if writes:
            self._commit(self._conditions, writes, tag)
        elif self._key is not None and self._conditions:
            self._confirm(self._conditions[MOST_CONFIRMED:])
            self._commit(self._conditions[:MOST_CONFIRMED], {}, tag)
        else:
            self._confirm_reads()
        return result

    def _fetch(self, keys: list[bytes], prefixes: list[bytes]) -> None:
        """Read some keys and prefixes at one time. The run's first fetch is current."""
        if not keys and not prefixes:
            return
        found: list[Mapping[str, Any]]
        with self._reading():
            if prefixes:
                spans: queries.Spans = {"prefix": [*prefixes], "key": [*keys]} if keys else {"prefix": [*prefixes]}
                rows, since = self._db.scan_all(**spans, linearizable=self._fetches == 0)
                found = [*rows]
                if missing := list({*keys} - {*map(key_of, rows)}):
                    self._db.get_many(missing)  # a scan leaves an erased key out, where a get fails
            else:
                got = self._db.get_many(keys)
                found, since = [version for version in got["versions"] if version["exists"]], got["as_of"]
        self._fetches += 1
        present = {key_of(row): row for row in found}
        for key in keys:
            if row := present.get(key):
                self._values[key] = value_of(row), {"written": binary(key), "at": row["at"]}
            else:  # "absent" could fail, and later hold again
                self._values[key] = None, {"unchanged": {"key": binary(key)}, "since": since}
        for prefix in prefixes:
            listed = {key: value_of(row) for key, row in present.items() if key.startswith(prefix)}
            self._listings[prefix] = listed, {"unchanged": {"prefix": binary(prefix)}, "since": since}

    def _commit(self, conditions: list[schema.Condition], writes: dict[bytes, Write], tag: str | None) -> None:
        request: schema.TxnRequest = {"if": conditions, "then": wire_writes(writes, binary)}
        if tag is not None:
            request["tag"] = tag
        if self._key is not None:
            request["forget_failure"] = True
        try:
            self._send(request, self._key)
        except EbbError as error:
            error.transaction = request
            if error.code in REFUSALS and error.outcome == "not_applied":
                self._confirm_reads()
            raise

    def _confirm_reads(self) -> None:
        if self._fetches > 1:
            self._confirm(self._conditions)
        elif self._turn:
            with suppress(Outdated, EbbError):  # this only ends the turn
                self._confirm(self._conditions)

    def _confirm(self, conditions: list[schema.Condition], *, ends_turn: bool = True) -> None:
        """Each part held from its reads until now, so all of them held when the last read ended."""
        for start in range(0, len(conditions), MOST_CONFIRMED):
            with self._reading():
                self._send({"if": conditions[start : start + MOST_CONFIRMED]}, None, ends_turn=ends_turn)

    def _refuse_used_key(self) -> None:
        """Raise key_reused if an earlier call has committed. A condition that never holds leaves the key unused."""
        if self._key is not None and (read := self._keys + self._prefixes):
            never: schema.Condition = {"written": binary(read[0]), "is": "less", "at": "0"}
            with suppress(Outdated):
                self._send({"if": [never], "forget_failure": True}, self._key, ends_turn=False)

    def _send(self, request: schema.TxnRequest, idempotency_key: str | None, *, ends_turn: bool = True) -> None:
        in_turn = self._turn and ends_turn
        try:
            self._db.txn({**request, "turn": self._turn} if in_turn else request, idempotency_key=idempotency_key)
        except EbbError as error:
            if error.code == "condition_failed":
                raise Outdated from error
            if not in_turn or error.code != "invalid":
                raise
            self._send(request, idempotency_key, ends_turn=False)  # a gateway of release 0.6.0 knows no turns

    @contextmanager
    def _reading(self) -> Iterator[None]:
        try:
            yield
        except EbbError as error:
            lost: schema.Problem = {**error.problem, "code": "unavailable"}
            failure = _uncommitted(lost if error.code == "unknown_outcome" else error.problem, self._key)
            self._lost_read = failure if may_pass(failure) else None
            raise failure from error


def _uncommitted(problem: schema.Problem, idempotency_key: str | None) -> EbbError:
    """Return the error of a call that has written nothing. It has not looked for an earlier call with its key."""
    error = EbbError({**problem, "outcome": "not_applied" if idempotency_key is None else "unknown"})
    error.idempotency_key = idempotency_key
    return error


def transact(
    db: "Ebb",
    take_turn: Callable[[schema.TurnRequest, float], schema.Turn],
    function: Callable[[Transaction], Result],
    tag: str | None,
    idempotency_key: str | None,
    timeout: float,
) -> Result:
    """Run a function until it commits, or until a conflict finds the time up. After two, it queues for its keys."""
    if idempotency_key is not None:
        check_key(idempotency_key)
        if idempotency_key.startswith(AUTOMATIC):  # it counts only beside the same first written key
            raise ValueError("that key serves only the very same transaction; give the error's transaction to txn()")
    deadline, pause, slowest, turn = time.monotonic() + timeout, 0.002, 0.0, ""
    earlier: _Attempt | None = None

    def conflict(more: str = "") -> EbbError:
        message = f"other writers kept changing what the transaction read, for {timeout:g} s{more}"
        return _uncommitted({"code": "conflict", "outcome": "not_applied", "message": message}, idempotency_key)

    while True:
        began, attempt = time.monotonic(), _Attempt(db, idempotency_key, turn)
        if earlier:
            attempt.prefetch(earlier)
        with suppress(Outdated):
            return attempt.complete(function, tag)
        slowest = max(slowest, time.monotonic() - began)
        if time.monotonic() + pause >= deadline:
            raise conflict()
        time.sleep(random.uniform(0, pause))
        pause = min(2 * pause, LONGEST_PAUSE)
        if earlier and (keys := attempt.keys_read()):
            wanted: schema.TurnRequest = {"keys": [binary(key) for key in keys], "needs_ms": int(1000 * slowest)}
            if turn:
                wanted["turn"] = turn
            left = max(deadline - time.monotonic(), pause)
            try:
                turn = take_turn(wanted, left).get("turn", "")
            except EbbError as error:  # a turn gives only fairness, so go on unless the wait took most of the time
                if deadline - time.monotonic() < left / 2:
                    raise conflict(f", or the cluster stopped answering: no turn came ({error})") from error
        earlier = attempt
