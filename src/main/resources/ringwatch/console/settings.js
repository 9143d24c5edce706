// Each rule's title, explanation and editor.
import { el } from "./dom.js";
import { actionsOf, CHECKED } from "./reasons.js";
import { money } from "./show.js";

/** @typedef {RuleValue} Value */
/** @typedef {{ fields: (HTMLInputElement | HTMLSelectElement)[], unit?: string, read: () => Value }} Control */
/** @typedef {(value: Value, me: Me) => Control} Editor */

/**
 * The same for equal values. A list's order means nothing.
 * @param {Value} value
 */
export const wordsOf = (value) => JSON.stringify(Array.isArray(value) ? value.toSorted() : value);

/** In seconds, longest first. */
const UNITS = { days: 86_400, hours: 3600, minutes: 60, seconds: 1 };

/**
 * @param {Record<string, Value>} values by their words
 * @returns {Editor}
 */
const choice = (values) => (value) => {
  const options = Object.entries(values).map(([words, each]) =>
    el("option", { selected: wordsOf(each) === wordsOf(value) }, words),
  );
  const field = el("select", {}, ...options);
  return { fields: [field], read: () => values[field.value] ?? null };
};

/**
 * @param {number} min
 * @param {number} max
 * @returns {Editor}
 */
const whole = (min, max) => (value) => {
  const field = el("input", { type: "number", required: true, min: `${min}`, max: `${max}`, value: `${value}` });
  return { fields: [field], read: () => field.valueAsNumber };
};

/** @type {Editor} */
const amount = (value, me) => {
  const field = el("input", { inputMode: "decimal", placeholder: "none", value: `${value ?? ""}` });
  return { fields: [field], unit: me.currency, read: () => field.value.trim() || null };
};

/**
 * With the longest unit that divides it.
 * @param {Value} value
 */
function durationOf(value) {
  const [, hours = 0, minutes = 0, rest = 0] = /^PT(?:(\d+)H)?(?:(\d+)M)?(?:([\d.]+)S)?$/.exec(`${value}`) ?? [];
  const seconds = +hours * UNITS.hours + +minutes * UNITS.minutes + +rest;
  const [unit, size] = Object.entries(UNITS).find(([, each]) => seconds % each === 0) ?? ["seconds", 1];
  return { seconds, unit, size };
}

/**
 * @param {{ required: boolean }} how
 * @returns {Editor}
 */
const duration = (how) => (value, me) => {
  const { seconds, size } = durationOf(value);
  const field = el("input", { ...how, type: "number", min: "0.000001", step: "any", value: `${seconds / size || ""}` });
  field.placeholder = how.required ? "" : "no limit";
  const unit = choice(UNITS)(size, me);
  return {
    fields: [field, ...unit.fields],
    read: () => (field.value ? `PT${(field.valueAsNumber * Number(unit.read())).toFixed(6)}S` : null),
  };
};

/** @typedef {Record<string, [title: string, about: string, editor: Editor]>} Group a dot in a name leads into an object */

/**
 * @param {string} rule
 * @param {(kind: string, label: string) => Group[string]} settingOf
 * @returns {Group}
 */
const byReason = (rule, settingOf) =>
  Object.fromEntries(CHECKED.map(([kind, { label }]) => [`${rule}.${kind}`, settingOf(kind, label)]));

/**
 * @param {Value | undefined} value
 * @returns {Record<string, Value>}
 */
export const membersOf = (value) => (typeof value === "object" && !Array.isArray(value) && value) || {};

/**
 * @param {Record<string, Value>} rules
 * @param {string} name
 */
export function valueIn(rules, name) {
  const [rule = name, kind] = name.split(".");
  return (kind ? membersOf(rules[rule])[kind] : rules[rule]) ?? null;
}

/** @type {Record<string, Group>} */
export const SETTINGS = {
  "What a strong finding does. One that is watched opens its case, but stops nothing": byReason(
    "actions",
    (kind, label) => [label, "", choice(actionsOf(kind))],
  ),
  "Which findings stop money": {
    policy: [
      "Policy",
      "Graded: only strong findings stop a transfer and open a case. Strict: all do. Each raises its alert either way.",
      choice({ Graded: "graded", Strict: "strict" }),
    ],
    strong_min_amount: [
      "Least amount",
      "Below this, every finding is weak, except a payment to or from a mule, or to a reported payee.",
      amount,
    ],
    busy_limit: [
      "Busy limit",
      "An account with more transfers than this, of half a leg's size or more, is busy. A finding through it may be chance.",
      whole(0, 20),
    ],
    busy_window: [
      "Busy window",
      "For trails and paths to a mule, how long before and after the transfer those are counted.",
      duration({ required: true }),
    ],
    recent_window: [
      "Recent window",
      "The legs of a strong trail, and the steps of a strong path to a mule, are this close in time to the transfer.",
      duration({ required: true }),
    ],
    mule_money: [
      "Mule's money",
      "A path is also strong if this much went along it from the mule, within the busy window, to accounts that were not busy.",
      amount,
    ],
    large_ring: ["Large ring", "From this amount, a ring is also strong if at most one account is crowded.", amount],
    rival_limit: [
      "Rival limit",
      "An account with more other transfers of about the legs' size between its two legs is crowded, as is an exempt one.",
      whole(0, 20),
    ],
  },
  "A reason's own least amount, in place of the one above": byReason("min_amounts", (_, label) => [
    `${label}, from`,
    "",
    amount,
  ]),
  "What counts as a finding": {
    ring_window: ["Ring window", "The most time from a ring's first leg to its last.", duration({ required: false })],
    ring_skips_exempt: [
      "Rings skip exempt accounts",
      "If so, a ring through an exempt account raises no alert.",
      choice({ No: false, Yes: true }),
    ],
    flow_window: [
      "Trail window",
      "The most time from first leg to last on a trail to a high-risk country.",
      duration({ required: false }),
    ],
    flow_min_legs: ["Shortest trail", "The fewest legs of such a trail.", whole(2, 8)],
    pass_min: ["Least passed on", "The least income that an account counts as having passed on.", amount],
    pass_window: [
      "Passing window",
      "The most time in which it is received and passed on.",
      duration({ required: true }),
    ],
  },
  "Holds and approvals": {
    hold_for: [
      "Hold for",
      "How long a held or reviewed transfer may wait. It applies to those that wait already too.",
      duration({ required: false }),
    ],
    on_expiry: [
      "Then",
      "Expiry releases only clean timeouts that need no second approval. The others stay, and show as overdue.",
      choice({ "Keep waiting": null, Release: "release", Reject: "reject" }),
    ],
    release_clean_timeouts: [
      "Release clean timeouts",
      "If so, a timeout is released as soon as its checks have ended and would have approved it.",
      choice({ No: false, Yes: true }),
    ],
    banks_resolve: [
      "Banks may resolve",
      "A bank may release or reject these of its own payments. It can release none that has an objection or a note, or needs a second approval.",
      choice({ Nothing: [], Reviews: ["review"], Holds: ["hold"], "Holds and reviews": ["hold", "review"] }),
    ],
    second_approval_from: [
      "Second approval from",
      "A release of this much needs a second name. So do removing a mule flag, an exemption, a new analyst or admin, and a change of these rules.",
      amount,
    ],
  },
};

/** @type {Group} */
export const RULES = Object.assign({}, ...Object.values(SETTINGS));

/** @type {Record<string, string>} */
export const RULE_TITLES = {
  ...Object.fromEntries(Object.entries(RULES).map(([name, [title]]) => [name, title])),
  banks: "A bank with rules of its own",
  duplicate_codes: "Codes for a duplicate",
  submitters: "Admins who may add transfers under second approvals",
  account_patterns: "Patterns of account numbers",
  field_names: "Further names of fields",
};

/**
 * Undefined unless it is a duration.
 * @param {Value} value
 */
export function durationInWords(value) {
  const { seconds, unit, size } = durationOf(value);
  return seconds ? `${seconds / size} ${seconds === size ? unit.slice(0, -1) : unit}` : undefined;
}

/**
 * @param {Value} value
 * @param {Editor | undefined} editor
 * @param {Me} me
 */
export function valueInWords(value, editor, me) {
  if (editor === amount && value) return `${money(`${value}`)} ${me.currency}`;
  const [field] = editor?.(value, me).fields ?? [];
  return durationInWords(value) || field?.value || field?.getAttribute("placeholder") || `${value}`;
}
