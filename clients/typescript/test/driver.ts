// Does what test/clients asks for. Its argument names the work.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { json } from "node:stream/consumers";
import { Ebb, EbbError, type Transaction, type Txn } from "ebb-client";

const db = new Ebb({
  endpoints: `${process.env.EBB_URLS}`.split(","),
  token: process.env.EBB_TOKEN,
  ca: process.env.EBB_CA && readFileSync(process.env.EBB_CA),
  timeoutMs: process.argv[2] === "calls" ? 20_000 : undefined,
  direct: process.argv[2] !== "functions",
});

async function together(workers: number, work: (worker: number) => Promise<void>): Promise<void> {
  await Promise.all(Array.from({ length: workers }, (_, worker) => work(worker)));
}

interface Posting {
  tag: string;
  invoice: string;
  value: string;
  account: string;
  amount: string;
}

/** Makes the postings on standard input, one phase after another, and then takes back the bad ones. */
async function incident(): Promise<void> {
  for (const phase of (await json(process.stdin)) as Posting[][]) {
    await together(32, async () => {
      for (let p = phase.pop(); p; p = phase.pop()) {
        await db.txn({
          tag: p.tag,
          then: [
            { put: p.invoice, value: p.value },
            { add: p.account, amount: p.amount },
          ],
        });
      }
    });
  }
  const rewind = await db.rewind({
    spans: [{ prefix: "theirs/" }],
    only_tags: ["v2/issue"],
    not_counters: [{ all: true }],
  });
  console.log(`${rewind.transactions_undone} ${rewind.transactions_kept} ${rewind.transactions_discarded}`);
}

/** Adds, reads and scans until standard input ends, and prints a line for each round that it has made. */
async function load(): Promise<void> {
  process.stdin.resume();
  const following = follow(await db.timestamp());
  await together(8, async (worker) => {
    for (let round = 1; !process.stdin.readableEnded; round++) {
      const { sums } = await db.txn({
        then: [
          { add: `load/${worker}`, amount: "1" },
          { add: "total", amount: "1" },
        ],
      });
      const seen = [sums[0]?.value, (await db.get(`load/${worker}`)).value];
      for await (const row of db.scan({ key: [`load/${worker}`, "total"], limit: 1 })) seen.push(row.value);
      if (seen.length !== 4 || seen.slice(0, 3).some((value) => value !== `${round}`))
        throw new Error(`round ${round} saw ${seen}`);
      console.log("ok");
    }
  });
  await db.put("end", "");
  await following;
}

/** Wants the feed to have each add once, until the key "end" is written. */
async function follow(from: string): Promise<void> {
  let adds = 0;
  for await (const { writes = [] } of db.feed({ key: ["end", "total"], from })) {
    for (const { key, after } of writes) {
      if (key === "end" && (await db.get("total")).value === `${adds}`) return;
      if (after.value !== `${++adds}`) throw new Error(`the feed's change ${adds} was ${key}=${after.value}`);
    }
  }
}

async function call([verb, name = "", from, until]: string[]): Promise<unknown> {
  const spans = [{ prefix: name }];
  if (verb === "add") return db.add(name, 1n);
  if (verb === "scan") {
    let rows = 0;
    for await (const _ of db.scan({ prefix: name })) rows++;
    return rows;
  }
  if (verb === "feed") {
    let writes = 0;
    for await (const event of db.feed({ prefix: name, from, until })) writes += event.writes?.length ?? 0;
    return writes;
  }
  if (verb === "hold") {
    await db.freeze({ name, spans });
    await db.pin({ name, spans });
    await db.addFeed({ name, spans });
  } else {
    await db.unfreeze(name);
    await db.unpin(name);
    await db.removeFeed(name);
  }
  return "done";
}

/** Makes the call on each line of standard input, and prints its result or its error. */
async function calls(): Promise<void> {
  for await (const line of createInterface(process.stdin)) console.log(`${await call(line.split(" ")).catch(String)}`);
}

interface Described {
  key?: string;
  reads: string[];
  unless: string;
  writes?: Record<string, string>;
  receipt: string;
  txn?: Txn;
}

async function runFunction(f: Described): Promise<object> {
  const work = async (tx: Transaction) => {
    const seen: Record<string, string>[] = [];
    for (const read of f.reads) {
      const rows = read.endsWith("/") ? await tx.scan(read) : [[read, await tx.get(read)]];
      seen.push(Object.fromEntries(rows.filter(([, value]) => value).map((row) => row.map(String))));
    }
    for (const [key, value] of Object.entries(f.writes ?? {})) {
      if (value) tx.put(key, value);
      else tx.delete(key);
      tx.put(f.receipt, JSON.stringify(seen));
    }
    return seen.some((rows) => f.unless in rows) ? Promise.reject(seen) : seen;
  };
  const options = { idempotencyKey: f.key };
  try {
    return {
      How: "returned",
      Seen: await (f.txn ? db.txn(f.txn, options).then(() => []) : db.transact(work, options)),
    };
  } catch (error) {
    if (error instanceof EbbError) return { How: error.code === "key_reused" ? error.code : error.outcome };
    if (Array.isArray(error)) return { How: "raised", Seen: error };
    throw error;
  }
}

/** Runs the transaction function that each line of standard input describes, and prints how it ended. */
async function functions(): Promise<void> {
  for await (const line of createInterface(process.stdin))
    console.log(JSON.stringify(await runFunction(JSON.parse(line))));
}

await { incident, load, calls, functions }[process.argv[2] as "load"]();
db.close();
