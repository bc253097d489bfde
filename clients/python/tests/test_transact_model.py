"""Runs random transaction functions on a model that takes every liberty with timestamps that the promises leave it."""

import random
import unittest
from base64 import b64decode
from typing import Any, cast

from ebb_client import Ebb, EbbError, Transaction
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

    def value(self, key: bytes, at: float = float("inf")) -> str | None:
        return [value for written, value in self.versions[key] if written <= at][-1]

    def get_many(self, keys: list[bytes]) -> object:
        self.others_write()
        versions = []
        for at, value in (self.versions[key][-1] for key in keys):
            collected = value is None and self.random.random() < 0.5
            versions.append({"at": str(0 if collected else at), "exists": bool(value)})
            versions[-1] |= {"value": value} if value else {}
        return {"as_of": str(self.stamp(keys)), "versions": versions}

    def scan_all(self, prefix: bytes, linearizable: bool = False) -> object:
        self.others_write()
        at = self.stamp(under(prefix))
        at = at if linearizable else self.random.randint(max(1, at - 5), at)
        return [{"key": key.decode(), "value": v} for key in under(prefix) if (v := self.value(key, at))], str(at)

    def txn(self, request: dict[str, Any], **_: object) -> object:
        self.others_write()
        read: list[bytes] = []
        for condition in request["if"]:
            if "written" in condition:
                read += [key := b64decode(condition["written"]["base64"])]
                holds = int(condition["at"]) == (self.versions[key][-1][0] if self.value(key) else 0)
            else:
                read += (keys := under(b64decode(condition["unchanged"]["prefix"]["base64"])))
                holds = all(self.versions[key][-1][0] <= int(condition["since"]) for key in keys)
            if not holds:
                raise EbbError({"code": "condition_failed", "outcome": "not_applied", "message": ""})
        self.committed = "then" in request
        return {"at": str(self.stamp(read))}


class ModelTest(unittest.TestCase):
    def test_every_run_sees_one_state_and_commits_only_on_what_is_current(self) -> None:
        for seed in range(1000):
            self.check(Model(seed), f"seed {seed}")

    def check(self, model: Model, name: str) -> None:
        def work(tx: Transaction) -> list[tuple[bytes, bytes | None]]:
            seen: list[tuple[bytes, bytes | None]] = []
            for _ in range(4):
                if model.random.random() < 0.2:
                    rows = dict(tx.scan(prefix := model.random.choice(KEYS)[:1]))
                    seen += [(key, rows.get(key)) for key in under(prefix)]
                else:
                    keys = model.random.sample(KEYS, model.random.choice([1, 1, 2]))
                    seen += zip(keys, tx.get_many(keys), strict=True)
                times = {at for versions in model.versions.values() for at, _ in versions}
                self.assertTrue(any(shows(seen, at) for at in times), f"{name}: no state has {seen}")
            tx.put("out", "")
            return seen

        def shows(seen: list[tuple[bytes, bytes | None]], at: float) -> bool:
            return all(model.value(key, at) == (value and value.decode()) for key, value in seen)

        seen = transact(cast(Ebb, model), work, None, None, 600)
        self.assertTrue(model.committed and shows(seen, float("inf")), f"{name}: it committed on {seen}")
