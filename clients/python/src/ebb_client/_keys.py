"""Idempotency keys."""

import re
import uuid
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from urllib.parse import parse_qsl, urlencode

from ._error import EbbError

# This marks a key whose copies are all the same, which costs the cluster less than a key of the caller's.
AUTOMATIC = "ebb-auto:"
# In a key that the client has made, this comes before the timestamps that the call's ages and dates stood for.
TIMES = ";ebb-times;"
# These refusals come before anyone has looked for an earlier call with the same key.
BEFORE_LOOKUP = ("unavailable", "overloaded", "unauthenticated", "denied")


def new_key(times: Mapping[str, str] | None = None) -> str:
    """Make up a key. It carries some times, so that the same call with it names the same moments."""
    return AUTOMATIC + str(uuid.uuid4()) + (TIMES + urlencode(times) if times else "")


def dated_key(seen: int) -> str:
    """Make up a transaction's key. A leader that has led since that time knows it for new, and need not look it up."""
    return f"{AUTOMATIC}at:{seen}:{uuid.uuid4()}"


def fixed_time(key: str, time: str) -> str:
    """Return what a time stands for in every call with a key. It must be a timestamp, a date, or in the key."""
    fixed = dict(parse_qsl(key.partition(TIMES)[2])).get(time, time)
    if not re.match("[0-9]{4}", fixed):
        message = f"with an idempotency key, {time!r} would name another moment in each call; give a timestamp"
        raise EbbError({"code": "invalid", "outcome": "not_applied", "message": message})
    return fixed


def check_key(key: str) -> None:
    if not re.fullmatch("[!-~]+", key):
        raise ValueError("an idempotency key is printable ASCII, without spaces")


@contextmanager
def using_key(key: str, *, given: bool) -> Iterator[None]:
    """Note a call's key in its error. If the caller has given the key, an earlier call with it may have applied."""
    check_key(key)
    try:
        yield
    except EbbError as error:
        error.idempotency_key = key
        if given and error.code in BEFORE_LOOKUP and "txn" not in error.problem:
            error.outcome = error.problem["outcome"] = "unknown"
        raise
