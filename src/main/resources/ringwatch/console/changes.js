// A change in words, with what its ids stand for.
import { json, Problem, pathOf } from "./api.js";
import { differences } from "./differences.js";
import { el } from "./dom.js";
import { durationInWords } from "./settings.js";
import { chip, link, money, short, time } from "./show.js";

export const ROWS = 100;
const MAX_PAGES_BACK = 20;

/** @type {Record<string, string>} */
const DEEDS = {
  note: "Note on",
  take: "Take",
  put_back: "Put back",
  confirm: "Confirm fraud in",
  false_alarm: "False alarm in",
  reopen: "Reopen",
  open_case: "Open a case from",
  report: "Report as fraud",
  release: "Release",
  reject: "Reject",
  decline: "Decline the release of",
  withdraw: "Withdraw the request to release",
  flag_mule: "Flag as a mule",
  unflag_mule: "Remove the mule flag of",
  exempt: "Exempt",
  unexempt: "End the exemption of",
  trust: "Trust",
  distrust: "End the trust in",
};

/**
 * @param {Pick<Change, "kind" | "what">} change
 * @param {ChangeContext} context
 * @returns {HTMLElement}
 */
export function describe({ kind, what }, context) {
  if (kind === "approval" && what.kind) {
    return el("div", {}, chip("asked"), describe(askedIn(what), context));
  }
  if (kind === "action") {
    const target = /** @type {const} */ (["transfer", "case", "account"]).find((each) => each in what) ?? "account";
    return el(
      "div",
      {},
      el("b", {}, `${DEEDS[`${what.action}`] ?? what.action} `),
      link(target, `${what[target]}`, short(`${what[target]}`, 41)),
      typeof what.amount === "string" && el("b", {}, ` · ${money(what.amount)} ${context.me.currency}`),
      el("div", "soft said", `${what.why}`),
      typeof what.overrules === "string" && el("div", "said", `Would be released although ${what.overrules}.`),
    );
  }
  if (kind === "outcome") return outcomeInWords(what, context);
  const { action, remove, ...fields } = what;
  const verb = action ?? (remove ? "remove" : ["import", "backup"].includes(kind) ? "" : "set");
  const title = `${verb} ${kind.replace("_", "-").replace("approval", "request")}`
    .trim()
    .replace(/^./, (first) => first.toUpperCase());
  const before = context.present?.get(keyOf({ kind, what }));
  const values =
    kind === "rules"
      ? differences(fields, context.rulesBefore(what), context.me)
      : Object.entries(fields).map(([name, value]) => fieldInWords(kind, name, value, before));
  const origin = hasOnlyId({ kind, what }) && context.origins.get(`${what.id}`);
  return el(
    "div",
    {},
    el("b", {}, title),
    origin && (origin.kind ? describe({ kind, what: origin }, context) : el("div", "said", tokenInWords(origin))),
    el(
      "div",
      kind === "rules" ? "said" : "soft said",
      values.filter(Boolean).join(before || kind === "rules" ? "\n" : " · "),
    ),
  );
}

/** @type {Record<string, [title: string, ifAbsent: string]>} */
const KEPT = {
  edges: ["Transfers stay in the graph", "for ever"],
  records: ["Records are kept", "for ever"],
  shortest_edges: ["When nearly full, the graph keeps at least", "all of that"],
  history_by_time: ["Imported transfers age by their own times", ""],
};

/**
 * @param {string} kind
 * @param {string} name
 * @param {unknown} value
 * @param {Change["what"]} [before]
 */
function fieldInWords(kind, name, value, before) {
  const [title, ifAbsent] = (kind === "retention" && KEPT[name]) || [name.replaceAll("_", " "), "none"];
  /** @param {unknown} each */
  const inWords = (each) => {
    if (typeof each === "boolean") return each ? "yes" : "no";
    if (each === null || each === undefined) return ifAbsent;
    return (
      (kind === "retention" && durationInWords(`${each}`)) || (Array.isArray(each) ? JSON.stringify(each) : `${each}`)
    );
  };
  const isChanged = before && inWords(before[name]) !== inWords(value);
  if (before && !isChanged && name !== "account") return "";
  return `${title}: ${isChanged ? `from ${inWords(before[name])} to ` : ""}${inWords(value)}`;
}

/**
 * @param {Change["what"]} outcome
 * @param {ChangeContext} context
 */
function outcomeInWords(outcome, context) {
  const id = `${outcome.transfer}`;
  const transfer = context.present?.get(keyOf({ kind: "outcome", what: outcome }));
  const amount = outcome.amount ?? transfer?.amount;
  const was = transfer && `${transfer.outcome ?? (transfer.money === "undone" ? "rejected" : transfer.money)}`;
  return el(
    "div",
    {},
    el("b", {}, `Record as ${outcome.outcome} `),
    link("transfer", id, short(id, 41)),
    typeof amount === "string" && el("b", {}, ` · ${money(amount)} ${context.me.currency}`),
    el(
      "div",
      "soft said",
      transfer && `The payment of ${transfer.payer} to ${transfer.payee} goes from ${was} to ${outcome.outcome}`,
      typeof outcome.reason === "string" && ` (${outcome.reason})`,
    ),
  );
}

/**
 * Where the present value of a change's thing is read, if a request for it does not say enough by itself.
 * @param {Pick<Change, "kind" | "what">} change
 */
const keyOf = ({ kind, what }) =>
  ({
    account: `accounts/-?${new URLSearchParams({ id: `${what.account}` })}`,
    outcome: pathOf("transfer", `${what.transfer}`, "file"),
    retention: "retention",
  })[kind] ?? "";

/** @param {Change["what"]} token */
const tokenInWords = ({ name, role, expires_at }) =>
  `${name}, ${role}, ${expires_at ? `until ${time(`${expires_at}`)} UTC` : "with no expiry"}`;

/** @param {Pick<Change, "kind" | "what">} change */
const hasOnlyId = ({ kind, what }) => ["token", "session", "approval"].includes(kind) && !what.name && !what.kind;

/** @param {Change["what"]} request */
const askedIn = (request) => /** @type {Change} */ (/** @type {unknown} */ (request));

/** @param {string} path */
const ifFound = (path) =>
  json(path).catch((failure) => {
    if (!(failure instanceof Problem && failure.status === 404)) throw failure;
  });

/**
 * The rules, rows, transfers and tokens that some requests would change.
 * @param {Change[]} requests
 * @param {Me} me
 * @returns {Promise<ChangeContext>}
 */
export async function presentOf(requests, me) {
  /** @type {Change["what"][]} */
  const tokens = me.role === "admin" && requests.some(hasOnlyId) ? (await json("tokens")).items : [];
  /** @type {NonNullable<ChangeContext["present"]>} */
  const present = new Map();
  const paths = [...new Set(requests.map(keyOf))].filter(Boolean);
  await Promise.all(paths.map(async (path) => present.set(path, await ifFound(path))));
  const rules = await json("rules");
  return { me, present, rulesBefore: () => rules, origins: new Map(tokens.map((token) => [`${token.id}`, token])) };
}

/**
 * Looks back through the feed for the tokens and requests that a page of changes names only by id, and reads the rules that its changes met.
 * @param {Page<Change>} first
 * @param {Me} me
 * @returns {Promise<ChangeContext>}
 */
export async function originsOf(first, me) {
  const wanted = first.items.filter(hasOnlyId).map(({ what }) => `${what.id}`);
  /** @type {Map<string, Change>} */
  const found = new Map();
  for (let page = first, left = MAX_PAGES_BACK; ; left--) {
    for (const change of page.items) if (!hasOnlyId(change)) found.set(`${change.what.id}`, change);
    if (!left || !page.items.length || wanted.every((id) => found.has(id))) break;
    page = await changesBefore(page.next);
  }
  const earlier = new Map();
  const reads = [...new Set([...first.items, ...wanted.flatMap((id) => found.get(id) ?? [])])].map(async (change) => {
    const { kind, what } = change.kind === "approval" ? askedIn(change.what) : change;
    if (kind === "rules") earlier.set(what, await ifFound(`rules?at=${change.position - 1}`));
  });
  await Promise.all(reads);
  const origins = new Map([...found].map(([id, { what }]) => [id, what]));
  return { me, origins, rulesBefore: (what) => earlier.get(what) };
}

/**
 * @param {string | null} cursor
 * @returns {Promise<Page<Change>>}
 */
export const changesBefore = (cursor) =>
  json(`changes?limit=${ROWS}&newest_first=true&plain=true${cursor ? `&after=${encodeURIComponent(cursor)}` : ""}`);
