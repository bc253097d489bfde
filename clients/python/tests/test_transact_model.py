"""Runs random transaction functions on a model that takes every liberty with timestamps that the promises leave it."""

import random
import unittest
from base64 import b64decode
from collections.abc import Sequence
from typing import Any, cast

from ebb_client import Ebb, EbbError, Transaction, schema
from ebb_client._transact import transact

KEYS = [b"a1", b"a2", b"b1", b"b2", b"c1"]


def under(prefix: bytes) -> list[bytes]:
    return [key for key in KEYS if key.startswith(prefix)]


class Model:
    """Others write before each call. A write comes after the reads of its own keys, but maybe beneath other reads."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.versions: dict[bytes, list[tuple[int, str | None]]] = {key: [(0, None)] for key in KEYS}
        self.clocks = dict.fromkeys(KEYS, 1)
        self.writes_left = 8
        self.committed = False
        self.states: list[dict[bytes, str | None]] = [dict.fromkeys(KEYS)]

    def stamp(self, keys: list[bytes]) -> int:
        at = max(self.clocks[key] for key in keys) + self.random.choice([1, 2, 30])
        self.clocks |= dict.fromkeys(keys, at)
        return at

    def others_write(self) -> None:
        while self.writes_left and self.random.random() < 0.5:
            self.writes_left -= 1
            at = self.stamp(keys := self.random.sample(KEYS, 2))
            for key in keys:
                self.versions[key].append((at, self.random.choice([None, str(at), str(at)])))
            self.states.append({key: self.value(key) for key in KEYS})

    def value(self, key: bytes) -> str | None:
        return self.versions[key][-1][1]

    def get_many(self, keys: list[bytes]) -> object:
        self.others_write()
        versions = []
        for key in keys:
            at, value = self.versions[key][-1]
            collected = value is None and self.random.random() < 0.5
            versions.append({"key": key.decode(), "at": str(0 if collected else at), "exists": bool(value)})
            versions[-1] |= {"value": value} if value else {}
        return {"as_of": str(self.stamp(keys)), "versions": versions}

    def scan_all(self, prefix: list[bytes], linearizable: bool, key: Sequence[bytes] = ()) -> object:
        self.others_write()
        at = self.stamp(keys := sorted({*key, *(k for start in prefix for k in under(start))}))
        at = at if linearizable else self.random.randint(max(1, at - 5), at)
        rows = [(k, *max(version for version in self.versions[k] if version[0] <= at)) for k in keys]
        return [{"key": k.decode(), "at": str(written), "value": v} for k, written, v in rows if v], str(at)

    def txn(self, request: dict[str, Any], **_: object) -> object:
        self.others_write()
        read: list[bytes] = []
        for condition in request["if"]:
            if "written" in condition:
                read += [key := b64decode(condition["written"]["base64"])]
                holds = int(condition["at"]) == (self.versions[key][-1][0] if self.value(key) else 0)
            else:
                (span,) = condition["unchanged"].values()
                read += (keys := under(b64decode(span["base64"])))
                holds = all(self.versions[key][-1][0] <= int(condition["since"]) for key in keys)
            if not holds:
                raise EbbError({"code": "condition_failed", "outcome": "not_applied", "message": ""})
        self.committed = "then" in request
        return {"at": str(self.stamp(read))}


class ModelTest(unittest.TestCase):
    def test_what_a_function_returns_raises_or_commits_rests_on_one_state_during_the_call(self) -> None:
        for seed in range(3000):
            self.check(Model(seed), ("write", "return", "raise")[seed % 3], f"seed {seed}")

    def check(self, model: Model, end: str, name: str) -> None:
        reads = model.random.randint(1, 4)

        def work(tx: Transaction) -> list[tuple[bytes, bytes | None]]:
            seen: list[tuple[bytes, bytes | None]] = []
            for _ in range(reads):
                if model.random.random() < 0.3:
                    rows = dict(tx.scan(prefix := model.random.choice(KEYS)[:1]))
                    seen += [(key, rows.get(key)) for key in under(prefix)]
                else:
                    keys = model.random.sample(KEYS, model.random.choice([1, 1, 2]))
                    seen += zip(keys, tx.get_many(keys), strict=True)
            if end == "write":
                tx.put("out", "")
            if end == "raise":
                raise LookupError(seen)
            return seen

        model.others_write()
        began = len(model.states) - 1
        try:
            seen = transact(cast(Ebb, model), lambda *_: schema.Turn(turn="1-1"), work, None, None, 600)
        except LookupError as error:
            (seen,) = error.args
        states = model.states[-1 if end == "write" else began :]
        shown = any(all(state[key] == (value and value.decode()) for key, value in seen) for state in states)
        self.assertTrue(shown and model.committed == (end == "write"), f"{name}: it ended on {seen}")
