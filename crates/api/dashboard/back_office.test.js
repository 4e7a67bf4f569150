// Opens the gateway's page in headless Chromium.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { chromium } from "playwright-core";

import { binary, Devnet } from "./devnet.js";

/** @import {Page} from "playwright-core" */
/** @import {TestContext} from "node:test" */

const MARKUP_ID = `<img src=x onerror="document.title='script'">&a=1#${"W".repeat(45)}`;
const DAY = new Date(Date.now() + 2 * 86_400_000).toISOString().slice(0, 10);

const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath });
const devnet = new Devnet();
/** @type {import("node:child_process").ChildProcess[]} */
const processes = [];
/** @type {Awaited<ReturnType<typeof startGateway>>} */
let buyer;
/** @type {typeof buyer} */
let seller;

/** @param {string} name */
async function startGateway(name) {
  const directory = join(devnet.parentDirectory, name);
  const options = ["--dir", devnet.directory, "--as", name, "--data-dir", directory, "--listen", "127.0.0.1:0"];
  const child = spawn(binary, ["gateway", ...options], { stdio: ["ignore", "pipe", "ignore"] });
  processes.push(child);
  const url = `${await once(child.stdout, "data")}`.trim();
  const [token, readOnlyToken] = ["token", "read-only-token"].map((file) => readFileSync(join(directory, file), "utf8").trim());
  return { child, url, token: `${token}`, readOnlyToken: `${readOnlyToken}` };
}

/**
 * @param {typeof buyer} gateway
 * @param {[string, string][]} rows The id and the price of each trade
 */
async function submitTrades({ url, token }, rows) {
  const terms = { buyer: "utility-000", seller: "utility-001", zone: "zone-0", delivery_start: `${DAY}T12:00:00Z`, duration_min: 15, quantity_mwh: "12.5" };
  const body = JSON.stringify(rows.map(([trade_id, price_per_mwh]) => ({ ...terms, trade_id, price_per_mwh })));
  const response = await fetch(`${url}/v1/trades/bulk?timeout_s=60`, { method: "POST", headers: { Authorization: `Bearer ${token}` }, body });
  assert.ok(response.ok, await response.text());
}

/**
 * @param {TestContext} context
 * @param {string} url
 * @param {number} width
 */
async function openPage(context, url, width) {
  const page = await browser.newPage({ viewport: { width, height: 900 }, timezoneId: "Europe/Berlin" });
  page.setDefaultTimeout(60_000);
  /** @type {Error[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  context.after(() => page.close().then(() => assert.deepEqual(errors, [])));
  await page.goto(url);
  return page;
}

/**
 * @param {Page} page
 * @param {string} label
 * @param {string} text
 */
async function submitField(page, label, text) {
  await page.getByLabel(label).fill(text);
  await page.getByLabel(label).press("Enter");
}

/**
 * @param {Page} page
 * @param {string} name The button's text
 */
async function downloadFile(page, name) {
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name, exact: true }).click()]);
  assert.match(download.suggestedFilename(), /^[\w.-]+$/);
  return readFileSync(await download.path(), "utf8");
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} hasText
 */
const waitForText = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

before(async () => {
  devnet.start("--validators 4 --producers 2 --block-interval-ms 200");
  buyer = await startGateway("utility-000");
  seller = await startGateway("utility-001");
  await submitTrades(buyer, [["cleared", "10"]]);
  await submitTrades(seller, [["cleared", "10"]]);
  execFileSync(binary, ["transaction", "apply", "--dir", devnet.directory, "close-cycle", "monday", "--value-date", DAY], { stdio: "pipe" });
  await submitTrades(buyer, [[MARKUP_ID, "84.21"], ["<b>disputed</b>", "48"], ["waiting", "1"]]);
  await submitTrades(seller, [[MARKUP_ID, "84.21"], ["<b>disputed</b>", "84"]]);
  for (let rowCount = 0; rowCount < 2; ) {
    const response = await fetch(`${buyer.url}/v1/results`, { headers: { Authorization: `Bearer ${buyer.token}` } });
    rowCount = (await response.json()).results?.length ?? 0;
  }
});

after(async () => {
  await browser.close();
  for (const child of processes) child.kill("SIGKILL");
  devnet.stop();
});

for (const width of [1440, 360]) {
  test(`a clerk sees the account, finds a trade, and checks its receipt at a width of ${width}`, async (context) => {
    const page = await openPage(context, buyer.url, width);
    await submitField(page, "Token", "wrong");
    await waitForText(page, "#sign-in-output", "does not accept this token");
    await submitField(page, "Token", buyer.readOnlyToken);
    await waitForText(page, "#account dl > div", "Cash balance-1,052.625");
    await waitForText(page, "#account dl > div", "Headroom999,998,822.375");
    await waitForText(page, "#obligations tr", /monday.*To the house125\.000\.00due/);
    await waitForText(page, "#open-items tbody tr:first-child", "price_per_mwh: utility-000 has 48.00, utility-001 has 84.00<b>disputed</b>");

    await submitField(page, "Trade id", "waiting");
    await waitForText(page, "#search-output", "Awaits utility-001");
    await submitField(page, "Trade id", "absent");
    await waitForText(page, "#search-output", "no result or pending confirmation");
    await submitField(page, "Trade id", MARKUP_ID);
    await waitForText(page, "#search-output", `settled${MARKUP_ID}`);
    const receipt = await downloadFile(page, "Download");
    for (const [text, expected] of [["{", "Invalid"], [receipt.replace("84.21", "84.22"), "results_root"], [receipt, "Valid. It proves the result settled"]]) {
      await page.getByLabel("Receipt file").setInputFiles({ name: "receipt.json", mimeType: "application/json", buffer: Buffer.from(`${text}`) });
      await waitForText(page, "#receipt-output", `${expected}`);
    }

    await page.getByLabel("Delivery day").fill(DAY);
    const statement = await downloadFile(page, "Download CSV");
    assert.match(statement, /^,"summary",.*-1177\.62500.*"Europe\/Berlin"/m);

    assert.equal(await page.locator("main img, main b").count(), 0);
    assert.equal(await page.title(), "Hinterland back office");
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
    if (process.env.SCREENSHOT_DIRECTORY) await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `back-office-${width}.png`), fullPage: true });

    await page.reload();
    await page.getByRole("button", { name: "Sign out" }).click();
    await page.getByLabel("Token").waitFor();
    assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  });
}

test("an auditor selects a participant, whose figures disappear when the gateway stops", async (context) => {
  const auditor = await startGateway("auditor");
  const page = await openPage(context, auditor.url, 1440);
  await submitField(page, "Token", auditor.readOnlyToken);
  await submitField(page, "Participant", "utility-001");
  await waitForText(page, "#account dl > div", "Cash balance1,052.625");
  auditor.child.kill("SIGKILL");
  await waitForText(page, "#account", /^The gateway does not answer\.$/);
});

test("a search denies no trade that exists, and every open item is reachable", async (context) => {
  await submitTrades(seller, [["retracted", "1"]]);
  const identity = "buyer=utility-000&seller=utility-001&trade_id=retracted";
  assert.ok((await fetch(`${seller.url}/v1/trades?${identity}`, { method: "DELETE", headers: { Authorization: `Bearer ${seller.token}` } })).ok);
  await submitTrades(seller, [["refused", "1"]]);
  await submitTrades(buyer, [["refused", "2"], [" padded ", "3"], ...Array.from({ length: 110 }, (_, index) => /** @type {[string, string]} */ ([`open-${index}`, "1"]))]);

  const page = await openPage(context, buyer.url, 1280);
  await submitField(page, "Token", buyer.readOnlyToken);
  await waitForText(page, "#account", "are in EUR");
  await page.getByRole("button", { name: "Show more" }).click();
  await page.locator("#open-items tbody tr").nth(110).waitFor();
  for (const [tradeId, expected] of [["refused", "mismatchrefused"], [" padded ", "3.0037.50"], [" waiting ", "Awaits utility-001"], ["retracted", "enter that party too"]]) {
    await submitField(page, "Trade id", `${tradeId}`);
    await waitForText(page, "#search-output", `${expected}`);
  }
  await submitField(page, "Other party", "utility-001");
  await waitForText(page, "#search-output", "withdrawnretracted");
  await waitForText(page, "#search-output-age", /Read for utility-000 \d+ s ago/);
});

test("a receipt that has changed is checked again", async (context) => {
  const page = await openPage(context, buyer.url, 1440);
  await submitField(page, "Token", buyer.readOnlyToken);
  const receipt = await (await fetch(`${buyer.url}/v1/submissions/1/receipt`, { headers: { Authorization: `Bearer ${buyer.token}` } })).text();
  const path = join(devnet.parentDirectory, "receipt.json");
  for (const [text, expected] of [[`\ufeff${receipt}`, "does not show a later cancellation"], [receipt.replace('"10.00"', '"11.00"'), "has been altered"]]) {
    writeFileSync(path, `${text}`);
    await page.getByLabel("Receipt file").setInputFiles(path);
    await waitForText(page, "#receipt-output", `${expected}`);
    assert.equal(await page.getByLabel("Receipt file").inputValue(), "");
  }
});

test("a slow read, a proxy's error, a suspension and a stalled chain are named", async (context) => {
  const page = await openPage(context, buyer.url, 1440);
  await submitField(page, "Token", buyer.readOnlyToken);
  await submitField(page, "Trade id", "waiting");
  await waitForText(page, "#search-output", "Awaits utility-001");
  await page.route("**/v1/obligations*", (route) => route.fulfill({ status: 502, body: "<html>Bad Gateway</html>" }));
  await waitForText(page, "#obligations", "A proxy has answered with status 502");
  await page.route("**/v1/open-items*", () => {});
  await waitForText(page, "#open-items-age", /Read for utility-000 \d\d s ago/);
  await waitForText(page, "#open-items", "The gateway does not answer");
  await waitForText(page, "#search-output-age.bad", "It may be outdated");

  execFileSync(binary, ["transaction", "apply", "--dir", devnet.directory, "suspend", "utility-000"], { stdio: "pipe" });
  await waitForText(page, "#account", "is suspended");
  devnet.signalNodes("SIGKILL", "validator-0", "validator-1");
  await waitForText(page, "#problems", "The network has stopped or is unreachable");
});
