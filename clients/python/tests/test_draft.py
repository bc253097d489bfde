"""test/clients runs this against a cluster with TLS and logins."""

import json
import os
import subprocess
import tempfile
import unittest
import warnings
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from unittest import mock

from ebb_client import Ebb, EbbError, Transaction, key_of, schema, value_of


def raise_by_five(key: str, tx: Transaction) -> None:
    """Running this twice would show."""
    tx.put(key, str(int(tx.get(key) or 0) + 5))
    tx.add(key.partition("/")[0] + "/sum", 5)


class DraftTest(unittest.TestCase):
    def setUp(self) -> None:
        urls, token, ca = os.environ["EBB_URLS"].split(","), os.environ["EBB_TOKEN"], os.environ["EBB_CA"]
        self.db = self.enterContext(Ebb(urls, token=token, ca_file=ca, timeout=120))

    def rows(self, prefix: str) -> dict[str, str]:
        return {row["key"].removeprefix(prefix): row["value"] for row in self.db.scan(prefix=prefix)}

    def test_only_the_overtaken_functions_run_again_and_only_once(self) -> None:
        db, draft = self.db, self.db.draft()
        db.put("again/a", "1")
        for key in "abcc":
            draft.transact(partial(raise_by_five, f"again/{key}"))
        draft.transact(lambda tx: tx.put("again/saw", str(tx.get("again/absent"))))
        draft.transact(lambda tx: tx.put("again/count", str(len(tx.scan("again/span/")))))
        self.assertEqual(draft.transact(lambda tx: tx.get_many(["again/c", "again/sum"])), [b"10", b"20"])
        self.assertEqual((len(draft), self.rows("again/")), (6, {"a": "1"}))
        for key in "c", "absent", "span/1":
            db.put(f"again/{key}", "100")
        db.txn({"then": [{"add": "again/sum", "amount": "100"}]})

        preview = db.preview_fix(draft.upload())
        self.assertEqual((preview["fixed"], preview["kept"]), (2, 4))
        conflicts = db.fix_changes(preview, conflicts_only=True)
        self.assertEqual({i for change in conflicts for i in change["conflict"].get("drafted", [])}, {2, 3, 4, 5})
        self.assertRaises(ValueError, draft.transact, partial(raise_by_five, "again/late"))
        for _ in range(2):
            fixes = draft.commit("INC-1")
            self.assertEqual([(fix["fix"]["fixed"], fix["reason"]) for fix in fixes], [(2, "INC-1"), (4, "INC-1")])
        want = {"a": "6", "b": "5", "c": "110", "sum": "120", "saw": "b'100'", "count": "1"}
        self.assertEqual(self.rows("again/"), want | {"absent": "100", "span/1": "100"})
        self.assertIs(draft.rest(fixes[0]), draft.rest(fixes[0]))
        self.assertRaises(EbbError, draft.rest, fixes[1])

    def test_a_function_reads_one_snapshot(self) -> None:
        db = self.db
        db.txn({"then": [{"put": "snap/a", "value": "1"}, {"put": "snap/b", "value": "1"}]})

        def read(tx: Transaction) -> object:
            first = tx.get("snap/a")
            db.txn({"then": [{"delete": "snap/b"}, {"put": "snap/c", "value": "2"}]})
            return first, tx.get("snap/b"), tx.scan("snap/c")

        self.assertEqual(db.draft().transact(read), (b"1", b"1", []))

    def test_threads_draft_changes_to_one_key(self) -> None:
        draft = self.db.draft()
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(draft.transact, [partial(raise_by_five, "threads/n")] * 20))
        self.assertEqual(draft.transact(lambda tx: tx.scan("threads/n")), [(b"threads/n", b"100")])
        self.assertEqual(len(draft.commit()), 1)
        self.assertEqual(self.rows("threads/"), {"n": "100", "sum": "100"})

    def test_commit_that_lost_sight_of_its_fix_finds_it_again(self) -> None:
        draft = self.db.draft()
        draft.transact(partial(raise_by_five, "lost/n"))
        outage = EbbError({"code": "unavailable", "outcome": "not_applied", "message": "no node answers"})
        with mock.patch.object(self.db, "wait_fix", side_effect=outage), self.assertRaises(EbbError) as raised:
            draft.commit("first")
        started = raised.exception.problem["rewind"]["id"]
        self.assertEqual([(fix["id"], fix["fix"]["fixed"]) for fix in draft.commit("second")], [(started, 1)])

    def test_a_function_whose_variable_has_moved_on_is_not_run_for_another_key(self) -> None:
        draft = self.db.draft()
        for key in "loop/a", "loop/b":
            draft.transact(lambda tx: raise_by_five(key, tx))  # noqa: B023
        self.db.put("loop/a", "1")
        self.assertRaisesRegex(ValueError, "functools.partial", draft.commit)
        self.assertEqual((self.rows("loop/"), len(draft.fixes)), ({"a": "1", "b": "5", "sum": "5"}, 1))

    def test_twin_drafts_both_commit(self) -> None:
        drafts = [self.db.draft(), self.db.draft()]
        with mock.patch.object(self.db, "timestamp", return_value=self.db.timestamp()):
            for draft in drafts:
                draft.transact(lambda tx: tx.add("twin/n", 50))
        for draft in drafts:
            draft.commit()
        self.assertEqual(self.rows("twin/"), {"n": "100"})

    def test_a_function_that_wrote_nothing_is_run_again(self) -> None:
        draft, idle = self.db.draft(), list[bytes | None]()
        draft.transact(lambda tx: tx.put("silent/moved" if tx.get("silent/flag") else "silent/mark", "first"))
        draft.transact(lambda tx: None if tx.get("silent/mark") else tx.put("silent/mark", "second"))
        draft.transact(lambda tx: tx.put("silent/saw", "third") if tx.scan("silent/mov") else None)
        draft.transact(lambda tx: idle.append(tx.get("silent/other")))
        self.db.put("silent/flag", "x")
        draft.commit()
        self.assertEqual(self.rows("silent/"), {"flag": "x", "moved": "first", "mark": "second", "saw": "third"})
        self.assertEqual(idle, [None])

    def test_a_function_is_refused_a_key_of_a_later_one(self) -> None:
        draft = self.db.draft()
        self.db.put("order/old", "500")
        draft.transact(lambda tx: tx.put("order/new", str(tx.get("order/flag") and tx.get("order/old"))))
        draft.transact(lambda tx: tx.put("order/in/1" if tx.get("order/flag") else "order/out", ""))
        draft.transact(lambda tx: tx.delete("order/old"))
        draft.transact(lambda tx: tx.put("order/count", str(len(tx.scan("order/in/")))))
        self.db.put("order/flag", "x")
        with self.assertRaisesRegex(EbbError, "function 1 .*order/old") as raised:
            draft.commit()
        self.assertEqual((raised.exception.code, raised.exception.outcome), ("conflict", "applied"))
        self.assertEqual(self.rows("order/"), {"flag": "x", "count": "0"})

    def test_a_function_that_fails_holds_up_only_those_that_share_its_keys(self) -> None:
        def carry_over(tx: Transaction) -> None:
            if tx.get("fail/flag") == b"locked":
                raise PermissionError
            tx.put("fail/new", tx.get("fail/old") or "gone")

        draft = self.db.draft()
        self.db.put("fail/old", "500")
        draft.transact(carry_over)
        draft.transact(lambda tx: tx.delete("fail/old"))
        draft.transact(lambda tx: tx.put("fail/saw", tx.get("fail/flag") or ""))
        self.db.put("fail/flag", "locked")
        self.assertRaises(PermissionError, draft.commit)
        self.assertEqual(self.rows("fail/"), {"flag": "locked", "old": "500", "saw": "locked"})
        self.db.put("fail/flag", "open")
        draft.commit()
        self.assertEqual(self.rows("fail/"), {"flag": "open", "new": "500", "saw": "locked"})

    def test_an_erased_key_is_reported_and_holds_up_no_other(self) -> None:
        self.enterContext(warnings.catch_warnings(action="ignore"))
        listed, unlisted = self.db.draft(), self.db.draft()
        for name in "abc":
            listed.transact(partial(raise_by_five, f"forgotten/{name}"))
        for name in "ad":
            unlisted.transact(partial(lambda key, tx: tx.put(key, "1"), f"forgotten/{name}"))
        self.db.erase({"spans": [{"prefix": "forgotten/a"}], "reason": "asked for"})
        self.db.put("forgotten/c", "7")
        for draft, code in [(listed, "erased"), (unlisted, "conflict")] * 2:
            with self.assertRaisesRegex(EbbError, "erased") as raised:
                draft.commit()
            self.assertEqual((raised.exception.code, raised.exception.outcome), (code, "applied"))
        self.assertEqual(
            (self.rows("forgotten/"), len(listed.fixes)), ({"b": "5", "c": "12", "d": "1", "sum": "10"}, 2)
        )

    def test_a_draft_may_be_larger_than_a_request(self) -> None:
        draft, value = self.db.draft(), bytes(range(256)) * 4096

        def put(n: int, tx: Transaction) -> None:
            tx.put(f"large/{n}", value)

        for n in range(19):  # 25 MiB in base64
            draft.transact(partial(put, n))
        self.assertEqual([fix["fix"]["fixed"] for fix in draft.commit()], [19])
        self.assertEqual(value_of(self.db.get("large/18")), value)

    def test_the_command_applies_a_saved_draft(self) -> None:
        db, draft = self.db, self.db.draft()
        db.put("file/old", "1")

        def edit(tx: Transaction) -> None:
            for key, _ in tx.scan("file/o"):
                tx.delete(key)
            tx.put(b"file/\xff", 'é\n"')
            tx.put("file/é", "")

        draft.transact(edit)
        draft.transact(partial(raise_by_five, "file/n"))
        db.put("file/n", "1")
        path = os.path.join(self.enterContext(tempfile.TemporaryDirectory()), "draft.jsonl")
        draft.save(path)
        command = [os.environ["EBB"], "fix", "--apply", path, "--yes", "--json"]
        printed = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
        draft.rest(db.wait_fix(json.loads(printed.splitlines()[-1])["id"])).commit()
        want = {b"file/n": b"6", b"file/sum": b"5", "file/é".encode(): b"", b"file/\xff": 'é\n"'.encode()}
        self.assertEqual({key_of(row): value_of(row) for row in db.scan(prefix="file/")}, want)

    def test_fields_are_reverted_and_set(self) -> None:
        db = self.db
        db.put("field/1", '{"to":"a","n":1}')
        db.txn({"tag": "blank", "then": [{"put": "field/1", "value": '{"to":"","n":1}'}]})
        db.put("field/1", '{"to":"","n":2}')
        preview = db.preview_fix({"spans": [{"prefix": "field/"}], "only_tags": ["blank"], "revert": True})
        fix = db.wait_fix(db.fix(preview["plan"], wait=False)["id"])
        self.assertEqual([change["after"]["value"] for change in db.fix_changes(fix["id"])], ['{"to":"a","n":2}'])
        for _ in range(2):
            fix = db.fix({"spans": [{"prefix": "field/"}], "set": ["n=value.n + 1"]}, idempotency_key="python-set")
        self.assertEqual(self.rows("field/"), {"1": '{"to":"a","n":3}'})
        db.rewind({"undo": fix["id"]})
        self.assertEqual(self.rows("field/"), {"1": '{"to":"a","n":2}'})

    def test_a_commit_owns_up_to_a_fix_that_it_did_not_see_end(self) -> None:
        db, run_fix = self.db, self.db.fix

        def interrupted(plan: schema.FixPlan, idempotency_key: str | None) -> None:
            run_fix(plan, idempotency_key=idempotency_key)
            raise KeyboardInterrupt

        def once(key: str, runs: list[int], tx: Transaction) -> None:
            tx.put(key, tx.get(key) or "ours")
            if runs.pop():
                raise EbbError({"code": "denied", "outcome": "not_applied", "message": ""})

        for key in "unseen/interrupted", "unseen/direct":
            draft = db.draft()
            draft.transact(partial(once, key, [1, 0]))
            draft.transact(lambda tx: tx.add("unseen/sum", 50))
            db.put(key, "theirs")
            if key == "unseen/direct":
                db.fix(draft.upload())
            else:
                with mock.patch.object(db, "fix", interrupted):
                    self.assertRaises(KeyboardInterrupt, draft.commit)
            with self.assertRaises(EbbError) as raised:
                draft.commit()
            self.assertEqual(raised.exception.outcome, "applied")
            self.assertEqual(draft.fixes[0]["fix"]["fixed"], int(key == "unseen/interrupted"))

    def test_doubts_find_a_function_that_read_absent_keys(self) -> None:
        db = self.db

        def pay(others: int, tx: Transaction) -> None:
            tx.get_many([f"doubt/tenant-0123/customer-04567/flag/{n}" for n in range(others)])
            if tx.get("doubt/hold") is None:
                tx.put(f"doubt/paid-{others}", "1")

        db.put("doubt/hold", "1")
        before = db.timestamp()
        db.txn({"tag": "unhold", "then": [{"delete": "doubt/hold"}]})
        for others in 0, 7, 80:
            db.transact(partial(pay, others), tag="pay")
        rewind = db.rewind({"spans": [{"prefix": "doubt/"}], "only_tags": ["unhold"], "to": before})
        command = [os.environ["EBB"], "rewinds", str(rewind["id"]), "--doubtful"]
        listed = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
        for others in 0, 7, 80:
            self.assertIn(f"paid-{others}".encode(), listed)

    def test_known_bug_commit_denies_a_fix_that_the_program_ran(self) -> None:
        """The right outcome is "applied" or "unknown"."""
        draft = self.db.draft()
        draft.transact(partial(raise_by_five, "itself/n"))
        self.db.fix(draft.upload())
        outage = EbbError({"code": "unavailable", "outcome": "not_applied", "message": "no node answers"})
        with mock.patch.object(self.db, "fix", side_effect=outage), self.assertRaises(EbbError) as raised:
            draft.commit()
        self.assertEqual((raised.exception.outcome, self.rows("itself/")), ("not_applied", {"n": "5", "sum": "5"}))
