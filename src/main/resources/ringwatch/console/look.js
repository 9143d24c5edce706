// Finding things, and walking from one to its neighbours.
import { actionButton } from "./act.js";
import { accountAlerts } from "./alerts.js";
import { json, messageOf, Problem } from "./api.js";
import { byId, card, el, facts, heading, table, toast } from "./dom.js";
import { drawGraph } from "./graph.js";
import { activity, alertLinks, remarks, saidIn } from "./remarks.js";
import { accountHref, chip, chips, count, hrefOf, link, money, stateChips, time } from "./show.js";
import { counted, expand, TIES } from "./web.js";

/** @typedef {Thing & { via?: string }} Step a thing, and the transfer that led to it */

/** The address keeps the last so many steps of a walk. */
const MAX_STEPS = 20;

/** @param {Visit} visit */
export async function searchPage(visit) {
  const text = visit.query.get("q") ?? "";
  /** @type {Listing<Thing> & { new_account?: string }} */
  const { items, complete, new_account } = await json(`search?${new URLSearchParams({ q: text })}`);
  const [first] = items;
  if (first && items.length === 1 && !visit.signal.aborted) location.replace(hrefOf(first.kind, first.id));
  const rows = table(items, { Kind: (thing) => thing.kind, Id: (thing) => link(thing.kind, thing.id) });
  const none = el(
    "div",
    "empty",
    "Nothing has this id. Give a whole transfer id, account, customer, phone, email, address or device.",
  );
  return [
    heading(text, "Search"),
    card("", first ? rows : none, !complete && el("p", "error", "More transfers end in this id. Give its prefix too.")),
    new_account && (await unknownAccount(new_account, visit)),
  ];
}

/**
 * A mule may be reported before its first transfer.
 * @param {string} id
 * @param {Visit} visit
 */
async function unknownAccount(id, visit) {
  /** @type {{ announced_through: number }} */
  const { announced_through: seen } = await json("committed");
  const about = `If ${id} is an account that has made no transfer yet, it can be flagged all the same. Only accounts can be mules: a flag on a name, an address or a device stops nothing.`;
  return card("", el("p", "soft", about), actionButton({ kind: "account", id, seen }, "flag_mule", visit.reload));
}

/**
 * @param {Thing["kind"]} kind
 * @returns {(visit: Visit) => Promise<Child[]>}
 */
export const lookPage = (kind) => async (visit) => {
  const start = { kind, id: visit.id, via: visit.query.get("via") ?? "" };
  const centre = await neighboursOf(start).catch((failure) => {
    if (!(kind === "account" && failure instanceof Problem && failure.status === 404)) throw failure;
    return failure;
  });
  if (centre instanceof Problem) {
    return [heading(visit.id, "Nothing is known of this account."), await unknownAccount(visit.id, visit)];
  }
  const steps = stepsIn(visit.query);
  const walked = await Promise.all(steps.map((step) => neighboursOf(step).catch(unlessGone)));
  const top = el("div");
  const picture = el("div", {
    className: "graph tall",
    role: "img",
    ariaLabel: "The neighbours that the tables below list",
  });
  const side = el("div", "stack");
  const lists = el("div", "stack");
  /**
   * @param {Neighbours} around
   * @param {() => void} refresh
   */
  const describe = (around, refresh) => {
    const about = `Look around this ${around.kind}. Money flows from left to right. Click a neighbour to take one more step, and drag the picture to move it.`;
    top.replaceChildren(heading(around.id, about));
    side.replaceChildren(...details(around, refresh));
    lists.replaceChildren(
      around.account ? accountAlerts(around.id, refresh) : "",
      ...around.groups.filter((group) => group.count > 0).map(groupCard),
    );
  };
  drawGraph(picture, visit.signal, (graph) => {
    /** @type {Step} */
    let latest = start;
    /**
     * @param {Step} step
     * @param {Neighbours} around
     */
    const open = (step, around, isNew = false) => {
      if (step !== latest || visit.signal.aborted) return;
      expand(graph, around, step.via ?? "");
      describe(around, () => choose(step));
      if (isNew) remember(visit, steps, step);
    };
    /** @param {Step} step */
    const choose = (step, isNew = false) => {
      latest = step;
      neighboursOf(step).then(
        (around) => open(step, around, isNew),
        (failure) => toast(messageOf(failure)),
      );
    };
    graph.on("tap", "node[thing]", (event) =>
      choose({ ...event.target.data("thing") }, !event.target.hasClass("chosen")),
    );
    open(start, centre);
    for (const [index, step] of steps.entries()) {
      latest = step;
      if (walked[index]) open(step, walked[index]);
    }
  });
  return [top, el("div", "columns", el("div", "stack", card("", picture), lists), side)];
};

/**
 * Each step is a query of its own, as the API takes it.
 * @param {URLSearchParams} query
 */
const stepsIn = (query) =>
  query
    .getAll("step")
    .slice(-MAX_STEPS)
    .map((text) => /** @type {Step} */ (Object.fromEntries(new URLSearchParams(text))));

/**
 * Puts a step into the address, so that Back undoes it, and a reload or a copied link shows the same walk.
 * @param {Visit} visit
 * @param {Step[]} steps
 * @param {Step} step
 */
function remember(visit, steps, step) {
  if (byId("page").ariaBusy) return;
  steps.push(step);
  const query = new URLSearchParams(visit.query);
  query.delete("step");
  for (const each of steps.slice(-MAX_STEPS)) query.append("step", `${queryOf(each)}`);
  history.pushState(null, "", `${location.hash.replace(/\?.*/, "")}?${query}`);
}

/** @param {unknown} failure */
function unlessGone(failure) {
  if (!(failure instanceof Problem && failure.status === 404)) throw failure;
}

/** @param {Step} step */
const queryOf = ({ kind, id, via = "" }) => new URLSearchParams({ kind, id, via });

/**
 * @param {Step} step
 * @returns {Promise<Neighbours>}
 */
const neighboursOf = (step) => json(`neighbours?${queryOf(step)}`);

/**
 * @param {Neighbours} around
 * @param {() => void} refresh
 */
function details(around, refresh) {
  const { account } = around;
  const totals = Object.fromEntries(
    around.groups
      .filter(({ tie }) => tie !== "customer")
      .map((group) => [TIES[group.tie]?.[0], counted(group).replace(/ (in|out)$/, "")]),
  );
  const name = el("b", {}, link(around.kind, around.id));
  if (!account) return [card(around.kind, name, facts(totals))];
  /** @param {string} action */
  const control = (action) =>
    actionButton(
      { kind: "account", id: around.id, seen: around.seen, details: () => [remarks(saidIn(around))] },
      action,
      refresh,
    );
  const customer = account.customer && link("customer", account.customer);
  return [
    card(
      "Account",
      name,
      facts({
        Flags: chips(account.flags),
        Bank: account.bank,
        Country: account.country,
        Customer: customer,
        ...totals,
      }),
      el(
        "div",
        "row",
        control(account.flags.includes("mule") ? "unflag_mule" : "flag_mule"),
        control(account.flags.includes("exempt") ? "unexempt" : "exempt"),
        control(account.flags.includes("trusted") ? "distrust" : "trust"),
      ),
    ),
    activity(saidIn(around), control("note")),
  ];
}

/** @param {Group} group */
function groupCard(group) {
  const title = TIES[group.tie]?.[0] ?? "";
  const hub =
    group.count > group.items.length &&
    el(
      "p",
      "soft",
      `A hub, with ${counted(group)}. ${count(group.items.length)} of them are listed${group.tie.startsWith("paid") ? ": the latest, and any that led here" : ""}.`,
    );
  /** @param {Neighbour} neighbour */
  const name = ({ kind, id, transfer, mule }) => {
    const anchor = link(kind, id);
    if (transfer) anchor.href = accountHref(id, transfer);
    return el("span", "row", anchor, mule && chip("mule"));
  };
  if (!group.tie.startsWith("paid"))
    return card(title, hub, ...group.items.map((neighbour) => el("p", {}, name(neighbour))));
  const latestFirst = group.items.toSorted(
    (one, other) => other.transfer?.time.localeCompare(one.transfer?.time ?? "") ?? 0,
  );
  return card(
    title,
    hub,
    table(latestFirst, {
      [group.tie === "paid" ? "To" : "From"]: name,
      "Time (UTC)": ({ transfer }) => transfer && link("transfer", transfer.id, time(transfer.time)),
      "Amount#": ({ transfer }) => transfer && el("b", {}, money(transfer.amount)),
      Status: ({ transfer }) => transfer && el("span", "row", stateChips(transfer), alertLinks(transfer)),
    }),
  );
}
