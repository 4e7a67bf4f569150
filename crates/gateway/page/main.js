// Connects the forms to the gateway, and keeps the account current.

import { downloadFile, fetchJson, hasToken, removeToken, storeToken, Unauthenticated } from "./gateway.js";
import { createElement, createNote, MAX_TABLE_ROWS, renderAccount, renderObligations, renderOpenItems, renderResults, renderStatuses, renderVerdict } from "./view.js";

/** @import {OpenItem, Result} from "./view.js" */

const REFRESH_INTERVAL_MS = 3000;
/** A read that took long is repeated this many times as late, because it loads the nodes. */
const REFRESH_DELAY_FACTOR = 5;
const MAX_REFRESH_DELAY_MS = 10_000;
/** An older answer is marked. */
const MAX_AGE_MS = 20_000;
const SELECT_PARTICIPANT = "Enter a participant above.";

/** Whose data the page shows. An auditor or an operator enters it. */
let participant = "";
let hasOutbox = false;
let maxOpenItemCount = MAX_TABLE_ROWS;
/** @type {Map<string, {participant: string, requestedAt: number}>} The origin of each output that shows data. */
const origins = new Map();
/** @type {Map<string, symbol>} The latest request of each output. */
const latestRequests = new Map();

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

function getParticipant() {
  if (!participant) throw new Error(SELECT_PARTICIPANT);
  return participant;
}

/**
 * Fills the element `id` with the output of `render` or with its error, so that no outdated figure stays.
 * @param {string} id
 * @param {() => Promise<HTMLElement[]>} render
 */
async function updateOutput(id, render) {
  const request = Symbol(id);
  latestRequests.set(id, request);
  // Unlike `performance.now`, this clock continues while the computer sleeps.
  const origin = { participant, requestedAt: Date.now() };
  let hasFailed = false;
  const children = await render().catch((error) => {
    hasFailed = true;
    // The token stays, so that the sign-in after the reload names the cause.
    if (error instanceof Unauthenticated && id !== "sign-in-output") location.reload();
    return [createNote(error.message, error.message === SELECT_PARTICIPANT ? undefined : "bad")];
  });
  if (latestRequests.get(id) !== request) return;
  if (hasFailed) origins.delete(id);
  else origins.set(id, origin);
  const element = getElement(id);
  // Unchanged text keeps its elements, and so the user's selection.
  const isUnchanged = element.textContent === children.map((child) => child.textContent).join("");
  if (!isUnchanged) element.replaceChildren(...children);
  showAges();
}

function showAges() {
  for (const element of document.querySelectorAll("[id$=-age]")) {
    const origin = origins.get(element.id.replace(/-age$/, ""));
    const ageMs = origin ? Date.now() - origin.requestedAt : 0;
    const isOld = ageMs > MAX_AGE_MS;
    const name = origin?.participant ? ` for ${origin.participant}` : "";
    element.textContent = origin ? `Read${name} ${Math.floor(ageMs / 1000)} s ago.${isOld ? " It may be outdated." : ""}` : "";
    element.className = isOld ? "bad" : "";
  }
}

/**
 * Like `updateOutput`, for an action of the user.
 * @param {string} id
 * @param {() => Promise<HTMLElement[]>} render
 */
function runAction(id, render) {
  getElement(id).replaceChildren(createNote("Working…"));
  origins.delete(id);
  showAges();
  return updateOutput(id, render);
}

/**
 * @param {string} id
 * @param {(getField: (name: string) => string) => void} handle
 */
function handleForm(id, handle) {
  const form = /** @type {HTMLFormElement} */ (getElement(id));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const fields = new FormData(form);
    // A trade id may start or end with a space.
    handle((name) => (name === "trade_id" ? `${fields.get(name)}` : `${fields.get(name)}`.trim()));
  });
}

/** @returns {Promise<HTMLElement[]>} */
async function readOpenItems() {
  const { items } = await fetchJson("open-items", { participant: getParticipant() });
  const button = createElement("button", ["Show more"]);
  button.addEventListener("click", () => {
    maxOpenItemCount *= 2;
    updateOutput("open-items", readOpenItems);
  });
  return [...renderOpenItems(items, participant, maxOpenItemCount), ...(items.length > maxOpenItemCount ? [button] : [])];
}

/** @type {Record<string, () => Promise<HTMLElement[]>>} */
const PANELS = {
  async problems() {
    const { is_stalled, verified_height, mirror } = await fetchJson("status");
    if (is_stalled) return [createNote(`The network has stopped or is unreachable. The figures may lack the blocks after ${verified_height}.`, "bad")];
    return mirror.error ? [createNote(`The search lacks recent trades, because the SQL tables do not advance: ${mirror.error}`, "bad")] : [];
  },
  async account() {
    const parameters = { participant: getParticipant() };
    const [headroom, account] = await Promise.all([fetchJson("headroom", parameters), fetchJson("account", parameters)]);
    return renderAccount(headroom, account.is_suspended);
  },
  "open-items": readOpenItems,
  obligations: async () => renderObligations((await fetchJson("obligations", { participant: getParticipant() })).obligations),
};

/**
 * @param {string} id
 * @param {() => Promise<HTMLElement[]>} render
 */
async function refreshPanel(id, render) {
  const startedAt = performance.now();
  if (!document.hidden) await updateOutput(id, render);
  const delayMs = Math.min(MAX_REFRESH_DELAY_MS, REFRESH_DELAY_FACTOR * (performance.now() - startedAt));
  setTimeout(refreshPanel, Math.max(REFRESH_INTERVAL_MS, delayMs), id, render);
}

function signOut() {
  removeToken();
  location.reload();
}

async function signIn() {
  const { member, outbox } = await fetchJson("status");
  hasOutbox = outbox !== null;
  participant = hasOutbox ? member : "";
  getElement("member").textContent = member;
  getElement("participant-form").hidden = hasOutbox;
  getElement("sign-in").hidden = true;
  getElement("sign-out").hidden = false;
  document.querySelector("main")?.removeAttribute("hidden");
  for (const [id, render] of Object.entries(PANELS)) refreshPanel(id, render);
  return [];
}

/** @param {Result} result */
async function downloadReceipt({ height, trade: { buyer, seller, trade_id, delivery_start } }) {
  const parameters = { buyer, seller, trade_id, delivery_start };
  await downloadFile("receipts", parameters, `receipt-${trade_id}-${height}.json`).catch((error) => {
    getElement("search-output").append(createNote(error.message, "bad"));
  });
}

/**
 * Returns no element if nothing is known of `tradeId`.
 * @param {string} tradeId
 * @param {string} otherParty
 */
async function searchTrade(tradeId, otherParty) {
  // These reads follow the life of a trade, so that one which advances meanwhile is in one of them.
  const submissions = hasOutbox ? (await fetchJson("submissions", { unsettled_trade_id: tradeId })).submissions : [];
  /** @type {OpenItem[]} */
  const items = participant ? (await fetchJson("open-items", { participant })).items : [];
  const matches = items.filter((item) => item.trade.trade_id === tradeId);
  const { height, results } = await fetchJson("results", { trade_id: tradeId });
  const pairs = otherParty ? [{ buyer: getParticipant(), seller: otherParty }, { buyer: otherParty, seller: participant }] : [];
  const lookups = await Promise.all(pairs.map((pair) => fetchJson("trades", { ...pair, trade_id: tradeId })));
  const finalLookups = lookups.filter((lookup) => lookup.trade && !results.some((/** @type {Result} */ result) => result.height === lookup.height));
  const elements = [
    ...(results.length > 0 ? renderResults(results, downloadReceipt) : []),
    ...(finalLookups.length > 0 ? renderStatuses("Result", finalLookups) : []),
    ...(matches.length > 0 ? renderOpenItems(matches, participant, Infinity) : []),
    ...(submissions.length > 0 ? renderStatuses("Submission", submissions) : []),
  ];
  return { height, elements };
}

/**
 * @param {string} tradeId
 * @param {string} otherParty
 */
async function findTrade(tradeId, otherParty) {
  if (!tradeId.trim()) throw new Error("Enter a trade id.");
  let { height, elements } = await searchTrade(tradeId, otherParty);
  if (elements.length === 0 && tradeId !== tradeId.trim()) ({ height, elements } = await searchTrade(tradeId.trim(), otherParty));
  const scope = participant ? "no result or pending confirmation" : "no result";
  const hint = otherParty || !participant ? "" : " To find a trade that the other party has withdrawn, or one of a later block, enter that party too.";
  return elements.length > 0 ? elements : [createNote(`The gateway has ${scope} with this id up to block ${height}. Ids are case-sensitive.${hint}`)];
}

handleForm("sign-in-form", (getField) => {
  storeToken(getField("token"));
  runAction("sign-in-output", signIn);
});
handleForm("participant-form", (getField) => {
  participant = getField("participant");
  for (const id of ["search-output", "statement-output"]) {
    latestRequests.delete(id);
    origins.delete(id);
    getElement(id).replaceChildren();
  }
  for (const [id, render] of Object.entries(PANELS)) runAction(id, render);
});
handleForm("search-form", (getField) => runAction("search-output", () => findTrade(getField("trade_id"), getField("other_party"))));
handleForm("statement-form", (getField) =>
  runAction("statement-output", async () => {
    const [day, name] = [getField("day"), getParticipant()];
    const { height } = await fetchJson("account", { participant: name });
    const parameters = { participant: name, time_zone: getField("time_zone"), height: `${height}`, format: "csv" };
    await downloadFile(`statements/${day}`, parameters, `statement-${name}-${day}.csv`);
    const note = createNote(`The statement of ${name} for ${day} is proven complete up to block ${height}, and has been downloaded.`, "good");
    return [note, createNote("Later blocks can add trades until the day's last gate closes, and cancel trades.")];
  }),
);
const receiptInput = /** @type {HTMLInputElement} */ (getElement("receipt-file"));
receiptInput.addEventListener("change", () =>
  runAction("receipt-output", async () => {
    const body = receiptInput.files?.[0];
    // Otherwise the browser reports no change when the same file is chosen again.
    receiptInput.value = "";
    return body ? [createNote(body.name), ...renderVerdict(await fetchJson("receipts/verify", {}, { method: "POST", body }))] : [];
  }),
);
setInterval(showAges, 1000);
getElement("sign-out").addEventListener("click", signOut);
document.querySelector("[name=time_zone]")?.setAttribute("value", Intl.DateTimeFormat().resolvedOptions().timeZone);
getElement("sign-in").hidden = false;
if (hasToken()) runAction("sign-in-output", signIn);
