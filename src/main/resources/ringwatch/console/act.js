// Doing things, and asking why.
import { json, messageOf, Problem, pathOf } from "./api.js";
import { button, card, el, facts, toast } from "./dom.js";
import { alertLinks, briefOn, DONE } from "./remarks.js";
import { endLink, hasMovedUnreleased, isWaiting, label, link, money, stateChips, time, timeLeft } from "./show.js";

/**
 * An action with no question is done at once.
 * @type {Record<string, [button: string, asks?: string]>}
 */
const VERBS = {
  note: ["Add note", "Notes cannot be changed or deleted."],
  take: ["Take case"],
  put_back: ["Put back"],
  reopen: ["Reopen", "Puts the case back in the queue."],
  report: [
    "Report fraud",
    "Opens a case with the trace of its money, and tells the banks of its two accounts, and those where the money rests.",
  ],
  release: ["Release", "Tells the payment switch to pay. This cannot be undone."],
  reject: ["Reject", "Tells the payment switch not to pay. This cannot be undone."],
  flag_mule: [
    "Flag as mule",
    "From now on, payments to this account are held, and those to accounts near it are reviewed.",
  ],
  unflag_mule: ["Remove mule flag", "Payments to this account are no longer held for going to a mule."],
  exempt: ["Exempt", "The account no longer counts as near a mule, and no longer links others to one."],
  unexempt: ["End exemption", "The account counts in the mule check again."],
  trust: ["Trust", "For a group's own treasury. A ring whose accounts are all trusted is weak, and stops nothing."],
  distrust: ["End trust", "Rings through this account can be strong again."],
};

/**
 * What an action is about. Its details are the standing that `seen` names. The node refuses the action if that has changed.
 * @typedef {{ kind: Thing["kind"], id: string, name?: string, details?: () => Child[], seen?: Seen }} Subject
 */

/** @typedef {{ title: string, subject: string, about: string, maxLength: number, details?: Child[], topic?: string }} Question */

/** The reason of the last question that was refused, for when it is asked again on this page. A topic names a subject whose words may change. */
let draft = { question: "", why: "" };

export const STAYS_OPEN = " The case stays open, because it has further alerts.";
export const WAITS = "Not done yet: it waits for a second approval.";

/**
 * Asks why, unless the text may have no length, and stays open with it if the work fails. Work that is sent cannot be
 * called off, so the dialog cannot be left until it has ended.
 * @param {Question} question
 * @param {(why: string, despite?: number) => Promise<void>} work
 * @param {() => void} refresh
 */
export function askWhy({ title, subject, about, maxLength, details = [], topic = subject }, work, refresh) {
  const dialog = el("dialog");
  const question = `${title} ${topic}`;
  const value = draft.question === question ? draft.why : "";
  const why = el("textarea", { required: maxLength > 0, rows: 3, maxLength, value });
  const error = el("p", { className: "error", role: "alert" });
  const submit = el("button", "primary", title);
  const cancel = button("Cancel", () => dialog.close());
  const controls = el("div", "row end", cancel, submit);
  /** @param {boolean} isSending */
  const setSending = (isSending) => {
    submit.disabled = cancel.disabled = isSending;
    cancel.textContent = isSending ? "Sending…" : "Cancel";
    dialog.setAttribute("closedby", isSending ? "none" : "closerequest");
  };
  /** @param {number} [despite] */
  async function send(despite) {
    if (submit.disabled || !form.reportValidity()) return;
    controls.replaceChildren(cancel, submit);
    setSending(true);
    try {
      draft = { question, why: why.value };
      await work(why.value, despite);
      draft.why = "";
      dialog.close();
    } catch (failure) {
      error.textContent = explain(failure);
      if (!dialog.open) toast(explain(failure));
      const objection = failure instanceof Problem && failure.despite;
      // It stands apart from the first button, so that a double click cannot reach it.
      if (objection) controls.prepend(button(`${title} anyway`, () => send(objection), "bad first"));
      // The same view would be refused again, and a newer one must first be shown.
      else if (isRefusal(failure)) submit.replaceWith(button("Show what has changed", () => dialog.close(), "primary"));
    }
    setSending(false);
    if (dialog.open) dialog.onclose = refresh;
    else refresh();
  }
  const form = el(
    "form",
    {},
    el("h1", {}, title),
    el("p", "id", subject),
    ...details,
    el("p", "soft", about),
    maxLength > 0 && el("label", {}, "Why", why),
    error,
    controls,
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    send();
  };
  dialog.append(form);
  dialog.oncancel = (event) => cancel.disabled && event.preventDefault();
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
}

/** A question belongs to the page that asked it. Work that was sent goes on, and tells its end in a toast. */
export function closeDialogs() {
  draft.why = "";
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
}

/**
 * @param {Subject} subject
 * @param {string} action
 * @param {object} [more] further fields
 */
export async function act({ kind, id, seen }, action, more = {}) {
  /** @type {{ open_alert_count?: number, approval?: string }} */
  const done = await json(pathOf(kind, id, "actions"), { action, seen, ...more });
  toast(done.approval ? WAITS : `You ${DONE[action]}.${done.open_alert_count ? STAYS_OPEN : ""}`);
}

/**
 * @param {Subject} subject
 * @param {string} action
 * @param {() => void} refresh
 * @param {string} [warning] makes it ask first, whatever the action
 */
export function actionButton(subject, action, refresh, className = "", warning = undefined) {
  const [title = action, usual] = VERBS[action] ?? [];
  const about = warning ?? usual;
  const run = () =>
    about
      ? askWhy(
          {
            title,
            subject: subject.name ?? `${subject.kind} ${subject.id}`,
            about,
            maxLength: 2000,
            details: action === "note" ? [] : (subject.details?.() ?? []),
          },
          (why, despite) => act(subject, action, { why, despite }),
          refresh,
        )
      : act(subject, action)
          .catch((failure) => toast(explain(failure)))
          .then(refresh);
  return button(title, run, className);
}

/**
 * Only a sender's first report of a transfer is saved, and the node answers a later one alike.
 * @param {string} id of the transfer
 * @param {Visit} visit
 */
export function reportButton(id, visit) {
  const [title = "", about = ""] = VERBS.report ?? [];
  const done = DONE.report;
  /** @param {string} why */
  async function report(why) {
    await json(pathOf("transfer", id, "report"), { why });
    /** @type {Transfer} */
    const { actions } = await json(pathOf("transfer", id, "file"));
    const reports = actions.filter(({ action }) => action === "report");
    const first = reports.find(({ by }) => by === visit.me.name) ?? reports[0];
    if (first && (first.by !== visit.me.name || first.why.trim() !== why.trim())) {
      throw new Problem(409, `${first.by} ${done} already (“${first.why}”). Add your reason as a note`);
    }
    toast(`You ${done}.`);
  }
  return button(title, () =>
    askWhy({ title, subject: `transfer ${id}`, about, maxLength: 2000 }, report, visit.reload),
  );
}

/**
 * Release and reject, while the transfer waits for one.
 * @param {Transfer | Standing} transfer
 * @param {() => void} refresh
 */
export function resolveButtons(transfer, refresh, styled = true) {
  if (!isWaiting(transfer) || !("objections" in transfer)) return false;
  const { id, seen, payer, payee } = transfer;
  const name = `transfer ${id}: ${money(transfer.amount)} ${transfer.currency} from ${payer} to ${payee}`;
  /** @type {Subject} */
  const subject = { kind: "transfer", id, name, seen, details: () => briefOn(transfer) };
  return el(
    "div",
    styled ? "row" : "row end",
    actionButton(subject, "release", refresh, styled ? "good" : ""),
    actionButton(subject, "reject", refresh, styled ? "bad" : ""),
  );
}

/**
 * @param {string} title
 * @param {Transfer | Standing} transfer
 * @param {() => void} refresh
 */
export const transferCard = (title, transfer, refresh) =>
  card(
    title,
    el(
      "div",
      "row apart",
      el("span", "figure", `${money(transfer.amount)} ${transfer.currency}`),
      stateChips(transfer),
    ),
    facts({
      From: endLink(transfer, "payer"),
      To: endLink(transfer, "payee"),
      Country: transfer.payee_country,
      Made: `${time(transfer.time)} UTC`,
      Decision: transfer.decision && `${label(transfer.decision)} at ${time(transfer.decided_at ?? "")} UTC`,
      "Time left": timeLeft(transfer),
      Outcome:
        transfer.outcomes &&
        el(
          "div",
          {},
          ...transfer.outcomes.map(({ outcome, amount, reason, by, at }) =>
            el(
              "div",
              "said",
              `${label(outcome)}${amount ? ` ${money(amount)}` : ""}${reason ? ` (${reason})` : ""}, said ${by} at ${time(at)} UTC`,
            ),
          ),
        ),
      Reasons: transfer.reasons?.map(label).join(", "),
      Alerts: alertLinks(transfer),
      Id: link("transfer", transfer.id),
    }),
    hasMovedUnreleased(transfer) &&
      el("p", "notice", "The money has moved: its bank paid it although nobody released it here."),
    "requests" in transfer &&
      transfer.requests.some(({ approval }) => approval === "waiting") &&
      el("p", "notice", "Its release waits for a ", el("a", { href: "#/approvals" }, "second approval"), "."),
    resolveButtons(transfer, refresh),
  );

/**
 * Why a call failed, in the console's words.
 * @param {unknown} failure
 */
export const causeOf = (failure) =>
  messageOf(failure).replace(
    / chose (\w+) on (\w+ .+?) at (\d{4}-[\d:.T-]+Z)/g,
    (_, action, subject, at) => ` ${DONE[action] ?? action} at ${time(at)} UTC (${subject})`,
  );

/** @param {unknown} failure */
export const isRefusal = (failure) => failure instanceof Problem && [409, 412].includes(failure.status);

/** @param {unknown} failure */
export const explain = (failure) => (isRefusal(failure) ? `Not done: ${causeOf(failure)}.` : messageOf(failure));
