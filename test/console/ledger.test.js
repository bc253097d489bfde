// The repair of a ledger in a real browser, and the ways in which a console can mislead. Each test has keys of its own.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { confirm, openConsole, press, screenshot, see, startBrowser } from "./browser.js";
import { startCluster, startSecureCluster } from "./cluster.js";

const browser = await startBrowser();
const cluster = await startCluster(3);
after(() => Promise.all([browser.close(), cluster.stop()]));

/**
 * @param {string} tag
 * @param {string} steps
 */
const txn = (tag, steps) => cluster.ebb(["txn", "--tag", tag, ...steps.split(" ")]);

/**
 * @param {string} tag
 * @param {string[]} keys
 * @param {string} value
 */
const putAll = (tag, keys, value) => cluster.ebb(["import", "--tag", tag], keys.map((key) => JSON.stringify({ key, value })).join("\n"));

/** @param {string} prefix */
const stored = (prefix) => Object.fromEntries(cluster.json("scan", "--prefix", prefix).map((row) => [row.key.slice(prefix.length), row.value]));

const now = () => cluster.ebb(["now"]).trim();

test("freezes a deploy, and takes its transactions back whole", async (t) => {
  let number = 1000;
  /** @type {(deploy: string, customer: string, total: number) => void} */
  const issue = (deploy, customer, total) =>
    void txn(`${deploy}/issue`, `put counter/invoice ${++number} put invoice/${number} ${total} add account/${customer} ${total}`);
  issue("v1", "ada", 10);
  await sleep(300);
  for (const customer of ["ada", "bob", "cy", "ada", "bob", "cy"]) issue("v2", customer, 5000);
  txn("v1/pay", "put invoice/1003 paid add account/bob -5000");
  txn("v1/pay", "put invoice/1004 paid add account/cy -5000");
  txn("v1/pay", "add account/ada -15");
  issue("v1", "bob", 20);
  issue("v2", "cy", 5000);
  issue("v1", "cy", 30);

  const page = await openConsole(t, browser, cluster.url);
  await page.locator(".labels").getByText("v2/issue").click();
  await press(page, "Preview rewind");
  await page.getByLabel("Every key").check();
  await press(page, "Preview");
  await see(page, "It takes back 5 of 7 chosen transactions.");

  // A freeze is offered only for a few seconds after a write, so the deploy goes on until a preview has come that soon.
  let notes = 0;
  do {
    assert.ok(notes < 20, "no freeze is offered");
    txn("v2/issue", `put note/${++notes} sent`);
    await page.reload();
    await see(page, `It takes back ${5 + notes} of ${7 + notes} chosen transactions.`);
  } while (!(await page.getByRole("link", { name: "Freeze them…" }).count()));
  await press(page, "Freeze them…");
  await page.getByLabel("Name").fill("INC-88");
  await page.keyboard.press("Enter");
  await see(page, "the writes tagged v2/issue");
  await screenshot(page, "freezes");
  assert.throws(() => txn("v2/issue", "put invoice/9 9"), /INC-88/);
  txn("v1/pay", "add account/cy -1");

  await page.getByRole("link", { name: "Rewind", exact: true }).click();
  await see(page, `It takes back ${5 + notes} of ${7 + notes} chosen transactions.`);
  await see(page, "1 key below zero: account/ada");
  await screenshot(page, "ledger-preview");
  await confirm(page, "INC-88", "rewind");
  await see(page, "It left 2 chosen transactions in force");
  await screenshot(page, "ledger-result");
  assert.deepEqual(stored("account/"), { ada: "-5", bob: "20", cy: "29" });
  assert.deepEqual(stored("counter/"), { invoice: "1010" });

  await press(page, "List the 2 transactions");
  const first = page.locator(".transactions tr", { hasText: "invoice/1003" });
  assert.match(await first.innerText(), /kept\s+v2\/issue\s+add account\/bob \+5000.*put invoice\/1003 5000\s+Because v1\/pay wrote this key/s);
  await screenshot(page, "transactions");
  await first.getByRole("link", { name: "Take this one back" }).click();
  await see(page, "It also discards 1 other transaction");
  await confirm(page, "INC-88: refunded", "rewind");
  await see(page, "It also discarded 1 other transaction");
  assert.deepEqual(stored("invoice/"), { 1001: "10", 1004: "paid", 1008: "20", 1010: "30" });
  assert.deepEqual(stored("account/"), { ada: "-5", bob: "20", cy: "29" });

  await page.goto(`${cluster.url}rewind?prefix=invoice/&tag=v2/issue&leave=counter/&dependents=undo`);
  await see(page, "This rewind would be refused");
  assert.equal(await page.locator(".confirm").count(), 0);
  await press(page, "Include the other keys");
  await see(page, "It takes back the one chosen transaction");
  await page.goto(`${cluster.url}rewind?all=1&tag=v2/isue`);
  await see(page, "Not found");

  await page.goto(`${cluster.url}key?key=account/ada`);
  await see(page, "add -15");
  await press(page, "Freezes");
  await page.getByLabel("Every key").check();
  await page.getByLabel("Name").fill("nobody named");
  await page.keyboard.press("Enter");
  await see(page, "either say whose writes to refuse");
  await page.goBack();
  await press(page, "Release");
  await see(page, "Nothing is frozen.");
});

test("rewinds a ticked conflict to what its row shows, and then shows it as settled", async (t) => {
  txn("web", "put tick/a open");
  const before = now();
  txn("web", "put tick/a paid");
  txn("bad", "put tick/a wrong");
  txn("web", "put tick/a wrong-and-noted");
  txn("bad", "put tick/b wrong");
  const [{ id }] = cluster.json("rewind", "--prefix", "tick/", "--only-tag", "bad", "--to", before, "--yes");
  const page = await openConsole(t, browser, `${cluster.url}rewinds/${id}`);
  await press(page, "Review the conflicts");
  await see(page, "Left alone.");
  assert.equal(await page.locator("ins").innerText(), "paid");
  const conflicts = page.url();
  await page.getByLabel("Rewind tick/a").check();
  await press(page, "Preview rewinding the ticked keys");
  await confirm(page, "settling", "tick/a");
  await see(page, "It changed 1 key");
  assert.deepEqual(stored("tick/"), { a: "paid" });

  await page.goto(conflicts);
  await see(page, `Rewind ${id + 1} has put it back`);
  assert.doesNotMatch(await page.locator("main").innerText(), /Left alone/);
  cluster.ebb(["undo", `${id}`, "--yes"]);
  await page.reload();
  await see(page, `has since undone rewind ${id}`);
  assert.doesNotMatch(await page.locator("main").innerText(), /can be undone|Undo…/);
});

test("confirms the plan that the form shows after Back", async (t) => {
  const before = now();
  txn("bad", "put back/a 1");
  txn("web", "put back/b 1");
  const page = await openConsole(t, browser, `${cluster.url}rewind?prefix=back/&at=${before}`);
  await see(page, "this changes 2 keys");
  await page.getByLabel("Only the writes tagged").fill("bad");
  await press(page, "Preview");
  await see(page, "this changes 1 key");
  await page.goBack();
  await see(page, "this changes 2 keys");
  assert.equal(await page.getByLabel("Only the writes tagged").inputValue(), "");
  assert.match(await page.locator(".confirm").innerText(), /whoever wrote since/);

  // However a browser fills the form in, Confirm does not start another plan than it shows.
  await page.getByLabel("Only the writes tagged").evaluate((/** @type {HTMLInputElement} */ input) => (input.value = "bad"));
  await confirm(page, "meant for one tag", "back/");
  await see(page, "You have changed the plan.");
  assert.deepEqual(stored("back/"), { a: "1", b: "1" });
});

test("keeps ticks from page to page, and ticks them all", async (t) => {
  const keys = Array.from({ length: 120 }, (_, i) => `many/${100 + i}`);
  putAll("web", keys, "good");
  putAll("bad", keys, "bad");
  putAll("web", keys, "bad-and-noted");
  const [{ id }] = cluster.json("rewind", "--prefix", "many/", "--only-tag", "bad", "--yes");
  const page = await openConsole(t, browser, `${cluster.url}rewinds/${id}?keys=1&conflicts=1`);
  await page.getByLabel("Rewind many/101").check();
  await press(page, "Next page");
  await see(page, "1 ticked on other pages");
  await page.getByLabel("Tick all on this page").check();
  await press(page, "First page");
  await see(page, "50 ticked on other pages");
  assert.ok(await page.getByLabel("Rewind many/101").isChecked());
  await press(page, "Preview rewinding the ticked keys");
  await see(page, "this changes 51 keys");
  await page.goBack();
  await press(page, "all of them, on every page");
  await confirm(page, "all", "many/");
  await see(page, "It changed 120 keys");
  assert.deepEqual(new Set(Object.values(stored("many/"))), new Set(["good"]));
});

test("carries what has been picked through every tab and form", async (t) => {
  txn("picked", "put carry/a 1");
  const page = await openConsole(t, browser, `${cluster.url}?prefix=carry/`);
  await page.locator(".labels").getByText("picked").click();
  const moment = await page.getByLabel("Moment", { exact: true }).inputValue();
  await page.getByRole("button", { name: "Add a prefix" }).click();
  await page.keyboard.type("typed/");
  for (const name of ["Show", "15m", "Data", "Show", "Changes", "Compare", "carry/a", "Show", "Health", "Find", "Rewind log", "Freezes", "Timeline", "Rewind"]) {
    await Promise.all([page.waitForEvent("load"), page.getByRole("button", { name, exact: true }).or(page.getByRole("link", { name, exact: true })).click()]);
  }
  const values = (/** @type {string} */ name) => page.locator(`#plan [name=${name}]`).evaluateAll((all) => all.map((input) => /** @type {HTMLInputElement} */ (input).value));
  assert.deepEqual([await values("prefix"), await values("tag"), await values("at"), await values("key")], [["carry/", "typed/"], ["picked"], [moment], []]);
});

test("shows every field that differs, under its own name", async (t) => {
  const fields = (/** @type {number} */ n) => Object.fromEntries(Array.from({ length: 230 }, (_, i) => [`f${i}`, n]));
  putAll("web", ["json/a"], JSON.stringify({ "a/b": 1, lines: ["x"], ...fields(1) }));
  const before = now();
  putAll("bad", ["json/a"], JSON.stringify({ "a/b": 2, lines: { 0: "x" }, ...fields(2) }));
  for (const path of [`diff?prefix=json/&at=${before}`, "key?key=json/a", "rewind?prefix=json/&tag=bad"]) {
    const page = await openConsole(t, browser, cluster.url + path);
    await page.getByText("221 more").click();
    await press(page, "Show the last 33 too");
    await page.getByText("221 more").click();
    const paths = await page.locator(".path").allInnerTexts();
    assert.deepEqual(paths.filter((name) => !name.startsWith("f")).sort(), ["a/b", "lines.0", "lines[0]"]);
    assert.equal(paths.length, 233);
  }
});

test("explains a time that is too late or too early, in the user's zone", async (t) => {
  const page = await openConsole(t, browser, `${cluster.url}data?prefix=json/&at=2200-01-01 12:00`);
  await see(page, /2200-01-01 12:00:00.000000 \+01:00 is in .* read in Europe\/Berlin.* type -10m/);
  await page.getByLabel("As of").fill("-1h");
  await press(page, "Show");
  await see(page, "This cluster did not exist at");

  cluster.ebb(["retention", "6s", "--yes"]);
  t.after(() => cluster.ebb(["retention", "24h"]));
  await page.goto(`${cluster.url}diff?prefix=json/&at=-1h`);
  const offered = await page.getByRole("alert").locator(".time").innerText();
  await sleep(1000);
  await page.getByLabel("Before").fill(offered);
  await press(page, "Compare");
  await see(page, /^From /);
  assert.equal(await page.getByRole("alert").count(), 0);
});

test("tells a user without the right to rewind before any form is filled in", async (t) => {
  const secure = await startSecureCluster();
  t.after(secure.stop);
  const password = secure.ebb(["users", "add", "auditor"]).trim();
  secure.ebb(["users", "grant", "auditor", "history", "--prefix", "invoice/"]);
  const before = secure.ebb(["now"]).trim();
  secure.ebb(["txn", "put", "invoice/1", "wrong", "put", "other/1", "wrong"]);
  const page = await openConsole(t, browser, `${secure.url}console/rewind`, { httpCredentials: { username: "auditor", password }, ignoreHTTPSErrors: true });
  await see(page, "You can look, but not change anything.");
  await page.goto(`${secure.url}console/?prefix=invoice/`);
  await see(page, "by root");
  await page.goto(`${secure.url}console/rewind?prefix=invoice/&at=${before}&user=root&dependents=cut`);
  await see(page, "You cannot start this rewind.");
  assert.equal(await page.locator(".confirm").count(), 0);

  secure.ebb(["rewind", "--all", "--to", before, "--yes"]);
  await press(page, "Rewind log");
  await see(page, "and keys that you may not see");
  await press(page, "Rewind 1");
  await see(page, "Committed");
  assert.equal(await page.getByText("Undo…").count(), 0);
});

test("fits a phone", async (t) => {
  const long = `phone/${"long".repeat(40)}`;
  const before = now();
  txn("a-deploy-with-a-rather-long-name/issue-invoices", `put ${long} ${"x".repeat(300)} add phone/account 5`);
  txn("web", `put ${long} {"total":1}`);
  txn("a-deploy-with-a-rather-long-name/issue-invoices", "put phone/b 1");
  cluster.ebb(["freeze", "add", "INC-89", "--prefix", "phone/", "--only-tag", "a-deploy-with-a-rather-long-name/issue-invoices"]);
  const plan = `prefix=phone/&tagprefix=a-deploy&at=${before}`;
  const page = await openConsole(t, browser, cluster.url);
  await page.setViewportSize({ width: 360, height: 740 });
  /** @type {(name: string, path: string) => Promise<void>} */
  const fits = async (name, path) => {
    await page.goto(cluster.url + path);
    assert.equal(await page.getByRole("alert").count(), 0, path);
    await screenshot(page, `phone-${name}`);
    const sideways = await page.evaluate(() => [document.documentElement, ...document.querySelectorAll(".card")].filter((e) => e.scrollWidth > e.clientWidth).length);
    assert.equal(sideways, 0, `${path} scrolls sideways`);
  };
  const pages = { timeline: `?${plan}`, data: "data?prefix=phone/", changes: `diff?${plan}`, key: `key?key=${long}`, preview: `rewind?${plan}`, freezes: "freezes", health: "health" };
  for (const [name, path] of Object.entries(pages)) await fits(name, path);
  const [{ id }] = cluster.json("rewind", "--prefix", "phone/", "--tag-prefix", "a-deploy", "--yes");
  const results = { log: "rewinds", result: `rewinds/${id}`, transactions: `rewinds/${id}?transactions=1`, conflicts: `rewinds/${id}?conflicts=1` };
  for (const [name, path] of Object.entries(results)) await fits(name, path);
});
