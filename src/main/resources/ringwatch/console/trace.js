// Where a transfer's money went: a picture of the flow, the accounts where it rests, and the payments.
import { json, messageOf, pathOf } from "./api.js";
import { routeArrows } from "./arrows.js";
import { card, el, heading, table, tabs } from "./dom.js";
import { drawGraph, MIN_READABLE_ZOOM } from "./graph.js";
import { chip, count, hrefOf, link, money, short, time } from "./show.js";

const MAX_DRAWN = 24;
const MAX_PER_COLUMN = 8;
const MAX_LISTED = 100;
const COLUMN = 240;
const ROW = 70;

/** @type {Record<string, string>} */
const ENDS = {
  went_on: "The trace stopped at a limit, and some of the money went on.",
  exempt: "Payments from exempt accounts are not followed, so some of the money may have gone on.",
  forgotten: "Payments of that time may have outlived the retention, so it is not known where the money rests.",
};

/** @param {string} ended */
const endOf = (ended) => (ended in ENDS ? ended : "went_on");

/** @type {Record<string, string>} */
const WINDOWS = { P1D: "A day", "": "A week", P30D: "30 days" };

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
      tabs(visit, "hops", [
        ["2", "2 hops"],
        ["", "5 hops"],
        ["8", "8 hops"],
      ]),
      tabs(visit, "within", WINDOWS),
    ),
    ...cardsOf(trace, query.within, visit.signal),
    trace.legs.length > 0 &&
      card(firstOf("Payments that carry it", trace.legs.length), legTable(trace.legs, "Traced#")),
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
    (/** @type {Trace} */ trace) => signal.aborted || place.replaceChildren(...cardsOf(trace, "", signal), more),
    (failure) => place.replaceChildren(card("Where the money went", el("p", "error", messageOf(failure))), more),
  );
  return place;
}

/**
 * @param {Trace} trace
 * @param {string} within as it was asked for
 * @param {AbortSignal} signal
 */
function cardsOf(trace, within, signal) {
  const { columns, legs } = partToDraw(trace);
  const picture = el("div", { className: "graph", role: "img", ariaLabel: "The flow of the money" });
  picture.style.minHeight = `${(Math.max(...columns.map((column) => column.length)) + 0.5) * ROW}px`;
  // A long trace scrolls, since to fit it would shrink its labels.
  picture.style.minWidth = `${(columns.length - 0.3) * COLUMN * MIN_READABLE_ZOOM}px`;
  drawGraph(picture, signal, (graph) => {
    graph.add(elementsOf(trace, columns, legs));
    routeArrows(graph, COLUMN);
    graph.on("tap", "node", (event) => {
      location.hash = hrefOf("account", event.target.id());
    });
  });
  const drawn =
    legs.length < trace.legs.length
      ? ` Of ${count(trace.legs.length)} payments, ${legs.length} are drawn, on the ways to the largest sums.`
      : "";
  const resting = table(trace.resting.slice(0, MAX_LISTED), {
    Account: ({ account }) => link("account", account),
    "Amount#": ({ amount }) => el("b", {}, money(amount)),
    "#": ({ ended }) => ended && chip(endOf(ended)),
  });
  const ends = new Set(trace.resting.flatMap(({ ended }) => (ended ? [ENDS[endOf(ended)]] : [])));
  return [
    card(
      "Where the money went",
      el("div", "scrolls", picture),
      el("small", "soft", `Arrows show the traced part of each payment. Red accounts are left with some.${drawn}`),
    ),
    card(
      firstOf("Where it rests", trace.resting.length),
      !trace.complete && el("p", "notice", [...ends].join(" ")),
      resting,
      el(
        "small",
        "soft",
        `Only payments within ${WINDOWS[within]?.toLowerCase() ?? within} of the transfer are followed. The money may have gone on later.`,
      ),
    ),
    ...(trace.waiting.length > 0 ? [waitingCard(trace.waiting)] : []),
  ];
}

/**
 * A whole way to each of the accounts where most rests, and then the largest other payments among the accounts on those ways.
 * @param {Trace} trace
 */
function partToDraw(trace) {
  const ways = waysOf(trace);
  const columns = [...new Set([trace.payer, trace.payee])].map((account) => [account]);
  const first = columns.length;
  /** @type {Set<Trace["legs"][0]>} */
  const legs = new Set();
  for (const { account } of trace.resting) {
    const steps = (ways.get(account) ?? [])
      .map((leg, hop) => ({ leg, column: first + hop }))
      .filter(({ leg }) => !legs.has(leg));
    const fits = steps.every(({ column }) => (columns[column]?.length ?? 0) < MAX_PER_COLUMN);
    if (!fits || legs.size + steps.length > MAX_DRAWN) continue;
    for (const { leg, column } of steps) {
      legs.add(leg);
      if (!columns[column]?.includes(leg.payee)) columns[column] = [...(columns[column] ?? []), leg.payee];
    }
  }
  const drawn = new Set(columns.flat());
  const largest = trace.legs.toSorted((one, other) => +other.traced - +one.traced);
  const isSmall = trace.legs.length <= MAX_DRAWN;
  for (const leg of isSmall ? trace.legs : largest) {
    if (isSmall && !drawn.has(leg.payee)) {
      const column = first + (ways.get(leg.payee)?.length ?? 1) - 1;
      columns[column] = [...(columns[column] ?? []), leg.payee];
      drawn.add(leg.payee);
    }
    if (legs.size < MAX_DRAWN && drawn.has(leg.payer) && drawn.has(leg.payee)) legs.add(leg);
  }
  return { columns, legs: [...legs] };
}

/**
 * For each account, the payments by which the money first reached it. Among ways of that length, the last payment is the largest.
 * @param {Trace} trace
 */
function waysOf(trace) {
  /** @type {Map<string, Trace["legs"]>} */
  const ways = new Map([trace.payer, trace.payee].map((account) => [account, []]));
  for (const leg of trace.legs) {
    const known = ways.get(leg.payee);
    const way = [...(ways.get(leg.payer) ?? []), leg];
    if (!known || (known.length === way.length && +leg.traced > Number(known.at(-1)?.traced))) ways.set(leg.payee, way);
  }
  return ways;
}

/**
 * @param {Trace} trace
 * @param {string[][]} columns of accounts
 * @param {Trace["legs"]} legs
 * @returns {import("cytoscape").ElementDefinition[]}
 */
function elementsOf(trace, columns, legs) {
  const resting = new Map(trace.resting.map(({ account, amount }) => [account, amount]));
  const nodes = columns.flatMap((accounts, column) =>
    accounts.map((id, row) => {
      const rest = resting.get(id);
      return {
        data: { id, label: short(id) + (rest ? `\n${money(rest)}` : "") },
        position: { x: column * COLUMN, y: (row - (accounts.length - 1) / 2) * ROW },
        classes: rest ? "danger" : column === 0 ? "start" : "",
      };
    }),
  );
  const first = +trace.traced ? money(trace.traced) : trace.waiting.length ? "not paid" : "undone";
  const labelled = legs.map((leg) => ({ ...leg, label: money(leg.traced) }));
  const arrows = [{ ...trace, label: first }, ...labelled].map(({ payer, payee, label }) => ({
    data: { source: payer, target: payee, label },
  }));
  return [...nodes, ...arrows];
}

/** @param {Trace["legs"]} waiting */
const waitingCard = (waiting) =>
  card(
    firstOf("Held or in review, and not paid", waiting.length),
    el("p", "soft", "These have moved nothing. Their payers still have that money, unless later payments took it on."),
    legTable(waiting, "At stake#"),
  );

/**
 * @param {Trace["legs"]} legs
 * @param {string} tracedHeading
 */
const legTable = (legs, tracedHeading) =>
  table(legs.slice(0, MAX_LISTED), {
    Transfer: ({ id }) => link("transfer", id, short(id, 21)),
    From: ({ payer }) => link("account", payer),
    To: ({ payee }) => link("account", payee),
    "Made (UTC)": (leg) => time(leg.time),
    "Amount#": ({ amount }) => money(amount),
    [tracedHeading]: ({ traced }) => el("b", {}, money(traced)),
  });

/**
 * @param {string} title
 * @param {number} all
 */
const firstOf = (title, all) => (all > MAX_LISTED ? `${title}: the first ${MAX_LISTED} of ${count(all)}` : title);
