// Fixes, checks and counters in a real browser. Each test has keys of its own.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { confirm, openConsole, press, screenshot, see, startBrowser } from "./browser.js";
import { startCluster, startSecureCluster } from "./cluster.js";

const browser = await startBrowser();
const cluster = await startCluster(1);
after(() => Promise.all([browser.close(), cluster.stop()]));

/** @typedef {import("playwright-core").Page} Page */

/**
 * @param {string} tag
 * @param {Record<string, unknown>} rows
 */
const put = (tag, rows, ebb = cluster.ebb) => ebb(["txn", "--tag", tag, ...Object.entries(rows).flatMap(([key, value]) => ["put", key, JSON.stringify(value)])]);

/** @param {string} prefix */
const stored = (prefix) => cluster.json("scan", "--prefix", prefix).map((row) => JSON.parse(row.value));

/** @param {Page} page */
const preview = (page) => page.getByRole("button", { name: "Preview", exact: true }).click();

/**
 * @param {Page} page
 * @param {string} phrase
 */
async function declare(page, phrase) {
  await page.getByLabel("to confirm").fill(phrase);
  await page.keyboard.press("Enter");
}

test("goes from a rewind's preview to the revert that loses no payment, and undoes it", async (t) => {
  const rows = (/** @type {string} */ address) => Object.fromEntries([1, 2, 3].map((n) => [`a/${n}`, { address, status: "open" }]));
  put("issue", rows("<b>Elm St</b>"));
  put("migrate", rows(""));
  put("pay", { "a/1": { address: "", status: "paid" } });
  put("support", { "a/3": { address: "New St", status: "open" } });

  const page = await openConsole(t, browser, `${cluster.url}rewind?prefix=a/&tag=migrate`);
  await see(page, "DISCARDS 2 good transactions, by pay (1 write), support (1 write)");
  assert.match(await page.locator(".alternatives li").first().innerText(), /revert only those fields/);
  await screenshot(page, "rewind-offers-fix");
  await press(page, "revert only those fields");
  await see(page, "there is nothing to change");
  await press(page, "decide each key by itself");
  await see(page, 'a later write changed "address" (support');
  await see(page, '"<b>Elm St</b>"');
  await screenshot(page, "fix-revert");
  await press(page, "List all that stay");
  await see(page, "What stays");
  await press(page, "Back to the preview");

  await page.getByLabel("Only the field").fill("status");
  await see(page, "You have changed the plan");
  assert.ok(await page.getByRole("button", { name: "Fix 2 chosen writes" }).isDisabled());
  await page.getByLabel("Only the field").fill("");
  await confirm(page, "INC-89", "a/");
  await see(page, "It reverted 2 chosen writes");
  assert.deepEqual(stored("a/").map(Object.values), [["<b>Elm St</b>", "paid"], ["<b>Elm St</b>", "open"], ["New St", "open"]]);
  await press(page, "List every key");
  await page.getByRole("link", { name: "a/2" }).waitFor();
  await screenshot(page, "fix-done");

  await press(page, "Undo…");
  await confirm(page, "a mistake", await page.locator("[data-phrase]").getAttribute("data-phrase") ?? "");
  await see(page, "Committed");
  assert.deepEqual(stored("a/").map((row) => row.address), ["", "", "New St"]);
});

test("declares a check, and goes from its break to the fix that keeps the invoices", async (t) => {
  put("v1", { "b/1": { net: 100, tax: 20 } });
  const page = await openConsole(t, browser, `${cluster.url}checks`);
  await press(page, "Declare a check…");
  await page.getByLabel("Name").fill("tax");
  await page.getByLabel("Prefix", { exact: true }).fill("b/");
  await page.getByLabel("Every row must pass").fill("value.tax == int(value.net / 4)");
  await page.getByLabel("Breaks before").fill("1");
  await preview(page);
  await see(page, "Of 1 row now, 1 would fail");
  await see(page, "it would freeze nobody");
  await page.getByLabel("Every row must pass").fill("value.tax == int(value.net / 5)");
  await preview(page);
  await see(page, "Of 1 row now, 0 would fail");
  await screenshot(page, "check-new");
  await declare(page, "tax");
  await see(page, "Judged up to");

  put("v2", { "b/2": { net: 50, tax: 100 } });
  put("pay", { "b/2": { net: 50, tax: 100, paid: true } });
  while (!cluster.json("status")[0].broken_checks.length) await page.waitForTimeout(100);
  assert.match(cluster.ebb(["status"]), /BROKEN CHECKS\n +tax +1 break, the first by v2/);
  await press(page, "Health");
  await press(page, "tax: 1 break, the first by v2");
  await see(page, "v2 created rows that were wrong from the start");
  await screenshot(page, "check-broken");
  await press(page, "Preview a repair");
  await page.getByLabel("Set", { exact: true }).fill("tax=int(value.net / 5)");
  await preview(page);
  await see(page, "this fixes 1 row");
  await screenshot(page, "fix-set");

  // A second person checks the books as they would be, and commits that.
  await press(page, "see the data as it would be");
  await see(page, "This is not the real data");
  await press(page, "Commit this preview…");
  await confirm(page, "INC-91", "b/");
  await see(page, "It changed 1 row");
  assert.deepEqual(stored("b/"), [{ net: 100, tax: 20 }, { net: 50, tax: 10, paid: true }]);

  await page.goto(`${cluster.url}checks?name=tax`);
  await page.getByText("Remove this check").click();
  await declare(page, "tax");
  await see(page, "There is no check");
});

test("declares a sum, whose terms keep their own groups", async (t) => {
  put("v1", { "debit/1": { amount: 5 }, "credit/1": { amount: 5 } });
  const page = await openConsole(t, browser, `${cluster.url}checks/new`);
  await page.getByLabel("Name").fill("books");
  await page.getByLabel("Some amounts add up to zero").check();
  for (const [i, [prefix, amount]] of [["debit/", "value.amount"], ["credit/", "-value.amount"]].entries()) {
    await page.getByLabel("Each row under").nth(2 * i).fill(prefix);
    await page.getByLabel("Adds the amount").nth(2 * i).fill(amount);
    await page.getByLabel("To the group").nth(2 * i).fill(`key.substring(${prefix.length})`);
  }
  await preview(page);
  await see(page, "credit/ adds up to -5 now");
  await screenshot(page, "check-sum");
  await declare(page, "books");
  await see(page, "value.amount of debit/ by key.substring(6); -value.amount of credit/ by key.substring(7)");
});

test("commits a draft that a command has previewed", async (t) => {
  put("v2", { "f/1": 9 });
  const draft = { read_at: cluster.ebb(["now"]).trim(), reads: ["f/1"], writes: [{ put: "f/1", value: "1" }, { add: "f/sum", amount: "-8" }] };
  const { preview: id } = JSON.parse(cluster.ebb(["fix", "--apply", "-", "--dry-run", "--json"], `${JSON.stringify(draft)}\n`));
  const page = await openConsole(t, browser, `${cluster.url}fix?preview=${id}`);
  await confirm(page, "INC-92", "fix");
  await see(page, "It committed 1 drafted transaction");
  assert.deepEqual(stored("f/"), [1, -8]);
});

test("a second confirmation of one plan names the first", async (t) => {
  put("good", { "c/1": { n: 1 }, "d/1": { n: 1 } });
  put("bad", { "c/1": { n: 2 } });
  for (const [address, phrase, done] of [["rewind?prefix=c/&tag=bad", "c/", "Committed"], ["fix?prefix=d/&how=set&set=n=value.n%2B1", "d/", "It changed 1 row"]]) {
    const [first, second] = [await openConsole(t, browser, cluster.url + address), await openConsole(t, browser, cluster.url + address)];
    await confirm(first, "first", phrase);
    await see(first, done);
    const [{ id }] = cluster.json("rewinds");
    await confirm(second, "second", phrase);
    await see(second, new RegExp(`confirmed already, as (rewind|fix) ${id}\\.`));
    assert.equal(cluster.json("rewinds")[0].id, id);
  }
  assert.deepEqual([...stored("c/"), ...stored("d/")], [{ n: 1 }, { n: 2 }]);
});

test("taking back what relied on a rewind leaves the same keys", async (t) => {
  put("wrong", { "e/1": 9900 });
  cluster.ebb("txn --tag ledger if-value e/1 9900 put e/posted 9900 put mail/1 sent".split(" "));
  const page = await openConsole(t, browser, `${cluster.url}rewind?all=1&tag=wrong&leave=mail/`);
  await press(page, "Check what relied on it");
  await press(page, "Take back all of these");
  await see(page, "this changes 1 key");
  assert.equal(await page.getByLabel("But leave as it is").inputValue(), "mail/");
});

test("on a phone, nothing overlaps or scrolls sideways", async (t) => {
  const page = await openConsole(t, browser, cluster.url);
  await page.setViewportSize({ width: 375, height: 700 });
  const circles = await page.locator(".narrow circle").evaluateAll((all) => all.map((c) => c.getBoundingClientRect().toJSON()).sort((a, b) => a.left - b.left));
  assert.ok(circles.length > 3 && circles.every((c, i) => c.width > 0 && (i === 0 || c.left >= circles[i - 1].right)), JSON.stringify(circles));
  for (const address of ["", "rewinds", "fix?prefix=a/&tag=migrate&how=revert&cut=1", "checks/new", "checks"]) {
    await page.goto(cluster.url + address);
    await screenshot(page, `phone-${address.replace(/\W.*/, "")}`);
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), address);
  }
});

test("declaring counters and starting a fix take the commands' rights", async (t) => {
  const secure = await startSecureCluster([]);
  t.after(secure.stop);
  put("v1", { "invoice/1": { tax: 1 }, "seq/t1": 7 }, secure.ebb);
  /** @type {(name: string, rights: string) => Promise<Page>} */
  const logIn = (name, rights) => {
    const password = secure.ebb(["users", "add", name]).trim();
    secure.ebb(["users", "grant", name, rights, "--all"]);
    return openConsole(t, browser, `${secure.url}console/fix?prefix=invoice/&how=set&set=tax=2`, { ignoreHTTPSErrors: true, httpCredentials: { username: name, password } });
  };
  const support = await logIn("support", "read,history,rewind");
  await press(support, "declare the counters…");
  await support.getByLabel("Prefix of counters").fill("seq/");
  await preview(support);
  await see(support, "You cannot declare counters");

  const admin = await logIn("boss", "admin,read,history");
  await admin.goto(support.url());
  await see(admin, "seq/t1");
  await screenshot(admin, "counters");
  /** @type {(page: Page, path: string, form: Record<string, string>) => Promise<number>} */
  const post = (page, path, form) => page.evaluate(([to, body]) => fetch(to, { method: "POST", body: new URLSearchParams(body) }).then((r) => r.status), /** @type {const} */ ([`/console/${path}`, form]));
  assert.equal(await post(support, "counters", { counter: "seq/", confirm: "seq/" }), 403);
  assert.equal(await post(admin, "counters", { counter: "seq/", confirm: "seq" }), 400);
  await declare(admin, "seq/");
  await see(admin, "Declared: prefix seq/");

  await support.goto(`${secure.url}console/fix?prefix=invoice/&how=set&set=tax=2`);
  await see(support, "It needs the write right");
  const fix = { prefix: "invoice/", how: "set", set: "tax=2", nonce: "1", snapshot: secure.ebb(["now"]).trim(), reason: "why", confirm: "invoice/" };
  assert.equal(await post(support, "fixes", fix), 403);
  assert.equal(await post(admin, "fixes", { ...fix, reason: "" }), 400);
  assert.equal(secure.ebb(["get", "invoice/1"]).trim(), '{"tax":1}');
});
