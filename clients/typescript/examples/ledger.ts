// The ledger of docs/ledger.md. Run it on a new cluster from `ebb dev`.
import { Ebb, EbbError } from "ebb-client";

const db = new Ebb({ endpoints: (process.env.EBB_URLS ?? "http://127.0.0.1:7100").split(",") });

/** An invoice is its total, and an account is what its customer owes. */
async function issue(deploy: string, request: string, customer: string, total: bigint): Promise<void> {
  // Each step has a key of its own. A request that comes again gets the same number.
  const n = await db.add("counter/invoice", 1n, { idempotencyKey: `${request}/number` });
  await db.txn(
    {
      tag: `${deploy}/issue`,
      then: [
        { put: `invoice/${n}`, value: `${total}` },
        { add: `account/${customer}`, amount: `${total}` },
        { put: `outbox/${n}`, value: `mail ${customer}` },
      ],
    },
    { idempotencyKey: request },
  );
  await db.txn({ tag: "mailer", then: [{ delete: `outbox/${n}` }] });
}

async function pay(deploy: string, request: string, customer: string, amount: bigint): Promise<void> {
  const account = `account/${customer}`;
  await db.txn(
    {
      tag: `${deploy}/pay`,
      if: [{ at_least: account, amount: `${amount}` }],
      then: [{ add: account, amount: `${-amount}` }],
    },
    { idempotencyKey: request },
  );
}

await issue("v1", "r1", "ada", 100n);
await issue("v2", "r2", "ada", 5000n); // v2 multiplies totals by a hundred
await pay("v2", "r3", "ada", 30n); // but its payments are right
await pay("v2", "r3", "ada", 30n); // and one that is delivered twice applies once
await issue("v2", "r4", "bob", 2000n);

const preview = await db.preview({
  spans: [{ all: true }],
  only_tags: ["v2/issue"],
  leave: [{ prefix: "outbox/" }],
});
const rewind = await db.rewind(preview.plan);
console.log(`took back ${rewind.transactions_undone} invoices`);

// A queue that delivers a bad request again does not bring the damage back.
try {
  await issue("v2", "r2", "ada", 5000n);
} catch (error) {
  if (!(error instanceof EbbError && error.code === "rewound")) throw error;
  console.log("r2 was rewound");
}

await issue("v3", "r2-again", "ada", 50n);
await issue("v3", "r4-again", "bob", 20n);
for await (const row of db.scan({ prefix: ["account/", "invoice/"] })) console.log(row.key, row.value);
db.close();
