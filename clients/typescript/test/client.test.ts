// test/clients runs this against a cluster with TLS and logins.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import http from "node:http";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { type TestContext, test } from "node:test";
import { bytes, Ebb, EbbError, keyOf, type Options, valueBytes } from "ebb-client";

const urls = `${process.env.EBB_URLS}`.split(",");

function open(t: TestContext, options: Partial<Options> = {}): Ebb {
  const db = new Ebb({
    endpoints: urls,
    ca: readFileSync(`${process.env.EBB_CA}`),
    token: process.env.EBB_TOKEN,
    ...options,
  });
  t.after(() => db.close());
  return db;
}

async function all<Item>(items: AsyncIterable<Item>): Promise<Item[]> {
  const list: Item[] = [];
  for await (const item of items) list.push(item);
  return list;
}

/** Returns the URL of a proxy to a node. It drops the connection if `loses` says so of a piece of an answer. */
async function proxy(t: TestContext, loses: () => Promise<boolean>): Promise<string> {
  const sockets: Socket[] = [];
  const server = createServer(async (near) => {
    const far = connect(Number(new URL(`${urls[0]}`).port), "127.0.0.1");
    sockets.push(
      near.on("error", () => {}),
      far.on("error", () => {}),
    );
    try {
      for await (const piece of near.pipe(far)) {
        if (await loses()) break;
        near.write(piece);
      }
    } catch {
      // the test has ended
    }
    near.destroy();
  }).listen(0, "127.0.0.1");
  t.after(() => {
    server.close();
    for (const socket of sockets) socket.destroy();
  });
  await once(server, "listening");
  return `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("keys and values may be any bytes, and amounts are exact", async (t) => {
  const db = open(t, { tag: "v1" });
  const [key, value] = [Buffer.from([98, 255, 0]), Buffer.from([254])];
  const at = await db.put(bytes(key), bytes(value));
  await db.delete(bytes(key));
  await db.put("b +&é", "");
  const rows = await all(db.scan({ prefix: bytes(key), as_of: at }));
  assert.deepEqual(
    rows.map((row) => [keyOf(row), valueBytes(row), row.tag]),
    [[key, value, "v1"]],
  );
  assert.deepEqual(
    (await all(db.history({ key: bytes(key), limit: 1 }))).map((v) => v.exists),
    [false, true],
  );
  assert.deepEqual(
    (await db.getMany([bytes(key), "b +&é"])).versions.map((v) => v.value),
    [undefined, ""],
  );
  assert.equal((await db.count({ key: "b +&é" })).count, 1);
  assert.equal(await db.add("big", 2n ** 62n + 1n), 2n ** 62n + 1n);
});

test("calls that travel together have their own errors", async (t) => {
  const db = open(t);
  const calls = [
    db.add("n", 1n),
    db.txn({ then: [{ add: "n", amount: "0.5" }] }),
    db.txn({ if: [{ exists: "nobody" }] }),
    db.add("n", 1n),
  ];
  const ends = await Promise.allSettled(calls);
  assert.deepEqual(
    ends.map((end) => (end.status === "rejected" ? end.reason.code : "ok")),
    ["ok", "invalid", "condition_failed", "ok"],
  );
  assert.equal((await db.get("n")).value, "2");
  await assert.rejects(open(t, { token: "wrong" }).get("n"), { code: "unauthenticated" });
});

test("a write whose answer is lost applies once", async (t) => {
  const direct = open(t);
  let losing = true;
  const db = open(t, {
    endpoints: [await proxy(t, async () => losing && (await direct.get("lost")).exists)],
    timeoutMs: 3000,
  });
  const error = await db.add("lost", 5n).catch((error: unknown) => error);
  assert(error instanceof EbbError && error.outcome === "unknown");
  losing = false;
  assert.equal(await db.add("lost", 5n, { idempotencyKey: error.idempotencyKey }), 5n);
  assert.equal((await direct.get("lost")).value, "5");
});

test("a node that hangs is left, and a write that reached none is known not to have applied", async (t) => {
  const hung = await proxy(t, () => new Promise(() => {}));
  const db = open(t, { endpoints: [hung, `${urls[1]}`] });
  assert.deepEqual([await db.add("hung", 1n), await db.add("hung", 1n)], [1n, 2n]);
  await assert.rejects(open(t, { endpoints: [hung], timeoutMs: 1 }).add("hung", 1n), {
    code: "unavailable",
    outcome: "not_applied",
  });
});

test("an incident is frozen, previewed, repaired and undone", async (t) => {
  const [db, bad] = [open(t), open(t, { tag: "bad" })];
  const spans = [{ prefix: "i/" }];
  const before = await db.put("i/1", "1");
  await Promise.all([bad.put("i/1", "100"), bad.put("i/2", "200")]);
  await db.pin({ name: "inc", spans });
  await db.freeze({ name: "inc", spans, only_tags: ["bad"] });
  await assert.rejects(bad.put("i/3", "300"), { code: "frozen", outcome: "not_applied" });
  assert.equal((await all(db.transactions({ prefix: "i/", only_tags: ["bad"] }))).length, 2);
  assert.equal((await db.activity({ prefix: "i/" })).tags[0]?.tag, "bad");
  assert.equal((await all(db.diff({ prefix: "i/", from: before, limit: 1 }))).length, 2);
  assert.equal((await all(db.aggregate({ prefix: "i/", sum: "value" })))[0]?.sum, "300");

  await assert.rejects(db.rewind({ spans, to: before, only_tags: undefined }), { code: "invalid" });
  const preview = await db.preview({ spans, to: before });
  assert.deepEqual(
    (await all(db.previewList(preview, "changes"))).map((c) => c.change),
    ["restored", "deleted"],
  );
  const { id } = await db.rewind(preview.plan);
  assert.equal((await all(db.rewindList(id, "changes"))).length, 2);
  assert.equal((await db.get("i/1")).value, "1");
  await db.rewind({ undo: id });
  assert.equal((await db.get("i/1")).value, "100");
  await Promise.all([db.unfreeze("inc"), db.unpin("inc")]);
  assert.deepEqual(await all(db.freezes()), []);
});

test("a check of sums lists the transactions that do not cancel", async (t) => {
  const [db, bad] = [open(t), open(t, { tag: "careless" })];
  const terms = [
    { prefix: "debit/", amount: "value" },
    { prefix: "credit/", amount: "-value" },
  ];
  await db.addCheck({ name: "ts", terms });
  await bad.put("debit/1", "0.25");
  while ((await all(db.checks()))[0]?.state !== "broken") await new Promise((resolve) => setTimeout(resolve, 50));
  assert.deepEqual(
    (await all(db.breaks("ts"))).map((b) => [b.tag, b.amount]),
    [["careless", "0.25"]],
  );
  await db.clearCheck("ts", null);
  assert.deepEqual(await all(db.breaks("ts")), []);
  await db.removeCheck("ts");
  assert.deepEqual(await all(db.checks()), []);
});

test("clearing a check ends only the breaks that were seen", async (t) => {
  const db = open(t);
  await db.addCheck({ name: "seen", spans: [{ prefix: "seen/" }], require: "value > 0" });
  const lookAfterBreaking = async (key: string) => {
    const at = BigInt(await db.put(key, "0"));
    for (;;) {
      const [check] = await all(db.checks());
      if (check && BigInt(check.checked) >= at) return check.checked;
      await new Promise((resolve) => setTimeout(resolve, 50));
    }
  };
  const [stale, fresh] = [await lookAfterBreaking("seen/1"), await lookAfterBreaking("seen/2")];
  // @ts-expect-error: a program in JavaScript can leave it out.
  await assert.rejects(db.clearCheck("seen"), TypeError);
  await assert.rejects(db.clearCheck("seen", stale), { code: "conflict", message: /found more/ });
  assert.equal((await all(db.breaks("seen"))).length, 2);
  await db.clearCheck("seen", fresh);
  assert.deepEqual(await all(db.breaks("seen")), []);
  await db.removeCheck("seen");
});

test("a lookup follows its pages in the order of the index", async (t) => {
  const db = open(t);
  await db.addIndex({ name: "ts", spans: [{ prefix: "indexed/" }], on: "[value.status, value.due]" });
  await db.put("indexed/a", '{"status":"7","due":9007199254740993}');
  await db.put("indexed/b", '{"status":"7","due":0.5}');
  await db.put("indexed/c", '{"status":null,"due":1}');
  const keys = async (rows: ReturnType<typeof db.lookup>) => (await all(rows)).map((row) => row.key?.slice(-1));
  assert.deepEqual(await keys(db.lookup("ts", ["7"], { limit: 1 })), ["b", "a"]);
  assert.deepEqual(await keys(db.lookup("ts", ["7"], { at_least: 9007199254740993n })), ["a"]);
  assert.deepEqual(await keys(db.lookup("ts", [null, 1], { prefix: "indexed/c" })), ["c"]);
  assert.throws(() => db.lookup("ts", [Number.NaN]), /cannot be looked up/);
  assert.equal((await all(db.indexes()))[0]?.name, "ts");
  await db.dropIndex("ts");
  await assert.rejects(all(db.lookup("ts")), /no index/);
});

test("a named feed goes on from the cursor that was saved", async (t) => {
  const db = open(t);
  await db.addFeed({ name: "mailer", spans: [{ prefix: "outbox/" }] });
  const opened = await db.openFeed({ name: "mailer" });
  const mails = async (until: string) => (await all(db.feed({ name: "mailer", until }))).filter((e) => e.writes);
  await db.saveFeed(opened, `${(await mails(await db.put("outbox/1", "a")))[0]?.cursor}`);
  assert.deepEqual(
    (await mails(await db.put("outbox/2", "b"))).map((e) => e.writes?.[0]?.key),
    ["outbox/2"],
  );
  await db.removeFeed("mailer");
});

test("a member that is undefined does not widen a transaction", async (t) => {
  const db = open(t);
  await db.put("~kept", "1");
  await assert.rejects(db.txn({ then: [{ delete_span: { start: "~", end: undefined } }] }), { code: "invalid" });
  await assert.rejects(db.txn({ if: undefined, then: [{ delete: "~kept" }] }), { code: "invalid" });
  assert.equal((await db.get("~kept")).value, "1");
});

test("a large write is dated too", async (t) => {
  const dates: unknown[] = [];
  const node = http.createServer((request, response) => {
    dates.push(request.headers["ebb-sent"]);
    request.resume().on("end", () => response.setHeader("ebb-time", "7").end('{"index":0,"txn":{"at":"7"}}\n'));
  });
  t.after(() => node.close());
  await once(node.listen(0, "127.0.0.1"), "listening");
  const db = open(t, { endpoints: [`http://127.0.0.1:${(node.address() as AddressInfo).port}`], token: undefined });
  await db.put("k", "v");
  await db.put("k", "v".repeat(2 << 20));
  assert.deepEqual(dates, ["1", "7"]);
});

test("erased keys are never left out in silence", async (t) => {
  const told: unknown[] = [];
  const db = open(t, { onErased: (spans) => told.push(...spans) });
  await Promise.all([db.put("e/1/name", "Ada"), db.put("e/2/name", "Bo")]);
  const { spans } = await db.erase({ spans: [{ prefix: "e/1/" }], reason: "request 7" });
  assert.equal((await all(db.erasures()))[0]?.state, "hidden");
  await assert.rejects(db.get("e/1/name"), { code: "erased" });
  assert.equal((await all(db.scan({ prefix: "e/" }))).length, 1);
  assert.deepEqual(told, spans);
  assert.deepEqual((await db.count({ prefix: "e/" })).erased, spans);
});

test("the names of groups are exact", async (t) => {
  const db = open(t);
  const from = await db.timestamp();
  await db.put("g/1", '[0.5,7,1.000000000000000001,{"id":1234567890123456701},"\\"12"]');
  const name = [0.5, 7, "1.000000000000000001", { id: 1234567890123456701n }, '"12'];
  const [group] = await all(db.aggregate({ prefix: "g/", group_by: "value" }));
  assert.deepEqual([group?.group, group?.count], [name, 1]);
  assert.deepEqual((await all(db.aggregateDiff({ prefix: "g/", from, group_by: "after" })))[0]?.group, name);
});

test("a query is sent as it was meant, or refused", async (t) => {
  const db = open(t);
  await assert.rejects(all(db.transactions({ prefix: "q/", only_tags: undefined })), { code: "invalid" });
  await assert.rejects(async () => db.count({ prefix: new Uint8Array([113]) as never }), TypeError);
  await assert.rejects(all(db.transactions({ prefix: "q/", only_tags: new Set(["q"]) as never })), TypeError);
  await assert.rejects(db.count({ key: Array.from({ length: 5000 }, (_, n) => `invoice/${n}`) }), { code: "limit" });
});

test("a rewind to an age is settled by its key", async (t) => {
  const direct = open(t, { tag: "bad" });
  let losing = true;
  const endpoints = [await proxy(t, async () => losing && !(await direct.get("age")).exists)];
  const db = open(t, { endpoints, timeoutMs: 5000 });
  const plan = { spans: [{ key: "age" }], only_tags: ["bad"], until: "-1ms" };
  await direct.put("age", "");
  await assert.rejects(db.rewind(plan, { idempotencyKey: "mine" }), { code: "invalid" });
  const error = await db.rewind(plan).catch((error: unknown) => error);
  assert(error instanceof EbbError && error.outcome === "unknown");
  const { idempotencyKey } = error;
  await assert.rejects(db.rewind(plan, { idempotencyKey }), { outcome: "unknown" }); // it reaches no node
  losing = false;
  assert.equal((await db.rewind(plan, { idempotencyKey })).at, (await direct.get("age")).at);
});
