// Arrows between nodes that stand in columns. One that ran behind a third node would read as that node's payment.

/** How far to the side a curve's control point may lie, the least first. */
const BENDS = [0, 120, -120, 230, -230, 340, -340, 480, -480];
const SAMPLES = 40;
const MARGIN = 3;

/** How far a label may lie from its arrow's middle, in parts of its length, the least first. */
const SLIDES = [0, -0.12, 0.12, -0.24, 0.24, -0.34, 0.34];
const LETTER_WIDTH = 7;
const LABEL_HEIGHT = 16;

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
  spreadLabels(graph);
}

/**
 * Arrows that cross do so in their middles, where their labels are. So a label slides along its arrow until it covers none.
 * @param {import("cytoscape").Core} graph
 */
function spreadLabels(graph) {
  /** @type {{ x: number, y: number, reach: number }[]} */
  const placed = [];
  for (const edge of graph.edges().filter((each) => !each.isLoop() && !!each.data("label"))) {
    const [from, to, middle] = [edge.sourceEndpoint(), edge.targetEndpoint(), edge.midpoint()];
    const reach = (edge.data("label").length * LETTER_WIDTH) / 2 + MARGIN;
    const places = SLIDES.map((part) => ({
      x: middle.x + part * (to.x - from.x),
      y: middle.y + part * (to.y - from.y),
      reach,
    }));
    const free = places.find(({ x, y }) =>
      placed.every((other) => Math.abs(x - other.x) >= reach + other.reach || Math.abs(y - other.y) >= LABEL_HEIGHT),
    ) ?? { ...middle, reach };
    placed.push(free);
    edge.style({ "text-margin-x": free.x - middle.x, "text-margin-y": free.y - middle.y });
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
