// Who changed what, and the changes that wait for a second name.
import { askWhy, briefOn } from "./act.js";
import { json, messageOf, pathOf } from "./api.js";
import { button, card, el, heading, hrefWith, table, toast } from "./dom.js";
import { age, chip, count, link, money, short, time } from "./show.js";

const ROWS = 100;

/** @type {Record<string, string>} */
const DEEDS = {
  note: "Note on",
  take: "Take",
  put_back: "Put back",
  confirm: "Confirm fraud in",
  false_alarm: "False alarm in",
  reopen: "Reopen",
  open_case: "Open a case from",
  report: "Report as fraud",
  release: "Release",
  reject: "Reject",
  flag_mule: "Flag as a mule",
  unflag_mule: "Remove the mule flag of",
  exempt: "Exempt",
  unexempt: "End the exemption of",
};

/** @param {Visit} visit */
export async function approvalsPage(visit) {
  /** @type {Page<Approval>} */
  const page = await json(`approvals?limit=${ROWS}&after=${encodeURIComponent(visit.query.get("after") ?? "")}`);
  const rows = table(page.items, {
    Change: (request) => describe(request, visit.me),
    "Asked by": ({ who }) => el("span", "said", who),
    "Waiting#": ({ at }) => age(at),
    "": (request) => answers(request, visit),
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
 * @param {Visit} visit
 */
function answers(request, visit) {
  if (personOf(request.who) === personOf(visit.me.name)) return el("span", "soft", "Needs a colleague");
  if (request.role === "admin" && visit.me.role !== "admin") return el("span", "soft", "Needs an admin");
  return el(
    "div",
    "row end",
    button("Approve", () => ask(request, true, visit).catch((failure) => toast(messageOf(failure))), "good"),
    button("Decline", () => ask(request, false, visit), "bad"),
  );
}

/**
 * Before a release it shows all that colleagues did, and the answer vouches for just that much.
 * @param {Approval} request
 * @param {boolean} approve
 * @param {Visit} visit
 */
async function ask(request, approve, visit) {
  /** @type {Standing | undefined} */
  const transfer =
    approve && request.what.transfer ? await json(pathOf("transfer", `${request.what.transfer}`, "file")) : undefined;
  if (visit.signal.aborted || document.querySelector("dialog")) return;
  const details = [
    describe(request, visit.me),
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
  /** @type {Page<Change>} */
  const page = await json(
    `changes?limit=${ROWS}&newest_first=true&plain=true${before ? `&after=${encodeURIComponent(before)}` : ""}`,
  );
  const rows = table(page.items, {
    "When (UTC)": ({ at }) => time(at),
    Who: ({ who, approved_by }) => el("span", "said", approved_by ? `${who}, approved by ${approved_by}` : who),
    Change: (change) => describe(change, visit.me),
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

/**
 * @param {Pick<Change, "kind" | "what">} change
 * @param {Me} me
 * @returns {HTMLElement}
 */
function describe({ kind, what }, me) {
  if (kind === "approval" && what.kind) {
    return el("div", {}, chip("asked"), describe(/** @type {Change} */ (/** @type {unknown} */ (what)), me));
  }
  if (kind === "action") {
    const target = /** @type {const} */ (["transfer", "case", "account"]).find((each) => each in what) ?? "account";
    return el(
      "div",
      {},
      el("b", {}, `${DEEDS[`${what.action}`] ?? what.action} `),
      link(target, `${what[target]}`, short(`${what[target]}`, 41)),
      typeof what.amount === "string" && el("b", {}, ` · ${money(what.amount)} ${me.currency}`),
      el("div", "soft said", `${what.why}`),
    );
  }
  const { action, remove, ...fields } = what;
  const verb = action ?? (remove ? "remove" : ["import", "backup"].includes(kind) ? "" : "set");
  const title = `${verb} ${kind.replace("_", "-").replace("approval", "request")}`
    .trim()
    .replace(/^./, (first) => first.toUpperCase());
  const values = Object.entries(fields).map(([name, value]) => `${name}: ${value ?? "none"}`);
  return el("div", {}, el("b", {}, title), el("div", "soft said", values.join(" · ")));
}
