// The queues of cases, of timeouts, and of all that waits.
import { act, explain, resolveButtons } from "./act.js";
import { json, longJson, Problem } from "./api.js";
import { releaseCleanButton } from "./bulk.js";
import { bankField, bound, button, card, el, heading, hrefWith, table, tabs, toast } from "./dom.js";
import { REASONS } from "./reasons.js";
import { alertLinks, remark, saidIn } from "./remarks.js";
import { pauseNotice } from "./rules.js";
import {
  age,
  alertCount,
  alertHref,
  chip,
  chips,
  counting,
  endLink,
  hrefOf,
  label,
  link,
  money,
  short,
  timeLeftColumn,
} from "./show.js";

/** @typedef {CaseState & Deadline & { alert: Alert }} Queued */

const ROWS = 100;
const REMARKS_PER_ROW = 3;
const VIEWS = {
  "": "Largest",
  oldest: "Oldest",
  newest: "Newest",
  mine: "Mine",
  unresolved: "Unresolved",
  closed: "Closed",
};

/** @param {Visit} visit */
export async function queuePage(visit) {
  const view = visit.query.get("view") ?? "";
  const isOpenView = !["mine", "unresolved", "closed"].includes(view);
  const [{ queue, badLeast }, rules] = await Promise.all([readQueue(visit.query), json("rules")]);
  const rows = table(
    queue.items,
    {
      Reason: ({ alert }) => chips(alert.strength === "weak" ? [alert.kind, "weak"] : [alert.kind]),
      Case: (row) => el("a", { href: hrefOfRow(row), className: "said" }, describe(row.alert)),
      [`Value (${visit.me.currency})#`]: ({ alert }) => el("b", {}, money(alert.amount)),
      "Age#": ({ alert }) => age(alert.made_at),
      ...timeLeftColumn(queue.items),
      "Alerts#": (row) => alertCount(row.open_alert_count || row.alert_count),
      [isOpenView || view === "mine" ? "Taken by" : "Outcome"]: (row) =>
        row.status === "open" ? row.owner && el("span", "said", row.owner) : chip(row.status),
    },
    hrefOfRow,
  );
  const next = queue.items.find((row) => row.status === "open" && !row.owner);
  return [
    heading(
      "Cases",
      view === "unresolved"
        ? "Closed cases whose transfers still wait to be released or rejected."
        : "Rings, mules and money trails that need a person.",
      button("Refresh", visit.reload),
      next && button("Take next case", () => take(next, visit), "primary"),
    ),
    el(
      "div",
      "row apart",
      tabs(fromStart(visit), "view", VIEWS),
      el("div", "row", ...(isOpenView ? filters(fromStart(visit)) : []), bankField(fromStart(visit))),
    ),
    badLeast && el("p", "notice", `The least value is not used. ${badLeast}`),
    pauseNotice(rules),
    listed(visit, queue, "No cases here.", rows),
  ];
}

/**
 * A least value that the node refuses is left out, so that the page stays and it can be put right.
 * @param {URLSearchParams} query
 * @returns {Promise<{ queue: Listing<Queued>, badLeast?: string }>}
 */
async function readQueue(query) {
  try {
    return { queue: await json(`queue?${query}&limit=${ROWS}`) };
  } catch (failure) {
    if (!(failure instanceof Problem && failure.status === 400 && query.has("min_amount"))) throw failure;
    const rest = new URLSearchParams(query);
    rest.delete("min_amount");
    return { ...(await readQueue(rest)), badLeast: failure.message };
  }
}

/** @param {Visit} visit */
export async function timeoutsPage(visit) {
  /** @type {[Timeouts, Record<string, RuleValue>]} */
  const [queue, rules] = await Promise.all([json(`timeouts?${visit.query}&limit=${ROWS}`), json("rules")]);
  const rows = table(queue.items, {
    Transfer: (transfer) => link("transfer", transfer.id, short(transfer.id, 21)),
    From: (transfer) => endLink(transfer, "payer"),
    To: (transfer) => endLink(transfer, "payee"),
    [`Amount (${visit.me.currency})#`]: (transfer) => el("b", {}, money(transfer.amount)),
    "Waiting#": (transfer) => age(transfer.decided_at ?? transfer.time),
    ...timeLeftColumn(queue.items),
    "The late check found": (transfer) =>
      el(
        "div",
        {},
        alertLinks(transfer),
        transfer.late_check === "clean" && chip("clean"),
        transfer.late_check === "flagged" &&
          !transfer.objections.length &&
          chip(transfer.requests.some(({ approval }) => approval === "waiting") ? "awaits" : "noted"),
        chips([...new Set(transfer.objections.map(({ ground }) => ground))]),
        ...transfer.cited_by
          .filter(({ status }) => status !== "false_alarm")
          .map((cited) =>
            el(
              "div",
              "soft",
              "Cited by ",
              el("a", { href: alertHref(cited.case, cited.number), className: "id" }, short(cited.case, 21)),
            ),
          ),
        lastRemarks(transfer),
      ),
    "": (transfer) => resolveButtons(transfer, visit.reload, false),
  });
  return [
    heading(
      "Timeouts",
      "Transfers in review because their checks missed the deadline. The checks ran on.",
      button("Refresh", visit.reload),
      // It is about all banks' timeouts.
      !visit.query.has("bank") && releaseCleanButton(visit),
    ),
    el(
      "div",
      "row apart",
      tabs(fromStart(visit), "late_check", {
        "": "All",
        suspect: "Suspect",
        flagged: "With an objection or a note",
        clean: "Clean",
        running: "Still checking",
      }),
      bankField(fromStart(visit)),
    ),
    pauseNotice(rules),
    listed(visit, queue, "No timeouts are waiting here.", rows),
  ];
}

/** @param {Visit} visit */
export async function waitingPage(visit) {
  const { items, next } = await readWaiting(visit);
  const rows = table(
    items,
    {
      Transfer: (transfer) => link("transfer", transfer.id, short(transfer.id, 21)),
      From: (transfer) => endLink(transfer, "payer"),
      To: (transfer) => endLink(transfer, "payee"),
      [`Amount (${visit.me.currency})#`]: (transfer) => el("b", {}, money(transfer.amount)),
      "Waiting#": (transfer) => age(transfer.decided_at ?? transfer.time),
      ...timeLeftColumn(items),
      Why: ({ decision = "", reasons = [] }) => chips([decision, ...reasons]),
    },
    ({ id }) => hrefOf("transfer", id),
  );
  const isFull = items.length === ROWS;
  return [
    heading(
      "Waiting",
      "Transfers that are held or in review, the oldest first.",
      bankField(fromStart(visit)),
      button("Refresh", visit.reload),
    ),
    listed(visit, { items, complete: !isFull, next: isFull ? next : null }, "Nothing waits here.", rows),
  ];
}

/**
 * A full page, or all that is left. Only an empty answer tells that nothing follows.
 * @param {Visit} visit
 */
async function readWaiting(visit) {
  const query = new URLSearchParams(visit.query);
  /** @type {Transfer[]} */
  const items = [];
  for (;;) {
    /** @type {Page<Transfer>} */
    const page = await longJson(`waiting?${query}&limit=${ROWS - items.length}`, visit.signal);
    items.push(...page.items);
    if (!page.items.length || items.length >= ROWS) return { items, next: page.next };
    query.set("after", page.next);
  }
}

/**
 * Another view or filter begins at its first page.
 * @param {Visit} visit
 */
const fromStart = (visit) => ({
  ...visit,
  query: new URLSearchParams([...visit.query].filter(([name]) => name !== "after")),
});

/**
 * @param {Visit} visit
 * @param {Listing<unknown>} listing
 * @param {string} whenEmpty
 * @param {HTMLElement} rows
 */
const listed = (visit, { items, complete, next }, whenEmpty, rows) =>
  card(
    "",
    items.length ? rows : complete && el("div", "empty", whenEmpty),
    !complete &&
      (!next || items.length < ROWS) &&
      el(
        "p",
        "notice",
        "There may be more than this list shows. Refresh it as you work through it, or try another order.",
      ),
    (!!next || visit.query.has("after")) &&
      el(
        "p",
        "row end",
        visit.query.has("after") && el("a", { href: hrefWith(visit, "after", "") }, "First page"),
        next && el("a", { href: hrefWith(visit, "after", next) }, "Next page"),
      ),
  );

/**
 * The question before a release has them all.
 * @param {Standing} transfer
 */
function lastRemarks(transfer) {
  const all = saidIn(transfer).filter(({ counts }) => counts);
  return el(
    "div",
    "soft",
    ...all.slice(0, REMARKS_PER_ROW).map((entry) => remark({ ...entry, why: short(entry.why, 120) })),
    all.length > REMARKS_PER_ROW && `and ${all.length - REMARKS_PER_ROW} earlier`,
  );
}

/** @param {Queued} row */
const hrefOfRow = (row) => alertHref(row.id, row.alert.number);

/**
 * @param {Queued} row
 * @param {Visit} visit
 */
async function take(row, visit) {
  try {
    await act({ kind: "case", id: row.id, seen: row.seen }, "take");
    location.hash = hrefOfRow(row);
  } catch (failure) {
    toast(explain(failure));
    visit.reload();
  }
}

/** @param {Alert} alert */
const describe = ({ kind, accounts }) =>
  REASONS[kind].describe({
    first: accounts[0] ?? "",
    last: accounts.at(-1) ?? "",
    accounts: counting(accounts.length, "account"),
    legs: counting(accounts.length - 1, "leg"),
  });

/** @param {Visit} visit */
function filters(visit) {
  const options = Object.keys(REASONS).map((value) => el("option", { value }, label(value)));
  const reasons = el(
    "select",
    { name: "reasons", ariaLabel: "Reason" },
    el("option", { value: "" }, "All reasons"),
    ...options,
  );
  const least = el("input", {
    name: "min_amount",
    type: "number",
    min: "0",
    step: "any",
    placeholder: "Least value",
    ariaLabel: "Least value",
  });
  return [bound(visit, reasons), bound(visit, least)];
}
