// The rules in force. Analysts read them, and admins change them.
import { explain, WAITS } from "./act.js";
import { call, json } from "./api.js";
import { banksSetting } from "./banks.js";
import { button, card, el, heading, toast } from "./dom.js";
import { actionsOf, CHECKED } from "./reasons.js";
import { money } from "./show.js";

/** @typedef {RuleValue} Value */
/** @typedef {{ fields: (HTMLInputElement | HTMLSelectElement)[], unit?: string, read: () => Value }} Control */
/** @typedef {(value: Value, me: Me) => Control} Editor */

const MAX_REQUESTS = 10_000;

/**
 * The same for equal values. A list's order means nothing.
 * @param {Value} value
 */
const wordsOf = (value) => JSON.stringify(Array.isArray(value) ? value.toSorted() : value);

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
const membersOf = (value) => (typeof value === "object" && !Array.isArray(value) && value) || {};

/**
 * @param {Record<string, Value>} rules
 * @param {string} name
 */
function valueIn(rules, name) {
  const [rule = name, kind] = name.split(".");
  return (kind ? membersOf(rules[rule])[kind] : rules[rule]) ?? null;
}

/** @type {Record<string, Group>} */
const SETTINGS = {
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

/** @type {Record<string, string>} */
export const RULE_TITLES = Object.fromEntries(
  Object.values(SETTINGS).flatMap((group) => Object.entries(group).map(([name, [title]]) => [name, title])),
);

/**
 * Undefined unless it is a duration.
 * @param {Value} value
 */
export function durationInWords(value) {
  const { seconds, unit, size } = durationOf(value);
  return seconds ? `${seconds / size} ${seconds === size ? unit.slice(0, -1) : unit}` : undefined;
}

/**
 * A change of a rule, in this page's words.
 * @param {string} name
 * @param {Value} value
 * @param {Value | undefined} before
 * @param {Me} me
 */
export function ruleInWords(name, value, before, me) {
  const [title = name, , editor] = Object.values(SETTINGS).find((group) => name in group)?.[name] ?? [];
  /** @param {Value} each */
  const inWords = (each) => {
    if (typeof each === "object" && each && !editor) return JSON.stringify(each);
    if (editor === amount && each) return `${money(`${each}`)} ${me.currency}`;
    const [field] = editor?.(each, me).fields ?? [];
    return durationInWords(each) || field?.value || field?.getAttribute("placeholder") || `${each}`;
  };
  return `${title}: ${before === undefined ? "" : `from ${inWords(before)} to `}${inWords(value)}`;
}

/**
 * @param {Record<string, Value>} rules
 * @param {...Child} more
 */
export const pauseNotice = (rules, ...more) =>
  rules.expiry_paused === true &&
  el(
    "p",
    "notice",
    "Expiry is paused since this cluster was restored, because a waiting transfer may have been resolved after the backup. Nothing expires until an admin resumes it. ",
    ...more,
  );

/** @param {Visit} visit */
export async function rulesPage(visit) {
  /** @type {[Record<string, Value> & { high_risk_countries: string[], duplicate_codes?: string[] | null, submitters?: string[], seen: string }, Page<Approval>]} */
  const [rules, requests] = await Promise.all([json("rules"), json(`approvals?limit=${MAX_REQUESTS}`)]);
  const mayChange = visit.me.role === "admin";
  const groups = Object.entries(SETTINGS).map(([title, group]) => ({
    title,
    settings: Object.entries(group).map(([name, [title, about, editor]]) =>
      setting(name, title, about, editor(valueIn(rules, name), visit.me), mayChange),
    ),
  }));
  const banks = banksSetting(rules.banks, mayChange, visit.me);
  const form = el(
    "form",
    "stack",
    ...groups.map(({ title, settings }) => card(title, ...settings.map(({ row }) => row))),
    banks.row,
    card("High-risk countries", rules.high_risk_countries.join(", ") || "None."),
    card("Codes for a duplicate", rules.duplicate_codes ? rules.duplicate_codes.join(", ") || "None." : "Not set."),
    card("Admins who may add transfers under second approvals", rules.submitters?.join(", ") || "None."),
    card(
      "Patterns of account numbers",
      Object.entries(rules.account_patterns ?? {})
        .map(([bank, patterns]) => `${bank}: ${patterns}`)
        .join("; ") || "None.",
    ),
    card(
      "Further names of fields",
      Object.entries(rules.field_names ?? {})
        .map(([name, known]) =>
          known ? `${name} (for ${typeof known === "string" ? known : JSON.stringify(known)})` : `${name} (not read)`,
        )
        .join(", ") || "None.",
    ),
  );
  const settings = [...groups.flatMap((group) => group.settings), banks];
  if (mayChange) addSaving(form, settings, rules, visit.reload);
  return [
    heading(
      "Rules",
      mayChange ? "A change applies to the transfers that come after it." : "Only an admin can change them.",
    ),
    pauseNotice(rules, mayChange && resumeButton(rules.on_expiry, rules.seen, visit.reload)),
    ...requests.items.filter(({ kind }) => kind === "rules").map((request) => waitingNotice(request, rules, visit.me)),
    rules.policy === "strict" &&
      el(
        "p",
        "notice",
        "The policy is strict, so every finding is strong, and the least amounts and the settings after it have no effect.",
      ),
    form,
  ];
}

/**
 * @param {Approval} request
 * @param {Record<string, Value>} rules
 * @param {Me} me
 */
const waitingNotice = ({ who, what }, rules, me) =>
  el(
    "div",
    "notice said",
    `${who} has asked for a change, which waits for a `,
    el("a", { href: "#/approvals" }, "second approval"),
    ":",
    ...Object.entries(what).map(([name, value]) =>
      el("div", {}, ruleInWords(name, /** @type {Value} */ (value), rules[name], me)),
    ),
  );

/**
 * Setting the rule again ends the pause. Saving the form never does so in passing, as it sends only what was edited.
 * @param {Value | undefined} on_expiry
 * @param {string} seen
 * @param {() => void} reload
 */
const resumeButton = (on_expiry, seen, reload) =>
  button(`Resume, and ${on_expiry} what is overdue`, () =>
    call("rules", { on_expiry, seen }).then(
      (answer) => {
        toast(answer.status === 202 ? WAITS : "Expiry is resumed.");
        reload();
      },
      (failure) => toast(explain(failure)),
    ),
  );

/**
 * @param {string} name
 * @param {string} title
 * @param {string} about
 * @param {Control} control
 * @param {boolean} mayChange
 */
function setting(name, title, about, { fields, unit, read }, mayChange) {
  const before = read();
  for (const [index, field] of fields.entries()) {
    Object.assign(field, index ? { ariaLabel: `${title}: unit` } : { id: name }, { disabled: !mayChange });
  }
  const words = el("div", {}, el("label", { htmlFor: name }, el("b", {}, title)), el("div", "soft", about));
  const row = el("div", "setting", words, el("div", "row", ...fields, unit));
  return { name, read, isChanged: () => wordsOf(read()) !== wordsOf(before), row };
}

/**
 * Sends only what was changed, and is refused if any rule has changed since the page was read: they work together.
 * @param {HTMLFormElement} form
 * @param {{ name: string, read: () => Value, isChanged: () => boolean, row: HTMLElement }[]} settings
 * @param {Record<string, Value> & { seen: string }} rules
 * @param {() => void} reload
 */
function addSaving(form, settings, rules, reload) {
  const changed = () => settings.filter((each) => each.isChanged());
  const error = el("span", { className: "error", role: "alert" });
  const save = el("button", { className: "primary", disabled: true }, "Save changes");
  form.append(el("div", "row end", error, button("Reload", reload), save));
  form.oninput = form.onchange = () => {
    save.disabled = changed().length === 0;
    for (const { row, isChanged } of settings) row.classList.toggle("changed", isChanged());
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    save.disabled = true;
    /** @type {Record<string, Value>} */
    const change = {};
    for (const { name, read } of changed()) {
      const [rule = name, kind] = name.split(".");
      // A change gives the least amounts whole.
      const others = change[rule] ?? (rule === "min_amounts" ? rules[rule] : null);
      change[rule] = kind ? { ...membersOf(others), [kind]: read() } : read();
    }
    call("rules", { ...change, seen: rules.seen }, { fields: RULE_TITLES }).then(
      (answer) => {
        toast(answer.status === 202 ? WAITS : "The rules are changed.");
        if (form.isConnected) reload();
      },
      (failure) => {
        save.disabled = false;
        error.textContent = explain(failure);
        if (!form.isConnected) toast(error.textContent);
      },
    );
  };
}
