// What people have done, said and asked, and all else in a standing. A question shows all that its answer vouches for.
import { card, el } from "./dom.js";
import { alertHref, chip, hrefOf, label, link, short, time } from "./show.js";

/** @type {Record<string, string>} */
export const DONE = {
  note: "added a note",
  take: "took the case",
  put_back: "put the case back",
  confirm: "confirmed fraud",
  false_alarm: "closed it as a false alarm",
  reopen: "reopened the case",
  open_case: "opened a case from a weak alert",
  report: "reported it as fraud",
  release: "released the transfer",
  reject: "rejected the transfer",
  decline: "declined the request",
  withdraw: "withdrew the request",
  lapse: "has lost the token that asked, so the request has ended",
  flag_mule: "flagged it as a mule",
  unflag_mule: "removed the mule flag",
  exempt: "exempted it",
  unexempt: "ended the exemption",
  trust: "trusted it",
  distrust: "ended the trust",
  unlisted: "said more in this large case than is listed here. The pages of its alerts have the rest",
  ask_release: "asked to release the transfer",
  ask_unflag_mule: "asked to remove the mule flag",
  ask_exempt: "asked to exempt it",
  ask_false_alarm: "asked to close it as a false alarm",
  ask_reopen: "asked to reopen the case",
  ask_trust: "asked to trust it",
  ask_outcome: "asked to record an outcome",
};

/**
 * A request that was not approved left no action, and is told as one here.
 * @param {Approval} request
 * @returns {Action[]}
 */
function asActions({ position, at, who, kind, what, approval, ended_by = "", ended_position = 0 }) {
  const wish =
    what.action ??
    (kind === "outcome" ? kind : what.remove ? "unflag_mule" : what.flag === "trusted" ? "trust" : "exempt");
  const target = ["transfer", "case"].find((each) => what[each]) ?? "account";
  const on = { [target]: `${what[target] ?? what.subject}` };
  const end = { declined: "decline", withdrawn: "withdraw", revoked: "lapse" }[approval];
  return [
    { position, at, by: who, action: `ask_${wish}`, why: `${what.why ?? ""}`, counts: true, ...on },
    // Where its transfer has the answer on record, that lies just below.
    ...(end ? [{ position: ended_position - 1, by: ended_by || who, action: end, why: "", counts: true, ...on }] : []),
  ];
}

/**
 * Each once, and newest first.
 * @param {...Said} files
 */
export function saidIn(...files) {
  const asked = files
    .flatMap((file) => [...(file.requests ?? []), ...(file.related_requests ?? [])])
    .filter(({ approval }) => approval !== "approved")
    .flatMap(asActions);
  const done = files.flatMap((file) => [
    ...(file.related_actions ?? []),
    ...(file.case_actions ?? []),
    ...file.actions,
  ]);
  const unlisted = files
    .filter((file) => file.related_complete === false)
    .map(() => ({ position: 0, by: "People", action: "unlisted", why: "", counts: true }));
  const distinct = new Map(
    [...asked, ...done, ...unlisted].map((entry) => [`${entry.position} ${entry.action}`, entry]),
  );
  return [...distinct.values()].sort((one, other) => other.position - one.position);
}

/**
 * One that is not about the page's own subject names its case, transfer or account.
 * @param {Action} entry
 */
function footing(entry) {
  const kind = /** @type {const} */ (["case", "transfer", "account"]).find((each) => entry[each]);
  const id = `${kind && entry[kind]}`;
  return el(
    "small",
    "soft",
    entry.at && `${time(entry.at)} UTC `,
    kind && `on ${kind} `,
    kind && link(kind, id, short(id, 21)),
  );
}

/**
 * @param {Action[]} actions
 * @param {...Child} controls
 */
export function activity(actions, ...controls) {
  const entries = actions.map((entry) =>
    el(
      "li",
      entry.counts ? "" : "soft",
      el("b", "said", entry.by),
      ` ${DONE[entry.action]}${entry.counts ? "" : ", but too late to count"}`,
      entry.approved_by && el("span", "said", `, approved by ${entry.approved_by}`),
      el("div", "said", entry.why),
      footing(entry),
    ),
  );
  return card(
    "Activity",
    entries.length ? el("ol", "activity", ...entries) : el("p", "soft", "Nobody has acted yet."),
    ...controls,
  );
}

/** @param {Action} entry */
export function remark(entry) {
  const { by, action, why } = entry;
  const deed = action === "note" ? `noted “${why}”` : `${DONE[action]}${why && ` (“${why}”)`}`;
  return el("div", "remark", el("div", "said", `${by} ${deed}`), footing(entry));
}

/** @param {Action} entry */
const isResolution = ({ action }) => Number(action === "release" || action === "reject");

/**
 * None is left out or cut. A large case has hundreds of resolutions, so those come last, where they bury no warning.
 * @param {Action[]} actions
 */
export function remarks(actions) {
  const shown = actions.filter(({ counts }) => counts).sort((one, other) => isResolution(one) - isResolution(other));
  return shown.length > 0 && el("div", "notice", ...shown.map(remark));
}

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
 * A case's whole standing but for its alerts, or an account's.
 * @param {Said & Partial<ChangedSince>} file
 */
export const briefOnCase = (file) => [
  ...(file.flag_changes ?? []).map((text) => el("p", "notice said", `${text} the case's first transfer was made.`)),
  remarks(saidIn(file)),
];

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
 * A transfer's whole standing.
 * @param {Standing} transfer
 */
export const briefOn = (transfer) => [
  ...objectionsTo(transfer),
  ...changesSince([transfer], "the transfer"),
  alertLinks(transfer),
  remarks(saidIn(transfer)),
];
