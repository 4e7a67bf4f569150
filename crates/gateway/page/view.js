// Builds the page's elements. Data reaches them only as text nodes, and an amount stays a string.

/**
 * @typedef {{trade_id: string, buyer: string, seller: string, zone: string, delivery_start: string,
 *   duration_min: number, quantity_mwh: string, price_per_mwh: string}} Trade
 * @typedef {{submitter: string, trade: Trade, refused_trade: Trade | null,
 *   differing_fields: (keyof Trade)[], action_required_by: string[]}} OpenItem
 * @typedef {{height: number, block_time: string, result: string, trade: Trade, cancellation_height: number | null}} Result
 * @typedef {string | HTMLElement} Content
 */

export const MAX_TABLE_ROWS = 100;
const TRADE_HEADERS = ["Trade id", "Buyer", "Seller", "Zone", "Delivery, UTC", "MWh", "Price", "Amount"];

/**
 * @param {string} tag
 * @param {Content[]} children
 * @param {string} [className]
 */
export function createElement(tag, children, className = "") {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/**
 * @param {string} text
 * @param {"good" | "bad"} [className]
 */
export const createNote = (text, className) => createElement("p", [text], className);

/**
 * Groups the thousands, and drops the zeros after the second decimal.
 * @param {string} amount
 */
const formatAmount = (amount) => amount.replace(/\d(?=(\d{3})+\.)/g, "$&,").replace(/(\.\d\d\d*?)0+$/, "$1");

/**
 * Multiplies a quantity with three decimals by a price with two, exactly.
 * @param {Trade} trade
 */
function computeAmount({ quantity_mwh, price_per_mwh }) {
  const units = BigInt(quantity_mwh.replace(".", "")) * BigInt(price_per_mwh.replace(".", ""));
  const digits = `${units < 0n ? -units : units}`.padStart(6, "0");
  return `${units < 0n ? "-" : ""}${digits.slice(0, -5)}.${digits.slice(-5)}`;
}

/**
 * @param {string[]} headers
 * @param {Content[][]} rows
 * @param {number} [totalCount]
 */
function createTable(headers, rows, totalCount = rows.length) {
  const createCell = (/** @type {Content} */ content, /** @type {number} */ index) => {
    const cell = createElement("td", content === "" ? [] : [content]);
    cell.dataset.label = headers[index];
    return cell;
  };
  const head = createElement("tr", headers.map((header) => createElement("th", [header])));
  const body = rows.map((cells) => createElement("tr", cells.map(createCell)));
  const table = createElement("table", [createElement("thead", [head]), createElement("tbody", body)]);
  return totalCount > rows.length ? [table, createNote(`These are the first ${rows.length} of ${totalCount}.`)] : [table];
}

/** @param {Trade} trade */
function listTradeCells(trade) {
  const { trade_id, buyer, seller, zone, delivery_start, duration_min, quantity_mwh, price_per_mwh } = trade;
  const delivery = `${delivery_start.slice(0, 16).replace("T", " ")}, ${duration_min} min`;
  return [trade_id, buyer, seller, zone, delivery, quantity_mwh, price_per_mwh, formatAmount(computeAmount(trade))];
}

/**
 * @param {{height: number, currency: string, cash_balance: string, headroom: string, credit_limit: string, collateral: string, exposure: string}} account
 * @param {boolean} isSuspended
 */
export function renderAccount({ height, currency, cash_balance, headroom, credit_limit, collateral, exposure }, isSuspended) {
  const figures = { "Cash balance": cash_balance, Headroom: headroom, "Credit limit": credit_limit, Collateral: collateral, Exposure: exposure };
  const items = Object.entries(figures).map(([name, amount]) => {
    const className = name === "Headroom" && amount.startsWith("-") ? "bad" : "";
    return createElement("div", [createElement("dt", [name]), createElement("dd", [formatAmount(amount)], className)]);
  });
  const notices = isSuspended ? [createNote("This participant is suspended, and cannot trade whatever its headroom.", "bad")] : [];
  return [...notices, createElement("dl", items), createNote(`Proven at block ${height}. All amounts and prices are in ${currency}.`)];
}

/** @param {OpenItem} item */
function describeItem({ submitter, trade, refused_trade, differing_fields, action_required_by }) {
  if (!refused_trade || differing_fields.length === 0) return `Awaits ${action_required_by.join(" and ")}`;
  const otherParty = submitter === trade.buyer ? trade.seller : trade.buyer;
  const lines = differing_fields.map((field) => `${field}: ${submitter} has ${trade[field]}, ${otherParty} has ${refused_trade[field]}`);
  return createElement("span", [["Mismatch", ...lines].join("\n")], "bad");
}

/**
 * Lists the mismatches first, and then the items that await `participant`.
 * @param {OpenItem[]} items
 * @param {string} participant
 * @param {number} maxRowCount
 */
export function renderOpenItems(items, participant, maxRowCount) {
  if (items.length === 0) return [createNote("Nothing is pending.")];
  const getRank = (/** @type {OpenItem} */ item) => (item.differing_fields.length > 0 ? 0 : item.action_required_by.includes(participant) ? 1 : 2);
  const [mismatches, own, others] = [0, 1, 2].map((rank) => items.filter((item) => getRank(item) === rank).length);
  const shown = items.toSorted((first, second) => getRank(first) - getRank(second)).slice(0, maxRowCount);
  const rows = shown.map((item) => [describeItem(item), ...listTradeCells(item.trade)]);
  const summary = `Mismatches: ${mismatches}. Awaiting ${participant}: ${own}. Awaiting the other party: ${others}.`;
  return [createNote(summary), ...createTable(["State", ...TRADE_HEADERS], rows, items.length)];
}

/** @param {{cycle: string, cycle_number: number, value_date: string, direction: string, amount: string, paid_amount: string, status: string, reference: string}[]} obligations */
export function renderObligations(obligations) {
  if (obligations.length === 0) return [createNote("No settlement cycle has created an obligation.")];
  const sorted = obligations.toSorted((first, second) => Number(first.status === "paid") - Number(second.status === "paid") || second.cycle_number - first.cycle_number);
  const rows = sorted.slice(0, MAX_TABLE_ROWS).map(({ cycle, value_date, direction, amount, paid_amount, status, reference }) => {
    const payer = direction === "from_participant" ? "To the house" : "From the house";
    return [cycle, value_date, payer, formatAmount(amount), formatAmount(paid_amount), status.replace("_", " "), reference];
  });
  return createTable(["Cycle", "Value date", "Direction", "Amount", "Paid", "Status", "Reference"], rows, obligations.length);
}

/**
 * @param {Result[]} results
 * @param {(result: Result) => void} downloadReceipt
 */
export function renderResults(results, downloadReceipt) {
  const rows = results.map((result) => {
    const button = createElement("button", ["Download"]);
    button.addEventListener("click", () => downloadReceipt(result));
    const state = result.cancellation_height === null ? result.result : `settled, and cancelled in block ${result.cancellation_height}`;
    return [createElement("span", [state], state === "settled" ? "good" : "bad"), ...listTradeCells(result.trade), `${result.height}`, button];
  });
  return createTable(["Result", ...TRADE_HEADERS, "Block", "Receipt"], rows);
}

/**
 * @param {string} header
 * @param {{status: string, trade: Trade}[]} entries
 */
export const renderStatuses = (header, entries) => createTable([header, ...TRADE_HEADERS], entries.map(({ status, trade }) => [status, ...listTradeCells(trade)]));

/** @param {{is_valid: boolean, reason: string | null, result: string, height: number, trade: Trade | null}} verdict */
export function renderVerdict({ is_valid, reason, result, height, trade }) {
  if (!is_valid) return [createNote("Invalid. This file is no receipt, has been altered, or is not of this chain.", "bad"), createNote(`The check reports: ${reason}`)];
  const note = createNote(`Valid. It proves the result ${result} in block ${height}.`, ["settled", "applied"].includes(result) ? "good" : undefined);
  const hints = result === "settled" ? [createNote("A receipt does not show a later cancellation. Find the trade to see whether it stands.")] : [];
  return trade ? [note, ...hints, ...createTable(TRADE_HEADERS, [listTradeCells(trade)])] : [note];
}
