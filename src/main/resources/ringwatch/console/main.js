// Signing in, the menu, and drawing the page that the address names.
import { closeDialogs } from "./act.js";
import { json, messageOf, Problem } from "./api.js";
import { casePage, transferPage } from "./case.js";
import { button, byId, card, el } from "./dom.js";
import { lookPage, searchPage } from "./look.js";
import { approvalsPage, changesPage } from "./oversight.js";
import { overviewPage, watchCluster } from "./overview.js";
import { closeSession, goToProvider, hasProvider, returnFromProvider } from "./provider.js";
import { queuePage, timeoutsPage, waitingPage } from "./queues.js";
import { reportPage } from "./report.js";
import { rulesPage } from "./rules.js";
import { setToken, shareToken, signOutEverywhere, token } from "./token.js";
import { tracePage } from "./trace.js";

/** @type {Map<string, (visit: Visit) => Promise<Child[]>>} */
const PAGES = new Map([
  ["", overviewPage],
  ["queue", queuePage],
  ["timeouts", timeoutsPage],
  ["waiting", waitingPage],
  ["report", reportPage],
  ["rules", rulesPage],
  ["approvals", approvalsPage],
  ["changes", changesPage],
  ["case", casePage],
  ["transfer", transferPage],
  ["trace", tracePage],
  ["search", searchPage],
  ["account", lookPage("account")],
  ["customer", lookPage("customer")],
  ["identifier", lookPage("identifier")],
]);

const MENU = {
  "#/": "Overview",
  "#/queue": "Cases",
  "#/timeouts": "Timeouts",
  "#/waiting": "Waiting",
  "#/report": "Report",
  "#/approvals": "Approvals",
  "#/rules": "Rules",
};

/** @type {Me | undefined} */
let session;
/** @type {AbortController | undefined} */
let watching;
let shown = new AbortController();
let latest = shown;
let shownAddress = "";
/** Kept, since a dialog that a sign-out closes has the page drawn again. */
let whySignedOut = "";

/** The old page stays until the new one is ready, and a page that was overtaken is never shown. */
async function draw() {
  takeTokenFromAddress();
  if (token() === null) return signOut(whySignedOut);
  const visit = new AbortController();
  if (latest !== shown) latest.abort();
  latest = visit;
  byId("page").ariaBusy = "true";
  try {
    show(visit, await pageOf(visit.signal));
  } catch (failure) {
    if (visit.signal.aborted) return;
    if (failure instanceof Problem && (failure.status === 401 || failure.status === 403))
      return signOut(failure.message);
    show(visit, [
      card(
        "",
        el("h1", {}, "This page cannot be shown"),
        el("p", "error", messageOf(failure)),
        button("Try again", draw),
        location.hash.includes("?") &&
          el("p", {}, el("a", { href: location.hash.replace(/\?.*/, "") }, "Show it without filters")),
      ),
    ]);
  }
}

/** @param {AbortSignal} signal */
async function pageOf(signal) {
  const [, name = "", id = "", query] = /^#?\/?([^/?]*)\/?([^?]*)\??(.*)/.exec(location.hash) ?? [];
  watching ??= watch();
  const me =
    session ??
    (await signIn().catch((failure) => {
      // A node that is out of touch cannot say whose the token is, but it can name the nodes that are down.
      if (name !== "" || !(failure instanceof Problem && failure.status === 503)) throw failure;
    }));
  if (!me) return overviewPage({ signal });
  for (const link of byId("menu").querySelectorAll("a")) {
    link.ariaCurrent = link.hash === `#/${name === "case" ? "queue" : name}` ? "page" : null;
  }
  const page = PAGES.get(name);
  if (!page) throw new Problem(0, "There is no page at this address.");
  return page({ id: decodeURIComponent(id), query: new URLSearchParams(query), me, signal, reload: draw });
}

/**
 * @param {AbortController} visit
 * @param {Child[]} content
 */
function show(visit, content) {
  if (visit.signal.aborted) return;
  shown.abort();
  shown = visit;
  if (shownAddress !== location.hash) closeDialogs();
  shownAddress = location.hash;
  byId("page").replaceChildren(el("div", "stack", ...content));
  byId("page").ariaBusy = null;
}

/** A link may carry a token in its fragment, which browsers never send. It leaves the address at once. */
function takeTokenFromAddress() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (given) {
    endSession();
    setToken(given);
    history.replaceState(null, "", "#/");
  }
}

async function signIn() {
  /** @type {Me} */
  const me = await json("me");
  if (me.role === "bank")
    throw new Problem(403, "This is a bank's token. The console needs an analyst's or an admin's.");
  session = me;
  whySignedOut = "";
  const text = el("input", {
    type: "search",
    required: true,
    ariaLabel: "Search",
    placeholder: "Find a transfer, account, customer, phone or email",
  });
  const search = el("form", { role: "search" }, text);
  search.onsubmit = (event) => {
    event.preventDefault();
    location.hash = `#/search?${new URLSearchParams({ q: text.value })}`;
    search.reset();
  };
  const links = Object.entries({ ...MENU, ...(me.role === "admin" && { "#/changes": "Changes" }) }).map(
    ([href, name]) => el("a", { href }, name),
  );
  byId("menu").replaceChildren(
    el("nav", {}, ...links),
    search,
    el("span", "said", me.name),
    button("Sign out", () => {
      closeSession(token()).catch(() => signOut("The cluster was not reached, so the session lasts until it expires."));
      signOutEverywhere();
      signOut();
    }),
  );
  return me;
}

function watch() {
  const end = new AbortController();
  watchCluster(end.signal, signOut);
  return end;
}

function endSession() {
  watching?.abort();
  watching = undefined;
  byId("banner").replaceChildren();
  session = undefined;
  byId("menu").replaceChildren();
}

function signOut(problem = "") {
  whySignedOut = problem;
  closeDialogs();
  endSession();
  setToken(null);
  latest.abort();
  latest = new AbortController();
  const field = el("input", { type: "password", required: true, pattern: "\\s*[!-~]+\\s*", autocomplete: "off" });
  const title = el("h1", {}, "Sign in");
  const error = el("p", { className: "error", role: "alert" }, problem);
  const submit = el("button", "primary", "Sign in");
  const form = el(
    "form",
    "card login",
    title,
    el("p", "soft", "An admin makes a token with “ringwatch token create --role analyst”."),
    el("label", {}, "Token", field),
    error,
    submit,
  );
  hasProvider().then((has) => {
    if (!has) return;
    const go = () => goToProvider().catch((failure) => error.replaceChildren(messageOf(failure)));
    title.after(el("p", {}, button("Use single sign-on", go, "primary")));
    submit.className = "";
  });
  form.onsubmit = (event) => {
    event.preventDefault();
    setToken(field.value.trim());
    draw();
  };
  show(latest, [el("div", {}, form)]);
  field.focus();
}

addEventListener("hashchange", () => {
  closeDialogs();
  draw().then(() => scrollTo(0, 0));
});
returnFromProvider()
  .then(
    (session) => {
      if (session) setToken(session);
      draw();
    },
    (failure) => (token() === null ? signOut(messageOf(failure)) : void draw()),
  )
  .then(() => shareToken(draw));
