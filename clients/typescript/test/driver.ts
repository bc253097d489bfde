// Does what test/clients asks for. Its argument names the work.
import { json } from "node:stream/consumers";
import { Ebb } from "ebb-client";

const db = new Ebb({ endpoints: `${process.env.EBB_URLS}`.split(",") });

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
  const rewind = await db.rewind({ spans: [{ prefix: "theirs/" }], only_tags: ["v2/issue"] });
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

await (process.argv[2] === "incident" ? incident() : load());
db.close();
