// What a change of the rules alters, value by value.
import { membersOf, RULE_TITLES, RULES, valueInWords } from "./settings.js";

/** @typedef {{ title: string, words: (rules: Record<string, RuleValue>) => string }} Line */

/**
 * A sentence for each value that differs. If none does, or the earlier ones are not known, it has all that the change gives.
 * @param {Change["what"]} what
 * @param {Record<string, RuleValue> | undefined} before
 * @param {Me} me
 */
export function differences(what, before, me) {
  const change = /** @type {Record<string, RuleValue>} */ (what);
  const lines = Object.keys(change).flatMap((name) => linesOf(name, change, before ?? {}, me));
  if (!before) return lines.map(({ title, words }) => `${title}: ${words(change)}`);
  const differing = lines
    .filter(({ words }) => words(before) !== words(change))
    .map(({ title, words }) => `${title}: from ${words(before)} to ${words(change)}`);
  if (before.expiry_paused && "on_expiry" in change) differing.push("Expiry: from paused to resumed");
  return differing.length ? differing : lines.map(({ title, words }) => `${title}: stays ${words(change)}`);
}

/**
 * A change gives `actions` in part, and each other rule whole, so that what it leaves out of one is dropped.
 * @param {string} name
 * @param {Record<string, RuleValue>} change
 * @param {Record<string, RuleValue>} before
 * @param {Me} me
 * @returns {Line[]}
 */
function linesOf(name, change, before, me) {
  /** @param {string[]} path */
  const keysAt = (...path) => [
    ...new Set([change, before].flatMap((rules) => Object.keys(membersOf(at(rules, path))))),
  ];
  /**
   * @param {string} rule
   * @param {string[]} path
   * @param {string} [bank]
   * @returns {Line}
   */
  const line = (rule, path, bank) => ({
    title: `${bank === undefined ? "" : `Bank ${bank}: `}${RULE_TITLES[rule]?.replace(/, from$/, ", least amount") ?? rule}`,
    words(rules) {
      const value = at(rules, path);
      if (value === null && bank !== undefined) return "as for all";
      return RULES[rule] ? valueInWords(value, RULES[rule][2], me) : asText(value);
    },
  });
  switch (name) {
    case "actions":
      return Object.keys(membersOf(change[name])).map((kind) => line(`${name}.${kind}`, [name, kind]));
    case "min_amounts":
      return keysAt(name).map((kind) => line(`${name}.${kind}`, [name, kind]));
    case "banks":
      return keysAt(name).flatMap((bank) =>
        ["actions", "min_amounts"].flatMap((rule) =>
          keysAt(name, bank, rule).map((kind) => line(`${rule}.${kind}`, [name, bank, rule, kind], bank)),
        ),
      );
    case "account_patterns":
    case "field_names":
      return keysAt(name).map((key) => ({
        title: `${RULE_TITLES[name]}: ${key}`,
        words(rules) {
          const value = at(rules, [name, key]);
          return value === null && Object.hasOwn(membersOf(rules[name]), key) ? "not read" : asText(value);
        },
      }));
    default:
      return [line(name, [name])];
  }
}

/**
 * @param {RuleValue} value
 * @param {string[]} path
 * @returns {RuleValue}
 */
const at = (value, path) =>
  path.reduce((inner, key) => (Object.hasOwn(membersOf(inner), key) ? (membersOf(inner)[key] ?? null) : null), value);

/** @param {RuleValue} value */
function asText(value) {
  if (Array.isArray(value)) return value.map((each) => `“${each}”`).join(", ") || "none";
  return value === null ? "not set" : typeof value === "object" ? JSON.stringify(value) : `${value}`;
}
