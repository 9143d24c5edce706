// Calls to the node that served the page.
import { token } from "./token.js";
import { plainly } from "./words.js";

const PATIENCE_MILLIS = 20_000;

/** A node gives a long read up after four minutes. */
const LONG_PATIENCE_MILLIS = 260_000;

/** A failure whose message is in an analyst's words. Its status is 0 unless a node gave one. */
export class Problem extends Error {
  /**
   * @param {number} status
   * @param {string} detail
   * @param {number} [despite] what to send to overrule the objections to a release
   */
  constructor(status, detail, despite) {
    super(detail);
    this.status = status;
    this.despite = despite;
  }
}

/**
 * @param {string} path
 * @param {object} [body] makes it a POST
 * @param {object} [how]
 * @param {string} [how.method]
 * @param {string} [how.bearer] in place of the tab's token
 * @param {number} [how.patienceMillis]
 * @param {AbortSignal} [how.signal] hangs up
 * @param {Record<string, string>} [how.fields] what the page calls the body's fields
 */
export async function call(path, body, { method, bearer, patienceMillis = PATIENCE_MILLIS, signal, fields } = {}) {
  const response = await fetch(`v1/${path}`, {
    method: method ?? (body ? "POST" : "GET"),
    headers: {
      authorization: `Bearer ${bearer ?? token()}`,
      "content-type": "application/json",
    },
    body: body ? JSON.stringify(body) : null,
    cache: "no-store",
    // A sign-out must not be called off by going on to the provider's page.
    keepalive: method === "DELETE",
    signal: AbortSignal.any([AbortSignal.timeout(patienceMillis), ...(signal ? [signal] : [])]),
  }).catch(() => undefined);
  if (response?.ok) return response;
  const problem = await response?.json().catch(() => undefined);
  if (response && typeof problem?.detail === "string")
    throw new Problem(response.status, plainly(problem.detail, fields), problem.despite);
  // An error that is no problem document is a proxy's, and tells no more than silence does.
  throw silence(body);
}

/** @param {object} [body] */
function silence(body) {
  const doubt = body ? ", so it is not known whether this was done" : "";
  return new Problem(0, `This node does not answer${doubt}. Try again, or open the console on another node.`);
}

/**
 * @template T
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<T>}
 */
export const json = async (path, body) => (await call(path, body)).json().catch(() => Promise.reject(silence(body)));

/**
 * For a read that the node goes on with until its caller hangs up.
 * @template T
 * @param {string} path
 * @param {AbortSignal} signal
 * @returns {Promise<T>}
 */
export const longJson = async (path, signal) =>
  (await call(path, undefined, { patienceMillis: LONG_PATIENCE_MILLIS, signal }))
    .json()
    .catch(() => Promise.reject(silence()));

/** @param {unknown} error */
export function messageOf(error) {
  if (error instanceof Problem) return error.message;
  if (error instanceof URIError) return "This address is not a valid one.";
  reportError(error);
  return "The console met a fault. Reload the page.";
}

/**
 * The id goes in the query, since a browser drops `.` and `..` from a path.
 * @param {string} kind
 * @param {string} id
 * @param {string} rest of the path
 * @param {Record<string, string | number>} [query]
 */
export const pathOf = (kind, id, rest, query = {}) =>
  `${kind}s/-/${rest}?${new URLSearchParams(Object.entries({ id, ...query }).map(([name, value]) => [name, `${value}`]))}`;
