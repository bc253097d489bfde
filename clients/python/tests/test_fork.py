"""test/clients runs this against a cluster without TLS, which would notice that a connection is shared."""

import multiprocessing
import os
import unittest

from ebb_client import Ebb


class ForkTest(unittest.TestCase):
    def test_forked_processes_get_their_own_answers_and_events(self) -> None:
        db = self.enterContext(Ebb(os.environ["EBB_URLS"].split(",")[:1]))
        events = db.feed(db.put("fork/parent", ""), key="fork/end")
        next(events)
        db.get("fork/parent")

        def work(key: str) -> None:
            for _ in range(200):
                self.assertEqual(db.get(key)["key"], key)
            db.add("fork/end", 1)
            sums = (write["after"]["value"] for event in events for write in event.get("writes", []))
            self.assertEqual([next(sums) for _ in range(3)], ["1", "2", "3"])

        fork = multiprocessing.get_context("fork")
        workers = [fork.Process(target=work, args=[f"fork/{n}"], daemon=True) for n in range(3)]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join(60)
            self.assertEqual(worker.exitcode, 0)
        self.assertEqual(db.get("fork/end")["value"], "3")
