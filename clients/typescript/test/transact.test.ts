// test/clients runs this against a cluster with TLS, as a user who may only read and write some prefixes.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Ebb, EbbError, type Transaction } from "ebb-client";

function open(t: TestContext): Ebb {
  const { EBB_URLS, EBB_CA, EBB_TOKEN } = process.env;
  const db = new Ebb({
    endpoints: `${EBB_URLS}`.split(","),
    ca: readFileSync(`${EBB_CA}`),
    token: EBB_TOKEN,
    timeoutMs: 120_000,
  });
  t.after(() => db.close());
  return db;
}

test("handlers of the same messages leave no gap and bill once", async (t) => {
  const db = open(t);
  const issue = async (tx: Transaction) => {
    tx.add("once/next", 1n);
    const number = Number(await tx.get("once/next"));
    tx.put(`once/invoice/${number}`, "50");
    tx.add("once/owed", 50n);
    return number;
  };
  const handle = (_: unknown, i: number) =>
    db.transact(issue, { tag: "v7", idempotencyKey: `typescript-message-${i >> 1}` }).catch((error) => {
      assert(error instanceof EbbError && error.code === "key_reused" && error.problem.first_use?.succeeded, error);
      return 0;
    });
  const numbers = await Promise.all(Array.from({ length: 12 }, handle));
  // Handlers that drew the same number both get it.
  assert.deepEqual(new Set(numbers.filter(Boolean)), new Set([1, 2, 3, 4, 5, 6]));
  assert.equal(await handle(undefined, 0), 0);
  const owed = await db.get("once/owed");
  assert.deepEqual([owed.value, owed.tag], ["300", "v7"]);
});

test("a function never sees half of a transfer", async (t) => {
  const db = open(t);
  for (const second of [
    (tx: Transaction) => tx.get("half/b"),
    async (tx: Transaction) => (await tx.scan("half/b"))[0]?.[1],
  ]) {
    await db.txn({
      then: [
        { put: "half/a", value: "10" },
        { put: "half/b", value: "0" },
      ],
    });
    const seen: number[] = [];
    const total = await db.transact(async (tx) => {
      const a = Number(await tx.get("half/a"));
      if (seen.push(a) === 1)
        await db.txn({
          then: [
            { add: "half/a", amount: "-3" },
            { add: "half/b", amount: "3" },
          ],
        });
      return a + Number(await second(tx).catch(() => -1)); // even this does not hide the conflict
    });
    assert.deepEqual([total, seen], [10, [10, 7]]);
  }
});

test("a function never sees half of a deletion that has been collected", async (t) => {
  const db = open(t);
  await db.txn({ then: ["half/c", "half/d"].map((key) => ({ put: key, value: "1" })) });
  const getMany = db.getMany.bind(db);
  db.getMany = async (...keys) => {
    const got = await getMany(...keys);
    return { ...got, versions: got.versions.map((version) => (version.exists ? version : { ...version, at: "0" })) };
  };
  const both = await db.transact(async (tx) => {
    const first = await tx.get("half/c");
    if (first) await db.txn({ then: [{ delete: "half/c" }, { delete: "half/d" }] });
    return [first, await tx.get("half/d")];
  });
  assert.deepEqual(both, [undefined, undefined]);
});

test("a function never sees half of a transfer from before its first read's time", async (t) => {
  const db = open(t);
  await db.txn({ then: ["half/e", "half/f", "half/g"].map((key) => ({ put: key, value: "1" })) });
  const getMany = db.getMany.bind(db);
  db.getMany = async (...keys) => {
    const got = await getMany(...keys);
    return got.versions[0]?.key === "half/e" ? { ...got, as_of: `${BigInt(got.as_of) + 600_000_000n}` } : got;
  };
  const both = await db.transact(async (tx) => {
    await tx.get("half/e");
    const second = `${await tx.get("half/f")}`;
    if (second === "1") await db.txn({ then: ["half/f", "half/g"].map((key) => ({ put: key, value: "2" })) });
    return [second, `${await tx.get("half/g")}`];
  });
  assert.deepEqual(both, ["2", "2"]);
});

test("a function that only scans is current", async (t) => {
  const db = open(t);
  const scanAll = db.scanAll.bind(db);
  const earlier = await scanAll({ prefix: "half/scanned" });
  await db.put("half/scanned", "1");
  // A scan as of now may lack a write that is not acknowledged yet, though a get has shown it.
  db.scanAll = async (query) => (query.linearizable ? scanAll(query) : earlier);
  assert.equal((await db.transact((tx) => tx.scan("half/scanned"))).length, 1);
});

test("absent keys and scans are conditions", async (t) => {
  const db = open(t);
  // Two calls may be told different times for now, the later one first. So a scan's condition must go by the scan's own.
  const timestamp = db.timestamp.bind(db);
  db.timestamp = async (...of) => `${BigInt(await timestamp(...of)) + 200_000n}`;
  const reads = {
    "gone/": (tx: Transaction) => tx.get("gone/new"),
    "span/": async (tx: Transaction) => (await tx.scan("span/n"))[0],
  };
  for (const [prefix, read] of Object.entries(reads)) {
    await db.transact(async (tx) => {
      const found = Boolean(await read(tx));
      tx.put(`${prefix}found`, `${found}`);
      if (!found) await db.put(`${prefix}new`, "1");
    });
    assert.equal((await db.get(`${prefix}found`)).value, "true");
  }
});

test("a function reads its own writes, and an error drops them", async (t) => {
  const db = open(t);
  await db.txn({ then: [..."abc"].map((key) => ({ put: `own/${key}`, value: "5" })) });
  const listed = async (tx: Transaction) => (await tx.scan("own/")).map((row) => row.join("="));
  const want = ["own/b=7", "own/c=2", "own/d=-1", "own/é="];
  const edit = async (tx: Transaction) => {
    tx.delete("own/a");
    tx.add("own/b", 2n);
    tx.put("own/c", "1");
    tx.add("own/c", 1n);
    tx.add("own/d", -1n);
    tx.put("own/é", "");
    assert.deepEqual((await tx.getMany(["own/a", "own/b", "own/b"])).map(String), ["undefined", "7", "7"]);
    assert.deepEqual(await listed(tx), want);
    return tx;
  };
  await assert.rejects(
    db.transact((tx) => edit(tx).then(() => Promise.reject(new RangeError()))),
    RangeError,
  );
  assert.equal((await db.count({ prefix: "own/" })).count, 3);
  const ended = await db.transact(edit);
  assert.throws(() => ended.put("own/late", ""), /has returned/);
  assert.deepEqual(await db.transact(listed), want);
  assert.equal((await db.get("own/b")).amount, "2");
});

test("reads that were started together and awaited in turn survive a conflict", async (t) => {
  const db = open(t);
  let runs = 0;
  const seen = await db.transact(async (tx) => {
    const a = await tx.get("turn/a");
    if (++runs === 1) await db.txn({ then: [..."abc"].map((key) => ({ put: `turn/${key}`, value: "1" })) });
    const [b, c] = [tx.get("turn/b"), tx.get("turn/c")];
    return `${a}${await b}${await c}`;
  });
  assert.deepEqual([seen, runs], ["111", 2]);
});

test("a function that returns before its reads writes nothing", async (t) => {
  const db = open(t);
  const half = db.transact((tx) => {
    tx.put("early/from", "-5");
    tx.get("early/to")
      .then(() => tx.put("early/to", "5"))
      .catch(() => {});
  });
  await assert.rejects(half, /await all that it does/);
  assert.equal((await db.count({ prefix: "early/" })).count, 0);
});

test("a value that the function changes is still the same when it is read again", async (t) => {
  const db = open(t);
  await db.put("copy/a", "1");
  await db.transact(async (tx) => {
    tx.put("copy/b", "2");
    for (const value of await tx.getMany(["copy/a", "copy/b"])) value?.fill("9");
    assert.equal(`${await tx.getMany(["copy/a", "copy/b"])}`, "1,2");
  });
  assert.equal((await db.get("copy/b")).value, "2");
});

test("a read that fails ends the run, even if the function catches that", async (t) => {
  const db = open(t);
  const work = async (tx: Transaction) => tx.put("caught/copy", (await tx.get("secret").catch(() => "none")) ?? "");
  await assert.rejects(db.transact(work), { code: "denied", outcome: "not_applied" });
  const keyed = db.transact(work, { idempotencyKey: "maybe-used" });
  await assert.rejects(keyed, { code: "denied", outcome: "unknown", idempotencyKey: "maybe-used" });
  assert.equal((await db.get("caught/copy")).exists, false);
});

test("a key that the client made up settles only the transaction that it was made for", async (t) => {
  const db = open(t);
  const issue = async (tx: Transaction) => {
    const number = Number((await tx.get("lost/next")) ?? 0);
    tx.put(`lost/invoice/${number}`, "50");
    tx.add("lost/next", 1n);
  };
  const txn = db.txn.bind(db);
  const loseAnswer: Ebb["txn"] = async (request) => {
    const idempotencyKey = "ebb-auto:lost";
    await txn(request, { idempotencyKey });
    throw Object.assign(new EbbError({ code: "unknown_outcome", outcome: "unknown", message: "" }), { idempotencyKey });
  };
  t.mock.method(db, "txn", loseAnswer, { times: 1 });
  const { transaction, idempotencyKey } = await db.transact(issue).catch((error) => error);
  await assert.rejects(db.transact(issue, { idempotencyKey }), /very same transaction/);
  assert.equal((await db.txn(transaction, { idempotencyKey })).replayed, true);
  assert.equal((await db.count({ prefix: "lost/invoice/" })).count, 1);
});

test("a redelivery learns that its key has committed, though its function throws", async (t) => {
  const db = open(t);
  const pay = async (tx: Transaction) => {
    if (Number((await tx.get("once/funds")) ?? 0) < 50) throw new RangeError();
    tx.add("once/funds", -50n);
  };
  const deliver = () => db.transact(pay, { idempotencyKey: "payment" });
  await assert.rejects(deliver(), RangeError); // which leaves the key unused
  await db.put("once/funds", "70");
  await deliver();
  await assert.rejects(deliver(), { code: "key_reused" });
});

test("reads are confirmed again only when they have doubled", async (t) => {
  const db = open(t);
  const read = async (tx: Transaction) => {
    for (let part = 0; part < 12; part++)
      await tx.getMany(Array.from({ length: 1000 }, (_, n) => `gone/many/${part}/${n}`));
  };
  const { mock } = t.mock.method(db, "txn");
  for (const idempotencyKey of [undefined, "many"]) await db.transact(read, { idempotencyKey });
  assert.equal(mock.calls.flatMap((call) => call.arguments[0].if).length, 2 * (2000 + 4000 + 8000 + 12000));
});

test("a function that only reads ends, though its keys change during every run", async (t) => {
  const db = open(t);
  let runs = 0;
  const total = await db.transact(async (tx) => {
    const busy = Number((await tx.get("half/busy")) ?? 0);
    assert(++runs < 3);
    await db.txn({
      then: [
        { add: "half/busy", amount: "1" },
        { add: "half/rows/1", amount: "-1" },
      ],
    });
    return busy + Number((await tx.scan("half/rows/"))[0]?.[1]);
  });
  assert.equal(total, 0);
});

test("a key that is erased between two runs is not read as absent", async (t) => {
  const db = open(t);
  const read = async (tx: Transaction) => {
    await tx.get("gone/erased");
    await tx.scan("gone/rows/");
    await db.add("gone/rows/1", 1n);
    db.getMany = () => Promise.reject(new EbbError({ code: "erased", outcome: "not_applied", message: "" }));
  };
  await assert.rejects(db.transact(read), { code: "erased" });
});

test("a slow function gets its turn at a key that others keep writing", async (t) => {
  const db = open(t);
  let done = false;
  const keepWriting = async () => {
    while (!done) await db.add("turn/busy", 1n);
  };
  const slow = async (tx: Transaction) => {
    tx.put("turn/busy", (await tx.get("turn/busy")) ?? "0");
    await sleep(400); // which is longer than the shortest turn
  };
  const writers = Promise.all([keepWriting(), keepWriting()]);
  try {
    for (const idempotencyKey of [undefined, "slow"]) await db.transact(slow, { idempotencyKey });
  } finally {
    done = true;
    await writers;
  }
});

test("a put and an add come to what a node would make of them", async (t) => {
  const db = open(t);
  const cases = { "+5": 1n, "-007": 1n, [`${2n ** 63n - 1n}`]: 1n, [`${2n ** 63n}`]: -1n, "1_0": 1n, "5\n": 1n };
  for (const [value, amount] of Object.entries(cases)) {
    await db.put("copy/sum", value);
    const byNode = await db.add("copy/sum", amount).then(String, () => "refused");
    const inFunction = db.transact((tx) => {
      tx.put("copy/sum", value);
      tx.add("copy/sum", amount);
    });
    const stored = async () => (await db.get("copy/sum")).value;
    assert.equal(await inFunction.then(stored, () => "refused"), byNode, value);
  }
});

test("a function that loops on a mixed state is run again", async (t) => {
  const db = open(t);
  let steps = 0;
  await db.put("half/parent/a", "b");
  const root = async (tx: Transaction) => {
    for (let account = "a"; ;) {
      const parent = await tx.get(`half/parent/${account}`);
      if (!parent || steps === 500) return account;
      account = `${parent}`;
      if (steps++ === 0) await db.txn({ then: [{ delete: "half/parent/a" }, { put: "half/parent/b", value: "a" }] });
    }
  };
  assert.equal(await db.transact(root), "a");
  assert(steps < 100, `it took ${steps} steps`);
  await db.delete("half/parent/b");
});

test("a rerun does not wait twice for a cluster that is down", async (t) => {
  const db = open(t);
  let calls = 0;
  const work = async (tx: Transaction) => {
    tx.put("lose/down", (await tx.get("lose/down")) ?? "");
    await db.put("lose/down", "theirs");
    db.getMany = () => {
      calls++;
      return Promise.reject(new EbbError({ code: "unavailable", outcome: "not_applied", message: "" }));
    };
  };
  await assert.rejects(db.transact(work), { code: "unavailable" });
  assert.equal(calls, 1);
});

// Once a turn covers the prefix, it holds the new keys back, and this fails.
test("known bug: new keys starve a function that scans", async (t) => {
  const db = open(t);
  const runs: number[] = [];
  await db.put("lose/jobs/0", "");
  const now = performance.now.bind(performance);
  let skipped = 0;
  t.mock.method(performance, "now", () => now() + skipped);
  const count = async (tx: Transaction) => {
    runs.push((await tx.scan("lose/jobs/")).length);
    tx.put("lose/count", `${runs.at(-1)}`);
    await db.put(`lose/jobs/${runs.length}`, "");
    if (runs.length === 10) skipped = 1_000_000; // the time is up
  };
  await assert.rejects(db.transact(count), { code: "conflict" });
  assert.deepEqual(runs, [1, 2, 3, 4, 5, 6, 7, 8, 9, 10]);
});
