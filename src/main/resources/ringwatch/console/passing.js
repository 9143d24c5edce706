// The evidence of money that passed through an account: who paid it on the left, and whom it paid on the right.
import { routeArrows } from "./arrows.js";
import { card, el, table } from "./dom.js";
import { drawGraph } from "./graph.js";
import { accountHref, endLink, link, money, short, stateChips, time } from "./show.js";

const COLUMN = 300;
const ROW = 56;

/** More accounts in a column would make its labels too small to read. The table has them all. */
const MOST_IN_A_COLUMN = 8;

/**
 * @param {Exhibit} alert
 * @param {AbortSignal} signal
 */
export function passingCards(alert, signal) {
  const columns = columnsOf(alert);
  const shown = new Set(columns.flatMap((accounts) => accounts.slice(0, MOST_IN_A_COLUMN)));
  const legs = alert.legs.filter(({ payer, payee }) => shown.has(payer) && shown.has(payee));
  const picture = el("div", { className: "graph tall", role: "img", ariaLabel: alert.summary });
  drawGraph(picture, signal, (graph) => {
    graph.add([
      ...columns.flatMap((accounts, column) => nodesOf(alert, accounts.slice(0, MOST_IN_A_COLUMN), column)),
      ...legs.map((leg) => ({
        data: { source: leg.payer, target: leg.payee, label: money(leg.amount) },
        classes: leg.id === alert.subject.id ? "danger" : "",
      })),
    ]);
    routeArrows(graph, COLUMN);
    graph.on("tap", "node", (event) => {
      const account = event.target.id();
      location.hash = accountHref(
        account,
        legs.find(({ payer, payee }) => payer === account || payee === account),
      );
    });
  });
  const hidden = alert.legs.length - legs.length;
  const hint = `The red arrow is the transfer that raised this alert.${hidden ? ` The table has ${hidden} more.` : ""}`;
  return [card("The money in and out", picture, el("small", "soft", hint)), card("Transfers", partTable(alert))];
}

/**
 * Those who paid the payers, the payers, the account with those who paid its payee, and the payees. Each account stands once.
 * @param {Exhibit} alert
 */
function columnsOf({ legs, subject }) {
  /** @param {string[]} payees */
  const payersOf = (payees) => legs.filter((leg) => payees.includes(leg.payee)).map((leg) => leg.payer);
  const placed = new Set([subject.payer]);
  /** @param {string[]} accounts */
  const fresh = (accounts) => accounts.filter((account) => !placed.has(account) && placed.add(account));
  const payees = fresh([subject.payee, ...legs.filter((leg) => leg.payer === subject.payer).map((leg) => leg.payee)]);
  const payers = fresh(payersOf([subject.payer]));
  const sources = fresh(payersOf(payers));
  const beside = fresh(legs.flatMap((leg) => [leg.payer, leg.payee]));
  return [sources, payers, [subject.payer, ...beside], payees];
}

/**
 * @param {Exhibit} alert
 * @param {string[]} accounts
 * @param {number} column
 */
const nodesOf = (alert, accounts, column) =>
  accounts.map((id, row) => ({
    data: { id, label: id === alert.subject.payer ? `${short(id)}\npassed it on` : short(id) },
    classes: id === alert.subject.payer ? "start" : "",
    position: { x: COLUMN * column, y: ROW * (row - (accounts.length - 1) / 2) },
  }));

/** @param {Exhibit} alert */
const partTable = ({ legs, subject }) =>
  table(legs, {
    "Time (UTC)": (leg) => link("transfer", leg.id, time(leg.time)),
    Way: (leg) => (leg.payee === subject.payer ? "In" : leg.payer === subject.payer ? "Out" : "Between others"),
    From: (leg) => endLink(leg, "payer", short(leg.payer)),
    To: (leg) => endLink(leg, "payee", short(leg.payee)),
    "Amount#": (leg) => el("b", {}, money(leg.amount)),
    Status: (leg) => stateChips(leg),
  });
