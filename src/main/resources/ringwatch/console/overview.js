// The whole cluster at a glance, live.
import { call, json, messageOf, Problem } from "./api.js";
import { byId, card, el, heading, table, tile } from "./dom.js";
import { waitingTiles } from "./report.js";
import { chip, count, time } from "./show.js";
import uPlot from "./uplot.js";

const RECENT_SECONDS = 10;
const CHART_SECONDS = 300;
const MAX_WARNINGS = 5;
const CHART_HEIGHT = 170;
const MAX_TIMEOUT_SHARE = 0.001;
const POLL_PATIENCE_MILLIS = 4000;
const WORRYING_LAG_MILLIS = 1000;
const [GREEN, AMBER, RED, BLUE] = ["#1c7a4b", "#d08700", "#c0342b", "#2457c5"];

/** @typedef {{ label: string, stroke: string, value: (second: Second) => number | null }} Line */

/**
 * The worst writer lag in each second, which the nodes do not keep.
 * @type {Map<number, number>}
 */
const lags = new Map();

/**
 * Each gets null when the node has not answered.
 * @type {Set<(overview: Overview | null) => void>}
 */
const watchers = new Set();

/**
 * Keeps the banner, and the overview if it is open, up to date.
 * @param {AbortSignal} signal
 * @param {(cause: string) => void} onRefused called if the token is no longer good
 */
export async function watchCluster(signal, onRefused) {
  while (!signal.aborted) {
    try {
      const overview =
        !document.hidden &&
        (await (await call("overview", undefined, { patienceMillis: POLL_PATIENCE_MILLIS })).json());
      if (overview && !signal.aborted) onOverview(overview);
    } catch (failure) {
      if (!signal.aborted && failure instanceof Problem && failure.status === 401) onRefused(failure.message);
      if (signal.aborted) break;
      byId("banner").textContent = messageOf(failure);
      for (const watcher of watchers) watcher(null);
    }
    await new Promise((resume) => setTimeout(resume, watchers.size ? 1000 : 3000));
  }
}

/** @param {Overview} overview */
function onOverview(overview) {
  const now = overview.end_second - 1;
  if (overview.owed_checks !== undefined) lags.set(now, worstLag(overview));
  for (const second of lags.keys()) if (second < now - CHART_SECONDS) lags.delete(second);
  const warnings = overview.nodes.filter((node) => node.problem).map((node) => `Node ${node.id}: ${node.problem}.`);
  if (worstLag(overview) > WORRYING_LAG_MILLIS) warnings.push("A writer is lagging, so checks may be late.");
  byId("banner").textContent =
    warnings.slice(0, MAX_WARNINGS).join(" ") + (warnings.length > MAX_WARNINGS ? " The overview has more." : "");
  for (const watcher of watchers) watcher(overview);
}

/** @param {Pick<Visit, "signal">} visit */
export async function overviewPage(visit) {
  /** @type {Overview} */
  const first = await json("overview");
  const tiles = el("div", "tiles");
  const nodes = el("div");
  const charts = [
    chart("Decisions a second", visit.signal, [
      { label: "Approve", stroke: GREEN, value: (second) => second.approve },
      { label: "Review", stroke: AMBER, value: (second) => second.review },
      { label: "Hold", stroke: RED, value: (second) => second.hold },
    ]),
    chart("From saved to decided, ms", visit.signal, [
      { label: "Median", stroke: BLUE, value: (second) => ifBusy(second, second.p50_micros / 1000) },
      { label: "99th percentile", stroke: AMBER, value: (second) => ifBusy(second, second.p99_micros / 1000) },
    ]),
    chart("Timeouts, % of decisions", visit.signal, [
      { label: "Timeouts", stroke: RED, value: (second) => ifBusy(second, (100 * second.timeouts) / total(second)) },
    ]),
    chart("Writer lag while this tab is open, ms", visit.signal, [
      { label: "Slowest node", stroke: BLUE, value: (second) => lagNear(second.epoch_second) },
    ]),
  ];
  const top = el("div");
  const figures = el(
    "div",
    "stack",
    waitingTiles(visit.signal),
    tiles,
    el("div", "charts", ...charts.map((each) => each.element)),
    card("Nodes", nodes),
  );
  const lost = card("", el("div", "empty", "This node does not answer, so nothing is known of the cluster here."));
  /** @param {Overview | null} overview */
  const update = (overview) => {
    const about = `The whole cluster, live. The rates cover the last ${RECENT_SECONDS} seconds, and the charts five minutes.`;
    top.replaceChildren(heading("Overview", overview ? about : "Out of touch. Trying again."));
    figures.hidden = !overview;
    lost.hidden = !!overview;
    if (!overview) return;
    tiles.replaceChildren(...tilesOf(overview));
    nodes.replaceChildren(nodeTable(overview.nodes));
    for (const each of charts) each.update(overview);
  };
  update(first);
  if (!visit.signal.aborted) watchers.add(update);
  visit.signal.addEventListener("abort", () => watchers.delete(update));
  return [top, lost, figures];
}

/** @param {Second} second */
const total = (second) => second.approve + second.review + second.hold;

/**
 * @param {Second} second
 * @param {number} value
 */
const ifBusy = (second, value) => (total(second) ? value : null);

/** @param {Overview} overview */
const worstLag = (overview) => Math.max(...overview.nodes.map((node) => node.writer_lag_nanos ?? 0)) / 1e6;

/**
 * Samples come up to three seconds apart.
 * @param {number} second
 */
const lagNear = (second) =>
  [0, 1, 2, 3].map((back) => lags.get(second - back)).find((lag) => lag !== undefined) ?? null;

/** @param {Overview} overview */
function tilesOf(overview) {
  const recent = overview.seconds.filter((second) => second.epoch_second >= overview.end_second - RECENT_SECONDS);
  const owed = overview.owed_checks;
  /** @param {(second: Second) => number} value */
  const sum = (value) => recent.reduce((all, second) => all + value(second), 0);
  const decisions = sum(total);
  /**
   * @param {number} part
   * @param {number} digits
   */
  const share = (part, digits) => (decisions ? `${((100 * part) / decisions).toFixed(digits)}%` : "–");
  const timeouts = sum((second) => second.timeouts);
  const p99 = Math.max(...recent.map((second) => second.p99_micros)) / 1000;
  const ready = overview.nodes.filter((node) => !node.problem).length;
  return [
    tile(
      "Transfers a second",
      recent.length ? count(decisions / recent.length) : "–",
      owed === undefined ? "not known here" : `${count(owed)} being checked now`,
    ),
    tile("Latency, p99", decisions ? `${count(p99)} ms` : "–", "saved to decided, worst second"),
    tile(
      "Held",
      share(
        sum((second) => second.hold),
        1,
      ),
      `${share(
        sum((second) => second.review),
        1,
      )} sent to review`,
    ),
    tile("Timeouts", share(timeouts, 2), "the aim is at most 0.1%", timeouts > MAX_TIMEOUT_SHARE * decisions),
    tile(
      "Writer lag",
      owed === undefined ? "–" : `${count(worstLag(overview))} ms`,
      "on the slowest node",
      worstLag(overview) > WORRYING_LAG_MILLIS,
    ),
    tile("Nodes ready", `${ready} of ${overview.nodes.length}`, "any two may be down", ready < overview.nodes.length),
  ];
}

/** @param {NodeHealth[]} nodes */
function nodeTable(nodes) {
  /**
   * @param {number | undefined} value
   * @param {number} unit
   */
  const figure = (value, unit, suffix = "") => (value === undefined ? "–" : count(value / unit) + suffix);
  return table(nodes, {
    Node: (node) => `${node.id}${node.leader ? " (leader)" : ""}`,
    Address: (node) => node.address ?? "–",
    Health: (node) => (node.problem ? el("span", "chip red", node.problem) : chip("ready")),
    "Writer lag#": (node) => figure(node.writer_lag_nanos, 1e6, " ms"),
    "Edges#": (node) => figure(node.edges, 1),
    "Free disk#": (node) => figure(node.free_disk_bytes, 2 ** 30, " GiB"),
  });
}

/**
 * @param {string} title
 * @param {AbortSignal} signal
 * @param {Line[]} lines
 */
function chart(title, signal, lines) {
  const holder = el("div");
  const axis = { stroke: "#5b6678", grid: { stroke: "#eef0f4", width: 1 }, ticks: { show: false } };
  const plot = new uPlot(
    {
      width: 400,
      height: CHART_HEIGHT,
      tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), "Etc/UTC"),
      cursor: { drag: { x: false }, y: false },
      scales: { y: { range: (_plot, _least, most) => [0, Math.max(1, most * 1.15)] } },
      axes: [{ ...axis, size: 28, space: 90, values: "{HH}:{mm}:{ss}" }, axis],
      series: [
        { label: "UTC", value: orLatest((second) => time(new Date(second * 1000).toISOString()).slice(11)) },
        ...lines.map(({ label, stroke }) => ({
          label,
          stroke,
          width: 1.6,
          points: { show: false, size: 5, fill: stroke, filter: lonePoints },
          fill: `${stroke}14`,
          value: orLatest(rounded),
        })),
      ],
    },
    [[], ...lines.map(() => [])],
    holder,
  );
  const sizes = new ResizeObserver(() => plot.setSize({ width: holder.clientWidth, height: CHART_HEIGHT }));
  sizes.observe(holder);
  signal.addEventListener("abort", () => {
    sizes.disconnect();
    plot.destroy();
  });
  return {
    element: card(title, holder),
    /** @param {Overview} overview */
    update({ seconds, end_second }) {
      const known = new Map(seconds.map((second) => [second.epoch_second, second]));
      const times = Array.from({ length: CHART_SECONDS }, (_, index) => end_second - CHART_SECONDS + index);
      const slots = times.map((at) => known.get(at));
      plot.setData([times, ...lines.map((line) => slots.map((second) => (second ? line.value(second) : null)))]);
    },
  };
}

/**
 * A value between two gaps makes no line, so it gets a dot.
 * @param {uPlot} plot
 * @param {number} series
 */
function lonePoints(plot, series) {
  const values = Array.from(plot.data[series] ?? [], (value) => typeof value === "number");
  return values.flatMap((isKnown, index) => (isKnown && !values[index - 1] && !values[index + 1] ? [index] : []));
}

/** @param {number} value */
const rounded = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 2 : 0 });

/**
 * A legend's text: the value under the pointer, or else the latest.
 * @param {(value: number) => string} text
 * @returns {(plot: uPlot, value: number | null, series: number, index: number | null) => string}
 */
const orLatest = (text) => (plot, _value, series, index) => {
  const values = plot.data[series] ?? [];
  const value = values[index ?? values.length - 1];
  return typeof value === "number" ? text(value) : "–";
};
