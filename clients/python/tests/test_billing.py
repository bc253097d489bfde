"""The example billing service, against a cluster that has declared its counters."""

import os
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import billing

from ebb_client import Ebb


class BillingTest(unittest.TestCase):
    def test_books_balance_under_contention(self) -> None:
        db = self.enterContext(Ebb(os.environ["EBB_URLS"].split(","), timeout=120))
        db.add_index({"name": "by_customer", "spans": [{"prefix": "invoice/"}], "on": "value.customer"})
        db.add_index({"name": "by_due", "spans": [{"prefix": "invoice/"}], "on": "[value.status, value.due]"})
        db.add_index({"name": "by_expiry", "spans": [{"prefix": "login/"}], "on": "value.expires"})
        for tenant, customer in ("t1", "ada"), ("t1", "bob"), ("t2", "ada"):
            billing.sign_up(db, tenant, customer, 1000)
        self.assertIsNone(billing.issue(db, "t2", "bob"))
        self.assertEqual([billing.issue(db, "t2", "ada"), billing.issue(db, "t1", "bob")], [1, 1])

        with ThreadPoolExecutor(4) as pool:
            numbers = list(pool.map(lambda _: billing.issue(db, "t1", "ada"), range(8)))
            self.assertCountEqual(numbers, range(2, 10))
            list(pool.map(lambda n: billing.post(db, "t1", 2 + n // 2), range(16)))
            paid = list(pool.map(lambda n: billing.pay(db, "t1", 2 + n // 4, f"r{n // 2}"), range(12)))
            self.assertCountEqual(paid, [3000] * 3 + [None] * 9)
            self.assertTrue(all(pool.map(lambda _: billing.remind(db, "t1", 9), range(4))))
        self.assertEqual(db.get("balance/t1/ada")["value"], str(5 * 3000))

        billing.log_in(db, "t1", "ada")
        self.assertEqual(billing.nightly(db, "2027-02-01", 0), {"overdue": 0, "expired": 0})
        self.assertEqual(billing.nightly(db, "2027-02-02", time.time() + 60), {"overdue": 7, "expired": 1})
        invoices = billing.by_customer(db, "t1", "ada")
        self.assertEqual([invoice["status"] for invoice in invoices], ["paid"] * 3 + ["overdue"] * 5)
        self.assertEqual(invoices[-1]["reminders"], 4)
