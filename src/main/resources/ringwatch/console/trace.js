// Where a transfer's money went: a picture of the flow, the accounts where it rests, and the payments.
import { json, messageOf, pathOf } from "./api.js";
import { card, el, heading, table, tabs } from "./dom.js";
import { drawGraph } from "./graph.js";
import { chip, count, hrefOf, link, money, short, time } from "./show.js";

const MAX_DRAWN = 24;
const MAX_LISTED = 100;
const COLUMN = 240;
const ROW = 70;
const CUT_SHORT = "The trace stopped at a limit, and some of the money went on.";
const FORGOTTEN = "Payments of that time may have outlived the retention, so it is not known where the money rests.";

/** @param {Visit} visit */
export async function tracePage(visit) {
  const query = { hops: visit.query.get("hops") ?? "", within: visit.query.get("within") ?? "" };
  /** @type {Trace} */
  const trace = await json(pathOf("transfer", visit.id, "trace", query));
  return [
    heading(
      `Where ${money(trace.amount)} ${visit.me.currency} went`,
      `Transfer ${trace.id}`,
      link("transfer", trace.id, "Back to the transfer"),
    ),
    el(
      "div",
      "row apart",
      tabs(visit, "hops", { 2: "2 hops", "": "5 hops", 8: "8 hops" }),
      tabs(visit, "within", { P1D: "A day", "": "A week", P30D: "30 days" }),
    ),
    ...cardsOf(trace, visit.signal),
    trace.legs.length > 0 && card(firstOf("Payments that carry it", trace.legs.length), legTable(trace)),
  ];
}

/**
 * Fills itself, so that a case does not wait for it.
 * @param {string} id
 * @param {AbortSignal} signal
 */
export function traceCards(id, signal) {
  const place = el("div", "stack", card("Where the money went", el("p", "soft", "Following it…")));
  const more = el("a", { href: `#/trace/${encodeURIComponent(id)}` }, "All payments, more hops or a longer time");
  json(pathOf("transfer", id, "trace")).then(
    (/** @type {Trace} */ trace) => signal.aborted || place.replaceChildren(...cardsOf(trace, signal), more),
    (failure) => place.replaceChildren(card("Where the money went", el("p", "error", messageOf(failure))), more),
  );
  return place;
}

/**
 * @param {Trace} trace
 * @param {AbortSignal} signal
 */
function cardsOf(trace, signal) {
  const picture = el("div", { className: "graph", role: "img", ariaLabel: "The flow of the money" });
  drawGraph(picture, signal, (graph) => {
    graph.add(elementsOf(trace));
    graph.on("tap", "node", (event) => {
      location.hash = hrefOf("account", event.target.id());
    });
  });
  const drawn = trace.legs.length > MAX_DRAWN ? ` Of ${count(trace.legs.length)} payments, the largest are drawn.` : "";
  const resting = table(trace.resting.slice(0, MAX_LISTED), {
    Account: ({ account }) => link("account", account),
    "Amount#": ({ amount }) => el("b", {}, money(amount)),
    "#": ({ ended }) => ended && chip(["exempt", "forgotten"].includes(ended) ? ended : "went_on"),
  });
  return [
    card(
      "Where the money went",
      picture,
      el("small", "soft", `Arrows show the traced part of each payment. Red accounts are left with some.${drawn}`),
    ),
    card(
      firstOf("Where it rests", trace.resting.length),
      !trace.complete &&
        el("p", "notice", trace.resting.some(({ ended }) => ended === "forgotten") ? FORGOTTEN : CUT_SHORT),
      resting,
    ),
  ];
}

/**
 * A payment is drawn only if its payer is, so the picture has no loose parts.
 * @param {Trace} trace
 * @returns {import("cytoscape").ElementDefinition[]}
 */
function elementsOf(trace) {
  const largest = new Set(trace.legs.toSorted((one, other) => +other.traced - +one.traced).slice(0, MAX_DRAWN));
  const columns = new Map([
    [trace.payer, 0],
    [trace.payee, 1],
  ]);
  const legs = [{ ...trace, traced: trace.amount }];
  for (const leg of trace.legs.filter((each) => largest.has(each))) {
    const from = columns.get(leg.payer);
    if (from === undefined) continue;
    columns.set(leg.payee, columns.get(leg.payee) ?? from + 1);
    legs.push({ ...trace, ...leg });
  }
  const resting = new Map(trace.resting.map(({ account, amount }) => [account, amount]));
  const nodes = [...columns].map(([id, column]) => {
    const beside = [...columns.keys()].filter((other) => columns.get(other) === column);
    const rest = resting.get(id);
    return {
      data: { id, label: short(id) + (rest ? `\n${money(rest)}` : "") },
      position: { x: column * COLUMN, y: (beside.indexOf(id) - (beside.length - 1) / 2) * ROW },
      classes: rest ? "danger" : column === 0 ? "start" : "",
    };
  });
  return [
    ...nodes,
    ...legs.map(({ payer, payee, traced }) => ({ data: { source: payer, target: payee, label: money(traced) } })),
  ];
}

/** @param {Trace} trace */
const legTable = (trace) =>
  table(trace.legs.slice(0, MAX_LISTED), {
    Transfer: ({ id }) => link("transfer", id, short(id, 21)),
    From: ({ payer }) => link("account", payer),
    To: ({ payee }) => link("account", payee),
    "Made (UTC)": (leg) => time(leg.time),
    "Amount#": ({ amount }) => money(amount),
    "Traced#": ({ traced }) => el("b", {}, money(traced)),
  });

/**
 * @param {string} title
 * @param {number} all
 */
const firstOf = (title, all) => (all > MAX_LISTED ? `${title}: the first ${MAX_LISTED} of ${count(all)}` : title);
