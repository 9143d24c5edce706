// Who changed what, and the changes that wait for a second name.
import { askWhy } from "./act.js";
import { call, json, messageOf } from "./api.js";
import { changesBefore, describe, originsOf, presentOf, ROWS } from "./changes.js";
import { button, card, el, heading, hrefWith, table, toast } from "./dom.js";
import { briefOn, briefOnCase } from "./remarks.js";
import { RULE_TITLES } from "./settings.js";
import { age, count, time } from "./show.js";
import { renamed } from "./words.js";

/** @param {Visit} visit */
export async function approvalsPage(visit) {
  /** @type {Page<Approval>} */
  const page = await json(`approvals?limit=${ROWS}&after=${encodeURIComponent(visit.query.get("after") ?? "")}`);
  const context = await presentOf(page.items, visit.me);
  const rows = table(page.items, {
    Change: (request) => describe(request, context),
    "Asked by": ({ who }) => el("span", "said", who),
    "Waiting#": ({ at }) => age(at),
    "": (request) => answers(request, visit),
  });
  return [
    heading("Approvals", "These count only once a second name has approved them.", button("Refresh", visit.reload)),
    card(
      "",
      page.items.length
        ? rows
        : el("div", "empty", `Nothing ${visit.query.has("after") ? "later " : ""}waits for an approval.`),
      el(
        "p",
        "row apart",
        visit.query.has("after") && el("a", { href: "#/approvals" }, "From the oldest"),
        page.items.length === ROWS && el("a", { href: hrefWith(visit, "after", page.next) }, "Later ones"),
      ),
    ),
  ];
}

/** @param {string} name a namesake's ends in a colon and a number */
const personOf = (name) => name.toLowerCase().replace(/:.*/, "");

/**
 * @param {Approval} request
 * @param {Visit} visit
 */
function answers(request, visit) {
  /** @param {"Approve" | "Decline" | "Withdraw"} title */
  const answer = (title, className = "") =>
    button(title, () => ask(request.id, title, visit).catch((failure) => toast(messageOf(failure))), className);
  const isOwn = request.who.toLowerCase() === visit.me.name.toLowerCase();
  const needs =
    personOf(request.who) === personOf(visit.me.name)
      ? "a colleague"
      : request.role === "admin" && visit.me.role !== "admin" && "an admin";
  const prospect = needs ? el("span", "soft", `Needs ${needs}`) : answer("Approve", "good");
  // If this read fails, the approval itself meets the obstacle.
  json(`approvals/${request.id}`).then(
    (/** @type {Approval} */ { obstacle }) =>
      obstacle &&
      prospect.replaceWith(el("span", "error said", `Cannot be approved, because ${renamed(obstacle, RULE_TITLES)}.`)),
    () => {},
  );
  return el("div", "row end", prospect, isOwn ? answer("Withdraw") : !needs && answer("Decline", "bad"));
}

const EFFECTS = {
  Approve: { about: "It counts at once.", done: "You approved it." },
  Decline: { about: "The request ends, and nothing changes.", done: "You declined it." },
  Withdraw: { about: "The request ends, and nothing changes.", done: "You withdrew it." },
};

/**
 * It shows the request and its standing as they are now, and the answer vouches for just that much.
 * @param {string} id
 * @param {keyof typeof EFFECTS} title
 * @param {Visit} visit
 */
async function ask(id, title, visit) {
  /** @type {Approval} */
  const request = await json(`approvals/${id}`);
  const { standing, seen } = request;
  const details = [
    describe(request, await presentOf([request], visit.me)),
    ...(standing && "objections" in standing
      ? [el("p", "id", `From ${standing.payer} to ${standing.payee}`), ...briefOn(standing)]
      : standing
        ? briefOnCase(standing)
        : []),
  ];
  const isDeclinedRelease = title === "Decline" && request.what.action === "release";
  const about = isDeclinedRelease
    ? "The request ends. A release that is declined counts against its transfer."
    : EFFECTS[title].about;
  if (visit.signal.aborted || document.querySelector("dialog")) return;
  askWhy(
    { title, subject: `Asked by ${request.who}`, about, maxLength: 0, details },
    async () => {
      await call(`approvals/${id}`, { approve: title === "Approve", seen }, { fields: RULE_TITLES });
      toast(EFFECTS[title].done);
    },
    visit.reload,
  );
}

/** @param {Visit} visit */
export async function changesPage(visit) {
  if (visit.me.role !== "admin") return [heading("Changes", "Only an admin can read them.")];
  const before = visit.query.get("before");
  const page = await changesBefore(before);
  const context = await originsOf(page, visit.me);
  const rows = table(page.items, {
    "When (UTC)": ({ at }) => time(at),
    Who: ({ who, approved_by }) => el("span", "said", approved_by ? `${who}, approved by ${approved_by}` : who),
    Change: (change) => describe(change, context),
    "Position#": ({ position }) => count(position),
  });
  return [
    heading("Changes", "Every change but transfers, newest first.", button("Refresh", visit.reload)),
    card(
      "",
      page.items.length ? rows : el("div", "empty", "Nothing has been changed."),
      el(
        "p",
        "row apart",
        before && el("a", { href: "#/changes" }, "From the newest"),
        page.items.length === ROWS && el("a", { href: hrefWith(visit, "before", page.next) }, "Earlier changes"),
      ),
    ),
  ];
}
