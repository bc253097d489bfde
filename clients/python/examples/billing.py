"""A billing service for many tenants, which keeps no index entries and has no code to retry a transaction.

Its cluster declares one counter and three indexes:

    ebb settings --counters seq/
    ebb index add by_customer --prefix invoice/ --on value.customer
    ebb index add by_due --prefix invoice/ --on '[value.status, value.due]'
    ebb index add by_expiry --prefix login/ --on value.expires
"""

import json
import time
import uuid
from functools import partial
from typing import Any, TypeAlias

from ebb_client import Ebb, Transaction

Document: TypeAlias = dict[str, Any]
LOGIN_SECONDS = 30


def load(tx: Transaction, *keys: str) -> list[Any]:
    """Return each key's JSON, or None if it is absent."""
    return [value and json.loads(value) for value in tx.get_many(keys)]


def sign_up(db: Ebb, tenant: str, customer: str, price: int) -> None:
    def run(tx: Transaction) -> None:
        person = {"tenant": tenant, "id": customer, "address": f"{customer} High Street"}
        subscription = {"tenant": tenant, "customer": customer, "plan": "pro", "price": price}
        tx.put(f"customer/{tenant}/{customer}", json.dumps(person))
        tx.put(f"subscription/{tenant}/{customer}", json.dumps(subscription))

    db.transact(run)


def issue(db: Ebb, tenant: str, customer: str, tax_percent: int = 20) -> int | None:
    """Return the new invoice's number. Numbers have no gaps, since one is drawn in its invoice's transaction."""

    def run(tx: Transaction) -> int | None:
        person, plan, last = load(
            tx, f"customer/{tenant}/{customer}", f"subscription/{tenant}/{customer}", f"seq/{tenant}"
        )
        if not person:
            return None
        number = (last or 0) + 1
        lines = [
            {"item": plan["plan"], "quantity": 1, "price": plan["price"]},
            {"item": "seats", "quantity": 3, "price": 500},
        ]
        net = sum(line["quantity"] * line["price"] for line in lines)
        tax = net * tax_percent // 100
        invoice = {"tenant": tenant, "number": number, "customer": customer, "address": person["address"]}
        invoice |= {"status": "open", "due": "2027-02-01", "reminders": 0}
        invoice |= {"lines": lines, "net": net, "tax": tax, "total": net + tax}
        tx.add(f"seq/{tenant}", 1)
        tx.put(f"invoice/{tenant}/{number:07}", json.dumps(invoice))
        return number

    return db.transact(run)


def entry(invoice: Document) -> str:
    return json.dumps({name: invoice[name] for name in ("tenant", "number", "customer")} | {"amount": invoice["total"]})


def post(db: Ebb, tenant: str, number: int) -> None:
    """Charge an invoice to its customer's balance, once."""

    def run(tx: Transaction) -> None:
        invoice, posted = load(tx, f"invoice/{tenant}/{number:07}", f"posting/{tenant}/{number:07}")
        if invoice and not posted:
            tx.put(f"posting/{tenant}/{number:07}", entry(invoice))
            tx.add(f"balance/{tenant}/{invoice['customer']}", invoice["total"])

    db.transact(run)


def pay(db: Ebb, tenant: str, number: int, request: str) -> int | None:
    """Return the amount, unless the request has been served or the invoice is paid."""

    def run(tx: Transaction) -> int | None:
        invoice, served = load(tx, f"invoice/{tenant}/{number:07}", f"payment/{tenant}/{request}")
        if served or not invoice or invoice["status"] == "paid":
            return None
        tx.put(f"payment/{tenant}/{request}", entry(invoice))
        tx.put(f"invoice/{tenant}/{number:07}", json.dumps(invoice | {"status": "paid"}))
        tx.add(f"balance/{tenant}/{invoice['customer']}", -invoice["total"])
        return int(invoice["total"])

    return db.transact(run)


def remind(db: Ebb, tenant: str, number: int) -> bool:
    def run(tx: Transaction) -> bool:
        [invoice] = load(tx, key := f"invoice/{tenant}/{number:07}")
        if invoice:
            tx.put(key, json.dumps(invoice | {"reminders": invoice["reminders"] + 1}))
        return bool(invoice)

    return db.transact(run)


def log_in(db: Ebb, tenant: str, customer: str) -> None:
    login = {"tenant": tenant, "customer": customer, "expires": time.time() + LOGIN_SECONDS}
    db.put(f"login/{uuid.uuid4().hex}", json.dumps(login))


def by_customer(db: Ebb, tenant: str, customer: str) -> list[Document]:
    return [json.loads(row["value"]) for row in db.lookup("by_customer", customer, prefix=f"invoice/{tenant}/")]


def mark_overdue(key: str, tx: Transaction) -> bool:
    [invoice] = load(tx, key)
    if is_open := bool(invoice and invoice["status"] == "open"):  # it may have been paid since the lookup
        tx.put(key, json.dumps(invoice | {"status": "overdue"}))
    return is_open


def nightly(db: Ebb, today: str, now: float) -> dict[str, int]:
    late = db.lookup("by_due", "open", below=today, keys_only=True)
    overdue = sum(db.transact(partial(mark_overdue, row["key"])) for row in late)
    expired = [db.delete(row["key"]) for row in db.lookup("by_expiry", below=now, keys_only=True)]
    return {"overdue": overdue, "expired": len(expired)}
