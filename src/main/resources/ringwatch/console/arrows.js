// Arrows between nodes that stand in columns. One that ran behind a third node would read as that node's payment.

/** How far to the side a curve's control point may lie, the least first. */
const BENDS = [0, 120, -120, 230, -230, 340, -340, 480, -480];
const SAMPLES = 40;
const MARGIN = 3;

/**
 * @param {import("cytoscape").Core} graph
 * @param {number} column the distance between two
 */
export function routeArrows(graph, column) {
  const boxes = graph.nodes().map((node) => ({
    id: node.id(),
    ...node.position(),
    reachX: node.width() / 2 + MARGIN,
    reachY: node.height() / 2 + MARGIN,
  }));
  for (const edge of graph.edges().filter((each) => !each.isLoop())) {
    const [from, to] = [edge.source().position(), edge.target().position()];
    if (Math.abs(to.x - from.x) === column) {
      edge.addClass(from.x < to.x ? "rightward" : "leftward");
      continue;
    }
    const others = boxes.filter(({ id }) => id !== edge.source().id() && id !== edge.target().id());
    // A straight arrow within a column has no room for its label.
    const bends = BENDS.slice(from.x === to.x && edge.data("label") ? 3 : 0);
    const clear = bends.find((bend) =>
      curve(from, to, bend).every(({ x, y }) =>
        others.every((box) => Math.abs(x - box.x) > box.reachX || Math.abs(y - box.y) > box.reachY),
      ),
    );
    const bend = clear ?? bends[0] ?? 0;
    const twins = edge.codirectedEdges().toArray();
    edge.data("bend", bend + Math.sign(bend) * 100 * twins.indexOf(edge));
    edge.toggleClass("bent", bend !== 0).toggleClass("over", clear === undefined);
  }
}

/**
 * Points on the quadratic curve that Cytoscape draws.
 * @param {import("cytoscape").Position} from
 * @param {import("cytoscape").Position} to
 * @param {number} bend
 */
function curve(from, to, bend) {
  const [dx, dy] = [to.x - from.x, to.y - from.y];
  return Array.from({ length: SAMPLES }, (_, index) => {
    const along = index / SAMPLES;
    const aside = (2 * along * (1 - along) * bend) / Math.hypot(dx, dy);
    return { x: from.x + along * dx - aside * dy, y: from.y + along * dy + aside * dx };
  });
}
