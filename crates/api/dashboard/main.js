// Polls the node that served the page.

import { isFollowingChain, SLOT_COUNT } from "./model.js";
import { renderPanels, renderSummary } from "./view.js";

/** @import {Block, Evidence, Overview} from "./model.js" */

const POLL_INTERVAL_MS = 500;
/** The node reads evidence from its disk. */
const EVIDENCE_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 3000;

/** @type {Block[]} */
let blocks = [];
/** @type {Evidence[] | undefined} */
let evidence;
/** @type {Overview | undefined} */
let latest;
let updatedAt = performance.now();

/** @param {string} path */
async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`${path} returned status ${response.status}`);
  return response.json();
}

async function pollOverview() {
  const nextHeight = (blocks.at(-1)?.height ?? 0) + 1;
  /** @type {Overview | undefined} */
  const overview = await fetchJson(`v1/overview?from_height=${nextHeight}`).catch(() => undefined);
  setTimeout(pollOverview, POLL_INTERVAL_MS);
  if (!overview) return;
  // A gap in the heights would look like missed slots.
  const hasGap = (overview.blocks[0]?.height ?? nextHeight) !== nextHeight;
  const isOtherChain = latest !== undefined && overview.chain_id !== latest.chain_id;
  const isRestored = (overview.height ?? 0) < (latest?.height ?? 0);
  if (isOtherChain) evidence = undefined;
  if (hasGap || isOtherChain || isRestored) blocks = [];
  blocks = isFollowingChain(overview) ? [...blocks, ...overview.blocks].slice(-SLOT_COUNT) : [];
  // An earlier epoch had another schedule and other validators.
  const epochBlocks = blocks.filter(({ epoch }) => epoch === overview.epoch);
  [latest, updatedAt] = [{ ...overview, blocks: epochBlocks }, performance.now()];
  renderPage();
}

function renderPage() {
  renderSummary(latest, evidence, performance.now() - updatedAt);
  if (latest) renderPanels(latest, evidence);
}

async function pollEvidence() {
  evidence = await fetchJson("v1/evidence").then((body) => body.evidence, () => evidence);
  setTimeout(pollEvidence, EVIDENCE_INTERVAL_MS);
}

// The age must advance while a request hangs.
setInterval(() => renderSummary(latest, evidence, performance.now() - updatedAt), POLL_INTERVAL_MS);
document.addEventListener("toggle", renderPage, { capture: true });
await Promise.all([pollOverview(), pollEvidence()]);
