"""Drafts: transaction functions are run without committing, and their reads and writes become a fix."""

import json
import os
import threading
from bisect import bisect_left, insort
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Literal

from . import schema
from ._encoding import key_of, readable, value_of
from ._error import EbbError
from ._transaction import Outdated, Result, Transaction, Write, merged, run, wire_writes, with_write

if TYPE_CHECKING:
    from ._client import Ebb

# A piece of an upload has at most so many characters, or else one transaction.
PIECE = 2 << 20
# So many fixes in a row may commit nothing.
MOST_IDLE = 3


class _Overlay:
    """What a draft's transactions make of each key that they write."""

    def __init__(self) -> None:
        self.lock = threading.RLock()
        self.count = 0
        self.writes: dict[bytes, Write] = {}
        self.writer: dict[bytes, int] = {}
        """The position of the last transaction that wrote each key."""
        self._sorted: list[bytes] = []

    def append(self, writes: dict[bytes, Write]) -> None:
        self.writes |= {key: merged(self.writes, key, write) for key, write in writes.items()}
        for key in writes:
            if key not in self.writer:
                insort(self._sorted, key)
            self.writer[key] = self.count
        self.count += 1

    def within(self, prefix: bytes) -> Iterator[bytes]:
        for i in range(bisect_left(self._sorted, prefix), len(self._sorted)):
            if not self._sorted[i].startswith(prefix):
                return
            yield self._sorted[i]


class _Snapshot:
    """Reads as of one time, with the writes of the transactions that had been drafted when it was made."""

    def __init__(self, db: "Ebb", overlay: _Overlay) -> None:
        self._db, self._overlay, self._position = db, overlay, overlay.count
        self._at: str | None = None
        self._keys: list[bytes] = []
        self._prefixes: list[bytes] = []
        self.opening: list[bytes] = []
        """What the first read asked for."""

    def get(self, keys: list[bytes]) -> list[bytes | None]:
        got = self._db.get_many(keys, self._at)
        self._at, self.opening = got["as_of"], self.opening or keys
        self._keys += keys
        with self._overlay.lock:
            self.check()
            versions = zip(keys, got["versions"], strict=True)
            return [with_write(self._overlay.writes, key, value_of(version)) for key, version in versions]

    def scan(self, prefix: bytes) -> dict[bytes, bytes | None]:
        rows = {key_of(row): value_of(row) for row in self._db.scan(prefix=prefix, as_of=self._time())}
        self.opening = self.opening or [prefix]
        self._prefixes.append(prefix)
        with self._overlay.lock:
            self.check()
            drafted = self._overlay.within(prefix)
            return rows | {key: with_write(self._overlay.writes, key, rows.get(key)) for key in drafted}

    def check(self) -> None:
        """End the run if another thread has meanwhile drafted a write to something that it read. Hold the lock."""
        if self._overlay.count > self._position:
            keys = self._keys + [key for prefix in self._prefixes for key in self._overlay.within(prefix)]
            if any(self._overlay.writer.get(key, -1) >= self._position for key in keys):
                raise Outdated

    def line(self, writes: dict[bytes, Write]) -> str:
        drafted: schema.DraftTransaction = {
            "read_at": self._time(),
            "reads": [readable(key) for key in self._keys],
            "read_spans": [{"prefix": readable(prefix)} for prefix in self._prefixes],
            "writes": wire_writes(writes, readable),
        }
        return json.dumps({name: member for name, member in drafted.items() if member}, ensure_ascii=False)

    def _time(self) -> str:
        self._at = self._at or self._db.timestamp()
        return self._at


@dataclass(frozen=True)
class _Drafted:
    function: Callable[[Transaction], object]
    opening: list[bytes]
    """The keys that the function asked for before it knew anything, so every run must ask for the same."""
    line: str


class Draft:
    """Collects transactions without committing them, so that they can be previewed, committed and undone as a fix.

    Each reads from one snapshot, and sees the writes of those drafted before it. It commits only if no key that it
    read, put or deleted has been written since, other than by the draft. Threads may share a draft while they fill it.
    """

    def __init__(self, db: "Ebb", post: Callable[[str, object], Any]) -> None:
        self._db, self._post, self._overlay = db, post, _Overlay()
        self._drafted: list[_Drafted] = []
        self._sealed = False
        self._id: str | None = None
        self._rest: Draft | None = None
        self._unsettled: tuple[schema.FixPlan, str | None] | None = None
        self.fixes: list[schema.Rewind] = []
        """The records of the fixes that commit() has finished, even if it then raised an error."""

    def __len__(self) -> int:
        return len(self._drafted)

    def transact(self, function: Callable[[Transaction], Result]) -> Result:
        """Draft what Ebb.transact would commit. If the function raises an error or writes nothing, nothing is added.

        rest() and commit() may run it again much later. So bind a loop's variable to it with functools.partial.
        """
        return self._transact(function, None)

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the file that `ebb fix --apply` reads."""
        partial = f"{os.fspath(path)}.partial"  # half a draft must not look like a whole one
        with open(partial, "w", encoding="utf-8") as file:
            file.writelines(drafted.line + "\n" for drafted in list(self._drafted))
        os.replace(partial, path)

    def upload(self) -> schema.FixPlan:
        """Store the draft on the cluster, and return the plan for Ebb.preview_fix or Ebb.fix. It can then not grow."""
        with self._overlay.lock:
            if not self._drafted:
                raise _refusal("not_found", "the draft has no transaction, so there is nothing to fix")
            self._sealed = True
        outline: dict[str, str] = {}
        for piece in self._pieces():
            outline = {"outline": self._post("/v1/draft_outlines", {**outline, "draft": piece})["outline"]}
        for position, piece in enumerate(self._pieces()):
            stored: schema.StoredPiece = self._post("/v1/drafts", {**outline, "piece": position, "draft": piece})
        self._id = stored["plan"]["stored_draft"]
        return stored["plan"]

    def rest(self, fix: schema.Rewind) -> "Draft":
        """Return a draft for which the functions are run again whose transactions a fix of this one has left out.

        The fix must have ended. A draft has only one rest, so that no function's correction is committed twice.
        """
        if "fix" not in fix or fix["fix"].get("stored_draft") != (self._id or self.upload()["stored_draft"]):
            raise _refusal("invalid", f"{fix['id']} is not a fix of this draft")
        if self._rest is None:
            conflicts = self._db.fix_changes(fix["id"], conflicts_only=True)
            left = {position for change in conflicts for position in change["conflict"].get("drafted", [])}
            rest = self._db.draft()
            for position in sorted(left):
                rest._transact(self._drafted[position].function, self._drafted[position].opening)
            self._rest = rest
        return self._rest

    def commit(self, reason: str = "") -> list[schema.Rewind]:
        """Run the draft as a fix, and then its rest as another, until nothing is left. Return those fixes' records.

        The error is "conflict" if several in a row commit nothing. After any error, another call carries on.
        """
        draft, idle = self, 0
        while True:
            while draft._rest is not None:
                draft = draft._rest
            if len(draft) == 0:
                return list(self.fixes)
            fix = self._run(draft, reason)
            if fix["fix"]["kept"] == 0:
                draft._rest = self._db.draft()
            elif (idle := 0 if fix["fix"]["fixed"] else idle + 1) < MOST_IDLE:
                draft.rest(fix)
            else:
                message = f"fix {fix['id']} left out all {len(draft)} transactions that remain; its conflicts say why"
                partly = any(done["fix"]["fixed"] for done in self.fixes)
                outcome: Literal["applied", "not_applied"] = "applied" if partly else "not_applied"
                raise EbbError({"code": "conflict", "outcome": outcome, "message": message, "rewind": fix})

    def _run(self, draft: "Draft", reason: str) -> schema.Rewind:
        """Run a draft as a fix, or else follow the one whose outcome is unknown, so that `fixes` misses none."""
        plan, key = draft._unsettled or (draft.upload(), None)
        if reason and key is None:
            plan["reason"] = reason
        try:
            self.fixes.append(self._db.fix(plan, idempotency_key=key))
        except EbbError as error:
            if (record := error.problem.get("rewind")) and record["phase"] in ("cancelled", "failed"):
                self.fixes.append(record)
                draft._unsettled = None
            elif error.outcome == "unknown":
                draft._unsettled = plan, error.idempotency_key
            raise
        draft._unsettled = None
        return self.fixes[-1]

    def _transact(self, function: Callable[[Transaction], Result], expected: list[bytes] | None) -> Result:
        while True:
            with suppress(Outdated):
                snapshot = _Snapshot(self._db, self._overlay)
                result, writes = run(function, snapshot)
                opening = snapshot.opening or list(writes)[:1]
                if expected not in (None, opening):
                    raise ValueError(
                        f"a function that began with {expected} now begins with {opening}; "
                        "if it uses a loop's variable, bind that with functools.partial"
                    )
                if writes:
                    self._append(_Drafted(function, opening, snapshot.line(writes)), snapshot, writes)
                return result

    def _append(self, drafted: _Drafted, snapshot: _Snapshot, writes: dict[bytes, Write]) -> None:
        with self._overlay.lock:
            if self._sealed:  # its id and its rest would no longer be those of all its transactions
                raise ValueError("the draft has been uploaded; begin another")
            snapshot.check()
            self._overlay.append(writes)
            self._drafted.append(drafted)

    def _pieces(self) -> Iterator[list[schema.DraftTransaction]]:
        piece: list[schema.DraftTransaction] = []
        size = 0
        for drafted in self._drafted:
            if piece and size + len(drafted.line) > PIECE:
                yield piece
                piece, size = [], 0
            piece.append(json.loads(drafted.line))
            size += len(drafted.line)
        yield piece


def _refusal(code: Literal["invalid", "not_found"], message: str) -> EbbError:
    return EbbError({"code": code, "outcome": "not_applied", "message": message})
