// A change in words, with what its ids stand for.
import { json } from "./api.js";
import { el } from "./dom.js";
import { ruleInWords } from "./rules.js";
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
  flag_mule: "Flag as a mule",
  unflag_mule: "Remove the mule flag of",
  exempt: "Exempt",
  unexempt: "End the exemption of",
};

/**
 * @param {Pick<Change, "kind" | "what">} change
 * @param {ChangeContext} context
 * @returns {HTMLElement}
 */
export function describe({ kind, what }, context) {
  if (kind === "approval" && what.kind) {
    return el("div", {}, chip("asked"), describe(/** @type {Change} */ (/** @type {unknown} */ (what)), context));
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
    );
  }
  const { action, remove, ...fields } = what;
  const verb = action ?? (remove ? "remove" : ["import", "backup"].includes(kind) ? "" : "set");
  const title = `${verb} ${kind.replace("_", "-").replace("approval", "request")}`
    .trim()
    .replace(/^./, (first) => first.toUpperCase());
  const values = Object.entries(fields).map(([name, value]) =>
    kind === "rules"
      ? ruleInWords(name, /** @type {RuleValue} */ (value), context.rules?.[name], context.me)
      : `${name}: ${Array.isArray(value) ? JSON.stringify(value) : (value ?? "none")}`,
  );
  const origin = hasOnlyId({ kind, what }) && context.origins.get(`${what.id}`);
  return el(
    "div",
    {},
    el("b", {}, title),
    origin && (origin.kind ? describe({ kind, what: origin }, context) : el("div", "said", tokenInWords(origin))),
    el("div", "soft said", values.join(" · ")),
  );
}

/** @param {Change["what"]} token */
const tokenInWords = ({ name, role, expires_at }) =>
  `${name}, ${role}, ${expires_at ? `until ${time(`${expires_at}`)} UTC` : "with no expiry"}`;

/** @param {Pick<Change, "kind" | "what">} change */
const hasOnlyId = ({ kind, what }) => ["token", "session", "approval"].includes(kind) && !what.name && !what.kind;

/**
 * The rules and tokens that some requests would change.
 * @param {Change[]} requests
 * @param {Me} me
 * @returns {Promise<ChangeContext>}
 */
export async function presentOf(requests, me) {
  /** @type {Change["what"][]} */
  const tokens = me.role === "admin" && requests.some(hasOnlyId) ? (await json("tokens")).items : [];
  return { me, rules: await json("rules"), origins: new Map(tokens.map((token) => [`${token.id}`, token])) };
}

/**
 * Looks back through the feed for the tokens and requests that a page of changes names only by id.
 * @param {Page<Change>} first
 * @param {Me} me
 * @returns {Promise<ChangeContext>}
 */
export async function originsOf(first, me) {
  const wanted = first.items.filter(hasOnlyId).map(({ what }) => `${what.id}`);
  /** @type {ChangeContext["origins"]} */
  const origins = new Map();
  for (let page = first, left = MAX_PAGES_BACK; ; left--) {
    for (const change of page.items) if (!hasOnlyId(change)) origins.set(`${change.what.id}`, change.what);
    if (!left || !page.items.length || wanted.every((id) => origins.has(id))) return { me, origins };
    page = await changesBefore(page.next);
  }
}

/**
 * @param {string | null} cursor
 * @returns {Promise<Page<Change>>}
 */
export const changesBefore = (cursor) =>
  json(`changes?limit=${ROWS}&newest_first=true&plain=true${cursor ? `&after=${encodeURIComponent(cursor)}` : ""}`);
