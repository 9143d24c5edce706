// Alerts outside a case: those of a transfer and of an account, strong and weak.
import { askWhy } from "./act.js";
import { json, messageOf, pathOf } from "./api.js";
import { button, card, el, table, toast } from "./dom.js";
import { evidence } from "./evidence.js";
import { age, alertHref, chip, count, link, short } from "./show.js";

/**
 * A weak alert has no case's page to show its evidence, so that is here.
 * @param {Exhibit} alert
 * @param {Visit} visit
 */
export const alertCards = (alert, visit) => [
  card(
    "Alert",
    el(
      "div",
      "row apart",
      el("span", {}, chip(alert.kind), chip(alert.watched ? "watched" : alert.strength)),
      caseControl(alert, visit.reload),
    ),
    el("p", {}, el("b", "said", alert.summary)),
    el("p", "said", alert.why_strength),
  ),
  ...(alert.strength === "weak" ? evidence(alert, visit.signal) : []),
];

/**
 * Fills itself, so that a step from one account to the next does not wait for it.
 * @param {string} account
 * @param {() => void} refresh
 */
export function accountAlerts(account, refresh) {
  const content = el("div", {}, el("p", "soft", "Searching…"));
  json(pathOf("account", account, "alerts")).then(
    (/** @type {Listing<Exhibit> & { searched: number }} */ { items, complete, searched }) => {
      const among = `among the transfers below and the cluster's last ${count(searched)} alerts`;
      const scope = items.length ? (complete ? "" : `The latest ${among}.`) : complete ? "None." : `None ${among}.`;
      content.replaceChildren(items.length ? alertTable(items, refresh) : "", scope && el("p", "soft", scope));
    },
    (failure) => content.replaceChildren(el("p", "error", messageOf(failure))),
  );
  return card("Alerts", content);
}

/**
 * @param {Exhibit[]} alerts
 * @param {() => void} refresh
 */
const alertTable = (alerts, refresh) =>
  table(alerts, {
    Alert: (alert) => el("span", "row", chip(alert.kind), chip(alert.watched ? "watched" : alert.strength)),
    Finding: ({ summary, why_strength, subject }) =>
      el(
        "div",
        "said",
        `${summary} `,
        link("transfer", subject.id, short(subject.id, 21)),
        el("div", "soft", why_strength),
      ),
    "Age#": (alert) => age(alert.made_at),
    "#": (alert) => caseControl(alert, refresh),
  });

/**
 * The way to an alert's case, or to opening one.
 * @param {Exhibit} alert
 * @param {() => void} refresh
 */
function caseControl({ kind, number, subject, summary }, refresh) {
  const known = subject.alerts.find((each) => each.number === number)?.case;
  if (known) return el("a", { href: alertHref(known, number) }, "Go to its case");
  const title = "Open a case";
  const about = "Puts this alert in the queue of cases. The decision on the transfer stays as it is.";
  /** @param {string} why */
  async function open(why) {
    const address = location.hash;
    /** @type {{ case: string }} */
    const opened = await json(pathOf("transfer", subject.id, "case"), { kind, why });
    toast(`The alert has the case ${opened.case}.`);
    if (location.hash === address) location.hash = alertHref(opened.case, number);
  }
  return button(title, () =>
    askWhy({ title, subject: `transfer ${subject.id}: ${summary}`, about, maxLength: 2000 }, open, refresh),
  );
}
