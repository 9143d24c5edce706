// Finding things, and walking from one to its neighbours.
import { actionButton, activity } from "./act.js";
import { json, messageOf } from "./api.js";
import { card, el, facts, heading, table, toast } from "./dom.js";
import { drawGraph } from "./graph.js";
import { chip, chips, hrefOf, link, money, stateOf, time } from "./show.js";
import { counted, expand, TIES } from "./web.js";

/** @param {Visit} visit */
export async function searchPage(visit) {
  const text = visit.query.get("q") ?? "";
  /** @type {{ items: Thing[] }} */
  const { items } = await json(`search?${new URLSearchParams({ q: text })}`);
  const [first] = items;
  if (first && items.length === 1 && !visit.signal.aborted) location.replace(hrefOf(first.kind, first.id));
  const rows = table(items, { Kind: (thing) => thing.kind, Id: (thing) => link(thing.kind, thing.id) });
  const none = el(
    "div",
    "empty",
    "Nothing has this id. Give a whole transfer id, account, customer, phone, email, address or device.",
  );
  return [heading(text, "Search"), card("", first ? rows : none)];
}

/**
 * @param {Thing["kind"]} kind
 * @returns {(visit: Visit) => Promise<Child[]>}
 */
export const lookPage = (kind) => async (visit) => {
  const centre = await neighboursOf({ kind, id: visit.id });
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
    side.replaceChildren(...details(around, refresh));
    lists.replaceChildren(...around.groups.filter((group) => group.count > 0).map(groupCard));
  };
  drawGraph(picture, visit.signal, (graph) => {
    /** @param {Neighbours} around */
    const open = (around) => {
      expand(graph, around);
      describe(around, () => choose(around));
    };
    /** @param {Thing} thing */
    const choose = (thing) => neighboursOf(thing).then(open, (failure) => toast(messageOf(failure)));
    graph.on("tap", "node[thing]", (event) => choose(event.target.data("thing")));
    open(centre);
  });
  return [
    heading(
      centre.id,
      `Look around this ${kind}. Money flows from left to right. Click a neighbour to take one more step.`,
    ),
    el("div", "columns", el("div", "stack", card("", picture), lists), side),
  ];
};

/**
 * @param {Thing} thing
 * @returns {Promise<Neighbours>}
 */
const neighboursOf = ({ kind, id }) => json(`neighbours?${new URLSearchParams({ kind, id })}`);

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
  const control = (action) => actionButton({ kind: "account", id: around.id }, action, refresh);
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
      ),
    ),
    activity(around.actions, control("note")),
  ];
}

/** @param {Group} group */
function groupCard(group) {
  const title = TIES[group.tie]?.[0] ?? "";
  if (group.count > group.items.length)
    return card(title, `A hub, with ${counted(group)}. They are counted, not listed.`);
  /** @param {Neighbour} neighbour */
  const name = (neighbour) => el("span", "row", link(neighbour.kind, neighbour.id), neighbour.mule && chip("mule"));
  if (!group.tie.startsWith("paid"))
    return card(title, ...group.items.map((neighbour) => el("p", {}, name(neighbour))));
  const latestFirst = group.items.toSorted(
    (one, other) => other.transfer?.time.localeCompare(one.transfer?.time ?? "") ?? 0,
  );
  return card(
    title,
    table(latestFirst, {
      [group.tie === "paid" ? "To" : "From"]: name,
      "Time (UTC)": ({ transfer }) => transfer && link("transfer", transfer.id, time(transfer.time)),
      "Amount#": ({ transfer }) => transfer && el("b", {}, money(transfer.amount)),
      Status: ({ transfer }) => transfer && chip(stateOf(transfer)),
    }),
  );
}
