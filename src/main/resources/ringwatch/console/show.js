// How amounts, times, ids and states look.
import { el } from "./dom.js";
import { REASONS } from "./reasons.js";

/** @type {Record<string, [label: string, colour: string]>} */
const WORDS = {
  ...Object.fromEntries(Object.entries(REASONS).map(([kind, { label, colour }]) => [kind, [label, colour]])),
  forgotten: ["May have gone on", "amber"],
  went_on: ["Some went on", "amber"],
  strong: ["Strong", "red"],
  weak: ["Weak", ""],
  watched: ["Watched", "amber"],
  timeout: ["Timeout", ""],
  hold: ["Held", "red"],
  review: ["In review", "amber"],
  approve: ["Approved", "green"],
  history: ["History", ""],
  undecided: ["Undecided", ""],
  release: ["Released", "green"],
  reject: ["Rejected", "red"],
  open: ["Open", "blue"],
  confirmed: ["Closed: fraud", ""],
  false_alarm: ["Closed: false alarm", ""],
  clean: ["Clean", "green"],
  confirmed_fraud: ["Confirmed fraud", "red"],
  open_case: ["In an open case", "amber"],
  payee_flagged: ["Payee flagged since", "red"],
  payer_flagged: ["Payer flagged", "red"],
  undone: ["Undone by its bank", "red"],
  declined: ["Release declined", "red"],
  awaits: ["Awaits approval", "blue"],
  noted: ["Has a note", "amber"],
  leg_waits: ["A leg waits", "amber"],
  still_checking: ["Still checking", ""],
  exempt: ["Exempt", "green"],
  trusted: ["Trusted", "green"],
  ready: ["Ready", "green"],
  asked: ["Asked for", "blue"],
  overdue: ["Overdue", "red"],
  settled: ["Settled", "green"],
  rejected: ["Rejected by a bank", "red"],
  partly_returned: ["Partly returned", "amber"],
  none_waits: ["None waits", ""],
  return_rejected: ["Return rejected", "green"],
  returned: ["Returned", "amber"],
};

/** @type {[seconds: number, unit: string][]} */
const UNITS = [
  [86_400, "days"],
  [3600, "h"],
  [60, "min"],
  [1, "s"],
];

/** The API counts a case's alerts no further. */
const MAX_ALERT_COUNT = 1000;

/** @param {string} word */
export const label = (word) => WORDS[word]?.[0] ?? word;

/** @param {string} word */
export const chip = (word) => el("span", `chip ${WORDS[word]?.[1] ?? ""}`, label(word));

/** @param {string[]} words */
export const chips = (words) => words.length > 0 && el("span", {}, ...words.map(chip));

/** @param {Transfer} transfer */
const stateOf = (transfer) => transfer.resolution ?? transfer.decision ?? (transfer.history ? "history" : "undecided");

/**
 * What Ringwatch made of it, and what its bank has told since.
 * @param {Transfer} transfer
 */
export function stateChips(transfer) {
  const { outcome, returned = transfer.amount } = transfer;
  return el(
    "span",
    {},
    chip(stateOf(transfer)),
    outcome && chip(returned === transfer.amount ? outcome : "partly_returned"),
  );
}

/** @param {Transfer} transfer */
export const isWaiting = (transfer) => wasStopped(transfer) && transfer.money === "waiting";

/** @param {Transfer} transfer */
export const wasStopped = ({ decision }) => decision === "hold" || decision === "review";

/** @param {Transfer} transfer */
export const hasMovedUnreleased = (transfer) =>
  wasStopped(transfer) && transfer.money === "paid" && transfer.resolution !== "release";

/**
 * The API gives all amounts with the same number of decimals.
 * @param {string} amount
 */
export const minorOf = (amount) => BigInt(amount.replace(".", ""));

/** @param {string[]} amounts */
export function sumOf(amounts) {
  const decimals = amounts[0]?.split(".")[1]?.length ?? 0;
  const digits = `${amounts.reduce((sum, amount) => sum + minorOf(amount), 0n)}`.padStart(decimals + 1, "0");
  return decimals ? `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}` : digits;
}

/**
 * Works on the digits, so no amount is rounded.
 * @param {string} amount
 */
export const money = (amount) => amount.replace(/^\d+/, (whole) => count(BigInt(whole)));

/** @param {number | bigint} number */
export const count = (number) => number.toLocaleString("en", { maximumFractionDigits: 0 });

/**
 * @param {number} number
 * @param {string} noun in the singular
 */
export const counting = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

/** @param {{ exact: boolean }} counted */
export const atLeast = ({ exact }) => (exact ? "" : "at least ");

/** @param {number} alerts */
export const alertCount = (alerts) => count(alerts) + (alerts >= MAX_ALERT_COUNT ? "+" : "");

/** @param {string} instant in UTC */
export const time = (instant) => instant.slice(0, 19).replace("T", " ");

/** @param {number} millis */
export function span(millis) {
  const unit = UNITS.find(([seconds]) => millis >= 2000 * seconds);
  return unit ? `${Math.round(millis / 1000 / unit[0])} ${unit[1]}` : millis < 1 ? "<1 ms" : `${Math.round(millis)} ms`;
}

/** @param {string} instant */
export const age = (instant) => span(Math.max(0, Date.now() - Date.parse(instant))).replace(/.* ms/, "now");

/**
 * Counts down for as long as it is on the page.
 * @param {Deadline} waiting
 */
export function timeLeft({ seconds_left, none_waits }) {
  if (seconds_left === undefined) return none_waits && chip("none_waits");
  const end = performance.now() + seconds_left * 1000;
  const clock = el("span");
  const tick = () => {
    const seconds = Math.ceil((end - performance.now()) / 1000);
    clock.replaceChildren(seconds <= 0 ? chip("overdue") : seconds < 2 ? "1 s" : span(seconds * 1000));
    if (seconds > 0) setTimeout(() => clock.isConnected && tick(), 1000);
  };
  tick();
  return clock;
}

/**
 * A table's column, if any of its rows has a deadline.
 * @param {Deadline[]} rows
 */
export const timeLeftColumn = (rows) =>
  rows.some((row) => row.expires_at || row.none_waits) && { "Time left#": timeLeft };

/**
 * Both ends of a long id.
 * @param {string} id
 */
export function short(id, most = 13) {
  const letters = [...id];
  const end = Math.floor(most / 2);
  return letters.length <= most ? id : `${letters.slice(0, end).join("")}…${letters.slice(-end).join("")}`;
}

/**
 * @param {Thing["kind"]} kind
 * @param {string} id
 */
export const hrefOf = (kind, id) => `#/${kind}/${encodeURIComponent(id)}`;

/**
 * A case, opened at one of its alerts.
 * @param {string} id
 * @param {number} number
 */
export const alertHref = (id, number) => `${hrefOf("case", id)}?after=${number - 1}`;

/**
 * @param {Thing["kind"]} kind
 * @param {string} id
 */
export const link = (kind, id, text = id) => el("a", { href: hrefOf(kind, id), title: id, className: "id" }, text);

/**
 * Leads to an account by a transfer, which is then listed there however many others it has.
 * @param {string} account
 * @param {Transfer} [transfer]
 */
export const accountHref = (account, transfer) =>
  hrefOf("account", account) + (transfer ? `?${new URLSearchParams({ via: transfer.id })}` : "");

/**
 * @param {Transfer} transfer
 * @param {"payer" | "payee"} end
 */
export const endLink = (transfer, end, text = transfer[end]) =>
  el("a", { href: accountHref(transfer[end], transfer), title: transfer[end], className: "id" }, text);
