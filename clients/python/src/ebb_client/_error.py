from .schema import Problem, Span, TxnRequest


class EbbError(Exception):
    """Every failure of a call."""

    def __init__(self, problem: Problem) -> None:
        super().__init__(problem)
        self.problem = problem
        self.code = problem["code"]
        self.outcome = problem["outcome"]
        """After "not_applied" the call has changed nothing. After "unknown" it may have, or may yet."""
        self.idempotency_key: str | None = None
        """The key of a transaction or a rewind. To learn an unknown outcome, make the same call again with it."""
        self.transaction: TxnRequest | None = None
        """The commit that transact() sent. To learn its unknown outcome, give it to txn() with the key."""

    def __str__(self) -> str:
        return self.problem["message"]


class ErasedWarning(UserWarning):
    """A listing has left out some spans, because they have been erased."""

    def __init__(self, spans: list[Span]) -> None:
        super().__init__(f"a listing has left out erased keys: {spans}")
        self.spans = spans


def unanswered(message: str, *, may_have_arrived: bool) -> EbbError:
    """Return the error of a request that got no answer."""
    if may_have_arrived:
        return EbbError({"code": "unknown_outcome", "outcome": "unknown", "message": message})
    return EbbError({"code": "unavailable", "outcome": "not_applied", "message": message})
