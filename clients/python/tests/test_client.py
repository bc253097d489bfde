"""test/clients runs this against a cluster with TLS and logins."""

import contextlib
import http.server
import os
import select
import socket
import socketserver
import sys
import threading
import time
import unittest
from collections.abc import Callable
from decimal import Decimal
from enum import Enum
from typing import Any
from unittest import mock

from ebb_client import Ebb, EbbError, ErasedWarning, key_of, value_of
from ebb_client.schema import SpanChoice

URLS = os.environ["EBB_URLS"].split(",")


class ClientTest(unittest.TestCase):
    def open(self, urls: list[str] = URLS, tag: str = "", timeout: float = 30) -> Ebb:
        return self.enterContext(
            Ebb(urls, token=os.environ["EBB_TOKEN"], ca_file=os.environ["EBB_CA"], tag=tag, timeout=timeout)
        )

    def proxy(self, loses: Callable[[], bool]) -> str:
        """Return the URL of a proxy to a node. It drops the connection if `loses` says so of a piece of an answer."""

        class Relay(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with (
                    socket.create_connection(("127.0.0.1", int(URLS[0].split(":")[-1]))) as far,
                    contextlib.suppress(OSError),
                ):
                    while True:
                        source = select.select([self.request, far], [], [])[0][0]
                        if not (piece := source.recv(1 << 16)) or (source is far and loses()):
                            return
                        (self.request if source is far else far).sendall(piece)

        server = self.enterContext(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return f"https://127.0.0.1:{server.server_address[1]}"

    def test_refusal_is_read_though_a_large_body_could_not_be_sent(self) -> None:
        ca = os.environ["EBB_CA"]
        for db, code in [
            (Ebb(URLS, token="replaced" * 6, ca_file=ca, timeout=5), "unauthenticated"),
            (Ebb(URLS, token=os.environ["EBB_TOKEN"], ca_file=ca, cluster="0123456789abcdef", timeout=2), None),
        ]:
            with db, self.assertRaises(EbbError) as small:
                db.put("large/refused", "")
            with db, self.assertRaises(EbbError) as large:
                db.txn({"then": [{"put": f"large/{n}", "value": "x" * (4 << 20)} for n in range(3)]})
            self.assertEqual(large.exception.code, code or small.exception.code)
            self.assertEqual(large.exception.outcome, "not_applied")

    def test_first_call_needs_no_thread(self) -> None:
        db = self.open([*URLS, *URLS])
        with mock.patch.object(threading.Thread, "start", side_effect=RuntimeError("at interpreter shutdown")):
            db.put("exit/state", "done")
        self.assertEqual(value_of(db.get("exit/state")), b"done")

    def test_keys_and_values_may_be_any_bytes(self) -> None:
        db = self.open(tag="v1")
        key, value = b"b\xff\0", b"\xfe"
        at = db.put(key, value)
        db.delete(key)
        db.put("b +&é", "")
        self.assertEqual(
            [(key_of(r), value_of(r), r["tag"]) for r in db.scan(prefix=key, as_of=at)], [(key, value, "v1")]
        )
        self.assertEqual([value_of(version) for version in db.history(key)], [None, value])
        self.assertEqual(value_of(db.get("b +&é")), b"")
        self.assertFalse(db.get_many([key])["versions"][0]["exists"])
        self.assertEqual(db.add("big", 2**62 + 1), 2**62 + 1)

    def test_write_whose_answer_is_lost_applies_once(self) -> None:
        direct, losing = self.open(), True
        db = self.open([self.proxy(lambda: losing and direct.get("lost")["exists"])], timeout=3)
        with self.assertRaises(EbbError) as raised:
            db.add("lost", 5)
        self.assertEqual(raised.exception.outcome, "unknown")
        losing = False
        self.assertEqual(db.add("lost", 5, idempotency_key=raised.exception.idempotency_key), 5)
        self.assertEqual(direct.get("lost")["value"], "5")

    def test_error_page_of_a_proxy_is_named_by_its_status(self) -> None:
        class Proxy(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_error(502)

        proxy = self.enterContext(socketserver.TCPServer(("127.0.0.1", 0), Proxy))
        threading.Thread(target=proxy.serve_forever).start()
        self.addCleanup(proxy.shutdown)
        db = self.enterContext(Ebb([f"http://127.0.0.1:{proxy.server_address[1]}"], timeout=1))
        with self.assertRaisesRegex(EbbError, "status 502"):
            db.get("any")

    def test_large_write_is_dated_too(self) -> None:
        dates = []

        class Node(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                dates.append(self.headers["Ebb-Sent"])
                self.rfile.read(int(self.headers["Content-Length"]))
                self.wfile.write(b'HTTP/1.0 200 OK\r\nEbb-Time: 7\r\n\r\n{"at":"7"}\n')

        node = self.enterContext(socketserver.TCPServer(("127.0.0.1", 0), Node))
        threading.Thread(target=node.serve_forever).start()
        self.addCleanup(node.shutdown)
        with Ebb([f"http://127.0.0.1:{node.server_address[1]}"]) as db:
            db.put("k", "v")
            db.put("k", "v" * (2 << 20))
        self.assertEqual(dates, ["1", "7"])

    def test_node_that_hangs_is_left(self) -> None:
        hung = f"127.0.0.1:{self.enterContext(socket.create_server(('127.0.0.1', 0))).getsockname()[1]}"
        db = self.open([f"https://{hung}", URLS[1]])
        self.assertEqual([db.add("hung", 1) for _ in range(8)], list(range(1, 9)))
        # Without TLS the request is sent before the node has said anything.
        for client, outcome in (
            (self.open([f"https://{hung}"], timeout=1), "not_applied"),
            (Ebb([f"http://{hung}"], timeout=1), "unknown"),
        ):
            with self.assertRaises(EbbError) as raised:
                client.add("hung", 1)
            self.assertEqual(raised.exception.outcome, outcome)

    def test_incident_is_frozen_previewed_repaired_and_undone(self) -> None:
        db, bad = self.open(), self.open(tag="bad")
        spans: list[SpanChoice] = [{"prefix": "i/"}]
        before = db.put("i/1", "1")
        bad.put("i/1", "100")
        bad.put("i/2", "200")
        db.pin({"name": "inc", "spans": spans})
        db.freeze({"name": "inc", "spans": spans, "only_tags": ["bad"]})
        with self.assertRaises(EbbError) as raised:
            bad.put("i/3", "300")
        self.assertEqual((raised.exception.code, raised.exception.outcome), ("frozen", "not_applied"))
        self.assertEqual(len(list(db.transactions(prefix="i/", only_tags=["bad"]))), 2)
        self.assertRaises(EbbError, list, db.transactions(prefix="i/", only_tags=[]))
        self.assertEqual(db.activity(prefix="i/")["tags"][0]["tag"], "bad")
        self.assertEqual(len(list(db.diff(before, prefix="i/", limit=1))), 2)
        self.assertEqual(next(db.aggregate(prefix="i/", sum="value"))["sum"], "300")

        preview = db.preview({"spans": spans, "to": before})
        self.assertEqual([c["change"] for c in db.changes_of(preview)], ["restored", "deleted"])
        rewind = db.rewind(preview["plan"])["id"]
        self.assertEqual(len(list(db.changes_of(rewind))), 2)
        self.assertEqual(db.get("i/1")["value"], "1")
        db.rewind({"undo": rewind})
        self.assertEqual([row["value"] for row in db.scan(prefix="i/", reverse=True)], ["200", "100"])
        db.unfreeze("inc")
        db.unpin("inc")
        self.assertEqual(list(db.freezes()), [])

    def test_check_names_and_freezes_the_tag_that_breaks_it(self) -> None:
        db, bad = self.open(), self.open(tag="careless")
        db.add_check({"name": "py", "spans": [{"prefix": "checked/"}], "require": "value > 0", "freeze_after": 1})
        at = bad.put("checked/1", "0")
        while not any("frozen_at" in w for check in db.checks() for w in check["writers"]):
            time.sleep(0.05)
        self.assertRaisesRegex(EbbError, "check/py/careless", bad.put, "checked/2", "1")
        self.assertEqual([(b["key"], b["at"]) for b in db.breaks("py", tag="careless")], [("checked/1", at)])
        db.unfreeze(next(db.checks())["writers"][0]["freeze"])
        db.clear_check("py", until=None)
        self.assertEqual(list(db.breaks("py")), [])
        db.remove_check("py")
        self.assertEqual(list(db.checks()), [])

    def test_clearing_a_check_ends_only_the_breaks_that_were_seen(self) -> None:
        db = self.open()
        db.add_check({"name": "seen", "spans": [{"prefix": "seen/"}], "require": "value > 0"})
        self.addCleanup(db.remove_check, "seen")

        def look_after_breaking(key: str) -> str:
            at = db.put(key, "0")
            while int(checked := next(db.checks())["checked"]) < int(at):
                time.sleep(0.05)
            return checked

        stale, fresh = look_after_breaking("seen/1"), look_after_breaking("seen/2")
        self.assertRaises(TypeError, db.clear_check, "seen")
        with self.assertRaisesRegex(EbbError, "found more") as refused:
            db.clear_check("seen", until=stale)
        self.assertEqual(refused.exception.code, "conflict")
        self.assertEqual([b["key"] for b in db.breaks("seen")], ["seen/1", "seen/2"])
        db.clear_check("seen", until=fresh)
        self.assertEqual(list(db.breaks("seen")), [])

    def test_lookup_follows_its_pages_in_the_order_of_the_index(self) -> None:
        db = self.open()
        db.add_index({"name": "py", "spans": [{"prefix": "indexed/"}], "on": "[value.status, value.due]"})
        for key, status, due in [("a", '"7"', "0.3"), ("b", '"7"', "0.10"), ("c", "null", "1"), ("d", '"7"', "0.2")]:
            db.put(f"indexed/{key}", f'{{"status":{status},"due":{due}}}')
        self.assertEqual([row["key"][-1] for row in db.lookup("py", "7", limit=1)], ["b", "d", "a"])
        self.assertEqual([row["key"][-1] for row in db.lookup("py", "7", above=Decimal("0.1"), below=0.3)], ["d"])
        self.assertEqual([row["key"][-1] for row in db.lookup("py", None, 1, prefix="indexed/c")], ["c"])
        self.assertEqual([index["name"] for index in db.indexes()], ["py"])
        db.drop_index("py")
        self.assertRaisesRegex(EbbError, "no index", list, db.lookup("py"))

    def test_member_of_an_enum_stands_for_its_value(self) -> None:
        class Text(str, Enum):  # noqa: UP042 - a StrEnum would print its value
            KEY = "enum/é"
            PREFIX = "enum/"
            TAG = "v2"

        class Number(int, Enum):
            ONE = 1

        db = self.open(tag=Text.TAG)
        before = db.timestamp()
        db.add(Text.KEY, Number.ONE)
        self.assertEqual(db.get(Text.KEY).get("value"), "1")
        self.assertEqual(len(list(db.scan(prefix=Text.PREFIX, limit=Number.ONE))), 1)
        self.assertEqual(len(list(db.transactions(before, prefix="enum/", only_tags=[Text.TAG]))), 1)

    def test_erased_keys_are_never_left_out_in_silence(self) -> None:
        db = self.open()
        db.txn({"then": [{"put": "e/1/name", "value": "Ada"}, {"put": "e/2/name", "value": "Bo"}]})
        erasure = db.erase({"spans": [{"prefix": "e/1/"}], "reason": "request 7"})
        self.assertEqual([e["state"] for e in db.erasures()], ["hidden"])
        with self.assertRaises(EbbError) as raised:
            db.get("e/1/name")
        self.assertEqual(raised.exception.code, "erased")
        with self.assertWarns(ErasedWarning) as warned:
            self.assertEqual([row["value"] for row in db.scan(prefix="e/")], ["Bo"])
        self.assertIn("e/1/", str(warned.warning))
        self.assertEqual(db.count(prefix="e/")["erased"], erasure["spans"])

    def test_call_that_is_interrupted_at_any_line_leaves_the_client_sound(self) -> None:
        db, lines_left = self.open(URLS[:1]), 0

        def interrupt(frame: Any, event: str, _: object) -> Any:
            nonlocal lines_left
            if event == "line" and (lines_left := lines_left - 1) == 0:
                raise KeyboardInterrupt
            return interrupt if "ebb_client" in frame.f_code.co_filename else None

        for lines in range(1, 1000):
            self.assertEqual(db.get("b")["key"], "b")
            lines_left = lines
            with contextlib.suppress(KeyboardInterrupt):
                sys.settrace(interrupt)
                db.get("a")
            sys.settrace(None)
            if lines_left > 0:
                return
        self.fail("the call never ran to its end")

    def test_names_of_groups_are_exact(self) -> None:
        db = self.open()
        db.put("g/1", "[0.5,1.000000000000000001,1234567890123456701]")
        (group,) = db.aggregate(prefix="g/", group_by="value")
        self.assertEqual(group["group"], [0.5, Decimal("1.000000000000000001"), 1234567890123456701])

    def test_query_is_sent_as_it_was_meant_or_refused(self) -> None:
        db: Any = self.open(tag="q")
        db.put("q/1", "")
        for prefix in (bytearray(b"q/"), memoryview(b"q/"), ("q/",), [bytearray(b"q/")]):
            self.assertEqual(db.count(prefix=prefix)["count"], 1)
        nothing: list[object] = [(), set(), None]
        for tags in nothing:
            self.assertRaises(EbbError, list, db.transactions(prefix="q/", only_tags=tags))
        self.assertRaises(TypeError, db.count, prefix={"base64": "cS8="})
        self.assertRaises(TypeError, db.count, prefix=iter(["q/"]))
        self.assertRaises(TypeError, db.get_many, "q/1")
        with self.assertRaises(EbbError) as raised:
            db.count(key=[f"invoice/{n}" for n in range(5000)])
        self.assertEqual(raised.exception.code, "limit")

    def test_rewind_to_an_age_is_settled_by_its_key(self) -> None:
        direct, losing = self.open(), True
        db = self.open([self.proxy(lambda: losing and not direct.get("age")["exists"])], timeout=5)
        plan: Any = {"spans": [{"key": "age"}], "only_tags": ["bad"], "until": "-1ms"}
        self.open(tag="bad").put("age", "")
        with self.assertRaises(EbbError) as raised:
            db.rewind(plan, idempotency_key="mine")
        self.assertEqual(raised.exception.code, "invalid")
        with self.assertRaises(EbbError) as raised:
            db.rewind(plan)
        self.assertEqual(raised.exception.outcome, "unknown")
        key = raised.exception.idempotency_key
        with self.assertRaises(EbbError) as raised:
            db.rewind(plan, idempotency_key=key)  # which reaches no node
        self.assertEqual(raised.exception.outcome, "unknown")
        losing = False
        self.assertEqual(db.rewind(plan, idempotency_key=key)["at"], direct.get("age")["at"])
