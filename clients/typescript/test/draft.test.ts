// test/clients runs this against a cluster with TLS and logins.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { Ebb, EbbError, keyOf, type Transaction, valueBytes } from "ebb-client";

const { EBB, EBB_URLS, EBB_CA, EBB_TOKEN } = process.env;
const db = new Ebb({
  endpoints: `${EBB_URLS}`.split(","),
  ca: readFileSync(`${EBB_CA}`),
  token: EBB_TOKEN,
  timeoutMs: 120_000,
});
after(() => db.close());

async function all<Item>(listing: AsyncIterable<Item>): Promise<Item[]> {
  const items: Item[] = [];
  for await (const item of listing) items.push(item);
  return items;
}

async function rows(prefix: string): Promise<Record<string, string>> {
  const found = await all(db.scan({ prefix }));
  return Object.fromEntries(found.map((row) => [keyOf(row).toString("latin1", prefix.length), `${valueBytes(row)}`]));
}

/** Running this twice would show. */
const raiseByFive = (key: string) => async (tx: Transaction) => {
  tx.put(key, `${Number((await tx.get(key)) ?? 0) + 5}`);
  tx.add(`${key.split("/")[0]}/sum`, 5n);
};

test("only the overtaken functions run again, and only once", async () => {
  const draft = db.draft();
  await db.put("again/a", "1");
  for (const key of "abcc") await draft.transact(raiseByFive(`again/${key}`));
  await draft.transact(async (tx) => tx.put("again/saw", `${await tx.get("again/absent")}`));
  await draft.transact(async (tx) => tx.put("again/count", `${(await tx.scan("again/span/")).length}`));
  assert.equal(`${await draft.transact((tx) => tx.getMany(["again/c", "again/sum"]))}`, "10,20");
  assert.deepEqual([draft.size, await rows("again/")], [6, { a: "1" }]);
  for (const key of ["c", "absent", "span/1"]) await db.put(`again/${key}`, "100");
  await db.txn({ then: [{ add: "again/sum", amount: "100" }] });

  const preview = await db.previewFix(await draft.upload());
  assert.deepEqual([preview.fixed, preview.kept], [2, 4]);
  const conflicts = await all(db.fixChanges(preview, { conflicts_only: true }));
  assert.deepEqual(new Set(conflicts.flatMap((change) => change.conflict?.drafted ?? [])), new Set([2, 3, 4, 5]));
  await assert.rejects(draft.transact(raiseByFive("again/late")), /has been uploaded/);
  for (const _ of [1, 2]) {
    const fixes = await draft.commit("INC-1");
    assert.equal(`${fixes.map((fix) => [fix.fix?.fixed, fix.reason])}`, "2,INC-1,4,INC-1");
  }
  const want = { a: "6", b: "5", c: "110", sum: "120", saw: "100", count: "1", absent: "100", "span/1": "100" };
  assert.deepEqual(await rows("again/"), want);
  assert.equal(await draft.rest(draft.fixes[0]), await draft.rest(draft.fixes[0]));
  await assert.rejects(draft.rest(draft.fixes[1]), { code: "invalid" });
});

test("a function reads one snapshot", async () => {
  for (const key of "ab") await db.put(`snap/${key}`, "1");
  const seen = await db.draft().transact(async (tx) => {
    const first = await tx.get("snap/a");
    await db.txn({ then: [{ delete: "snap/b" }, { put: "snap/c", value: "2" }] });
    return [`${first}`, `${await tx.get("snap/b")}`, await tx.scan("snap/c")];
  });
  assert.deepEqual(seen, ["1", "1", []]);
});

test("changes to one key are drafted at once", async () => {
  const draft = db.draft();
  await Promise.all(Array.from({ length: 10 }, () => draft.transact(raiseByFive("many/n"))));
  assert.equal(`${await draft.transact((tx) => tx.scan("many/n"))}`, "many/n,50");
  assert.equal((await draft.commit()).length, 1);
  assert.deepEqual(await rows("many/"), { n: "50", sum: "50" });
});

test("a commit that lost sight of its fix finds it again", async (t) => {
  const draft = db.draft();
  await draft.transact(raiseByFive("lost/n"));
  let started = 0;
  const outage = t.mock.method(db, "waitFix", (id: number) => {
    started = id;
    throw new EbbError({ code: "unavailable", outcome: "not_applied", message: "no node answers" });
  });
  await assert.rejects(draft.commit("first"), { outcome: "unknown" });
  outage.mock.restore();
  assert.deepEqual(
    (await draft.commit("second")).map((fix) => [fix.id, fix.fix?.fixed]),
    [[started, 1]],
  );
});

test("a function whose variable has moved on is not run for another key", async () => {
  const draft = db.draft();
  let key: string;
  for (key of ["loop/a", "loop/b"]) await draft.transact((tx) => raiseByFive(key)(tx));
  await db.put("loop/a", "1");
  await assert.rejects(draft.commit(), /a variable that has changed/);
  assert.deepEqual([await rows("loop/"), draft.fixes.length], [{ a: "1", b: "5", sum: "5" }, 1]);
});

test("twin drafts both commit", async (t) => {
  const [drafts, now] = [[db.draft(), db.draft()], await db.timestamp()];
  const clock = t.mock.method(db, "timestamp", async () => now);
  for (const draft of drafts) await draft.transact((tx) => tx.add("twin/n", 50n));
  clock.mock.restore();
  for (const draft of drafts) await draft.commit();
  assert.deepEqual(await rows("twin/"), { n: "100" });
});

test("a function that wrote nothing is run again", async () => {
  const [draft, idle] = [db.draft(), [] as unknown[]];
  await draft.transact(async (tx) => tx.put((await tx.get("silent/flag")) ? "silent/moved" : "silent/mark", "first"));
  await draft.transact(async (tx) => (await tx.get("silent/mark")) ?? tx.put("silent/mark", "second"));
  await draft.transact(async (tx) => (await tx.scan("silent/mov")).length && tx.put("silent/saw", "third"));
  await draft.transact(async (tx) => idle.push(await tx.get("silent/other")));
  await db.put("silent/flag", "x");
  await draft.commit();
  assert.deepEqual(await rows("silent/"), { flag: "x", moved: "first", mark: "second", saw: "third" });
  assert.equal(idle.length, 1);
});

test("a function is refused a key of a later one", async () => {
  const draft = db.draft();
  await db.put("order/old", "500");
  await draft.transact(async (tx) =>
    tx.put("order/new", `${(await tx.get("order/flag")) && (await tx.get("order/old"))}`),
  );
  await draft.transact(async (tx) => tx.put((await tx.get("order/flag")) ? "order/in/1" : "order/out", ""));
  await draft.transact((tx) => tx.delete("order/old"));
  await draft.transact(async (tx) => tx.put("order/count", `${(await tx.scan("order/in/")).length}`));
  await db.put("order/flag", "x");
  await assert.rejects(draft.commit(), { code: "conflict", outcome: "applied", message: /function 1 .*order.old/ });
  assert.deepEqual(await rows("order/"), { flag: "x", count: "0" });
});

test("a function that fails holds up only those that share its keys", async () => {
  const draft = db.draft();
  await db.put("fail/old", "500");
  await draft.transact(async (tx) => {
    if (`${await tx.get("fail/flag")}` === "locked") throw new RangeError("declined");
    tx.put("fail/new", (await tx.get("fail/old")) ?? "gone");
  });
  await draft.transact((tx) => tx.delete("fail/old"));
  await draft.transact(async (tx) => tx.put("fail/saw", (await tx.get("fail/flag")) ?? ""));
  await db.put("fail/flag", "locked");
  await assert.rejects(draft.commit(), RangeError);
  assert.deepEqual(await rows("fail/"), { flag: "locked", old: "500", saw: "locked" });
  await db.put("fail/flag", "open");
  await draft.commit();
  assert.deepEqual(await rows("fail/"), { flag: "open", new: "500", saw: "locked" });
});

test("an erased key is reported, and holds up no other", async () => {
  const [listed, unlisted] = [db.draft(), db.draft()];
  for (const name of "abc") await listed.transact(raiseByFive(`forgotten/${name}`));
  for (const name of "ad") await unlisted.transact((tx) => tx.put(`forgotten/${name}`, "1"));
  await db.erase({ spans: [{ prefix: "forgotten/a" }], reason: "asked for" });
  await db.put("forgotten/c", "7");
  for (const _ of [1, 2]) {
    await assert.rejects(listed.commit(), { code: "erased", outcome: "applied" });
    await assert.rejects(unlisted.commit(), { code: "conflict", outcome: "applied", message: /erased/ });
  }
  assert.deepEqual([await rows("forgotten/"), listed.fixes.length], [{ b: "5", c: "12", d: "1", sum: "10" }, 2]);
});

test("a draft may be larger than a request", async () => {
  const [draft, value] = [db.draft(), Buffer.alloc(1 << 20, 0xff)];
  for (let n = 0; n < 19; n++) await draft.transact((tx) => tx.put(`large/${n}`, value)); // 25 MiB in base64
  assert.equal((await draft.commit())[0].fix?.fixed, 19);
  assert(valueBytes(await db.get("large/18"))?.equals(value));
});

test("the command applies a saved draft", async () => {
  const draft = db.draft();
  await db.put("file/old", "1");
  await draft.transact(async (tx) => {
    for (const [key] of await tx.scan("file/o")) tx.delete(key);
    tx.put(Buffer.from("file/\xff", "latin1"), 'é\n"');
    tx.put("file/empty", "");
  });
  await draft.transact(raiseByFive("file/n"));
  await db.put("file/n", "1");
  await draft.save("draft.jsonl");
  const { stdout, stderr } = spawnSync(`${EBB}`, ["fix", "--apply", "draft.jsonl", "--yes", "--json"]);
  const last = `${stdout}`.trim().split("\n").at(-1);
  assert(last, `${stderr}`);
  await (await draft.rest(await db.waitFix(JSON.parse(last).id))).commit();
  assert.deepEqual(await rows("file/"), { empty: "", n: "6", sum: "5", "\xff": 'é\n"' });
});

test("fields are reverted and set", async () => {
  const spans = [{ prefix: "field/" }];
  await db.put("field/1", '{"to":"a","n":1}');
  await db.txn({ tag: "blank", then: [{ put: "field/1", value: '{"to":"","n":1}' }] });
  await db.put("field/1", '{"to":"","n":2}');
  const { plan } = await db.previewFix({ spans, only_tags: ["blank"], revert: true });
  let fix = await db.waitFix((await db.fix({ ...plan, no_wait: true })).id);
  assert.equal((await all(db.fixChanges(fix.id)))[0].after.value, '{"to":"a","n":2}');
  for (const _ of [1, 2]) fix = await db.fix({ spans, set: ["n=value.n + 1"] }, { idempotencyKey: "typescript-set" });
  assert.deepEqual(await rows("field/"), { 1: '{"to":"a","n":3}' });
  await db.rewind({ undo: fix.id });
  assert.deepEqual(await rows("field/"), { 1: '{"to":"a","n":2}' });
});

test("a commit owns up to an earlier fix", async () => {
  const draft = db.draft();
  await draft.transact(async (tx) => {
    if (await tx.get("unseen/a")) throw new EbbError({ code: "denied", outcome: "not_applied", message: "" });
    tx.put("unseen/a", "ours");
  });
  await draft.transact((tx) => tx.add("unseen/sum", 50n));
  await db.put("unseen/a", "theirs");
  await db.fix(await draft.upload());
  await assert.rejects(draft.commit(), { code: "denied", outcome: "applied" });
});

// The right outcome is "applied" or "unknown".
test("known bug: a commit denies a fix that the program ran", async (t) => {
  const draft = db.draft();
  await draft.transact(raiseByFive("itself/n"));
  await db.fix(await draft.upload());
  t.mock.method(db, "fix", () => {
    throw new EbbError({ code: "unavailable", outcome: "not_applied", message: "no node answers" });
  });
  await assert.rejects(draft.commit(), { outcome: "not_applied" });
  assert.deepEqual(await rows("itself/"), { n: "5", sum: "5" });
});
