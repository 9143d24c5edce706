// Calls to the node that served the page. The token lives only as long as the tab.

const TOKEN = "ringwatch-token";
const PATIENCE_MILLIS = 20_000;

export class Problem extends Error {
  /**
   * @param {number} status
   * @param {string} detail
   */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;

/** @param {string | null} token */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN);
  else sessionStorage.setItem(TOKEN, token);
}

/**
 * @param {string} path
 * @param {object} [body] makes it a POST
 */
export async function call(path, body) {
  const response = await fetch(`v1/${path}`, {
    method: body ? "POST" : "GET",
    headers: { authorization: `Bearer ${sessionStorage.getItem(TOKEN)}`, "content-type": "application/json" },
    body: body ? JSON.stringify(body) : null,
    cache: "no-store",
    signal: AbortSignal.timeout(PATIENCE_MILLIS),
  }).catch(() => {
    throw new Problem(0, "This node does not answer. Try again, or open the console on another node.");
  });
  if (!response.ok) throw new Problem(response.status, (await response.json()).detail);
  return response;
}

/**
 * @template T
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<T>}
 */
export const json = async (path, body) => (await call(path, body)).json();

/** @param {unknown} error */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));

/**
 * @param {string} kind
 * @param {string} id
 */
export const pathOf = (kind, id) => `${kind}s/${encodeURIComponent(id)}`;
