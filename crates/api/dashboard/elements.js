// Updates the page in place. Data reaches it only as text nodes and attribute values.

/**
 * @typedef {{tag: string, text?: string, attributes?: Record<string, string | boolean>,
 *   fraction?: number, children?: Item[]}} Item
 */

/** @param {number | undefined} value */
export const formatNumber = (value) => (value === undefined ? "–" : Math.round(value).toLocaleString("en"));

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Makes the children of `parent` match `items`. Reusing elements keeps a tooltip open.
 * @param {HTMLElement} parent
 * @param {Item[]} items
 */
export function renderItems(parent, items) {
  while (parent.children.length > items.length) parent.lastElementChild?.remove();
  items.forEach(({ tag, text, attributes = {}, fraction, children }, index) => {
    const element = /** @type {HTMLElement} */ (
      parent.children[index] ?? parent.appendChild(document.createElement(tag))
    );
    if (text !== undefined && element.textContent !== text) element.textContent = text;
    for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, `${value}`);
    if (fraction !== undefined) element.style.setProperty("--fraction", `${fraction}`);
    if (children) renderItems(element, children);
  });
}

/**
 * @param {string} tag
 * @param {string} name
 * @param {string} detail
 * @param {boolean} isAlert
 * @returns {Item}
 */
export function createLabel(tag, name, detail, isAlert) {
  const children = [{ tag: "span", text: name }, { tag: "small", text: detail }];
  return { tag, attributes: { class: "label", "data-alert": isAlert }, children };
}

/** @param {number} durationMs */
export function formatAge(durationMs) {
  const seconds = Math.floor(durationMs / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${formatNumber(seconds / 3600)} h`;
}

/**
 * Fills the body of the table `id`, if the details element around it is open.
 * @param {string} id
 * @param {() => string[][]} listRows
 */
export function renderTable(id, listRows) {
  const body = getElement(id);
  const rows = body.closest("details")?.open ? listRows() : [];
  renderItems(body, rows.map((cells) => ({ tag: "tr", children: cells.map((text) => ({ tag: "td", text })) })));
}
