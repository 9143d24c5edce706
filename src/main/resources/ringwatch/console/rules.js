// The rules in force. Analysts read them, and admins change them.
import { explain, WAITS } from "./act.js";
import { call, json } from "./api.js";
import { banksSetting, banksTitles } from "./banks.js";
import { differences } from "./differences.js";
import { button, card, el, heading, toast } from "./dom.js";
import { membersOf, RULE_TITLES, SETTINGS, valueIn, wordsOf } from "./settings.js";

/** @typedef {RuleValue} Value */

const MAX_REQUESTS = 10_000;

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
    ...differences(what, rules, me).map((line) => el("div", {}, line)),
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
 * @param {import("./settings.js").Control} control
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
    call("rules", { ...change, seen: rules.seen }, { fields: { ...RULE_TITLES, ...banksTitles(change.banks) } }).then(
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
