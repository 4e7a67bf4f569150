// Calls the gateway that served the page. The token lasts as long as the tab.

const TOKEN_KEY = "token";
const REQUEST_TIMEOUT_MS = 15_000;
const DOWNLOAD_TIMEOUT_MS = 300_000;

export class Unauthenticated extends Error {}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const removeToken = () => sessionStorage.removeItem(TOKEN_KEY);
/** @param {string} token */
export const storeToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

/**
 * @param {string} path
 * @param {Record<string, string>} parameters
 * @param {RequestInit} [options]
 */
async function sendRequest(path, parameters, options) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` };
  const response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, { headers, cache: "no-store", ...options }).catch(() => {
    throw new Error("The gateway does not answer.");
  });
  if (response.status === 401) throw new Unauthenticated("The gateway does not accept this token.");
  if (!response.ok) {
    const body = await response.json().catch(() => undefined);
    throw new Error(body?.message ?? `A proxy has answered with status ${response.status} in place of the gateway.`);
  }
  return response;
}

/**
 * @param {string} path
 * @param {Record<string, string>} [parameters]
 * @param {RequestInit} [options]
 */
export async function fetchJson(path, parameters = {}, options = {}) {
  return (await sendRequest(path, parameters, { ...options, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })).json();
}

/**
 * @param {string} path
 * @param {Record<string, string>} parameters
 * @param {string} fileName
 */
export async function downloadFile(path, parameters, fileName) {
  const href = URL.createObjectURL(await (await sendRequest(path, parameters, { signal: AbortSignal.timeout(DOWNLOAD_TIMEOUT_MS) })).blob());
  Object.assign(document.createElement("a"), { href, download: fileName.replace(/[^\w.-]/g, "_") }).click();
  URL.revokeObjectURL(href);
}
