"""test/clients runs this against a cluster with TLS, as a user who may only read and write some prefixes."""

import contextlib
import functools
import os
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from ebb_client import Ebb, EbbError, Transaction, schema, value_of


class TransactTest(unittest.TestCase):
    def open(self, timeout: float = 120) -> Ebb:
        urls, token, ca = os.environ["EBB_URLS"].split(","), os.environ["EBB_TOKEN"], os.environ["EBB_CA"]
        return self.enterContext(Ebb(urls, token=token, ca_file=ca, timeout=timeout))

    def test_handlers_of_the_same_messages_leave_no_gap_and_bill_once(self) -> None:
        db = self.open()

        def issue(tx: Transaction) -> int:
            tx.add("once/next", 1)
            number = int(tx.get("once/next") or 0)
            tx.put(f"once/invoice/{number:02}", "50")
            tx.add("once/owed", 50)
            return number

        def handle(message: int) -> int | None:
            try:
                return db.transact(issue, tag="v7", idempotency_key=f"python-message-{message}")
            except EbbError as error:
                self.assertEqual((error.code, error.problem["first_use"]["succeeded"]), ("key_reused", True))
                return None

        with ThreadPoolExecutor(4) as pool:
            numbers = list(pool.map(handle, [message // 2 for message in range(24)]))
        self.assertEqual(set(numbers) - {None}, set(range(1, 13)))  # handlers that drew the same number both get it
        self.assertIsNone(handle(0))
        self.assertEqual([row["tag"] for row in db.scan(prefix="once/invoice/")], ["v7"] * 12)
        self.assertEqual(value_of(db.get("once/owed")), b"600")

    def test_a_function_never_sees_half_of_a_transfer(self) -> None:
        self.read_around_a_transfer(lambda tx: tx.get("half/b") or b"")
        self.read_around_a_transfer(lambda tx: tx.scan("half/b")[0][1])

    def read_around_a_transfer(self, second: Callable[[Transaction], bytes]) -> None:
        db = self.open()
        db.txn({"then": [{"put": "half/a", "value": "10"}, {"put": "half/b", "value": "0"}]})
        seen: list[int] = []

        def total(tx: Transaction) -> int:
            seen.append(int(tx.get("half/a") or 0))
            if len(seen) == 1:
                db.txn({"then": [{"add": "half/a", "amount": "-3"}, {"add": "half/b", "amount": "3"}]})
            with contextlib.suppress(BaseException):  # even this does not hide the conflict
                return seen[-1] + int(second(tx))
            return -1

        self.assertEqual((db.transact(total), seen), (10, [10, 7]))

    def test_a_function_never_sees_half_of_a_deletion_that_has_been_collected(self) -> None:
        db, get_many = self.open(), Ebb.get_many
        db.txn({"then": [{"put": "half/c", "value": "1"}, {"put": "half/d", "value": "1"}]})

        def collected(db: Ebb, keys: list[bytes]) -> schema.GetManyResult:
            got = get_many(db, keys)
            for version in got["versions"]:
                version["at"] = version["at"] if version["exists"] else "0"
            return got

        def both(tx: Transaction) -> tuple[bytes | None, bytes | None]:
            if first := tx.get("half/c"):
                db.txn({"then": [{"delete": "half/c"}, {"delete": "half/d"}]})
            return first, tx.get("half/d")

        with mock.patch.object(Ebb, "get_many", collected):
            self.assertEqual(db.transact(both), (None, None))

    def test_a_function_never_sees_half_of_a_transfer_from_before_its_first_reads_time(self) -> None:
        db, get_many = self.open(), Ebb.get_many
        db.txn({"then": [{"put": f"half/{key}", "value": "1"} for key in "efg"]})

        def first_is_ahead(db: Ebb, keys: list[bytes]) -> schema.GetManyResult:
            got = get_many(db, keys)
            got["as_of"] = str(int(got["as_of"]) + 600_000_000 * (keys == [b"half/e"]))
            return got

        def both(tx: Transaction) -> tuple[bytes | None, bytes | None]:
            tx.get("half/e")
            if (second := tx.get("half/f")) == b"1":
                db.txn({"then": [{"put": "half/f", "value": "0"}, {"put": "half/g", "value": "2"}]})
            return second, tx.get("half/g")

        with mock.patch.object(Ebb, "get_many", first_is_ahead):
            self.assertEqual(db.transact(both), (b"0", b"2"))

    def test_a_function_that_only_scans_is_current(self) -> None:
        db, scan_all = self.open(), Ebb.scan_all
        earlier = db.scan_all(prefix="half/scanned")
        db.put("half/scanned", "1")

        # A scan as of now may lack a write that is not acknowledged yet, though a get has shown it.
        def lagging(db: Ebb, prefix: list[str | bytes], linearizable: bool = False) -> object:
            return scan_all(db, prefix=prefix, linearizable=True) if linearizable else earlier

        with mock.patch.object(Ebb, "scan_all", lagging):
            self.assertEqual(db.transact(lambda tx: tx.scan("half/scanned")), [(b"half/scanned", b"1")])

    def test_absent_keys_and_scans_are_conditions(self) -> None:
        self.read_before_a_new_key("gone/", lambda tx: tx.get("gone/new"))
        self.read_before_a_new_key("span/", lambda tx: tx.scan("span/n"))

    def test_a_scan_is_a_condition_from_the_time_that_it_was_read_at(self) -> None:
        # Two calls may be told different times for now, the later one first.
        timestamp = Ebb.timestamp
        with mock.patch.object(Ebb, "timestamp", lambda db, *of: str(int(timestamp(db, *of)) + 200_000)):
            self.read_before_a_new_key("span/ahead/", lambda tx: tx.scan("span/ahead/n"))

    def read_before_a_new_key(self, prefix: str, read: Callable[[Transaction], object]) -> None:
        db = self.open()

        def note(tx: Transaction) -> None:
            tx.put(prefix + "found", str(found := bool(read(tx))))
            if not found:
                db.put(prefix + "new", "1")

        db.transact(note)
        self.assertEqual(value_of(db.get(prefix + "found")), b"True")

    def test_a_function_reads_its_own_writes_and_an_error_drops_them(self) -> None:
        db = self.open()
        db.txn({"then": [{"put": f"own/{key}", "value": "5"} for key in "abc"]})
        want = [(b"own/b", b"7"), (b"own/c", b"2"), (b"own/d", b"-1"), (b"own/\xff", b"")]

        def edit(tx: Transaction, fail: bool) -> None:
            tx.delete("own/a")
            tx.add("own/b", 2)
            tx.put("own/c", "1")
            tx.add("own/c", 1)
            tx.add("own/d", -1)
            tx.put(b"own/\xff", b"")
            self.assertEqual(tx.get_many(["own/a", "own/b", "own/b"]), [None, b"7", b"7"])
            self.assertEqual(tx.scan("own/"), want)
            if fail:
                raise LookupError

        self.assertRaises(LookupError, db.transact, lambda tx: edit(tx, True))
        self.assertEqual(db.count(prefix="own/")["count"], 3)
        db.transact(lambda tx: edit(tx, False))
        self.assertEqual(db.transact(lambda tx: tx.scan("own/")), want)
        self.assertEqual(db.get("own/b")["amount"], "2")

    def test_endless_conflicts_end_at_the_timeout(self) -> None:
        db, other = self.open(timeout=2), self.open()

        def lose(tx: Transaction) -> None:
            tx.put("lose/copy", tx.get("lose/n") or "")
            other.add("lose/n", 1)

        with self.assertRaises(EbbError) as raised:
            db.transact(lose)
        self.assertIn(raised.exception.code, ("conflict", "unavailable", "unknown_outcome"))
        self.assertFalse(other.get("lose/copy")["exists"])

    def test_a_read_that_fails_ends_the_run_even_if_the_function_catches_that(self) -> None:
        db = self.open()

        def work(tx: Transaction) -> None:
            with contextlib.suppress(EbbError):
                tx.get("secret")
            tx.put("caught/copy", "none")

        for key, outcome in (None, "not_applied"), ("maybe-used", "unknown"):
            with self.assertRaises(EbbError) as raised:
                db.transact(work, idempotency_key=key)
            error = raised.exception
            self.assertEqual((error.code, error.outcome, error.idempotency_key), ("denied", outcome, key))
        self.assertFalse(db.get("caught/copy")["exists"])

    def test_a_redelivery_learns_that_its_key_has_committed_though_its_function_raises(self) -> None:
        db = self.open()

        def pay(tx: Transaction) -> None:
            if int(tx.get("once/funds") or 0) < 50:
                raise LookupError
            tx.add("once/funds", -50)

        self.assertRaises(LookupError, db.transact, pay, idempotency_key="payment")  # which leaves the key unused
        db.put("once/funds", "70")
        db.transact(pay, idempotency_key="payment")
        with self.assertRaises(EbbError) as raised:
            db.transact(pay, idempotency_key="payment")
        self.assertEqual(raised.exception.code, "key_reused")

    def test_reads_are_confirmed_again_only_when_they_have_doubled(self) -> None:
        db = self.open()

        def read(tx: Transaction) -> None:
            for part in range(12):
                tx.get_many([f"gone/many/{part}/{n}" for n in range(1000)])

        for key in None, "many":
            with mock.patch.object(db, "txn", wraps=db.txn) as txn:
                db.transact(read, idempotency_key=key)
            self.assertEqual(sum(len(call.args[0]["if"]) for call in txn.call_args_list), 2000 + 4000 + 8000 + 12000)

    def test_a_function_that_only_reads_ends_though_its_keys_change_during_every_run(self) -> None:
        db = self.open()
        runs: list[int] = []

        def total(tx: Transaction) -> int:
            runs.append(int(tx.get("half/busy") or 0))
            self.assertLess(len(runs), 3)
            db.txn({"then": [{"add": "half/busy", "amount": "1"}, {"add": "half/rows/1", "amount": "-1"}]})
            return runs[-1] + int(tx.scan("half/rows/")[0][1])

        self.assertEqual(db.transact(total), 0)

    def test_a_key_that_is_erased_between_two_runs_is_not_read_as_absent(self) -> None:
        db, get_many, runs = self.open(), Ebb.get_many, 0

        def erased_later(db: Ebb, keys: list[bytes]) -> schema.GetManyResult:
            if runs:
                raise EbbError({"code": "erased", "outcome": "not_applied", "message": ""})
            return get_many(db, keys)

        def read(tx: Transaction) -> None:
            nonlocal runs
            tx.get("gone/erased")
            tx.scan("gone/rows/")
            db.add("gone/rows/1", 1)
            runs += 1

        with mock.patch.object(Ebb, "get_many", erased_later), self.assertRaises(EbbError) as raised:
            db.transact(read)
        self.assertEqual(raised.exception.code, "erased")

    def test_a_slow_function_gets_its_turn_at_a_key_that_others_keep_writing(self) -> None:
        db, done = self.open(), threading.Event()

        def keep_writing() -> None:
            while not done.is_set():
                db.add("turn/busy", 1)

        def slow(tx: Transaction) -> None:
            tx.put("turn/busy", tx.get("turn/busy") or "0")
            time.sleep(0.4)  # which is longer than the shortest turn

        with ThreadPoolExecutor(2) as pool:
            writers = [pool.submit(keep_writing) for _ in range(2)]
            try:
                for key in None, "slow":
                    db.transact(slow, idempotency_key=key)
            finally:
                done.set()
        for writer in writers:
            writer.result()

    def test_a_put_and_an_add_come_to_what_a_node_would_make_of_them(self) -> None:
        db = self.open()

        def in_function(tx: Transaction, value: str, amount: int) -> None:
            tx.put("copy/sum", value)
            tx.add("copy/sum", amount)

        for value, amount in ("+5", 1), ("-007", 1), (str(2**63 - 1), 1), (str(2**63), -1), ("1_0", 1), ("5\n", 1):
            by_node = by_function = None
            with contextlib.suppress(EbbError):
                db.put("copy/sum", value)
                by_node = db.add("copy/sum", amount)
            with contextlib.suppress(ValueError):
                db.transact(functools.partial(in_function, value=value, amount=amount))
                by_function = int(db.get("copy/sum")["value"])
            self.assertEqual(by_function, by_node, value)

    def test_writes_that_would_come_after_the_commit_are_refused(self) -> None:
        db = self.open()
        self.assertRaises(TypeError, db.transact, lambda tx: (tx.put(f"early/{n}", "") for n in range(2)))
        self.assertRaises(TypeError, db.transact(lambda tx: tx).put, "early/0", "")

    def test_a_key_that_the_client_made_up_settles_only_the_transaction_that_it_was_made_for(self) -> None:
        db, other, key = self.open(), self.open(), "ebb-auto:lost"

        def issue(tx: Transaction) -> None:
            tx.put(f"lost/invoice/{int(tx.get('lost/next') or 0)}", "50")
            tx.add("lost/next", 1)

        def lose_answer(request: schema.TxnRequest, **_: object) -> None:
            other.txn(request, idempotency_key=key)
            raise EbbError({"code": "unknown_outcome", "outcome": "unknown", "message": ""})

        with mock.patch.object(db, "txn", lose_answer), self.assertRaises(EbbError) as raised:
            db.transact(issue)
        self.assertRaises(ValueError, db.transact, issue, idempotency_key=key)
        self.assertTrue(db.txn(raised.exception.transaction or {}, idempotency_key=key)["replayed"])
        self.assertEqual(db.count(prefix="lost/invoice/")["count"], 1)

    def test_a_function_that_loops_on_a_mixed_state_is_run_again(self) -> None:
        db, steps = self.open(), iter(range(1000))
        db.put("half/parent/a", "b")

        def root(tx: Transaction) -> str:
            account = "a"
            while parent := tx.get(f"half/parent/{account}"):
                account = parent.decode()
                if (step := next(steps)) == 0:
                    db.txn({"then": [{"delete": "half/parent/a"}, {"put": "half/parent/b", "value": "a"}]})
                elif step == 500:
                    break
            return account

        self.assertEqual(db.transact(root), "a")
        self.assertLess(next(steps), 100)
        db.delete("half/parent/b")

    def test_a_rerun_does_not_wait_twice_for_a_cluster_that_is_down(self) -> None:
        db = self.open()
        down = mock.Mock(side_effect=EbbError({"code": "unavailable", "outcome": "not_applied", "message": ""}))

        def work(tx: Transaction) -> None:
            tx.put("lose/down", tx.get("lose/down") or "")
            db.put("lose/down", "theirs")
            self.enterContext(mock.patch.object(db, "get_many", down))

        self.assertRaises(EbbError, db.transact, work)
        self.assertEqual(down.call_count, 1)

    def test_a_turn_that_never_comes_ends_the_call(self) -> None:
        db, clock, runs = self.open(), mock.Mock(**{"monotonic.return_value": 0}), []

        def wait_in_vain(_: schema.TurnRequest, left: float) -> None:
            clock.monotonic.return_value += left
            raise EbbError({"code": "unavailable", "outcome": "not_applied", "message": ""})

        def work(tx: Transaction) -> None:
            runs.append(tx.get("lose/turn"))
            tx.put("lose/turn", "ours")
            db.put("lose/turn", "theirs")

        with mock.patch("ebb_client._transact.time", clock), mock.patch.object(db, "_take_turn", wait_in_vain):
            self.assertRaisesRegex(EbbError, "no turn came", db.transact, work)
        self.assertEqual(len(runs), 2)

    def test_known_bug_new_keys_starve_a_function_that_scans(self) -> None:
        """Once a turn covers the prefix, it holds the new keys back, and this fails."""
        db, clock, runs = self.open(), mock.Mock(**{"monotonic.return_value": 0}), []
        db.put("lose/jobs/0", "")

        def count(tx: Transaction) -> None:
            runs.append(len(tx.scan("lose/jobs/")))
            tx.put("lose/count", str(runs[-1]))
            db.put(f"lose/jobs/{len(runs)}", "")
            clock.monotonic.return_value = 1000 * (len(runs) // 10)  # the time is up after ten runs

        with mock.patch("ebb_client._transact.time", clock), self.assertRaises(EbbError) as raised:
            db.transact(count)
        self.assertEqual((raised.exception.code, runs), ("conflict", list(range(1, 11))))
