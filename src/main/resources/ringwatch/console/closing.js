// Closing a case, and in the same step resolving its transfers and flagging its mule.
import { act, askWhy } from "./act.js";
import { messageOf } from "./api.js";
import { MAX_WHY_OF_MANY, planAll, workOf } from "./bulk.js";
import { button, el } from "./dom.js";
import { briefOnCase } from "./remarks.js";

const ABOUT = "Closes the case. It is listed as Unresolved while any of its transfers waits.";
const ENDS_REPORTS =
  "The case's reports, confirmed ones too, then no longer stop payments to the payee. Under second approvals, the closing waits for a second name.";

/**
 * @param {Visit} visit
 * @param {CaseFile} file
 * @param {Exhibit} alert the one that is shown
 * @param {"confirm" | "false_alarm"} action
 */
export function closeButton(visit, file, alert, action) {
  const title = action === "confirm" ? "Confirm fraud" : "False alarm";
  const verb = action === "confirm" ? "reject" : "release";
  return button(title, () => {
    const mule = el(
      "select",
      { name: "mule" },
      el("option", { value: "" }, "No account"),
      ...alert.accounts.map((value) => el("option", { value }, value)),
    );
    const closing = () => ({ action, flag_mule: mule.value || undefined });
    const resolves = el("input", { type: "checkbox", name: "resolve" });
    const stake = el("div", "stack");
    /** @type {((why: string) => Promise<void>) | undefined} */
    let resolveAll;
    resolves.onchange = async () => {
      const why = resolves.form?.querySelector("textarea");
      if (why) why.maxLength = resolves.checked ? MAX_WHY_OF_MANY : 2000;
      stake.hidden = !resolves.checked;
      // The question cannot be answered before it shows what is at stake.
      resolves.setCustomValidity(resolves.checked && !resolveAll ? "Wait until the transfers are counted." : "");
      if (!resolves.checked || resolveAll) return;
      stake.replaceChildren(el("p", "soft", "Counting…"));
      try {
        const plan = await planAll(visit, file, verb, closing);
        stake.replaceChildren(
          el("div", "stack", el("p", "said", `${plan.stake}. This cannot be undone.`), ...plan.details),
        );
        resolveAll = workOf(plan, verb, visit.me);
        resolves.setCustomValidity("");
      } catch (failure) {
        stake.replaceChildren(el("p", "error", messageOf(failure)));
      }
    };
    const details = [
      ...briefOnCase(file),
      el("label", "option", resolves, `${verb === "reject" ? "Reject" : "Release"} its waiting transfers too`),
      stake,
      action === "false_alarm" && ["report", "reported"].includes(alert.kind) && el("p", "notice", ENDS_REPORTS),
      action === "confirm" &&
        !["mule", "near_mule", "from_mule"].includes(alert.kind) &&
        el("label", "option", "Flag as a mule", mule),
    ];
    askWhy(
      { title, subject: `case ${file.id}`, about: ABOUT, maxLength: 2000, details },
      (why) =>
        resolves.checked && resolveAll
          ? resolveAll(why)
          : act({ kind: "case", id: file.id, seen: file.seen }, action, { why, ...closing() }),
      visit.reload,
    );
  });
}
