// The rule `banks`: what a reason does for one bank's transfers.
import { button, card, el, table } from "./dom.js";
import { actionsOf, CHECKED } from "./reasons.js";

/** @typedef {Partial<Record<"actions" | "min_amounts", Record<string, string>>>} Own */

/**
 * What the page calls the banks' amounts, by their names in the API.
 * @param {RuleValue | undefined} banks
 */
export const banksTitles = (banks) =>
  Object.fromEntries(
    Object.keys(banks ?? {}).flatMap((bank) =>
      CHECKED.map(([kind, { label }]) => [`banks.${bank}.min_amounts.${kind}`, `${bank}: ${label}, from`]),
    ),
  );

/**
 * @param {RuleValue | undefined} value
 * @param {boolean} mayChange
 * @param {Me} me
 */
export function banksSetting(value, mayChange, me) {
  /** @type {Map<string, () => RuleValue>} */
  const readers = new Map();
  const list = el("div", "stack");
  const onChanged = () => row.dispatchEvent(new Event("change", { bubbles: true }));
  /**
   * @param {string} bank
   * @param {Own} own
   */
  function add(bank, own) {
    const lines = CHECKED.map(([kind, { label }]) => {
      const options = Object.entries({ "As for all": "", ...actionsOf(kind) }).map(([words, value]) =>
        el("option", { value, selected: value === own.actions?.[kind] }, words),
      );
      const disabled = !mayChange;
      return {
        kind,
        label,
        actions: el("select", { disabled, ariaLabel: `${bank}: ${label}` }, ...options),
        min_amounts: el("input", {
          disabled,
          ariaLabel: `${bank}: ${label}, from`,
          inputMode: "decimal",
          placeholder: "as for all",
          value: own.min_amounts?.[kind] ?? "",
        }),
      };
    });
    /** @param {keyof Own} rule */
    const given = (rule) => Object.fromEntries(lines.map((line) => [line.kind, line[rule].value.trim() || null]));
    const remove = () => {
      readers.delete(bank);
      part.remove();
      onChanged();
    };
    const part = el(
      "div",
      {},
      el("div", "row apart", el("b", "said", bank), mayChange && button("Remove", remove)),
      table(lines, {
        Reason: (line) => line.label,
        Does: (line) => line.actions,
        [`Least amount (${me.currency})`]: (line) => line.min_amounts,
      }),
    );
    readers.set(bank, () => ({ actions: given("actions"), min_amounts: given("min_amounts") }));
    list.append(part);
  }
  for (const [bank, own] of Object.entries(/** @type {Record<string, Own>} */ (value ?? {}))) add(bank, own);
  const name = el("input", { id: "new-bank", placeholder: "Name of its token", ariaLabel: "A further bank" });
  const addNamed = () => {
    if (name.value.trim() && !readers.has(name.value.trim())) add(name.value.trim(), {});
    name.value = "";
    onChanged();
  };
  name.onkeydown = (event) => {
    if (event.key !== "Enter") return;
    event.preventDefault();
    addNamed();
  };
  const row = card(
    "Banks with actions or least amounts of their own",
    list,
    mayChange ? el("p", "row", name, button("Add bank", addNamed)) : !readers.size && "None.",
  );
  const read = () => Object.fromEntries([...readers].map(([bank, own]) => [bank, own()]));
  const before = JSON.stringify(read());
  return { name: "banks", read, isChanged: () => JSON.stringify(read()) !== before, row };
}
