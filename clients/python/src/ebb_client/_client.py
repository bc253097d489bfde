import time
import warnings
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from contextlib import closing
from dataclasses import replace
from enum import Enum
from itertools import chain, islice
from typing import Any, Self, Unpack, cast

from . import queries, schema
from ._draft import Draft
from ._encoding import binary, scalar, with_query
from ._error import EbbError, ErasedWarning, unanswered
from ._keys import dated_key, fixed_time, new_key, using_key
from ._nodes import Nodes, Request
from ._resend import failure_is_final, may_pass, resend
from ._routes import first_key, key_in
from ._transact import transact
from ._transaction import Result, Transaction

# How long one node may take over a get or a transaction before the next is asked.
TRY = 5.0
# The same for a change to the cluster's records, and for the wait for a rewind.
CHANGE_TRY = 10.0
REWIND_TRY = 60.0
# The arguments of a lookup that go as JSON.
BOUNDS = ("at_least", "above", "at_most", "below")
# The longest pause between two looks at a fix that runs.
FIX_POLL = 1.0


class Ebb:
    """A client of one cluster. Threads may share it, and forked processes may inherit it.

    A time is a timestamp, "now", an age such as "-5m", or a date with a zone. A listing raises an error unless it
    reaches its end, and its `limit` sizes its pages.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        token: str | None = None,
        ca_file: str | None = None,
        cluster: str | None = None,
        tag: str = "",
        timeout: float = 30.0,
        direct: bool = True,
    ) -> None:
        """Take the URLs of some nodes. `tag` labels writes, and each call or page has `timeout` seconds.

        `cluster` is the id of the only cluster to use. Without it, endpoints in different clusters are an error.
        Unless `direct` is false, gets and transactions go straight to their keys' leaders where those can be reached.
        """
        self._nodes, self._tag, self._timeout = Nodes(endpoints, token, ca_file, cluster, direct=direct), tag, timeout

    def close(self) -> None:
        """Drop the client's idle connections."""
        self._nodes.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def get(self, key: str | bytes, as_of: str | None = None) -> schema.GetResult:
        """Read a key. If it is absent, "exists" is false. Without a time, the read is linearizable."""
        path = with_query("/v1/get", {"key": key, "as_of": as_of})
        request = Request("GET", path, timeout=TRY, key=key_in(key) if as_of is None else None)
        return cast(schema.GetResult, self._ask(request))

    def get_many(self, keys: list[str] | list[bytes], as_of: str | None = None) -> schema.GetManyResult:
        """Read several keys at one time."""
        if isinstance(keys, str):
            raise TypeError("give a list of keys, and not one string")
        body: schema.GetManyRequest = {"keys": [binary(key) for key in keys]}
        if as_of is not None:
            body["as_of"] = as_of
        return cast(schema.GetManyResult, self._ask(Request("POST", "/v1/get", body)))

    def txn(self, txn: schema.TxnRequest, *, idempotency_key: str | None = None) -> schema.TxnResult:
        """Run a transaction. If a condition fails and there is no "else", the error has the code "condition_failed".

        With an idempotency key, it applies once even if the whole call is made again, as after a crash. Use the id of
        the request or the message that asked for it. Without one, the client makes up a key for its own resending.
        """
        key = dated_key(self._nodes.seen) if idempotency_key is None else idempotency_key
        with using_key(key, given=idempotency_key is not None):
            request = Request("POST", "/v1/txn", {"tag": self._tag, **txn}, key, TRY, key=first_key(txn))
            return cast(schema.TxnResult, self._ask(request, changes=True, final=failure_is_final(txn)))

    def transact(
        self, function: Callable[[Transaction], Result], *, tag: str | None = None, idempotency_key: str | None = None
    ) -> Result:
        """Run a function as one transaction, and return its result. If it raises an error, nothing is written.

        It is run again if another writer has changed what it read, so it should have no other effects. If a call with
        the same idempotency key has committed, the error has the code "key_reused", and nothing is written.
        """
        return transact(self, self._take_turn, function, tag, idempotency_key, self._timeout)

    def put(self, key: str | bytes, value: str | bytes, *, idempotency_key: str | None = None) -> str:
        """Set a key's value, and return the commit timestamp."""
        return self.txn({"then": [{"put": binary(key), "value": binary(value)}]}, idempotency_key=idempotency_key)["at"]

    def delete(self, key: str | bytes, *, idempotency_key: str | None = None) -> str:
        """Delete a key, whether or not it exists, and return the commit timestamp."""
        return self.txn({"then": [{"delete": binary(key)}]}, idempotency_key=idempotency_key)["at"]

    def add(self, key: str | bytes, amount: int, *, idempotency_key: str | None = None) -> int:
        """Add to a key's number, and return the result. An absent key counts as 0."""
        digits = str(amount.value if isinstance(amount, Enum) else amount)
        done = self.txn({"then": [{"add": binary(key), "amount": digits}]}, idempotency_key=idempotency_key)
        return int(done["sums"][0]["value"])

    def timestamp(self, of: str = "now") -> str:
        """Return the timestamp of a time. That of "now" is at or above every acknowledged write."""
        return str(self._read("/v1/timestamp", {"of": of})["at"])

    def scan(self, **query: Unpack[queries.Scan]) -> Iterator[schema.Row]:
        """Yield every row in some spans, as of one time."""
        return self._list("/v1/scan", query)

    def scan_all(self, **query: Unpack[queries.Scan]) -> tuple[list[schema.Row], str]:
        """Return a scan's rows, and the time that they were read at. An `unchanged` condition must begin there."""
        times: list[str] = []

        def fetch(next_page: dict[str, str]) -> object:
            page = self._read("/v1/scan", {**query, **next_page})
            times.append(page["as_of"])
            return page

        return list(_pages(fetch)), times[0]

    def lookup(self, index: str, *equal: queries.Scalar, **query: Unpack[queries.Lookup]) -> Iterator[schema.Row]:
        """Yield the rows with some values in an index's first columns, in its order. Bounds are on the next column."""
        bounds = {name: scalar(value) for name, value in query.items() if name in BOUNDS and value is not None}
        values = f"[{','.join(map(scalar, equal))}]"
        return self._list("/v1/lookup", {**query, **bounds, "index": index, "equal": values})

    def count(self, **query: Unpack[queries.Rows]) -> schema.Count:
        return cast(schema.Count, self._read("/v1/count", query))

    def aggregate(self, **query: Unpack[queries.Aggregate]) -> Iterator[schema.Group]:
        """Count, sum and group rows on the nodes."""
        return self._list("/v1/aggregate", query)

    def history(self, key: str | bytes, as_of: str | None = None) -> Iterator[schema.KeyVersion]:
        """Yield a key's versions, newest first."""
        return self._list("/v1/history", {"key": key, "as_of": as_of})

    def diff(self, since: str, **query: Unpack[queries.Diff]) -> Iterator[schema.Change]:
        return self._list("/v1/diff", {"from": since, **query})

    def diff_summary(self, since: str, **query: Unpack[queries.Changes]) -> schema.DiffSummary:
        return cast(schema.DiffSummary, self._read("/v1/diff/summary", {"from": since, **query}))

    def aggregate_diff(self, since: str, **query: Unpack[queries.AggregateDiff]) -> Iterator[schema.Group]:
        return self._list("/v1/diff/aggregate", {"from": since, **query})

    def transactions(
        self, since: str | None = None, **query: Unpack[queries.Transactions]
    ) -> Iterator[schema.Transaction]:
        """Yield the transactions that wrote in some spans, in commit order."""
        return self._list("/v1/transactions", {"from": since, **query})

    def activity(self, since: str | None = None, **query: Unpack[queries.Activity]) -> schema.Activity:
        return cast(schema.Activity, self._read("/v1/activity", {"from": since, **query}))

    def feed(self, since: str | None = None, **query: Unpack[queries.Feed]) -> Iterator[schema.FeedEvent]:
        """Yield every committed change once, in order, and resume at another node if one fails.

        It ends only at `until`. If no node serves it within the client's timeout it raises an error, and can be started
        again from the last cursor.
        """
        rest: dict[str, Any] = {"from": since, **query}  # every try must name the same moments
        if query.get("name") is None and query.get("cursor") is None:
            rest["from"] = self.timestamp("now" if since is None else since)
        if query.get("until"):
            rest["until"] = self.timestamp(query["until"])

        def start(left: float, _: bool) -> tuple[list[Any], Generator[Any, None, None]]:
            # Short tries get past dead connections. Two thirds of the time are kept for a node that is only slow.
            events = self._feed_once(rest, self._timeout / 6 if left > self._timeout * 2 / 3 else left)
            return list(islice(events, 1)), events

        while True:
            first, events = resend(self._timeout, start, changes=False)
            try:
                with closing(events):
                    for event in chain(first, events):
                        rest["cursor"] = event["cursor"]
                        yield event
                return
            except EbbError as error:
                if not may_pass(error):
                    raise

    def add_feed(self, feed: schema.FeedRequest) -> schema.Feed:
        return cast(schema.Feed, self._change("/v1/feeds", feed))

    def feeds(self) -> Iterator[schema.Feed]:
        return self._list("/v1/feeds", {})

    def remove_feed(self, name: str) -> None:
        self._release("/v1/feeds", name)

    def open_feed(self, feed: schema.OpenFeedRequest) -> schema.FeedProgress:
        """Become the consumer of a named feed. An earlier consumer can then no longer save."""
        return cast(schema.FeedProgress, self._change("/v1/feeds/open", feed))

    def save_feed(self, opened: schema.FeedProgress, cursor: str) -> None:
        """Record that the events of an opened feed have been dealt with, up to a cursor."""
        self._ask(Request("POST", "/v1/feeds/save", {**opened, "cursor": cursor}, timeout=CHANGE_TRY), changes=True)

    def freeze(self, freeze: schema.FreezeRequest) -> schema.Freeze:
        return cast(schema.Freeze, self._change("/v1/freezes", freeze))

    def freezes(self) -> Iterator[schema.Freeze]:
        return self._list("/v1/freezes", {})

    def unfreeze(self, name: str) -> None:
        self._release("/v1/freezes", name)

    def add_check(self, check: schema.CheckRequest) -> schema.Check:
        """Have the cluster watch that something holds. Declaring the same check again changes nothing."""
        return cast(schema.Check, self._change("/v1/checks", check))

    def checks(self) -> Iterator[schema.Check]:
        return self._list("/v1/checks", {})

    def breaks(self, name: str, **query: Unpack[queries.Breaks]) -> Iterator[schema.Break]:
        """List what has broken a check since it was last cleared, oldest first."""
        return self._list("/v1/breaks", {"name": name, **query})

    def clear_check(self, name: str, *, until: str | None) -> None:
        """Forget a check's breaks, which ends its alert. Its freezes stay.

        `until` is the check's "checked", as you saw it. If it has found a later break, nothing is cleared, and the
        error's code is "conflict". None forgets all breaks, seen or not.
        """
        self._change("/v1/checks/clear", {"name": name} if until is None else {"name": name, "until": until})

    def remove_check(self, name: str) -> None:
        self._release("/v1/checks", name)

    def add_index(self, index: schema.IndexRequest) -> None:
        """Add a secondary index, which is built in the background. Declaring the same one again changes nothing."""
        self._change("/v1/indexes", index)

    def indexes(self) -> Iterator[schema.Index]:
        return self._list("/v1/indexes", {})

    def drop_index(self, name: str) -> None:
        self._release("/v1/indexes", name)

    def pin(self, pin: schema.PinRequest) -> schema.Pin:
        return cast(schema.Pin, self._change("/v1/pins", pin))

    def pins(self) -> Iterator[schema.Pin]:
        return self._list("/v1/pins", {})

    def unpin(self, name: str) -> None:
        self._release("/v1/pins", name)

    def erase(self, erasure: schema.EraseRequest) -> schema.Erasure:
        """Erase some keys and all their history. Nothing can undo that, and they can never be written again."""
        return cast(schema.Erasure, self._change("/v1/erasures", erasure))

    def erasures(self) -> Iterator[schema.Erasure]:
        return self._list("/v1/erasures", {})

    def audit_log(self, **query: Unpack[queries.AuditLog]) -> Iterator[schema.AuditEntry]:
        """Yield the audit log, newest first."""
        return self._list("/v1/audit", {**query})

    def preview(self, plan: schema.RewindPlan) -> schema.PreviewResult:
        """Work out what a rewind would do. To go ahead, give rewind() the "plan" in the result."""
        return cast(schema.PreviewResult, self._ask(Request("POST", "/v1/previews", plan)))

    def rewind(
        self, plan: schema.RewindPlan, *, idempotency_key: str | None = None, wait: bool = True
    ) -> schema.Rewind:
        """Rewind some keys or, with "undo", undo a rewind. It returns once that has committed.

        With a key of your own, its times must not be ages, which would name other moments in a later call.
        """
        return self._start("/v1/rewinds", {**plan, "no_wait": not wait}, idempotency_key)[0]

    def draft(self) -> Draft:
        """Begin a fix that is made of transaction functions."""
        return Draft(self, lambda path, body: self._ask(Request("POST", path, body)))

    def preview_fix(self, plan: schema.FixPlan) -> schema.FixPreviewResult:
        """Work out what a fix would do. To go ahead, give fix() the "plan" in the result."""
        return cast(schema.FixPreviewResult, self._ask(Request("POST", "/v1/fix_previews", plan)))

    def fix(self, plan: schema.FixPlan, *, idempotency_key: str | None = None, wait: bool = True) -> schema.Rewind:
        """Revert or set fields, or commit an uploaded draft. It returns once that has ended, however long it takes.

        The record is among the rewinds'. Its "fix" counts what was "fixed", and what was "kept" as it is.
        With a key of your own, the plan's times must not be ages.
        """
        record, key = self._start("/v1/fixes", {**plan, "no_wait": True}, idempotency_key)
        try:
            return self.wait_fix(record["id"]) if wait else record
        except EbbError as error:
            message = f"fix {record['id']} was not seen to end, and carries on unless it is cancelled: {error}"
            lost = EbbError({"code": "unknown_outcome", "outcome": "unknown", "message": message, "rewind": record})
            failure = error if "rewind" in error.problem else lost
            failure.idempotency_key = key
            raise failure from None

    def wait_fix(self, fix: int, progress: Callable[[schema.Rewind], object] | None = None) -> schema.Rewind:
        """Wait until a fix has ended, and show its record to `progress`. It raises an error unless it committed."""
        pause = 0.01
        while (record := self.get_rewind(fix))["phase"] not in ("done", "cancelled", "failed"):
            if progress:
                progress(record)
            time.sleep(pause := min(2 * pause, FIX_POLL))
        return self.get_rewind(fix, wait=True)  # which adds the warnings, or raises the error

    def fix_changes(
        self, of: int | schema.FixPreviewResult, *, conflicts_only: bool = False
    ) -> Iterator[schema.FixChange]:
        """Yield the keys that a fix which has ended wrote or left as they were, or that a preview would."""
        if isinstance(of, int):
            return self._list(f"/v1/fixes/{of}/changes", {"conflicts_only": conflicts_only})
        return self._list_by_post("/v1/fix_previews/changes", {"plan": of["plan"], "conflicts_only": conflicts_only})

    def rewinds(self) -> Iterator[schema.Rewind]:
        """Yield the records of rewinds, newest first."""
        return self._list("/v1/rewinds", {})

    def get_rewind(self, rewind: int, *, wait: bool = False) -> schema.Rewind:
        path = with_query(f"/v1/rewinds/{rewind}", {"wait": wait})
        return cast(schema.Rewind, self._ask(Request("GET", path, timeout=REWIND_TRY)))

    def cancel_rewind(self, rewind: int) -> schema.Rewind:
        return cast(schema.Rewind, self._change(f"/v1/rewinds/{rewind}/cancel", None))

    def rewind_summary(self, rewind: int) -> schema.RewindSummary:
        return cast(schema.RewindSummary, self._read(f"/v1/rewinds/{rewind}/summary", {}))

    def changes_of(self, of: int | schema.PreviewResult) -> Iterator[schema.Change]:
        """Yield the keys that a rewind, given by its id, has changed, or that a preview would."""
        return self._list_of(of, "changes")

    def doubtful_of(self, of: int | schema.PreviewResult) -> Iterator[schema.Change]:
        return self._list_of(of, "doubtful")

    def conflicts_of(self, of: int | schema.PreviewResult) -> Iterator[schema.Conflict]:
        return self._list_of(of, "conflicts")

    def transactions_of(self, of: int | schema.PreviewResult) -> Iterator[schema.Transaction]:
        return self._list_of(of, "transactions")

    def taken_back_by(self, of: int | schema.PreviewResult) -> Iterator[schema.Transaction]:
        return self._list_of(of, "taken_back")

    def _feed_once(self, query: Mapping[str, object], patience: float) -> Generator[Any, None, None]:
        """Only the last watermark shows that a feed is complete. A proxy may end the response of a node that died."""
        with closing(self._nodes.stream(Request("GET", with_query("/v1/feed", query)), patience)) as lines:
            for line in lines:
                if "error" in line:
                    raise EbbError(line["error"])
                last = line["type"] == "resolved" and line["at"] == query.get("until")
                yield line
                if last:
                    return
        raise unanswered("the feed was cut short", may_have_arrived=True)

    def _take_turn(self, wanted: schema.TurnRequest, left: float) -> schema.Turn:
        return cast(schema.Turn, self._nodes.ask(Request("POST", "/v1/turns", wanted, timeout=left), left))

    def _ask(self, request: Request, *, changes: bool = False, final: bool = True) -> Any:
        def attempt(left: float, _: bool) -> Any:
            nonlocal request
            this_try = request
            if request.key:  # only the first goes to a leader
                request = replace(request, key=None)
            return self._nodes.ask(this_try, left)

        return resend(self._timeout, attempt, changes=changes, final=final)

    def _change(self, path: str, body: object, method: str = "POST") -> Any:
        """Change the cluster's records. The tries that may have applied share one name, so only one of them does."""
        call = ""

        def attempt(left: float, in_doubt: bool) -> Any:
            nonlocal call
            if not in_doubt:  # its time must be recent, and losing this read leaves no doubt
                began = resend(0, lambda *_: self._nodes.time(min(left, TRY)), changes=False)
                call = f"{began}-{new_key()}"
            return self._nodes.ask(Request(method, path, body, timeout=CHANGE_TRY, call=call), left)

        return resend(self._timeout, attempt, changes=True)

    def _read(self, path: str, query: Mapping[str, object]) -> Any:
        return self._ask(Request("GET", with_query(path, query)))

    def _list(self, path: str, query: Mapping[str, object]) -> Iterator[Any]:
        return _pages(lambda next_page: self._read(path, {**query, **next_page}))

    def _list_of(self, of: int | schema.PreviewResult, name: str) -> Iterator[Any]:
        if isinstance(of, int):
            return self._list(f"/v1/rewinds/{of}/{name}", {})
        return self._list_by_post(f"/v1/previews/{name}", {"plan": of["plan"], "as_of": of["as_of"]})

    def _list_by_post(self, path: str, body: Mapping[str, object]) -> Iterator[Any]:
        return _pages(lambda next_page: self._ask(Request("POST", path, {**body, **next_page})))

    def _start(self, path: str, body: dict[str, Any], given_key: str | None) -> tuple[schema.Rewind, str]:
        """Start a rewind or a fix, and return its record and its key. Every try names the same moments."""
        times, key = {member: body[member] for member in ("to", "until", "old") if body.get(member)}, given_key
        if key is None:
            key = new_key({moment: self.timestamp(moment) for moment in times.values()})
        body |= {member: fixed_time(key, moment) for member, moment in times.items()}
        with using_key(key, given=given_key is not None):
            return self._ask(Request("POST", path, body, key, REWIND_TRY), changes=True), key

    def _release(self, path: str, name: str) -> None:
        self._change(with_query(path, {"name": name}), None, "DELETE")


def _pages(fetch: Callable[[dict[str, str]], Any]) -> Iterator[Any]:
    page = fetch({})
    while True:
        if "erased" in page:
            warnings.warn(ErasedWarning(page["erased"]), stacklevel=2)
        yield from page["items"]
        if page["complete"]:
            return
        page = fetch({"cursor": page["cursor"]})
