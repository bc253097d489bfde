"""Drafts: transaction functions are run without committing, and their reads and writes become a fix."""

import json
import os
import threading
import uuid
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace
from typing import TYPE_CHECKING, Any, Literal

from . import schema
from ._draft_steps import Footprint, Footprints, SortedKeys, Step
from ._encoding import key_of, readable, value_of
from ._error import EbbError
from ._transaction import Outdated, Result, Transaction, Write, merged, run, wire_writes, with_write

if TYPE_CHECKING:
    from ._client import Ebb

# A piece of an upload has at most so many characters, or else one transaction.
PIECE = 2 << 20
# So many fixes in a row may commit nothing.
MOST_IDLE = 3
# After one of these errors, the other functions would fail too.
PASSING = ("unavailable", "overloaded", "unknown_outcome")
PARTLY = "part of the draft may have been committed, so commit it again instead of drafting all of it anew"


class _Overlay:
    """What a draft's transactions make of each key that they write."""

    def __init__(self) -> None:
        self.lock = threading.RLock()
        self.count = 0
        self.writes: dict[bytes, Write] = {}
        self.writer: dict[bytes, int] = {}
        """The position of the last transaction that wrote each key."""
        self.keys = SortedKeys()

    def append(self, writes: dict[bytes, Write]) -> None:
        self.writes |= {key: merged(self.writes, key, write) for key, write in writes.items()}
        for key in writes:
            if key not in self.writer:
                self.keys.add(key)
            self.writer[key] = self.count
        self.count += 1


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
            drafted = self._overlay.keys.within(prefix)
            return rows | {key: with_write(self._overlay.writes, key, rows.get(key)) for key in drafted}

    def confirm_so_far(self) -> None:
        """A snapshot is one state, and each read has been checked against the draft."""

    def check(self) -> None:
        """End the run if another thread has meanwhile drafted a write to something that it read. Hold the lock."""
        if self._overlay.count > self._position:
            keys = self._keys + [key for prefix in self._prefixes for key in self._overlay.keys.within(prefix)]
            if any(self._overlay.writer.get(key, -1) >= self._position for key in keys):
                raise Outdated

    def footprint(self, writes: dict[bytes, Write]) -> Footprint:
        put = [key for key, write in writes.items() if not isinstance(write, int)]
        return Footprint(self._keys + put, self._prefixes, list(writes))

    def line(self, writes: dict[bytes, Write], nonce: str) -> str:
        drafted: schema.DraftTransaction = {
            "read_at": self._time(),
            "reads": [readable(key) for key in self._keys],
            "read_spans": [{"prefix": readable(prefix)} for prefix in self._prefixes],
            "writes": wire_writes(writes, readable),
            "nonce": nonce,
        }
        return json.dumps({name: member for name, member in drafted.items() if member}, ensure_ascii=False)

    def _time(self) -> str:
        self._at = self._at or self._db.timestamp()
        return self._at


class Draft:
    """Collects transactions without committing them, so that they can be previewed, committed and undone as a fix.

    Each reads from one snapshot, and sees the writes of those drafted before it. It commits only if no key that it
    read, put or deleted has been written since, other than by the draft. Threads may share a draft while they fill it.
    """

    def __init__(self, db: "Ebb", post: Callable[[str, object], Any]) -> None:
        self._db, self._post, self._overlay = db, post, _Overlay()
        self._nonce = uuid.uuid4().hex[:16]  # another draft may read the same at the same timestamp
        self._steps: list[Step] = []
        self._lines: list[str] = []
        self._sealed = False
        self._id: str | None = None
        self._rest: Draft | None = None
        self._unsettled: tuple[schema.FixPlan, str | None] | None = None
        self._partly = False
        """Whether the fix of this draft, or of an earlier one, has committed something."""
        self._stuck: Exception | None = None
        """Why the first of its waiting steps waits."""
        self._lost: EbbError | None = None
        """Tells of transactions that an earlier fix could not list."""
        self.fixes: list[schema.Rewind] = []
        """The records of the fixes that commit() has finished, even if it then raised an error."""

    def __len__(self) -> int:
        return len(self._lines)

    def transact(self, function: Callable[[Transaction], Result]) -> Result:
        """Draft what Ebb.transact would commit. If the function raises an error or writes nothing, nothing is added.

        rest() and commit() may run it again much later. So bind a loop's variable to it with functools.partial.
        """
        while True:
            with suppress(Outdated):
                snapshot = _Snapshot(self._db, self._overlay)
                result, writes = run(function, snapshot)
                self._append(_step(function, snapshot, writes), snapshot, writes)
                return result

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the file that `ebb fix --apply` reads."""
        partial = f"{os.fspath(path)}.partial"  # half a draft must not look like a whole one
        with open(partial, "w", encoding="utf-8") as file:
            file.writelines(line + "\n" for line in list(self._lines))
        os.replace(partial, path)

    def upload(self) -> schema.FixPlan:
        """Store the draft on the cluster, and return the plan for Ebb.preview_fix or Ebb.fix. It can then not grow."""
        with self._overlay.lock:
            if not self._lines:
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

        So are those that wrote nothing, but read what such a transaction writes. It fails if any cannot be run again.
        The fix must have ended. A draft has only one rest, so that no function's correction is committed twice.
        """
        if "fix" not in fix or fix["fix"].get("stored_draft") != (self._id or self.upload()["stored_draft"]):
            raise _refusal("invalid", f"{fix['id']} is not a fix of this draft")
        if self._rest is None:
            rest = self._rest_after(fix)
            if failure := rest._stuck or rest._lost:
                raise failure
            self._rest = rest
        return self._rest

    def commit(self, reason: str = "") -> list[schema.Rewind]:
        """Run the draft as a fix, and then its rest as another, until nothing is left. Return those fixes' records.

        The error is "conflict" if several in a row commit nothing. A function that cannot be run again holds up only
        the later ones that share its keys, and its error comes once the others have committed.
        After any error, another call carries on. The outcome "applied" means that part of the draft has committed.
        """
        try:
            self._commit(reason)
        except Exception as error:
            latest = self._latest()
            if not latest._partly and not latest._unsettled:
                raise
            if not isinstance(error, EbbError):
                if PARTLY not in getattr(error, "__notes__", []):
                    error.add_note(PARTLY)
                raise
            outcome: Literal["applied", "unknown"] = "unknown" if latest._unsettled else "applied"
            whole = EbbError({**error.problem, "outcome": outcome, "message": f"{error}; {PARTLY}"})
            whole.idempotency_key = error.idempotency_key
            raise whole from error
        return list(self.fixes)

    def _latest(self) -> "Draft":
        draft = self
        while draft._rest is not None:
            draft = draft._rest
        return draft

    def _commit(self, reason: str) -> None:
        draft, idle = self._latest(), 0
        if len(draft) == 0 and draft._stuck:
            draft._rest = draft._rest_after(None)
        while len(draft := draft._latest()) > 0:
            fix = self._run(draft, reason)
            draft._partly |= _shows_commit(fix)
            if (idle := 0 if fix["fix"]["fixed"] else idle + 1) == MOST_IDLE:
                message = f"fix {fix['id']} left out all {len(draft)} transactions that remain; its conflicts say why"
                raise EbbError({"code": "conflict", "outcome": "not_applied", "message": message, "rewind": fix})
            draft._rest = draft._rest_after(fix)
        if failure := draft._stuck or draft._lost:
            raise failure

    def _run(self, draft: "Draft", reason: str) -> schema.Rewind:
        """Run a draft as a fix, or else follow the one whose outcome is unknown, so that `fixes` misses none."""
        plan, key = draft._unsettled or (draft.upload(), None)
        if reason and key is None:
            plan["reason"] = reason
        key = key or f"draft:{uuid.uuid4().hex}"
        try:
            self.fixes.append(self._db.fix(plan, idempotency_key=key))
        except EbbError as error:
            if (record := error.problem.get("rewind")) and record["phase"] in ("cancelled", "failed"):
                self.fixes.append(record)
                draft._unsettled = None
            elif error.outcome == "unknown":
                draft._unsettled = plan, key
            raise
        except BaseException:  # such as Ctrl-C, after which the fix runs on
            draft._unsettled = plan, key
            raise
        draft._unsettled = None
        return self.fixes[-1]

    def _rest_after(self, fix: schema.Rewind | None) -> "Draft":
        """A draft without transactions needs no fix."""
        rest, left = self._db.draft(), set[int]()
        rest._partly, rest._lost = self._partly or bool(fix and _shows_commit(fix)), self._lost
        if fix and (fix["fix"]["kept"] or fix["phase"] != "done"):
            conflicts = self._db.fix_changes(fix["id"], conflicts_only=True)
            left = {position for change in conflicts for position in change["conflict"].get("drafted", [])}
            if (unlisted := fix["fix"]["kept"] - _repeated(fix) - len(left)) > 0:
                message = f"fix {fix['id']} left out {unlisted} of the draft's transactions that it cannot list"
                rest._lost = rest._lost or _refusal("conflict", f"{message}, since their keys have been erased")
        steps = list(self._steps)
        for position, rank in enumerate([rank for rank, step in enumerate(steps) if step.state == "drafted"]):
            steps[rank] = replace(steps[rank], state="waiting" if position in left else "done")
        rest._redraft(steps)
        return rest

    def _redraft(self, steps: list[Step]) -> None:
        """Fill an empty draft. Run the waiting steps again, and the silent ones that may now read something else.

        One that fails goes on waiting. So do the later ones that clash with it, unless its keys have been erased.
        """
        done, changed, waiting = Footprints(), Footprints(), Footprints()
        first = next((rank for rank, step in enumerate(steps) if step.state == "waiting"), len(steps))
        for rank in range(first, len(steps)):
            if steps[rank].state == "done":
                done.add(rank, steps[rank].footprint)
        for rank, step in enumerate(steps):
            if step.state == "done" or (step.state == "silent" and changed.clash(step.footprint) is None):
                self._steps.append(step)
                continue
            changed.add(rank, step.footprint)
            try:
                self._run_in_order(rank, step, done, waiting)
                changed.add(rank, self._steps[rank].footprint)
            except Exception as error:
                code = error.code if isinstance(error, EbbError) else None
                if code in PASSING:
                    raise
                self._steps.append(replace(step, state="waiting"))
                self._stuck = self._stuck or error
                if code != "erased":
                    waiting.add(rank, step.footprint)

    def _run_in_order(self, rank: int, step: Step, done: Footprints, waiting: Footprints) -> None:
        """Refuse a run that clashes with a later step that is done, or with an earlier one that waits."""
        snapshot = _Snapshot(self._db, self._overlay)
        _, writes = run(step.function, snapshot)
        now = _step(step.function, snapshot, writes)
        if now.opening != step.opening:
            raise ValueError(
                f"a function that began with {step.opening} now begins with {now.opening}; "
                "if it uses a loop's variable, bind that with functools.partial"
            )
        if (key := done.clash(now.footprint, rank)) is not None:
            raise _refusal(
                "conflict",
                f"function {rank + 1} of the draft now uses the key {key!r}, as does a later one that has committed, "
                "so it cannot run in its turn: if their order does not matter, put it in a new draft",
            )
        if self._stuck and waiting.clash(now.footprint) is not None:
            raise self._stuck
        self._append(now, snapshot, writes)

    def _append(self, step: Step, snapshot: _Snapshot, writes: dict[bytes, Write]) -> None:
        line = snapshot.line(writes, self._nonce) if writes else None
        with self._overlay.lock:
            if self._sealed and line:  # its id and its rest would no longer be those of all its transactions
                raise ValueError("the draft has been uploaded; begin another")
            snapshot.check()
            if line:
                self._overlay.append(writes)
                self._lines.append(line)
            self._steps.append(step)

    def _pieces(self) -> Iterator[list[schema.DraftTransaction]]:
        piece: list[schema.DraftTransaction] = []
        size = 0
        for line in self._lines:
            if piece and size + len(line) > PIECE:
                yield piece
                piece, size = [], 0
            piece.append(json.loads(line))
            size += len(line)
        yield piece


def _step(function: Callable[[Transaction], object], snapshot: _Snapshot, writes: dict[bytes, Write]) -> Step:
    opening = snapshot.opening or list(writes)[:1]
    return Step(function, opening, snapshot.footprint(writes), "drafted" if writes else "silent")


def _repeated(fix: schema.Rewind) -> int:
    """Count the transactions that a fix has left out because an earlier one had committed them."""
    return sum(each["count"] for each in fix["fix"]["reasons"] if each["reason"] == "earlier_fix")


def _shows_commit(fix: schema.Rewind) -> bool:
    return fix["fix"]["fixed"] + _repeated(fix) > 0


def _refusal(code: Literal["conflict", "invalid", "not_found"], message: str) -> EbbError:
    return EbbError({"code": code, "outcome": "not_applied", "message": message})
