// Doing things, and showing what was done.
import { json, messageOf, Problem, pathOf } from "./api.js";
import { button, card, el, facts, toast } from "./dom.js";
import { alertHref, chip, label, link, money, stateOf, time } from "./show.js";

/**
 * An action with no question is done at once.
 * @type {Record<string, [button: string, done: string, asks?: string]>}
 */
const VERBS = {
  note: ["Add note", "added a note", "Notes cannot be changed or deleted."],
  take: ["Take case", "took the case"],
  put_back: ["Put back", "put the case back"],
  confirm: [
    "Confirm fraud",
    "confirmed fraud",
    "Closes the case. Its transfers stay stopped until they are released or rejected.",
  ],
  false_alarm: [
    "False alarm",
    "closed it as a false alarm",
    "Closes the case. Its transfers stay stopped until they are released or rejected.",
  ],
  reopen: ["Reopen", "reopened the case", "Puts the case back in the queue."],
  release: ["Release", "released the transfer", "Tells the payment switch to pay. This cannot be undone."],
  reject: ["Reject", "rejected the transfer", "Tells the payment switch not to pay. This cannot be undone."],
  flag_mule: [
    "Flag as mule",
    "flagged it as a mule",
    "From now on, payments to this account are held, and those to accounts near it are reviewed.",
  ],
  unflag_mule: [
    "Remove mule flag",
    "removed the mule flag",
    "Payments to this account are no longer held for going to a mule.",
  ],
  exempt: ["Exempt", "exempted it", "The account no longer counts as near a mule, and no longer links others to one."],
  unexempt: ["End exemption", "ended the exemption", "The account counts in the mule check again."],
};

/** @typedef {{ kind: Thing["kind"], id: string, seen?: number, alerts_through?: number }} Subject */

/**
 * Asks why, and stays open with the text if the work fails.
 * @param {{ title: string, subject?: string, about: string, maxLength: number }} question
 * @param {(why: string) => Promise<void>} work
 * @param {() => void} onClose
 */
export function askWhy({ title, subject, about, maxLength }, work, onClose) {
  const dialog = el("dialog");
  const why = el("textarea", { required: true, rows: 3, maxLength });
  const error = el("p", { className: "error", role: "alert" });
  const submit = el("button", "primary", title);
  const controls = el(
    "div",
    "row end",
    button("Cancel", () => dialog.close()),
    submit,
  );
  const form = el(
    "form",
    {},
    el("h1", {}, title),
    subject && el("p", "id", subject),
    el("p", "soft", about),
    el("label", {}, "Why", why),
    error,
    controls,
  );
  dialog.append(form);
  form.onsubmit = async (event) => {
    event.preventDefault();
    submit.disabled = true;
    dialog.addEventListener("close", onClose);
    try {
      await work(why.value);
      dialog.close();
    } catch (failure) {
      error.textContent = explain(failure);
      submit.disabled = false;
    }
  };
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
}

/**
 * @param {Subject} subject
 * @param {string} action
 */
export async function act({ kind, id, ...seen }, action, why = "") {
  await json(`${pathOf(kind, id)}/actions`, { action, why, ...seen });
  toast(`You ${VERBS[action]?.[1]}.`);
}

/**
 * @param {Subject} subject
 * @param {string} action
 * @param {() => void} refresh
 */
export function actionButton(subject, action, refresh, className = "") {
  const [title = action, , about] = VERBS[action] ?? [];
  const run = () =>
    about
      ? askWhy(
          { title, subject: `${subject.kind} ${subject.id}`, about, maxLength: 2000 },
          (why) => act(subject, action, why),
          refresh,
        )
      : act(subject, action)
          .catch((failure) => toast(explain(failure)))
          .then(refresh);
  return button(title, run, className);
}

/**
 * Newest first.
 * @param {Action[]} actions
 * @param {...Child} controls
 */
export function activity(actions, ...controls) {
  const entries = actions
    .toSorted((one, other) => other.at.localeCompare(one.at))
    .map((entry) =>
      el(
        "li",
        entry.counts ? "" : "soft",
        el("b", "said", entry.by),
        entry.counts ? ` ${VERBS[entry.action]?.[1]}` : ` chose “${VERBS[entry.action]?.[0]}” too late`,
        el("div", "said", entry.why),
        el("small", "soft", `${time(entry.at)} UTC`),
      ),
    );
  return card(
    "Activity",
    entries.length ? el("ol", "activity", ...entries) : el("p", "soft", "Nobody has acted yet."),
    ...controls,
  );
}

/**
 * Release and reject, while the transfer waits for one.
 * @param {Transfer} transfer
 * @param {() => void} refresh
 */
export function resolveButtons(transfer, refresh, styled = true) {
  /** @type {Subject} */
  const subject = { kind: "transfer", id: transfer.id };
  return (
    ["hold", "review"].includes(stateOf(transfer)) &&
    el(
      "div",
      styled ? "row" : "row end",
      actionButton(subject, "release", refresh, styled ? "good" : ""),
      actionButton(subject, "reject", refresh, styled ? "bad" : ""),
    )
  );
}

/**
 * Links to the cases of a transfer's alerts.
 * @param {Transfer} transfer
 */
export const caseLinks = (transfer) =>
  transfer.alerts.length > 0 &&
  el(
    "span",
    "row",
    ...transfer.alerts.map((alert) => el("a", { href: alertHref(alert.case, alert.number) }, chip(alert.kind))),
  );

/**
 * @param {string} title
 * @param {Transfer} transfer
 * @param {() => void} refresh
 */
export const transferCard = (title, transfer, refresh) =>
  card(
    title,
    el(
      "div",
      "row apart",
      el("span", "figure", `${money(transfer.amount)} ${transfer.currency}`),
      chip(stateOf(transfer)),
    ),
    facts({
      From: link("account", transfer.payer),
      To: link("account", transfer.payee),
      Country: transfer.payee_country,
      Made: `${time(transfer.time)} UTC`,
      Reasons: transfer.reasons?.map(label).join(", "),
      Cases: caseLinks(transfer),
      Id: link("transfer", transfer.id),
    }),
    resolveButtons(transfer, refresh),
  );

/** @param {unknown} failure */
export const explain = (failure) =>
  failure instanceof Problem && failure.status === 409
    ? `Not done: ${failure.message.replace(/^action: (refused, because )?/, "")}.`
    : messageOf(failure);
