// Totals, and choosing the transactions to take back, in a real browser.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { confirm, openConsole, press, screenshot, see, startBrowser } from "./browser.js";
import { startCluster } from "./cluster.js";

const browser = await startBrowser();
const cluster = await startCluster(1);
after(() => Promise.all([browser.close(), cluster.stop()]));

/** @param {string} prefix */
const keys = (prefix) => cluster.json("scan", "--prefix", prefix).map((row) => row.key.slice(prefix.length));

test("sums invoices, and takes back those that an expression picks", async (t) => {
  cluster.ebb(["settings", "--always-leave", "counter/"]);
  [["EUR", 0.1], ["USD", 5], ["EUR", 0.2]].forEach(([currency, total], i) =>
    cluster.ebb(["txn", "put", `invoice/${i}`, JSON.stringify({ tenant: "<b>a</b>", currency, total }), "add", "counter/invoice", "1"]));
  cluster.ebb(["put", "invoice/note", "lost"]);

  const page = await openConsole(t, browser, cluster.url);
  await press(page, "Totals");
  await page.getByLabel("Prefix", { exact: true }).fill("invoice/");
  await page.getByLabel("Only where").fill('value.currency == "EUR"');
  await page.getByLabel("Group by").fill("value.tenant");
  await page.getByLabel("Sum of").fill("value.total");
  await page.keyboard.press("Enter");
  await see(page, "there is no total, since 1 row could not be judged");
  await page.getByLabel("Skip rows").check();
  await page.getByRole("button", { name: "Total" }).click();
  await see(page, "Left out:");
  assert.match(await page.locator("tbody tr").innerText(), /^<b>a<\/b>\s+2\s+0\.3$/);
  await screenshot(page, "totals");
  await press(page, "List these keys");
  await see(page, "invoice/2");
  assert.equal(await page.locator("tbody tr").count(), 2);

  await page.goto(new URL("/console/transactions", cluster.url).href);
  await page.getByLabel("Only where").fill('key.startsWith("invoice/") && after.currency == "EUR"');
  await page.keyboard.press("Enter");
  await see(page, "1 transaction could not be judged");
  await screenshot(page, "transactions");
  await press(page, "Take back all of these…");
  await see(page, "as the settings say to always do");
  await screenshot(page, "narrowed");
  await confirm(page, "wrong currency", "rewind");
  await see(page, "It took back all 2 chosen transactions.");
  assert.deepEqual(keys("invoice/"), ["1", "note"]);
  assert.equal(cluster.ebb(["get", "counter/invoice"]).trim(), "3");
  await press(page, "See what is taken back");
  await see(page, "invoice/2");
  assert.equal(await page.locator(".pill.undone").count(), 2);
});

test("takes back transactions ticked on two pages, and those in a file", async (t) => {
  cluster.ebb(["import", "--tag", "rows"], Array.from({ length: 60 }, (_, i) => JSON.stringify({ key: `row/${i}`, value: `${i}` })).join("\n"));
  const listed = cluster.json("transactions", "--prefix", "row/");
  const page = await openConsole(t, browser, new URL("/console/transactions?prefix=row/&tag=rows", cluster.url).href);
  await page.getByLabel(`Tick ${listed[3].id}`).check();
  await press(page, "Next page");
  await page.getByLabel(`Tick ${listed[50].id}`).check();
  assert.equal(await page.locator("tbody tr").count(), 10);
  await press(page, "Take back the ticked…");
  await confirm(page, "two rows", "row/");
  await see(page, "It took back all 2 chosen transactions.");
  assert.deepEqual(cluster.json("rewinds", "2", "--taken-back").map((t) => t.id), [listed[3].id, listed[50].id]);

  await page.goto(new URL("/console/transactions?prefix=row/", cluster.url).href);
  /** @param {string} content */
  const upload = async (content) => {
    await page.getByLabel("in a file").setInputFiles({ name: "ids.txt", mimeType: "text/plain", buffer: Buffer.from(content) });
    await press(page, "Preview the file's rewind…");
  };
  await upload(`${listed[0].id}\n17`);
  await see(page, "line 2");
  await press(page, "Go back");
  await upload(listed.slice(10, 20).map((t) => t.id).join("\r\n"));
  await confirm(page, "ten rows", "row/");
  await see(page, "It took back all 10 chosen transactions.");
  assert.equal(keys("row/").length, 48);
});

test("audits the preview of a repair by an expression, and then commits it", async (t) => {
  /** @type {(n: number, currency: string, total: number) => string} */
  const issue = (n, currency, total) => cluster.ebb(["txn", "--tag", "v2", "put", `books/bill/${n}`, JSON.stringify({ currency, total }), "add", "books/owed", `${total}`]);
  [["EUR", 9000], ["USD", 25], ["EUR", 7000], ["USD", 40]].forEach(([currency, total], i) => issue(i, String(currency), Number(total)));
  const page = await openConsole(t, browser, new URL("/console/rewind?prefix=books/&tag=v2", cluster.url).href);
  await page.getByLabel("Only where").fill('key.startsWith("books/bill/") && after.currency == "EUR"');
  await page.keyboard.press("Enter");
  await see(page, "this changes 3 keys");
  await press(page, "see the data as it would be");
  await see(page, "This is not the real data.");
  await see(page, "rewind:preview");
  assert.deepEqual(await page.locator("td.key").allInnerTexts(), ["books/bill/1", "books/bill/3", "books/owed"]);
  await screenshot(page, "after-rewind");

  await press(page, "Its totals");
  await page.getByLabel("Only where").fill('key.startsWith("books/bill/")');
  await page.getByLabel("Sum of").fill("value.total");
  await page.keyboard.press("Enter");
  await page.getByRole("cell", { name: "65", exact: true }).waitFor();
  await press(page, "Its changes");
  await see(page, "books/bill/2");
  assert.equal(cluster.ebb(["get", "books/owed"]).trim(), "16065");

  cluster.ebb(["put", "books/bill/2", "paid"]);
  issue(4, "EUR", 3000);
  await press(page, "Commit this preview…");
  await page.getByLabel("may have changed sides").fill("0");
  await confirm(page, "wrong currency", "books/");
  await see(page, "1 would now stay");
  await page.goBack();
  await page.reload();
  await page.getByLabel("may have changed sides").fill("1");
  await confirm(page, "wrong currency", "books/");
  await see(page, /It left 1 transaction that preview p\w+ took back/);
  await see(page, "1 transaction that the expression matches committed after");
  await screenshot(page, "applied");
  assert.equal(cluster.ebb(["get", "books/owed"]).trim(), "10065");
});

test("takes back the good transactions that relied on the damage", async (t) => {
  cluster.ebb(["put", "--tag", "v3", "shop/order", "wrong"]);
  cluster.ebb(["txn", "if-exists", "shop/order", "put", "shop/parcel", "sent"]);
  const page = await openConsole(t, browser, new URL("/console/rewind?prefix=shop/&tag=v3", cluster.url).href);
  await confirm(page, "wrong order", "shop/");
  await see(page, "Committed");
  await press(page, "Check what relied on it");
  await see(page, "shop/order had to be there, and would have been absent");
  await screenshot(page, "doubts");
  await press(page, "Take back all of these…");
  await confirm(page, "its parcel", "rewind");
  await see(page, "Committed");
  assert.deepEqual(keys("shop/"), []);
});
