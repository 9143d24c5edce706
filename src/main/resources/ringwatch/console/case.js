// A case: what happened, the evidence, and what to do about it.
import { actionButton, activity, transferCard } from "./act.js";
import { call, json, messageOf, pathOf } from "./api.js";
import { resolveAllButton } from "./bulk.js";
import { button, card, el, heading, hrefWith, table, toast } from "./dom.js";
import { evidence } from "./evidence.js";
import { age, alertCount, alertHref, chip, count, endLink, hrefOf, lastPosition, money, stateOf } from "./show.js";

const ALERTS_PER_PAGE = 10;
const ALERTS_PER_EXPORT_CALL = 500;

/** @param {Visit} visit */
export async function casePage(visit) {
  const query = { after: visit.query.get("after") ?? "", limit: ALERTS_PER_PAGE };
  /** @type {CaseFile} */
  const file = await json(pathOf("case", visit.id, "file", query));
  const alert = file.alerts.find(({ number }) => `${number}` === visit.query.get("alert")) ?? file.alerts[0];
  if (!alert) throw new Error("The case has no alerts after the one in this address.");
  /** @type {import("./act.js").Subject} */
  const subject = {
    kind: "case",
    id: file.id,
    seen: file.seen,
    read_at: file.read_at,
    alerts_through: file.alerts_through,
  };
  /**
   * @param {string} action
   * @param {string} [className]
   * @param {string} [warning]
   */
  const control = (action, className, warning) => actionButton(subject, action, visit.reload, className, warning);
  const take =
    file.owner === visit.me.name
      ? control("put_back")
      : file.owner
        ? control("take", "", `${file.owner} is working on this case. Taking it leaves them without it.`)
        : control("take", "primary");
  const controls = file.status === "open" ? [take, control("confirm"), control("false_alarm")] : [control("reopen")];
  const countries = alert.countries.length ? ` · high-risk country: ${alert.countries.join(", ")}` : "";
  const about = `${file.owner ? `Taken by ${file.owner}` : "Not taken"} · alert age ${age(alert.made_at)}`;
  return [
    el(
      "div",
      "row apart",
      el("div", "row", chip(alert.kind), chip(file.status), el("span", "soft said", about)),
      el("div", "row", ...controls, exportButton(file.id, "JSON"), exportButton(file.id, "CSV")),
    ),
    el("div", {}, el("h1", {}, alert.summary), el("div", "soft id", `Case ${file.id}${countries}`)),
    ...notices(file, control),
    el(
      "div",
      "columns",
      el("div", "stack", ...evidence(alert, visit.signal), file.alert_count > 1 && alertList(visit, file, alert)),
      el(
        "div",
        "stack",
        transferCard("The transfer that was stopped", alert.subject, visit.reload, file.read_at),
        activity([...file.actions, ...alert.subject.actions], control("note")),
      ),
    ),
  ];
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
  const note = actionButton(
    { kind: "transfer", id: transfer.id, seen: lastPosition(transfer.actions) },
    "note",
    visit.reload,
  );
  return [
    heading(transfer.id, "Transfer"),
    ...transfer.objections.map(({ text }) => el("p", "notice", `Objection to a release: ${text}.`)),
    el(
      "div",
      "columns",
      transferCard("", transfer, visit.reload, transfer.read_at),
      activity([...transfer.actions, ...transfer.case_actions], note),
    ),
  ];
}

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
      Transfer: (alert) => chip(stateOf(alert.subject)),
    },
    href,
  );
  rows.tBodies[0]?.rows[file.alerts.indexOf(shown)]?.classList.add("chosen");
  const start = hrefOf("case", file.id);
  return card(
    `${alertCount(file.alert_count)} alerts in this case${file.alerts.length < file.alert_count ? `, ${count(file.alerts.length)} on this page` : ""}`,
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
