// Signing in through the OpenID Connect provider. The tab holds all that is known of an attempt, so any node can finish it.
import { call, json, Problem } from "./api.js";

const ATTEMPT = "ringwatch-attempt";
const SIGNED_OUT = "ringwatch-signed-out";
const TRIES = 6;
const redirect_uri = location.origin + location.pathname;

/** @returns {Promise<boolean>} */
export const hasProvider = () =>
  json("sign-in").then(
    (/** @type {{enabled: boolean}} */ offer) => offer.enabled,
    () => false,
  );

/** After a sign-out the provider asks anew who this is, so that a colleague can take the seat. */
export async function goToProvider() {
  const query = new URLSearchParams({ redirect_uri, ...(localStorage.getItem(SIGNED_OUT) && { prompt: "login" }) });
  const { url, state, token } = await (await call(`sign-in?${query}`, undefined, { method: "POST" })).json();
  sessionStorage.setItem(ATTEMPT, JSON.stringify({ state, token, page: location.hash }));
  location.assign(url);
}

/**
 * Takes the provider's answer out of the address, if there is one.
 * @returns {Promise<string | undefined>} the session's token
 */
export async function returnFromProvider() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("state")) return undefined;
  const attempt = JSON.parse(sessionStorage.getItem(ATTEMPT) ?? "{}");
  sessionStorage.removeItem(ATTEMPT);
  history.replaceState(null, "", redirect_uri + (attempt.page ?? ""));
  if (answer.get("state") !== attempt.state) throw new Problem(0, "This sign-in was not begun in this tab.");
  const code = answer.get("code");
  if (!code) throw new Problem(0, `The provider says: ${answer.get("error_description") ?? answer.get("error")}`);
  await persistently(`session?${new URLSearchParams({ redirect_uri, code })}`, "POST", attempt.token);
  localStorage.removeItem(SIGNED_OUT);
  return attempt.token;
}

/**
 * Ends a session on every node. Any other token goes on working.
 * @param {string | null} token
 */
export async function closeSession(token) {
  if (!token?.startsWith("rws_")) return;
  localStorage.setItem(SIGNED_OUT, "true");
  await persistently("session", "DELETE", token).catch((failure) => {
    if (failure.status !== 401) throw failure;
  });
}

/**
 * Outlasts a change of leader, and behind a load balancer the loss of a node.
 * @param {string} path
 * @param {string} method
 * @param {string} bearer
 */
async function persistently(path, method, bearer) {
  for (let left = TRIES - 1; ; left--) {
    try {
      return await call(path, undefined, { method, bearer });
    } catch (failure) {
      if (left === 0 || !(failure instanceof Problem && [0, 429, 503, 504].includes(failure.status))) throw failure;
      await new Promise((resume) => setTimeout(resume, 500));
    }
  }
}
