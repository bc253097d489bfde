"""The ledger of docs/ledger.md. Run it on a new cluster from `ebb dev`."""

import os

from ebb_client import Ebb, EbbError

db = Ebb(os.environ.get("EBB_URLS", "http://127.0.0.1:7100").split(","))


def issue(deploy: str, request: str, customer: str, total: int) -> None:
    """An invoice is its total, and an account is what its customer owes."""
    # Each step has a key of its own. A request that comes again gets the same number.
    n = db.add("counter/invoice", 1, idempotency_key=f"{request}/number")
    db.txn(
        {
            "tag": f"{deploy}/issue",
            "then": [
                {"put": f"invoice/{n}", "value": str(total)},
                {"add": f"account/{customer}", "amount": str(total)},
                {"put": f"outbox/{n}", "value": f"mail {customer}"},
            ],
        },
        idempotency_key=request,
    )
    db.txn({"tag": "mailer", "then": [{"delete": f"outbox/{n}"}]})


def pay(deploy: str, request: str, customer: str, amount: int) -> None:
    account = f"account/{customer}"
    db.txn(
        {
            "tag": f"{deploy}/pay",
            "if": [{"at_least": account, "amount": str(amount)}],
            "then": [{"add": account, "amount": str(-amount)}],
        },
        idempotency_key=request,
    )


issue("v1", "r1", "ada", 100)
issue("v2", "r2", "ada", 5000)  # v2 multiplies totals by a hundred
pay("v2", "r3", "ada", 30)  # but its payments are right
pay("v2", "r3", "ada", 30)  # and one that is delivered twice applies once
issue("v2", "r4", "bob", 2000)

preview = db.preview(
    {
        "spans": [{"all": True}],
        "only_tags": ["v2/issue"],
        "leave": [{"prefix": "outbox/"}],
    }
)
rewind = db.rewind(preview["plan"])
print(f"took back {rewind['transactions_undone']} invoices")

# A queue that delivers a bad request again does not bring the damage back.
try:
    issue("v2", "r2", "ada", 5000)
except EbbError as error:
    if error.code != "rewound":
        raise
    print("r2 was rewound")

issue("v3", "r2-again", "ada", 50)
issue("v3", "r4-again", "bob", 20)
for row in db.scan(prefix=["account/", "invoice/"]):
    print(row["key"], row["value"])
