// A case: what happened, the evidence, and what to do about it.
import { actionButton, reportButton, transferCard } from "./act.js";
import { alertCards } from "./alerts.js";
import { call, json, messageOf, Problem, pathOf } from "./api.js";
import { resolveAllButton } from "./bulk.js";
import { closeButton } from "./closing.js";
import { button, card, el, heading, hrefWith, table, toast } from "./dom.js";
import { evidence } from "./evidence.js";
import { activity, objectionsTo, remarks, saidIn } from "./remarks.js";
import {
  age,
  alertCount,
  alertHref,
  chip,
  count,
  endLink,
  hrefOf,
  isWaiting,
  money,
  stateChips,
  wasStopped,
} from "./show.js";

const ALERTS_PER_PAGE = 10;
const ALERTS_PER_EXPORT_CALL = 500;

/** @param {Visit} visit */
export async function casePage(visit) {
  const query = { after: visit.query.get("after") ?? "", limit: ALERTS_PER_PAGE };
  /** @type {CaseFile} */
  const file = await json(pathOf("case", visit.id, "file", query));
  const alert = file.alerts.find(({ number }) => `${number}` === visit.query.get("alert")) ?? file.alerts[0];
  if (!alert) throw new Problem(0, "The case has no alerts after the one in this address.");
  /** @type {import("./act.js").Subject} */
  const subject = {
    kind: "case",
    id: file.id,
    seen: file.seen,
    details: () => [remarks(saidIn(file))],
  };
  /**
   * @param {string} action
   * @param {string} [className]
   * @param {string} [warning]
   */
  const control = (action, className, warning) => actionButton(subject, action, visit.reload, className, warning);
  // Taking and putting back ask no question, so neither may come to stand where the other was just clicked.
  const isMine = file.owner === visit.me.name;
  const take = isMine
    ? el("button", { disabled: true }, "Taken by you")
    : file.owner
      ? control("take", "", `${file.owner} is working on this case. Taking it leaves them without it.`)
      : control("take", "primary");
  const controls =
    file.status === "open"
      ? [take, closeButton(visit, file, alert, "confirm"), closeButton(visit, file, alert, "false_alarm")]
      : [control("reopen")];
  const countries = alert.countries.length ? ` · high-risk country: ${alert.countries.join(", ")}` : "";
  const about = `${file.owner ? `Taken by ${file.owner}` : "Not taken"} · alert age ${age(alert.made_at)}`;
  const otherLegs = alert.legs.filter((leg) => leg.position !== alert.subject.position);
  const [own, ...waitingLegs] = await Promise.all([
    withStanding(alert.subject),
    ...otherLegs.filter(isWaiting).map(withStanding),
  ]);
  // The case's file has the actions on the transfers of its first open alerts, and this may be another.
  const onShown = [alert.subject, ...otherLegs].map(({ id, actions }) => ({
    actions: actions.map((entry) => ({ ...entry, transfer: id })),
  }));
  return [
    el(
      "div",
      "row apart",
      el(
        "div",
        "row",
        chip(alert.kind),
        chip(alert.strength),
        chip(file.status),
        el("span", "soft said", about),
        isMine && file.status === "open" && control("put_back"),
      ),
      el("div", "row", ...controls, exportButton(file.id, "JSON"), exportButton(file.id, "CSV")),
    ),
    el(
      "div",
      {},
      el("h1", {}, alert.summary),
      el("p", "said", alert.why_strength),
      el("div", "soft id", `Case ${file.id}${countries}`),
    ),
    ...notices(file, control),
    el(
      "div",
      "columns",
      el(
        "div",
        "stack",
        ...evidence(alert, visit.signal),
        (file.alert_count > 1 || waitingLegs.length > 0) && alertList(visit, file, alert),
      ),
      el(
        "div",
        "stack",
        transferCard(
          `The transfer that ${wasStopped(alert.subject) ? "was stopped" : "raised the alert"}`,
          own,
          visit.reload,
        ),
        ...waitingLegs.map((leg) => transferCard("A cited transfer that waits too", leg, visit.reload)),
        activity(saidIn(...onShown, file), control("note")),
      ),
    ),
  ];
}

/**
 * A case's file lacks what was said in a transfer's other cases, and its objections.
 * @param {Transfer} transfer
 * @returns {Promise<Transfer | Standing>}
 */
async function withStanding(transfer) {
  if (!isWaiting(transfer)) return transfer;
  /** @type {Standing} */
  const standing = await json(pathOf("transfer", transfer.id, "file"));
  return standing.position === transfer.position ? standing : transfer;
}

/**
 * What a page that begins at a later alert would otherwise hide.
 * @param {CaseFile} file
 * @param {(action: string, className: string, warning: string) => HTMLElement} control
 */
function notices(file, control) {
  const isBack = file.status === "open" && file.closed_through > 0;
  const hasEarlierFraud =
    file.confirmed_through > 0 && (file.status === "open" || file.closed_through > file.confirmed_through);
  const undo = control(
    "reopen",
    "",
    "Undoes the last closing of this case that still stands. If that was a false alarm, do it again to undo the confirmation before it.",
  );
  undo.textContent = "Undo closing";
  return [
    isBack &&
      el(
        "p",
        "notice",
        `This case was closed, but is open because of alerts that came later: ${alertCount(file.open_alert_count)}. `,
        el("a", { href: alertHref(file.id, file.closed_through + 1) }, "Show the new alerts"),
      ),
    hasEarlierFraud &&
      el(
        "p",
        "notice",
        `Earlier alerts of this case are confirmed fraud${file.status === "open" ? "" : ", and the later ones were closed as a false alarm"}. Release all spares the transfers of the fraud. `,
        el("a", { href: hrefOf("case", file.id) }, "Show them"),
        " ",
        file.status === "open" && undo,
      ),
  ];
}

/** @param {Visit} visit */
export async function transferPage(visit) {
  /** @type {Standing} */
  const transfer = await json(pathOf("transfer", visit.id, "file"));
  /** @type {Exhibit[]} */
  const alerts = transfer.alerts.length ? (await json(pathOf("transfer", visit.id, "alerts"))).items : [];
  const note = actionButton({ kind: "transfer", id: transfer.id, seen: transfer.seen }, "note", visit.reload);
  return [
    heading(
      transfer.id,
      "Transfer",
      el("a", { href: `#/trace/${encodeURIComponent(transfer.id)}` }, "Follow the money"),
      !transfer.alerts.some(({ kind }) => kind === "report") && reportButton(transfer.id, visit),
    ),
    ...objectionsTo(transfer),
    el(
      "div",
      "columns",
      el(
        "div",
        "stack",
        transferCard("", transfer, visit.reload),
        citingCases(transfer),
        ...alerts.flatMap((alert) => alertCards(alert, visit)),
      ),
      activity(saidIn(transfer), note),
    ),
  ];
}

/** @param {Standing} transfer */
const citingCases = ({ cited_by }) =>
  cited_by.length > 0 &&
  card(
    "Cases that cite it as evidence",
    ...cited_by.map((cited) =>
      el(
        "p",
        "row",
        el("a", { href: alertHref(cited.case, cited.number), className: "id" }, cited.case),
        chip(cited.status),
      ),
    ),
  );

/**
 * @param {Visit} visit
 * @param {CaseFile} file
 * @param {Exhibit} shown
 */
function alertList(visit, file, shown) {
  /** @param {Exhibit} alert */
  const href = (alert) => hrefWith(visit, "alert", `${alert.number}`);
  const rows = table(
    file.alerts,
    {
      Alert: (alert) => el("a", { href: href(alert) }, chip(alert.kind)),
      From: (alert) => endLink(alert.subject, "payer"),
      To: (alert) => endLink(alert.subject, "payee"),
      "Amount#": (alert) => money(alert.amount),
      "Age#": (alert) => age(alert.made_at),
      Transfer: ({ subject, legs }) =>
        el(
          "span",
          {},
          stateChips(subject),
          legs.some((leg) => leg.position !== subject.position && isWaiting(leg)) && chip("leg_waits"),
        ),
    },
    href,
  );
  rows.tBodies[0]?.rows[file.alerts.indexOf(shown)]?.classList.add("chosen");
  const start = hrefOf("case", file.id);
  return card(
    `${alertCount(file.alert_count)} alert${file.alert_count > 1 ? "s" : ""} in this case${file.alerts.length < file.alert_count ? `, ${count(file.alerts.length)} on this page` : ""}`,
    el("p", "row", resolveAllButton(visit, file, "release"), resolveAllButton(visit, file, "reject")),
    rows,
    el(
      "p",
      "row apart",
      file.alerts.length < file.alert_count &&
        visit.query.has("after") &&
        el("a", { href: start }, "From the first alert"),
      file.next && el("a", { href: `${start}?after=${file.next}` }, "Later alerts"),
    ),
  );
}

/**
 * @param {string} id
 * @param {"JSON" | "CSV"} format
 */
function exportButton(id, format) {
  const control = button(`Export ${format}`, async () => {
    control.disabled = true;
    try {
      const parts = await (format === "CSV" ? allAsCsv(id) : allAsJson(id));
      const href = URL.createObjectURL(new Blob(parts));
      el("a", { href, download: `${id}.${format.toLowerCase()}` }).click();
      setTimeout(() => URL.revokeObjectURL(href), 60_000);
    } catch (failure) {
      toast(messageOf(failure));
    }
    control.disabled = false;
  });
  return control;
}

/**
 * The byte order mark tells spreadsheets that it is UTF-8.
 * @param {string} id
 */
async function allAsCsv(id) {
  const parts = ["\ufeff"];
  for (let after = /** @type {string | null} */ ("0"); after !== null; ) {
    const response = await call(pathOf("case", id, "file.csv", { limit: ALERTS_PER_EXPORT_CALL, after }));
    parts.push(await response.text());
    after = response.headers.get("ringwatch-next");
  }
  return parts;
}

/** @param {string} id */
async function allAsJson(id) {
  const path = pathOf("case", id, "file", { limit: ALERTS_PER_EXPORT_CALL });
  /** @type {CaseFile} */
  const file = await json(path);
  while (file.next !== null) {
    toast(`Exporting: ${count(file.alerts.length)} alerts so far.`);
    /** @type {CaseFile} */
    const page = await json(`${path}&after=${file.next}`);
    file.alerts.push(...page.alerts);
    file.next = page.next;
  }
  return [JSON.stringify(file)];
}
