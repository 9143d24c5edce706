// How the checks are doing, and how much money waits.
import { json, longJson, messageOf } from "./api.js";
import { bankField, card, el, heading, hrefWith, table, tile } from "./dom.js";
import { age, chip, count, counting, money, time } from "./show.js";

/** @typedef {Record<"confirmed" | "false_alarm" | "open", number> & Record<"held" | "released" | "rejected" | "ended_by_outcome" | "waiting", string>} Line */
/** @typedef {{ from: string, to: string, total: Line, by_reason: (Line & { reason: string })[], by_bank: (Line & { bank: string | null })[] }} Report */

/** A report that takes longer says so meanwhile. */
const QUICK_MILLIS = 1000;

const WAITING_PAUSE_MILLIS = 10_000;

/** A count that takes long is repeated this many times as long after it, and at least once a minute. */
const REST_FACTOR = 50;

/** @param {Visit} visit */
export async function reportPage(visit) {
  /**
   * @param {string} name
   * @param {string} words
   */
  const day = (name, words) =>
    el("label", "row soft", words, el("input", { name, type: "date", value: visit.query.get(name) ?? "" }));
  // A date changes with each digit of its year, so these wait for the button.
  const form = el("form", "row", day("from", "From"), day("to", "Before"), bankField(visit), el("button", {}, "Show"));
  form.addEventListener("change", (event) => event.stopPropagation(), { capture: true });
  form.onsubmit = (event) => {
    event.preventDefault();
    const given = [...form.querySelectorAll("input")].filter(({ value }) => value.trim());
    const hash = `#/report?${new URLSearchParams(given.map(({ name, value }) => [name, value.trim()]))}`;
    if (location.hash === hash) visit.reload();
    else location.hash = hash;
  };
  /** @type {Promise<Child[]>} */
  const page = longJson(`report?${visit.query}`, visit.signal).then(
    (report) => figures(report, visit, form),
    (failure) =>
      failure.status === 400
        ? [heading("Report", "", form), el("p", "notice", messageOf(failure))]
        : Promise.reject(failure),
  );
  const quick = await Promise.race([page, new Promise((resume) => setTimeout(resume, QUICK_MILLIS))]);
  if (quick) return page;
  const meanwhile = card("", el("div", "empty", "Counting. A busy day can take a minute."));
  page.then(
    (children) => meanwhile.parentElement?.replaceChildren(...el("div", {}, ...children).childNodes),
    (failure) => meanwhile.replaceWith(el("p", "error", messageOf(failure))),
  );
  return [heading("Report", "", form), meanwhile];
}

/**
 * @param {Report} report
 * @param {Visit} visit
 * @param {HTMLFormElement} form
 */
function figures(report, visit, form) {
  const { currency } = visit.me;
  const { total } = report;
  /** @type {Record<string, (line: Line) => Child>} */
  const columns = {
    "Confirmed#": (line) => count(line.confirmed),
    "False alarms#": (line) => count(line.false_alarm),
    "Share false#": shareFalse,
    "Open#": (line) => count(line.open),
    [`Stopped (${currency})#`]: (line) => el("b", {}, money(line.held)),
    "Released#": (line) => money(line.released),
    "Rejected#": (line) => money(line.rejected),
    "Ended by an outcome#": (line) => money(line.ended_by_outcome),
    "Waiting#": (line) => money(line.waiting),
  };
  return [
    heading(
      "Report",
      `What became of the strong alerts and stopped transfers from ${time(report.from)} UTC ${visit.query.has("to") ? `to ${time(report.to)}` : "on"}.`,
      form,
    ),
    el(
      "div",
      "tiles",
      tile("Stopped", `${money(total.held)} ${currency}`, `${money(total.waiting)} still waits`),
      tile("Rejected", `${money(total.rejected)} ${currency}`, `${money(total.released)} was released`),
      tile("Confirmed", count(total.confirmed), `${counting(total.open, "alert")} still open`),
      tile("False alarms", count(total.false_alarm), `${shareFalse(total)} of the closed alerts`),
    ),
    ...(report.by_reason.length
      ? [
          card(
            "By reason",
            table(report.by_reason, { Reason: ({ reason }) => chip(reason), ...columns }),
            el("p", "soft", "A transfer's value counts under each of its reasons."),
          ),
          card(
            "By paying bank",
            table(report.by_bank, {
              Bank: ({ bank }) =>
                bank ? el("a", { href: hrefWith(visit, "bank", bank), className: "said" }, bank) : "The hub's own",
              ...columns,
            }),
          ),
        ]
      : [card("", el("div", "empty", "No alerts or stopped transfers in this time."))]),
  ];
}

/** @param {Line} line */
const shareFalse = ({ confirmed, false_alarm }) =>
  confirmed + false_alarm ? `${Math.round((100 * false_alarm) / (confirmed + false_alarm))}%` : "–";

/**
 * Keeps itself up to date. It needs the shards, so the rest of the overview does not wait for it.
 * @param {AbortSignal} signal
 */
export function waitingTiles(signal) {
  const tiles = el("div", "tiles", tile("Money that waits", "–", "counting"));
  async function update() {
    /** @type {{ count: number, value: string, currency: string, oldest: string | null, complete: boolean }} */
    const total = await json("waiting/total");
    const least = total.complete ? "" : "at least ";
    tiles.replaceChildren(
      tile("Money that waits", `${least}${money(total.value)} ${total.currency}`, "held or in review"),
      tile("Transfers that wait", least + count(total.count), el("a", { href: "#/waiting" }, "List them")),
      tile("Longest wait", total.oldest ? age(total.oldest) : "–", "since its decision"),
    );
  }
  (async () => {
    while (!signal.aborted) {
      const began = performance.now();
      if (!document.hidden)
        await update().catch((failure) => tiles.replaceChildren(tile("Money that waits", "–", messageOf(failure))));
      const pause = Math.min(
        Math.max(WAITING_PAUSE_MILLIS, REST_FACTOR * (performance.now() - began)),
        6 * WAITING_PAUSE_MILLIS,
      );
      await new Promise((resume) => setTimeout(resume, pause));
    }
  })();
  return tiles;
}
