// One alert's evidence: a picture in time order, and the same as a table.
import { card, el, table } from "./dom.js";
import { drawGraph } from "./graph.js";
import { passingCards } from "./passing.js";
import { REASONS } from "./reasons.js";
import { accountHref, endLink, link, money, short, span, stateChips, time } from "./show.js";
import { traceCards } from "./trace.js";

/**
 * A transfer, or a customer or identifier that two accounts share.
 * @typedef {{ from: string, to: string, leg?: Transfer, shared?: string }} Step
 */

const COLUMN = 220;
const PER_ROW = 5;
const HINT = "The red arrow is the transfer that raised this alert. Click an account to look around it.";

/**
 * @param {Exhibit} alert
 * @param {AbortSignal} signal
 */
export function evidence(alert, signal) {
  const shape = REASONS[alert.kind].picture;
  if (shape === "trace") return [traceCards(alert.subject.id, signal)];
  if (alert.legs.length < alert.transfers.length) {
    return [card("Cited transfers, of which some are forgotten", el("p", "", alert.transfers.join(", ")))];
  }
  if (shape === "passing") return passingCards(alert, signal);
  if (shape === "fan") return reportCards(alert, signal);
  const toMule = shape === "path";
  const steps = toMule ? stepsToMule(alert) : alert.legs.map(stepOf);
  const isLow = shape !== "ring" && steps.length < PER_ROW;
  const picture = el("div", { className: isLow ? "graph low" : "graph", role: "img", ariaLabel: alert.summary });
  drawGraph(picture, signal, (graph) => {
    graph.add([
      ...nodesOf(alert, steps),
      ...steps.map((step, index) => edgeOf(alert, step, toMule ? "" : `Leg ${index + 1}\n`)),
    ]);
    graph.on("tap", "node", (event) => {
      const account = event.target.id();
      const step = steps.find(({ from, to, leg }) => leg && (from === account || to === account));
      location.hash = accountHref(account, step?.leg);
    });
  });
  const title = { path: "The path to the mule", ring: "The ring, in time order", trail: "The trail, in time order" }[
    shape
  ];
  return [
    card(title, picture, el("small", "soft", HINT)),
    card(toMule ? "Steps" : "Legs", toMule ? stepTable(steps) : legTable(alert.legs)),
  ];
}

/**
 * The reported payments and the new one, side by side on their way to the payee.
 * @param {Exhibit} alert
 * @param {AbortSignal} signal
 */
function reportCards(alert, signal) {
  const { payee } = alert.subject;
  const steps = [...alert.legs, alert.subject].map(stepOf);
  const payers = [...new Set(steps.map(({ from }) => from))].filter((payer) => payer !== payee);
  const picture = el("div", { className: "graph", role: "img", ariaLabel: alert.summary });
  drawGraph(picture, signal, (graph) => {
    graph.add([
      { data: { id: payee, label: `${short(payee)}\nreported` }, classes: "danger", position: { x: 2 * COLUMN, y: 0 } },
      ...payers.map((id, index) => ({
        data: { id, label: short(id) },
        position: { x: 0, y: 110 * (index - (payers.length - 1) / 2) },
      })),
      ...steps.map((step) => edgeOf(alert, step, step.leg === alert.subject ? "" : "Reported\n")),
    ]);
    graph.on("tap", "node", (event) => {
      location.hash = accountHref(event.target.id());
    });
  });
  return [
    card("The reported payments, and this one", picture, el("small", "soft", HINT)),
    card("Payments", stepTable(steps)),
  ];
}

/**
 * @param {Transfer} leg
 * @returns {Step}
 */
const stepOf = (leg) => ({ from: leg.payer, to: leg.payee, leg });

/** @param {Exhibit} alert */
function stepsToMule(alert) {
  const links = [...(alert.links ?? [])];
  const path = alert.accounts.slice(1).map((to, index) => {
    const from = alert.accounts[index] ?? to;
    const leg = alert.legs.find(
      ({ payer, payee }) => (payer === from && payee === to) || (payer === to && payee === from),
    );
    return leg ? stepOf(leg) : { from, to, shared: links.shift() ?? "" };
  });
  return [stepOf(alert.subject), ...path.filter((step) => step.leg?.id !== alert.subject.id)];
}

/**
 * @param {Exhibit} alert
 * @param {Step[]} steps
 */
function nodesOf(alert, steps) {
  const first = steps[0]?.from ?? "";
  const accounts = alert.accounts.includes(first) ? alert.accounts : [first, ...alert.accounts];
  const shape = REASONS[alert.kind].picture;
  const end = shape === "path" ? "mule" : shape === "trail" ? `high-risk: ${alert.countries.join(", ")}` : "";
  return accounts.map((id, index) => {
    const isEnd = end !== "" && index === accounts.length - 1;
    const role = isEnd ? end : id !== first ? "" : end === "mule" ? "payer" : "start";
    return {
      data: { id, label: `${short(id)}\n${role}`.trim() },
      classes: isEnd ? "danger" : role && "start",
      position: shape === "ring" ? onRing(index, accounts.length) : inRows(index),
    };
  });
}

/**
 * Clockwise from the left.
 * @param {number} index
 * @param {number} size
 */
function onRing(index, size) {
  const angle = Math.PI * (1 + (2 * index) / size);
  return { x: (250 + 20 * size) * Math.cos(angle), y: 135 * Math.sin(angle) };
}

/**
 * The second row runs back, so that no arrow crosses the picture.
 * @param {number} index
 */
const inRows = (index) =>
  index < PER_ROW ? { x: COLUMN * index, y: 0 } : { x: COLUMN * (2 * PER_ROW - 1 - index), y: 170 };

/**
 * @param {Exhibit} alert
 * @param {Step} step
 * @param {string} number
 */
const edgeOf = (alert, { from, to, leg, shared }, number) => ({
  data: { source: from, target: to, label: leg ? number + money(leg.amount) : `same ${shared?.split(":")[0]}` },
  classes: !leg ? "tie" : leg.id === alert.subject.id ? "danger" : "",
});

/** @param {Transfer[]} legs */
function legTable(legs) {
  /**
   * @param {(leg: Transfer, before: Transfer) => string} text
   * @returns {(leg: Transfer, index: number) => string}
   */
  const sinceLast = (text) => (leg, index) => {
    const before = legs[index - 1];
    return before ? text(leg, before) : "";
  };
  return table(legs, {
    Leg: (leg, index) => link("transfer", leg.id, `Leg ${index + 1}`),
    "Time (UTC)": (leg) => time(leg.time),
    From: (leg) => endLink(leg, "payer", short(leg.payer)),
    To: (leg) => endLink(leg, "payee", short(leg.payee)),
    "Amount#": (leg) => el("b", {}, money(leg.amount)),
    "Of the leg before#": sinceLast(
      (leg, before) => `${((100 * Number(leg.amount)) / Number(before.amount)).toFixed(1)}%`,
    ),
    "Gap#": sinceLast((leg, before) => span(Date.parse(leg.time) - Date.parse(before.time))),
    Status: (leg) => stateChips(leg),
  });
}

/** @param {Step[]} steps */
const stepTable = (steps) =>
  table(steps, {
    From: ({ leg, from }) => (leg ? endLink(leg, "payer") : link("account", from)),
    To: ({ leg, to }) => (leg ? endLink(leg, "payee") : link("account", to)),
    "Tied by": ({ leg, shared = "" }) =>
      leg
        ? link("transfer", leg.id, `a transfer at ${time(leg.time)}`)
        : link(shared.startsWith("customer:") ? "customer" : "identifier", shared.replace(/^customer:/, ""), shared),
    "Amount#": ({ leg }) => leg && el("b", {}, money(leg.amount)),
    Status: ({ leg }) => leg && stateChips(leg),
  });
