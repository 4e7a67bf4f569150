// Runs Prometheus with the shipped rules and the documented scrape intervals against a devnet.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { join, resolve } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Devnet } from "./devnet.js";

const TOPOLOGY = "--validators 4 --producers 2";
const HEALTHY_OBSERVER_COUNT = `count(hinterland_available_validators{role!="validator"} == 4)`;

async function findFreePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  await once(server.close(), "close");
  return port;
}

/**
 * Waits until the response of `url` matches `pattern`.
 * @param {string} url
 * @param {RegExp} pattern
 * @param {number} timeoutMs
 */
async function waitForResponse(url, pattern, timeoutMs) {
  const deadline = performance.now() + timeoutMs;
  const fetchText = () => fetch(url).then((response) => response.text(), String);
  for (let text = await fetchText(); !pattern.test(text); text = await fetchText()) {
    assert.ok(performance.now() < deadline, `${pattern} does not match ${text} within ${timeoutMs} ms`);
    await sleep(100);
  }
}

/**
 * Starts Prometheus, waits until `query` has the value 4, and returns the URL of the alerts. Both
 * Prometheus and `devnet` stop with the test.
 * @param {import("node:test").TestContext} context
 * @param {Devnet} devnet
 * @param {string} query
 */
async function startPrometheus(context, devnet, query) {
  const static_configs = devnet.listNodes().map(({ name, role, api_url }) => ({
    targets: [new URL(api_url).host],
    labels: { node: name, role, ...(role === "validator" ? {} : { __scrape_interval__: "1s" }) },
  }));
  const job = { job_name: "hinterland", scrape_interval: "15s", scrape_timeout: "1s", static_configs };
  const configFile = join(devnet.directory, "prometheus.yml");
  const rule_files = [resolve("../../../monitoring/alerts.yml")];
  writeFileSync(configFile, JSON.stringify({ rule_files, scrape_configs: [job] }));
  const address = `127.0.0.1:${await findFreePort()}`;
  const flags = [`--config.file=${configFile}`, `--web.listen-address=${address}`];
  const prometheus = spawn("prometheus", flags.concat(`--storage.tsdb.path=${devnet.directory}/tsdb`), { stdio: "ignore" });
  context.after(async () => {
    if (prometheus.kill("SIGKILL")) await once(prometheus, "exit");
    devnet.stop();
  });
  await waitForResponse(`http://${address}/api/v1/query?query=${encodeURIComponent(query)}`, /,"4"\]/, 60_000);
  return `http://${address}/api/v1/alerts`;
}

test("the alerts name the missing validators within 5 s", async (context) => {
  const devnet = new Devnet();
  devnet.start(TOPOLOGY);
  const alertsUrl = await startPrometheus(context, devnet, HEALTHY_OBSERVER_COUNT);
  devnet.signalNodes("SIGKILL", "validator-3");
  await waitForResponse(alertsUrl, /These are unavailable: validator-3 ?"},"state":"firing"/, 5000);
  devnet.signalNodes("SIGKILL", "validator-2");
  await waitForResponse(alertsUrl, /validators are unavailable: validator-2 validator-3 ?"},"state":"firing"/, 5000);
});

test("the alerts name the loss of all producers within 5 s", async (context) => {
  const devnet = new Devnet();
  devnet.start(TOPOLOGY);
  const alertsUrl = await startPrometheus(context, devnet, HEALTHY_OBSERVER_COUNT);
  devnet.signalNodes("SIGKILL", "producer-0", "producer-1");
  await waitForResponse(alertsUrl, /no producer is available"},"state":"firing"/, 5000);
});

test("the alerts name a future genesis time within 5 s of the nodes' start", async (context) => {
  const devnet = new Devnet();
  devnet.createBeforeGenesis(TOPOLOGY);
  const alertsUrl = await startPrometheus(context, devnet, `count(up{role!="validator"})`);
  devnet.startAllNodes();
  await waitForResponse(alertsUrl, /its genesis time is in the future"},"state":"firing"/, 5000);
});

test("the alerts name the validators whose clocks stall the chain within 5 s", async (context) => {
  const devnet = new Devnet();
  devnet.start(TOPOLOGY);
  const setClocksBack = devnet.prepareClockStep("validator-2", "validator-3");
  const alertsUrl = await startPrometheus(context, devnet, HEALTHY_OBSERVER_COUNT);
  setClocksBack();
  await waitForResponse(alertsUrl, /^(?=.*clock of validator-2 [^}]*},"state":"firing")(?=.*clock of validator-3 )/, 5000);
});

test("the alerts name clocks that were all set back within 5 s", async (context) => {
  const devnet = new Devnet();
  devnet.start(TOPOLOGY);
  const setClocksBack = devnet.prepareClockStep(...devnet.listNodes().map((node) => node.name));
  const alertsUrl = await startPrometheus(context, devnet, HEALTHY_OBSERVER_COUNT);
  setClocksBack();
  await waitForResponse(alertsUrl, /the clocks are behind its latest block"},"state":"firing"/, 5000);
});
