// The graph that grows as someone looks around: payers to the left, payees to the right, and other ties above.
import { routeArrows } from "./arrows.js";
import { fit } from "./graph.js";
import { atLeast, count, counting, money, short } from "./show.js";

/** @typedef {{ x: number, y: number }} Place */
/** @typedef {{ label: string, listed: number, isWhole: boolean }} Arrow */

const COLUMN = 340;
const ROW = 42;
const MIN_HEIGHT = 420;

/** The picture grows beyond this only for the neighbours of the chosen node. */
const USUAL_HEIGHT = 660;
const MAX_HEIGHT = 1800;

/** Further neighbours go below, so that the centre stays near the top of the page. */
const ROWS_ABOVE = 7;

/** The API lists no more of one kind of neighbour. */
const MAX_LISTED = 40;

/** Of a hub's neighbours the picture has only a few. The table has all that were listed. */
const DRAWN_OF_HUB = 8;

/** @type {Record<string, [title: string, noun: string, way?: string]>} */
export const TIES = {
  customer: ["Customer", "customer"],
  paid_by: ["Money in", "transfer", " in"],
  paid: ["Money out", "transfer", " out"],
  paid_itself: ["To itself", "transfer"],
  accounts: ["Accounts", "account"],
  identifiers: ["Identifiers", "identifier"],
  holders: ["Customers who share it", "customer"],
};

/** @param {Group} group */
export const counted = (group) =>
  atLeast(group) + counting(group.count, TIES[group.tie]?.[1] ?? "") + (TIES[group.tie]?.[2] ?? "");

/**
 * Chooses a node, and adds those of its neighbours that are new.
 * @param {import("cytoscape").Core} graph
 * @param {Neighbours} around
 * @param {string} via the transfer that led to it
 */
export function expand(graph, around, via) {
  if (graph.nodes().empty()) graph.add({ data: nodeData(around, ""), classes: "start small" });
  // A step in an old address may lead to what its hub no longer lists.
  if (graph.getElementById(keyOf(around)).empty()) {
    graph.add({ data: nodeData(around, ""), classes: "small", position: freePlace(graph, { x: 0, y: 0 }, 0) });
  }
  const centre = graph.getElementById(keyOf(around));
  graph.nodes().removeClass("chosen");
  centre.addClass("chosen");
  markMule(centre, around.account?.flags.includes("mule") ?? false);
  for (const group of around.groups) {
    if (group.tie === "paid_itself") {
      loop(graph, centre.id(), group);
      continue;
    }
    for (const { data, classes, arrow, mule } of spokesOf(centre.id(), group, via)) {
      if (graph.getElementById(data.id).empty()) {
        graph.add({
          data,
          classes: `${classes} small`,
          position: freePlace(graph, centre.position(), columnOf(around, group)),
        });
      }
      markMule(graph.getElementById(data.id), mule);
      join(graph, centre.id(), data.id, group.tie, arrow);
    }
  }
  routeArrows(graph, COLUMN);
  graph.edges().addClass("faint");
  centre.connectedEdges().removeClass("faint");
  const height = Math.max(
    MIN_HEIGHT,
    Math.min(
      MAX_HEIGHT,
      Math.max(centre.closedNeighborhood().boundingBox().h, Math.min(USUAL_HEIGHT, graph.elements().boundingBox().h)) +
        ROW,
    ),
  );
  graph.container()?.style.setProperty("height", `${height}px`);
  fit(graph.resize());
}

/**
 * @param {import("cytoscape").Core} graph
 * @param {string} centre
 * @param {Group} group of its transfers to itself
 */
function loop(graph, centre, group) {
  const id = JSON.stringify([centre, centre]);
  graph.getElementById(id).remove();
  const data = { id, source: centre, target: centre, label: `${counted(group)} to itself` };
  if (group.count > 0) graph.add({ data, classes: "loop" });
}

/**
 * A flag may have changed since the node was drawn.
 * @param {import("cytoscape").CollectionReturnValue} node
 * @param {boolean} isMule
 */
function markMule(node, isMule) {
  const [name, note] = [node.data("name"), isMule ? "mule" : node.data("note")];
  if (name !== undefined) node.toggleClass("danger", isMule).data("label", `${name}\n${note}`.trim());
}

/** @param {Thing} thing */
const keyOf = (thing) => `${thing.kind} ${thing.id}`;

/**
 * @param {Thing & { transfer?: Transfer }} thing
 * @param {string} note
 */
const nodeData = ({ kind, id, transfer }, note) => ({
  id: keyOf({ kind, id }),
  thing: { kind, id, via: transfer?.id },
  name: short(id, 19),
  note,
  label: "",
});

/**
 * @param {Neighbours} around
 * @param {Group} group
 */
const columnOf = (around, { tie }) =>
  tie === "customer" && around.account ? 0 : tie === "paid_by" || tie === "identifiers" ? -1 : 1;

/**
 * One for each neighbour, however many transfers it has with the centre, and one for all of a hub's.
 * @param {string} centre
 * @param {Group} group
 * @param {string} via
 * @returns {{ data: { id: string, label: string }, classes: string, mule: boolean, arrow: Arrow }[]}
 */
function spokesOf(centre, group, via) {
  const isPart = group.count > group.items.length;
  const all = {
    data: { id: `count ${group.tie} ${centre}`, label: counted(group).replace(/(?<=\d) /, "\n") },
    classes: "count",
    mule: false,
    arrow: { label: "", listed: 0, isWhole: true },
  };
  const drawn = isPart
    ? group.items.filter((item, index) => item.transfer?.id === via || index >= group.items.length - DRAWN_OF_HUB)
    : group.items;
  const spokes = drawn.map((neighbour) => {
    const { transfer, mule, transfers, kind } = neighbour;
    const isHub = transfers > 2 * MAX_LISTED;
    const note = isHub ? `${count(transfers)}${neighbour.exact ? "" : "+"} transfers` : kind === "customer" ? kind : "";
    const times = group.items.filter((other) => other.id === neighbour.id).length;
    return {
      data: nodeData(neighbour, note),
      classes: isHub ? "hub" : kind,
      mule,
      arrow: { label: transfer ? arrowLabel(transfer, times, isPart) : "", listed: times, isWhole: !isPart },
    };
  });
  return isPart ? [...spokes, all] : spokes;
}

/**
 * A hub's list is only a part, so there may be more transfers between the two.
 * @param {Transfer} transfer
 * @param {number} times
 * @param {boolean} isPart
 */
const arrowLabel = (transfer, times, isPart) =>
  isPart ? `at least ${counting(times, "transfer")}` : times > 1 ? counting(times, "transfer") : money(transfer.amount);

/**
 * @param {import("cytoscape").Core} graph
 * @param {string} centre
 * @param {string} other
 * @param {string} tie
 * @param {Arrow} arrow
 */
function join(graph, centre, other, tie, arrow) {
  const isPayment = tie.startsWith("paid");
  const [source, target] = !isPayment ? [centre, other].sort() : tie === "paid" ? [centre, other] : [other, centre];
  const id = JSON.stringify([source, target]);
  const back = graph.getElementById(JSON.stringify([target, source]));
  const drawn = graph.getElementById(id);
  if (back.nonempty()) {
    back.addClass("both").data("label", "both ways");
  } else if (drawn.nonempty()) {
    if (!drawn.hasClass("both") && (arrow.isWhole || arrow.listed > drawn.data("listed"))) drawn.data(arrow);
  } else {
    graph.add({ data: { id, source, target, ...arrow }, classes: isPayment ? "" : "tie" });
  }
}

/**
 * The nearest row of a column that no node covers.
 * @param {import("cytoscape").Core} graph
 * @param {Place} near
 * @param {number} column
 */
function freePlace(graph, near, column) {
  const taken = graph.nodes().map((node) => node.position());
  const x = near.x + column * COLUMN;
  for (let step = column === 0 ? 7 : 0; ; step++) {
    const row = step > 2 * ROWS_ABOVE ? step - ROWS_ABOVE : step % 2 ? -(step + 1) / 2 : step / 2;
    const y = near.y + ROW * row;
    if (taken.every((place) => Math.abs(place.x - x) >= COLUMN / 2 || Math.abs(place.y - y) >= ROW)) return { x, y };
  }
}
