"""Does what test/clients asks for. Its argument names the work."""

import json
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from ebb_client import Ebb, EbbError, Transaction
from ebb_client.schema import SpanChoice

db = Ebb(
    os.environ["EBB_URLS"].split(","),
    token=os.environ.get("EBB_TOKEN"),
    ca_file=os.environ.get("EBB_CA"),
    timeout=20 if sys.argv[1] == "calls" else 30,
    direct=sys.argv[1] != "functions",
)


def incident() -> None:
    """Make the postings on standard input, one phase after another, and then take back the bad ones."""

    def post(p: dict[str, str]) -> None:
        db.txn(
            {
                "tag": p["tag"],
                "then": [{"put": p["invoice"], "value": p["value"]}, {"add": p["account"], "amount": p["amount"]}],
            }
        )

    with ThreadPoolExecutor(32) as pool:
        for phase in json.load(sys.stdin):
            list(pool.map(post, phase))
    rewind = db.rewind({"spans": [{"prefix": "theirs/"}], "only_tags": ["v2/issue"], "not_counters": [{"all": True}]})
    print(rewind["transactions_undone"], rewind["transactions_kept"], rewind["transactions_discarded"])


def load() -> None:
    """Add, read and scan until standard input ends, and print a line for each round that has been made."""
    done = threading.Event()

    def await_end() -> None:
        os.read(0, 1)
        done.set()

    def work(key: str) -> None:
        rounds = 0
        try:
            while not done.is_set():
                sums = db.txn({"then": [{"add": key, "amount": "1"}, {"add": "total", "amount": "1"}]})["sums"]
                rounds += 1
                own, _ = db.scan(key=[key, "total"], limit=1)
                assert sums[0]["value"] == db.get(key)["value"] == own["value"] == str(rounds)
                os.write(1, b"ok\n")
        finally:
            done.set()

    threading.Thread(target=await_end, daemon=True).start()
    with ThreadPoolExecutor(9) as pool:
        following = pool.submit(follow, db.timestamp())
        try:
            list(pool.map(work, [f"load/{worker}" for worker in range(8)]))
        finally:
            db.put("end", "")
        following.result()


def follow(since: str) -> None:
    """Want the feed to have each add once, until the key "end" is written."""
    writes = (write for event in db.feed(since, key=["end", "total"]) for write in event.get("writes", []))
    for adds, write in enumerate(writes):
        if write["key"] == "end":
            assert db.get("total")["value"] == str(adds)
            return
        assert write["after"]["value"] == str(adds + 1)


def call(verb: str, name: str, *times: str) -> object:
    spans: list[SpanChoice] = [{"prefix": name}]
    if verb == "add":
        return db.add(name, 1)
    if verb == "scan":
        return len(list(db.scan(prefix=name)))
    if verb == "feed":
        return sum(len(event.get("writes", [])) for event in db.feed(times[0], prefix=name, until=times[1]))
    if verb == "hold":
        db.freeze({"name": name, "spans": spans})
        db.pin({"name": name, "spans": spans})
        db.add_feed({"name": name, "spans": spans})
    else:
        db.unfreeze(name)
        db.unpin(name)
        db.remove_feed(name)
    return "done"


def calls() -> None:
    """Make the call on each line of standard input, and print its result or its error."""
    for line in sys.stdin:
        try:
            print(call(*line.split()), flush=True)
        except EbbError as error:
            print(error.code, error, flush=True)


class RaisedError(Exception):
    """A function's own error, with what it has seen."""


def run_function(f: dict[str, Any]) -> object:
    def work(tx: Transaction) -> list[dict[str, str]]:
        seen = []
        for read in f["reads"]:
            rows = tx.scan(read) if read.endswith("/") else [(read.encode(), tx.get(read) or b"")]
            seen.append({key.decode(): value.decode() for key, value in rows if value})
        for key, value in f.get("writes", {}).items():
            tx.put(key, value) if value else tx.delete(key)
            tx.put(f["receipt"], json.dumps(seen))
        if any(f["unless"] in rows for rows in seen):
            raise RaisedError(seen)
        return seen

    try:
        if "txn" in f:
            db.txn(f["txn"], idempotency_key=f["key"])
            return {"How": "returned"}
        return {"How": "returned", "Seen": db.transact(work, idempotency_key=f.get("key"))}
    except RaisedError as error:
        return {"How": "raised", "Seen": error.args[0]}
    except EbbError as error:
        return {"How": error.code if error.code == "key_reused" else error.outcome}


def functions() -> None:
    """Run the transaction function that each line of standard input describes, and print how it ended."""
    for line in sys.stdin:
        print(json.dumps(run_function(json.loads(line))), flush=True)


{"incident": incident, "load": load, "calls": calls, "functions": functions}[sys.argv[1]]()
