// Connects the forms to the gateway, and keeps the account current.

import { downloadFile, fetchJson, hasToken, removeToken, sendRequest, storeToken, Unauthenticated } from "./gateway.js";
import { createNote, renderAccount, renderObligations, renderOpenItems, renderResults, renderVerdict } from "./view.js";

/** @import {OpenItem, Result} from "./view.js" */

const REFRESH_INTERVAL_MS = 3000;
/** A read that took long is repeated this many times as late, because it loads the nodes. */
const REFRESH_DELAY_FACTOR = 5;
const SELECT_PARTICIPANT = "Enter a participant above.";

/** Whose data the page shows. An auditor or an operator enters it. */
let participant = "";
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
  const children = await render().catch((error) => {
    if (error instanceof Unauthenticated && id !== "sign-in-output") signOut();
    return [createNote(error.message, error.message === SELECT_PARTICIPANT ? undefined : "bad")];
  });
  const element = getElement(id);
  // Unchanged text keeps its elements, and so the user's selection.
  const isUnchanged = element.textContent === children.map((child) => child.textContent).join("");
  if (latestRequests.get(id) === request && !isUnchanged) element.replaceChildren(...children);
}

/**
 * Like `updateOutput`, for an action of the user.
 * @param {string} id
 * @param {() => Promise<HTMLElement[]>} render
 */
function runAction(id, render) {
  getElement(id).replaceChildren(createNote("Working…"));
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
    handle((name) => `${fields.get(name)}`.trim());
  });
}

/** @type {Record<string, () => Promise<HTMLElement[]>>} */
const PANELS = {
  async problems() {
    const { mirror } = await fetchJson("status");
    return mirror.error ? [createNote(`The search lacks recent trades, because the SQL tables do not advance: ${mirror.error}`, "bad")] : [];
  },
  account: async () => renderAccount(await fetchJson("headroom", { participant: getParticipant() })),
  "open-items": async () => renderOpenItems((await fetchJson("open-items", { participant: getParticipant() })).items, participant),
  obligations: async () => renderObligations((await fetchJson("obligations", { participant: getParticipant() })).obligations),
};

/**
 * @param {string} id
 * @param {() => Promise<HTMLElement[]>} render
 */
async function refreshPanel(id, render) {
  const startedAt = performance.now();
  if (!document.hidden) await updateOutput(id, render);
  setTimeout(refreshPanel, Math.max(REFRESH_INTERVAL_MS, REFRESH_DELAY_FACTOR * (performance.now() - startedAt)), id, render);
}

function signOut() {
  removeToken();
  location.reload();
}

async function signIn() {
  const { member, outbox } = await fetchJson("status");
  participant = outbox ? member : "";
  getElement("member").textContent = member;
  getElement("participant-form").hidden = outbox !== null;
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

/** @param {string} tradeId */
async function findTrade(tradeId) {
  // The open items come first, so that a trade which settles meanwhile is in one of the two.
  /** @type {OpenItem[]} */
  const items = participant ? (await fetchJson("open-items", { participant })).items : [];
  const matches = items.filter((item) => item.trade.trade_id === tradeId);
  const { height, results } = await fetchJson("results", { trade_id: tradeId });
  const found = [...(results.length > 0 ? renderResults(results, downloadReceipt) : []), ...(matches.length > 0 ? renderOpenItems(matches, participant) : [])];
  const scope = participant ? "no result or pending confirmation" : "no result";
  return found.length > 0 ? found : [createNote(`This id has ${scope} up to block ${height}. Ids are case-sensitive.`)];
}

handleForm("sign-in-form", (getField) => {
  storeToken(getField("token"));
  runAction("sign-in-output", signIn);
});
handleForm("participant-form", (getField) => {
  participant = getField("participant");
  for (const [id, render] of Object.entries(PANELS)) runAction(id, render);
});
handleForm("search-form", (getField) => runAction("search-output", () => findTrade(getField("trade_id"))));
handleForm("statement-form", (getField) =>
  runAction("statement-output", async () => {
    const [day, name] = [getField("day"), getParticipant()];
    await downloadFile(`statements/${day}`, { participant: name, time_zone: getField("time_zone"), format: "csv" }, `statement-${name}-${day}.csv`);
    return [createNote(`The statement of ${day} is proven complete, and has been downloaded.`, "good")];
  }),
);
const receiptInput = /** @type {HTMLInputElement} */ (getElement("receipt-file"));
receiptInput.addEventListener("change", () =>
  runAction("receipt-output", async () => {
    const body = receiptInput.files?.[0];
    return body ? renderVerdict(await (await sendRequest("receipts/verify", {}, { method: "POST", body })).json()) : [];
  }),
);
getElement("sign-out").addEventListener("click", signOut);
document.querySelector("[name=time_zone]")?.setAttribute("value", Intl.DateTimeFormat().resolvedOptions().timeZone);
getElement("sign-in").hidden = false;
if (hasToken()) runAction("sign-in-output", signIn);
