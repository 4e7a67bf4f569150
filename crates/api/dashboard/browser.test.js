// Opens the dashboard of a devnet in headless Chromium.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { chromium } from "playwright-core";

import { binary, Devnet } from "./devnet.js";

/** @import {Page} from "playwright-core" */
/** @import {TestContext} from "node:test" */

/** The promised time from a fault to its diagnosis. */
const WITHIN_5_S = { timeout: 5000 };

const executablePath =
  process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath });
const sharedDevnet = new Devnet();

/** @param {string} name */
const findNode = (name) => sharedDevnet.findNode(name);

async function createPage(width = 1440) {
  const page = await browser.newPage({ viewport: { width, height: 900 } });
  page.setDefaultTimeout(60_000);
  return page;
}

/**
 * Starts a devnet for one test, and opens the dashboard of its validator-0 once all are available.
 * @param {TestContext} context
 * @param {number} validatorCount
 * @param {number} producerCount
 */
async function openOwnDevnet(context, validatorCount, producerCount) {
  const devnet = new Devnet();
  const page = await createPage();
  context.after(() => page.close().finally(() => devnet.stop()));
  devnet.start(`--validators ${validatorCount} --producers ${producerCount}`);
  await page.goto(devnet.findNode("validator-0").api_url);
  await findFigure(page, "Validators available", `${validatorCount} / ${validatorCount}`).waitFor();
  return { devnet, page };
}

/**
 * @param {Page} page
 * @param {string} name
 * @param {string | RegExp} value
 */
function findFigure(page, name, value) {
  return page.locator("#figures > div", { hasText: name }).filter({ hasText: value });
}

/**
 * @param {Page} page
 * @param {string} level
 * @param {string | RegExp} hasText
 */
function findProblem(page, level, hasText) {
  return page.locator(`#problems [data-level=${level}]`, { hasText });
}

before(() => sharedDevnet.start("--validators 4 --producers 3 --fault producer-2=invalid"));

after(async () => {
  await browser.close();
  sharedDevnet.stop();
});

test("the page shows a killed producer, its backup and evidence, from its own node only", async () => {
  const page = await createPage();
  const { api_url } = findNode("validator-0");
  /** @type {string[]} */
  const problems = [];
  page.on("console", (message) => /Content.Security/.test(message.text()) && problems.push(message.text()));
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("request", (request) => request.url().startsWith(api_url) || problems.push(request.url()));
  const response = await page.goto(api_url);
  assert.match(response?.headers()["content-security-policy"] ?? "", /default-src 'none'/);
  await page.locator("#slots > :nth-child(2) [data-kind=primary]").first().waitFor();
  process.kill(findNode("producer-1").pid, "SIGKILL");
  await page.locator("#slots > :nth-child(2) [data-alert=true]").waitFor();
  await page.locator("#slots > :nth-child(1) [data-kind=backup]").first().waitFor();
  await page.locator("#evidence", { hasText: /producer-2.*invalid block/ }).waitFor();
  await findProblem(page, "critical", /proven misbehaviour of producer-2 \(invalid block\) within the last \d min/).waitFor();
  assert.equal(await page.locator("#validators i").count(), 4);
  assert.deepEqual(problems, []);
});

test("old evidence leaves the problems, and keeps its age in the panel", async () => {
  const page = await createPage();
  await page.goto(findNode("validator-0").api_url);
  await findProblem(page, "critical", "proven misbehaviour").waitFor();
  await page.route("**/v1/overview*", async (route) => {
    const json = await (await route.fetch()).json();
    json.current_slot += (3.2 * 3_600_000) / json.block_interval_ms;
    await route.fulfill({ json });
  });
  await page.locator("#evidence", { hasText: /producer-2.*invalid block.*3 h ago/ }).waitFor();
  assert.equal(await findProblem(page, "critical", "proven misbehaviour").count(), 0);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a mute and a censoring producer are named, and so is a dead leader without a successor", async (context) => {
  const { devnet, page } = await openOwnDevnet(context, 4, 3);
  const load = spawn(binary, ["bench", "--dir", devnet.directory, "--rate", "200", "--duration-s", "120", "--report", `${devnet.directory}/report.json`], { stdio: "ignore" });
  context.after(() => load.kill("SIGKILL"));
  for (const [fault, expected] of [["censor", "producer-1 may be censoring"], ["mute", "producer-1 answers, but has missed"]]) {
    devnet.signalNodes("SIGKILL", "producer-1");
    devnet.runCommand(`start producer-1 --fault producer-1=${fault}`);
    await findProblem(page, "warning", `${expected}`).waitFor();
    assert.equal(await findProblem(page, "warning", /producer-[02]/).count(), 0);
  }
  const leader = `${await findFigure(page, "Leader", "term").locator("dd").first().textContent()}`;
  devnet.signalNodes("SIGKILL", "validator-2", "validator-3", leader);
  await findProblem(page, "critical", "no quorum").waitFor();
  await page.locator("#figures > [data-level=critical]", { hasText: `${leader}disconnected` }).waitFor();
});

test("1,000 validators fit the page, and text from the node stays text", async () => {
  const page = await createPage();
  const markup = "<img src=x>";
  await page.route("**/v1/overview*", async (route) => {
    const response = await route.fetch();
    /** @type {import("./model.js").Overview} */
    const json = await response.json();
    json.validators = Array.from({ length: 1000 }, (_, index) => index);
    json.status.leader = markup;
    json.diagnosis.available_validator_count = 999;
    json.diagnosis.unavailable_nodes = [{ node: "validator-0", reason: "disconnected" }];
    json.diagnosis.problems = [{ kind: "nodes_unavailable", is_critical: false, message: markup }];
    for (const block of json.blocks) block.signers = `fe${"ff".repeat(124)}`;
    await route.fulfill({ json });
  });
  await page.goto(findNode("validator-1").api_url);
  await page.locator("#figures", { hasText: "999 / 1,000" }).waitFor();
  assert.match((await page.locator("#validators [data-kind=unavailable]").getAttribute("title")) ?? "", /^validator-0:/);
  assert.equal(await page.getByText(markup).count(), 2);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 1440);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("the page says when its node is unreachable", async () => {
  const page = await createPage();
  const node = findNode("validator-3");
  await page.goto(node.api_url);
  await page.locator("#node-name", { hasText: "validator-3" }).waitFor();
  process.kill(node.pid, "SIGKILL");
  await page.locator("#node-state", { hasText: "unreachable" }).waitFor();
  await findProblem(page, "critical", "out of date").waitFor();
  await page.locator("#data-age", { hasText: /updated [3-9] s ago/ }).waitFor();
});

test("a removed validator and a removed producer are not shown", async () => {
  const page = await createPage();
  await page.route("**/v1/overview*", async (route) => {
    const response = await route.fetch();
    const json = { ...(await response.json()), validators: [1, 2, 3, 9], producers: [0, 8] };
    await route.fulfill({ json });
  });
  await page.goto(findNode("validator-1").api_url);
  await page.locator("#slots", { hasText: "producer-8" }).waitFor();
  assert.deepEqual(await page.locator("#validators i").allTextContents(), ["1", "2", "3", "9"]);
  assert.equal(await page.locator("#slots .row").count(), 2);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("every figure is readable at 390 px with a keyboard alone", async () => {
  const page = await createPage(390);
  await page.goto(findNode("validator-1").api_url);
  await page.locator("#slots [data-kind=primary]").first().waitFor();
  for (const [table, hasText] of Object.entries({ slot: /producer-0/, validator: /validator-2available\d+ \/ \d+/ })) {
    await page.keyboard.press("Tab");
    await page.keyboard.press("Enter");
    await page.locator(`#${table}-table tr`, { hasText }).first().waitFor();
  }
  const hiddenTexts = await page.locator("main :is(small, span, dd, td, #validators i)").evaluateAll((elements) =>
    elements
      .filter((element) => {
        const isClipped = element.scrollWidth > element.clientWidth || element.getBoundingClientRect().right > 390;
        return element.textContent && (!element.checkVisibility() || isClipped);
      })
      .map((element) => element.textContent),
  );
  assert.deepEqual(hiddenTexts, []);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
});

test("killed validators are named within 5 s, and no producer is blamed for the stall", async (context) => {
  const { devnet, page } = await openOwnDevnet(context, 10, 7);
  devnet.signalNodes("SIGKILL", "validator-7", "validator-8", "validator-9");
  await findProblem(page, "warning", /no margin.*validator-7, validator-8, validator-9/).waitFor(WITHIN_5_S);
  await page.evaluate(() => {
    const problems = /** @type {HTMLElement} */ (document.getElementById("problems"));
    const recordError = () => /no margin: 6 of/.test(problems.textContent ?? "") && problems.setAttribute("data-was-wrong", "");
    new MutationObserver(recordError).observe(problems, { childList: true, subtree: true });
  });
  devnet.signalNodes("SIGKILL", "validator-6");
  await findProblem(page, "critical", /no quorum.*validator-6, validator-7/).waitFor(WITHIN_5_S);
  assert.equal(await page.locator("#problems").getAttribute("data-was-wrong"), null);
  assert.equal(await findFigure(page, "Validators available", "6 / 10").getAttribute("data-level"), "critical");
  assert.deepEqual(await page.locator("#validators [data-kind=unavailable]").allTextContents(), ["6", "7", "8", "9"]);
  await page.locator("#slots [data-kind=empty]").nth(6).waitFor();
  assert.equal(await page.locator("#slots [data-alert=true]").count(), 0);
  assert.equal(await findFigure(page, "Final height", /[3-9] s old/).getAttribute("data-level"), "warning");

  // A node that restarts during the stall has no recent block.
  devnet.signalNodes("SIGKILL", "validator-0");
  devnet.runCommand("start validator-0");
  await page.reload();
  await findProblem(page, "critical", "no quorum").waitFor();
  await page.locator("#validators [data-kind=available]", { hasText: "1" }).waitFor();
  assert.equal(await page.locator("#validators [data-kind=available]", { hasText: /[1-5]/ }).count(), 5);
});

test("killed producers are named within 5 s, and no validator is blamed", async (context) => {
  const { devnet, page } = await openOwnDevnet(context, 4, 3);
  devnet.signalNodes("SIGKILL", "producer-0", "producer-1", "producer-2");
  await findProblem(page, "critical", "no producer is available").waitFor(WITHIN_5_S);
  assert.equal(await page.locator("#slots [data-alert=true]", { hasText: "disconnected" }).count(), 3);
  assert.equal(await page.locator("#validators [data-kind=available]").count(), 4);
});

test("the block that ends a stall counts for and against no producer", async (context) => {
  const { devnet, page } = await openOwnDevnet(context, 4, 7);
  /** @returns {Promise<import("./model.js").Overview>} */
  const fetchOverview = async () => (await fetch(`${devnet.findNode("validator-0").api_url}/v1/overview`)).json();
  // Just after a block, no other is certified that could end the stall instead.
  const { height } = await fetchOverview();
  while ((await fetchOverview()).height === height) await sleep(5);
  devnet.signalNodes("SIGKILL", "validator-2", "validator-3");
  await page.locator("#slots [data-kind=empty]").nth(6).waitFor();
  devnet.runCommand("start validator-2 validator-3");
  await page.locator("#figures dd", { hasText: /^0 s old/ }).waitFor();
  const { blocks } = await fetchOverview();
  const fallback = blocks.findLast((block) => block.is_fallback) ?? assert.fail("no block is a fallback block");
  await page.locator("details", { has: page.locator("#slot-table") }).locator("summary").click();
  const row = page.locator("#slot-table tr", { has: page.locator(`td:first-child:text-is("${fallback.slot}")`) });
  assert.match(await row.innerText(), /no regular block/);
});

test("a future genesis time is named within 5 s of the nodes' start", async (context) => {
  const devnet = new Devnet();
  const page = await createPage();
  context.after(() => page.close().finally(() => devnet.stop()));
  devnet.createBeforeGenesis("--validators 4 --producers 2");
  devnet.startAllNodes();
  const deadline = performance.now() + WITHIN_5_S.timeout;
  const openPage = () => page.goto(devnet.findNode("validator-0").api_url).catch(() => null);
  while (!(await openPage())) assert.ok(performance.now() < deadline, "validator-0 does not answer");
  const problem = findProblem(page, "critical", /the genesis time .* is in the future/);
  await problem.waitFor({ timeout: Math.max(1, deadline - performance.now()) });
  assert.equal(await page.locator("#slots [data-alert=true]").count(), 0);
});

test("the validators whose clocks stall the chain are named within 5 s", async (context) => {
  const { devnet, page } = await openOwnDevnet(context, 4, 2);
  const setClocksBack = devnet.prepareClockStep("validator-2", "validator-3");
  devnet.waitUntilHealthy();
  await findFigure(page, "Validators available", "4 / 4").waitFor();
  setClocksBack();
  await findProblem(page, "critical", /wrong clock.*validator-2 is 60 s behind, validator-3 is 60 s behind/).waitFor(WITHIN_5_S);
  assert.equal(await page.locator("#slots [data-alert=true]").count(), 0);
});

test("catching up is not shown as finality, and a removed node blames nobody", async (context) => {
  const { devnet, page } = await openOwnDevnet(context, 7, 2);
  const absenceMs = 6000;
  devnet.signalNodes("SIGSTOP", "validator-0");
  devnet.signalNodes("SIGKILL", "validator-1");
  await sleep(absenceMs);
  devnet.signalNodes("SIGCONT", "validator-0");
  devnet.runCommand("start validator-1");
  for (const name of ["validator-0", "validator-1"]) {
    await page.goto(devnet.findNode(name).api_url);
    await findFigure(page, "Final height", "0 s old").waitFor();
    const text = await findFigure(page, "Finality", /p99 \d/).locator("dd").last().innerText();
    assert.ok(Number(text.replace(/p99|\D/g, "")) < absenceMs / 2, `${name}: ${text}`);
  }

  devnet.runCommand("change --remove validator-1");
  await findProblem(page, "critical", "validator-1 is not a node of epoch 1").waitFor();
  assert.equal(await page.locator("#validators [data-kind=unknown]").count(), 6);
  assert.equal(await page.locator("main [data-alert=true]").count(), 0);
});

test("an archive shows how many blocks it lacks", async (context) => {
  const devnet = new Devnet();
  const page = await createPage();
  context.after(() => page.close().finally(() => devnet.stop()));
  devnet.start("--validators 4 --producers 1 --archives 1");
  await page.goto(devnet.findNode("archive-0").api_url);
  await findFigure(page, "Missing blocks", /blocks0to fetch/).waitFor();
  await page.route("**/v1/overview*", async (route) => {
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), missing_block_count: 1234 } });
  });
  assert.equal(await findFigure(page, "Missing blocks", "1,234").getAttribute("data-level"), "warning");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a node that recovers, syncs or is isolated shows no old figure as current", async (context) => {
  const { devnet, page } = await openOwnDevnet(context, 4, 1);
  const waitForFigures = () => page.locator("#slots [data-kind=primary]").first().waitFor();
  const assertNoFigures = async () => {
    assert.equal(await page.locator("#slots [data-kind=primary]").count(), 0);
    for (const name of ["Trades per second", "Finality", "Leader"]) {
      assert.doesNotMatch(await findFigure(page, name, "").locator("dd").first().innerText(), /\d/, name);
    }
    assert.equal(await findProblem(page, "warning", "not following the chain").count(), 1);
  };
  await waitForFigures();
  devnet.signalNodes("SIGKILL", "validator-0", "validator-2", "validator-3");
  devnet.runCommand("start validator-0");
  await page.locator("#node-state", { hasText: "recovering" }).waitFor();
  await assertNoFigures();

  devnet.runCommand("start validator-2 validator-3");
  await waitForFigures();
  const others = devnet.listNodes().map((node) => node.name).filter((name) => name !== "validator-0");
  devnet.signalNodes("SIGKILL", ...others);
  await findProblem(page, "critical", "connected to no other node").waitFor();
  await assertNoFigures();

  devnet.runCommand(`start ${others.join(" ")}`);
  await waitForFigures();
  devnet.runCommand("change --remove validator-0");
  await page.locator("#node-state", { hasText: "syncing" }).waitFor();
  await assertNoFigures();
});

test("an open page drops the blocks of a chain that was replaced or restored", async (context) => {
  const { page } = await openOwnDevnet(context, 4, 1);
  for (const change of [{ chain_id: "f".repeat(64) }, { height: 0 }]) {
    await page.locator("#slots [data-kind=primary]").first().waitFor();
    await page.route("**/v1/overview*", async (route) => {
      const json = { ...(await (await route.fetch()).json()), ...change, blocks: [], missing_block_count: 1234 };
      await route.fulfill({ json });
    });
    await findFigure(page, "Missing blocks", "1,234").waitFor();
    assert.equal(await page.locator("#slots [data-kind=primary]").count(), 0);
    await page.unrouteAll({ behavior: "ignoreErrors" });
  }
});
