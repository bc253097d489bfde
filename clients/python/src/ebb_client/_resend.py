import random
import time
from collections.abc import Callable
from typing import TypeVar

from ._error import EbbError, unanswered
from .schema import TxnRequest

LONGEST_PAUSE = 0.5
# A last try with less time than this would only turn a clear refusal into an unknown outcome.
SHORTEST_TRY = 1.0

Answer = TypeVar("Answer")


def may_pass(error: EbbError) -> bool:
    """Report whether another try, at another node, may do better."""
    return error.code in ("unavailable", "overloaded", "unknown_outcome")


def failure_is_final(txn: TxnRequest) -> bool:
    """Report whether no copy of a transaction can write once its conditions have failed.

    Either the failure is remembered with its key, or they are all of kinds that never come to hold again.
    """
    if not txn.get("forget_failure") or not txn.get("then"):
        return True
    return all("unchanged" in c or (c.get("at", "0") != "0" and "is" not in c) for c in txn.get("if") or [])


def resend(timeout: float, attempt: Callable[[float, bool], Answer], *, changes: bool, final: bool = True) -> Answer:
    """Make tries until one is answered or the time is up.

    A try is told how long it has, and whether an earlier one may have applied.

    A node's "not_applied" speaks only of the try that it refused. So once a try has been lost, the outcome of a change
    stays unknown, unless a later answer tells of the transaction or the rewind itself. A failed condition does that
    only if it is `final`.
    """
    deadline, pause, in_doubt = time.monotonic() + timeout, 0.001, False
    while True:
        try:
            return attempt(max(deadline - time.monotonic(), min(timeout, SHORTEST_TRY)), in_doubt)
        except EbbError as error:
            in_doubt = in_doubt or error.outcome != "not_applied"
            if not may_pass(error) or time.monotonic() + pause >= deadline:
                settled = "txn" in error.problem or "rewind" in error.problem or error.code == "key_reused"
                settled = settled and (final or error.code != "condition_failed")
                erased_in_doubt = error.code == "erased" and error.outcome == "unknown"
                if changes and in_doubt and not settled and not erased_in_doubt:
                    message = f"the call may or may not have been applied; its last try ended with: {error}"
                    raise unanswered(message, may_have_arrived=True) from error
                if not changes and error.code == "unknown_outcome":
                    raise unanswered(str(error), may_have_arrived=False) from error
                raise
        time.sleep(random.uniform(pause / 2, pause))
        pause = min(2 * pause, LONGEST_PAUSE)
