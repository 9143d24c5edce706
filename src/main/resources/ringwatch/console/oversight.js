// Who changed what, and the changes that wait for a second name.
import { askWhy, briefOn } from "./act.js";
import { json, messageOf, pathOf } from "./api.js";
import { changesBefore, describe, originsOf, presentOf, ROWS } from "./changes.js";
import { button, card, el, heading, hrefWith, table, toast } from "./dom.js";
import { age, count, time } from "./show.js";

/** @param {Visit} visit */
export async function approvalsPage(visit) {
  /** @type {Page<Approval>} */
  const page = await json(`approvals?limit=${ROWS}&after=${encodeURIComponent(visit.query.get("after") ?? "")}`);
  const context = await presentOf(page.items, visit.me);
  const rows = table(page.items, {
    Change: (request) => describe(request, context),
    "Asked by": ({ who }) => el("span", "said", who),
    "Waiting#": ({ at }) => age(at),
    "": (request) => answers(request, context, visit),
  });
  return [
    heading("Approvals", "These count only once a second name has approved them.", button("Refresh", visit.reload)),
    card(
      "",
      page.items.length ? rows : el("div", "empty", "Nothing waits for an approval."),
      page.items.length === ROWS && el("p", {}, el("a", { href: hrefWith(visit, "after", page.next) }, "Later ones")),
    ),
  ];
}

/** @param {string} name a namesake's ends in a colon and a number */
const personOf = (name) => name.toLowerCase().replace(/:.*/, "");

/**
 * @param {Approval} request
 * @param {ChangeContext} context
 * @param {Visit} visit
 */
function answers(request, context, visit) {
  if (personOf(request.who) === personOf(visit.me.name)) return el("span", "soft", "Needs a colleague");
  if (request.role === "admin" && visit.me.role !== "admin") return el("span", "soft", "Needs an admin");
  /** @param {boolean} approve */
  const answer = (approve) => () => ask(request, approve, context, visit).catch((failure) => toast(messageOf(failure)));
  const approve = button("Approve", answer(true), "good");
  // If this read fails, the approval itself meets the obstacle.
  json(`approvals/${request.id}`).then(
    (/** @type {Approval} */ { obstacle }) =>
      obstacle && approve.replaceWith(el("span", "error said", `Cannot be approved, because ${obstacle}.`)),
    () => {},
  );
  return el("div", "row end", approve, button("Decline", answer(false), "bad"));
}

/**
 * Before a release it shows all that colleagues did, and the answer vouches for just that much.
 * @param {Approval} request
 * @param {boolean} approve
 * @param {ChangeContext} context
 * @param {Visit} visit
 */
async function ask(request, approve, context, visit) {
  /** @type {Standing | undefined} */
  const transfer =
    approve && request.what.transfer ? await json(pathOf("transfer", `${request.what.transfer}`, "file")) : undefined;
  if (visit.signal.aborted || document.querySelector("dialog")) return;
  const details = [
    describe(request, context),
    transfer && el("p", "id", `From ${transfer.payer} to ${transfer.payee}`),
    ...(transfer ? briefOn(transfer) : []),
  ];
  const about = approve ? "It counts at once." : "The request ends, and nothing changes.";
  askWhy(
    { title: approve ? "Approve" : "Decline", subject: `Asked by ${request.who}`, about, maxLength: 0, details },
    async () => {
      const view = { seen: transfer?.read_at, alerts_through: transfer?.alerts_through };
      await json(`approvals/${request.id}`, { approve, ...view });
      toast(approve ? "You approved it." : "You declined it.");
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
