// Doing things, and showing what was done.
import { json, messageOf, Problem, pathOf } from "./api.js";
import { button, card, el, facts, toast } from "./dom.js";
import {
  alertHref,
  chip,
  endLink,
  hrefOf,
  isWaiting,
  label,
  link,
  money,
  short,
  stateChips,
  time,
  timeLeft,
} from "./show.js";

const CLOSING =
  "Closes the case, and releases or rejects nothing. It is listed as Unresolved while any of its transfers waits.";

/**
 * An action with no question is done at once.
 * @type {Record<string, [button: string, done: string, asks?: string]>}
 */
const VERBS = {
  note: ["Add note", "added a note", "Notes cannot be changed or deleted."],
  take: ["Take case", "took the case"],
  put_back: ["Put back", "put the case back"],
  confirm: ["Confirm fraud", "confirmed fraud", CLOSING],
  false_alarm: ["False alarm", "closed it as a false alarm", CLOSING],
  reopen: ["Reopen", "reopened the case", "Puts the case back in the queue."],
  open_case: ["Open a case", "opened a case from a weak alert"],
  report: [
    "Report fraud",
    "reported it as fraud",
    "Opens a case with the trace of its money, and tells the banks of its two accounts.",
  ],
  release: ["Release", "released the transfer", "Tells the payment switch to pay. This cannot be undone."],
  ask_release: ["Release", "asked to release the transfer"],
  decline_release: ["Decline", "declined the release"],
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

/**
 * What an action is about, and how much of it the page showed. The node refuses an action on a view that is out of date.
 * @typedef {{ kind: Thing["kind"], id: string, name?: string, details?: () => Child[] } & View} Subject
 * @typedef {{ seen?: number, read_at?: number, alerts_through?: number, position?: number }} View
 */

/** @typedef {{ title: string, subject: string, about: string, maxLength: number, details?: Child[] }} Question */

export const WAITS = "Not done yet: it waits for a second approval.";

/**
 * Asks why, unless the text may have no length, and stays open with it if the work fails. Work that is sent cannot be
 * called off, so the dialog cannot be left until it has ended.
 * @param {Question} question
 * @param {(why: string, despite?: number) => Promise<void>} work
 * @param {() => void} refresh
 */
export function askWhy({ title, subject, about, maxLength, details = [] }, work, refresh) {
  const dialog = el("dialog");
  const why = el("textarea", { required: maxLength > 0, rows: 3, maxLength });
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
    if (submit.disabled || !why.reportValidity()) return;
    controls.replaceChildren(cancel, submit);
    setSending(true);
    try {
      await work(why.value, despite);
      dialog.close();
    } catch (failure) {
      error.textContent = explain(failure);
      if (!dialog.open) toast(explain(failure));
      const objection = failure instanceof Problem && failure.despite;
      // It stands apart from the first button, so that a double click cannot reach it.
      if (objection) controls.prepend(button(`${title} anyway`, () => send(objection), "bad first"));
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
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
}

/**
 * @param {Subject} subject
 * @param {string} action
 * @param {number} [despite]
 */
export async function act({ kind, id, name, details, ...seen }, action, why = "", despite = undefined) {
  /** @type {{ open_alert_count?: number, approval?: string }} */
  const done = await json(pathOf(kind, id, "actions"), {
    action,
    why,
    despite,
    ...seen,
  });
  const rest = done.open_alert_count ? " The case stays open, because new alerts came meanwhile." : "";
  toast(done.approval ? WAITS : `You ${VERBS[action]?.[1]}.${rest}`);
}

/**
 * @param {Subject} subject
 * @param {string} action
 * @param {() => void} refresh
 * @param {string} [warning] makes it ask first, whatever the action
 */
export function actionButton(subject, action, refresh, className = "", warning = undefined) {
  const [title = action, , usual] = VERBS[action] ?? [];
  const about = warning ?? usual;
  const run = () =>
    about
      ? askWhy(
          {
            title,
            subject: subject.name ?? `${subject.kind} ${subject.id}`,
            about,
            maxLength: 2000,
            details: subject.details?.() ?? [],
          },
          (why, despite) => act(subject, action, why, despite),
          refresh,
        )
      : act(subject, action)
          .catch((failure) => toast(explain(failure)))
          .then(refresh);
  return button(title, run, className);
}

/**
 * Only a transfer's first report is saved, and the node answers a later one alike.
 * @param {string} id of the transfer
 * @param {Visit} visit
 */
export function reportButton(id, visit) {
  const [title = "", done, about = ""] = VERBS.report ?? [];
  /** @param {string} why */
  async function report(why) {
    await json(pathOf("transfer", id, "report"), { why });
    /** @type {Transfer} */
    const { actions } = await json(pathOf("transfer", id, "file"));
    const first = actions.find(({ action }) => action === "report");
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
 * Newest first. One that is not about the page's own subject names its case or transfer.
 * @param {Action[]} actions
 * @param {...Child} controls
 */
export function activity(actions, ...controls) {
  const entries = actions
    .toSorted((one, other) => other.position - one.position)
    .map((entry) =>
      el(
        "li",
        entry.counts ? "" : "soft",
        el("b", "said", entry.by),
        entry.counts ? ` ${VERBS[entry.action]?.[1]}` : ` chose “${VERBS[entry.action]?.[0]}” too late`,
        entry.approved_by && el("span", "said", `, approved by ${entry.approved_by}`),
        el("div", "said", entry.why),
        el(
          "small",
          "soft",
          entry.at && `${time(entry.at)} UTC `,
          entry.case && link("case", entry.case, short(entry.case, 21)),
          entry.transfer && link("transfer", entry.transfer, short(entry.transfer, 21)),
        ),
      ),
    );
  return card(
    "Activity",
    entries.length ? el("ol", "activity", ...entries) : el("p", "soft", "Nobody has acted yet."),
    ...controls,
  );
}

/**
 * An action or a note in full, with the case or transfer that it is on, if it names one.
 * @param {Action} entry
 */
export function remark({ by, action, why, ...on }) {
  const kind = on.case ? "case" : "transfer";
  const subject = on[kind];
  const deed = action === "note" ? `noted “${why}”` : `${VERBS[action]?.[1]}${why && ` (“${why}”)`}`;
  return el("div", "said", `${by} ${deed}`, subject && ": ", subject && link(kind, subject, short(subject, 21)));
}

/**
 * An answer vouches for all of these, so none is left out or cut. Newest first.
 * @param {Action[]} actions
 */
export const remarks = (actions) =>
  actions.length > 0 &&
  el(
    "div",
    "notice",
    ...actions
      .filter(({ counts }) => counts)
      .toSorted((one, other) => other.position - one.position)
      .map(remark),
  );

/**
 * A request that was not approved left no action, and is told as one here.
 * @param {Transfer | Standing} transfer
 * @returns {Action[]}
 */
export const deedsOn = (transfer) => [
  ...transfer.actions,
  ...requestsFor(transfer)
    .filter(({ approval }) => approval !== "approved")
    .flatMap(({ position, at, who, what, approval, ended_by = "", ended_position = 0 }) => [
      { position, at, by: who, action: "ask_release", why: `${what.why}`, counts: true },
      ...(approval === "declined"
        ? [{ position: ended_position, by: ended_by, action: "decline_release", why: "", counts: true }]
        : []),
    ]),
];

/** @param {Transfer | Standing} transfer */
const requestsFor = (transfer) => ("requests" in transfer ? transfer.requests : []);

/** @param {Standing} transfer */
export const objectionsTo = ({ objections }) =>
  objections.map(({ text }) => el("p", "notice", `Objection to a release: ${text}.`));

/**
 * @param {ChangedSince[]} reads
 * @param {string} transfer in words
 */
export const changesSince = (reads, transfer) =>
  [...new Set(reads.flatMap((read) => [...read.flag_changes, ...read.evidence_changes]))].map((text) =>
    el("p", "notice said", `${text} ${transfer} was made.`),
  );

/**
 * What every question must show whose answer resolves the transfer.
 * @param {Standing} transfer
 */
export const briefOn = (transfer) => [
  ...objectionsTo(transfer),
  ...changesSince([transfer], "the transfer"),
  alertLinks(transfer),
  remarks([...deedsOn(transfer), ...transfer.case_actions]),
];

/**
 * Release and reject, while the transfer waits for one.
 * @param {Transfer | Standing} transfer
 * @param {() => void} refresh
 * @param {ReadMark} read of the page, and no later than the transfer's
 */
export function resolveButtons(transfer, refresh, read, styled = true) {
  if (!isWaiting(transfer) || !("objections" in transfer)) return false;
  const { id, position, payer, payee } = transfer;
  const name = `transfer ${id}: ${money(transfer.amount)} ${transfer.currency} from ${payer} to ${payee}`;
  const details = () => briefOn(transfer);
  /** @type {Subject} */
  const subject = {
    kind: "transfer",
    id,
    name,
    details,
    position,
    alerts_through: read.alerts_through,
    seen: read.read_at,
  };
  return el(
    "div",
    styled ? "row" : "row end",
    actionButton(subject, "release", refresh, styled ? "good" : ""),
    actionButton(subject, "reject", refresh, styled ? "bad" : ""),
  );
}

/**
 * A link for each of a transfer's alerts: to its case, or else to the transfer's page, which shows it.
 * @param {Transfer} transfer
 */
export const alertLinks = (transfer) =>
  transfer.alerts.length > 0 &&
  el(
    "span",
    "row",
    ...transfer.alerts.map((alert) =>
      el(
        "a",
        { href: alert.case ? alertHref(alert.case, alert.number) : hrefOf("transfer", transfer.id) },
        alert.strength === "weak" ? chip(`${label(alert.kind)}, weak`) : chip(alert.kind),
      ),
    ),
  );

/**
 * @param {string} title
 * @param {Transfer | Standing} transfer
 * @param {() => void} refresh
 * @param {ReadMark} read
 */
export const transferCard = (title, transfer, refresh, read) =>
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
    requestsFor(transfer).some(({ approval }) => approval === "waiting") &&
      el("p", "notice", "Its release waits for a ", el("a", { href: "#/approvals" }, "second approval"), "."),
    resolveButtons(transfer, refresh, read),
  );

/**
 * Why a call failed, in the console's words.
 * @param {unknown} failure
 */
export const causeOf = (failure) =>
  messageOf(failure).replace(
    / chose (\w+) at (\S+) \(position \d+\)/,
    (_, action, at) => ` ${VERBS[action]?.[1] ?? action} at ${time(at)} UTC`,
  );

/** @param {unknown} failure */
export const explain = (failure) =>
  failure instanceof Problem && failure.status === 409 ? `Not done: ${causeOf(failure)}.` : messageOf(failure);
