// The look of every graph, and its life on a page.
import cytoscape from "./cytoscape.js";

const INK = "#17202e";
const RED = "#c0342b";
const MAX_FIT_ZOOM = 1.1;
const PADDING = 18;

/** Labels are then 11 pixels high. */
export const MIN_READABLE_ZOOM = 0.92;

/** @type {import("cytoscape").StylesheetJson} */
const STYLE = [
  {
    selector: "node, edge",
    style: {
      label: "data(label)",
      color: INK,
      "font-family": "Inter, system-ui, sans-serif",
      "font-size": 12,
      "text-wrap": "wrap",
      "line-height": 1.25,
    },
  },
  {
    selector: "node",
    style: {
      shape: "round-rectangle",
      width: 112,
      height: 42,
      "text-valign": "center",
      "background-color": "#f1f5fd",
      "border-color": "#8aa5dc",
      "border-width": 1.5,
    },
  },
  { selector: "node.small", style: { width: 150, height: 36 } },
  { selector: "node.customer, node.identifier", style: { "background-color": "#f5f0fc", "border-color": "#ab93d6" } },
  { selector: "node.hub", style: { "border-style": "double", "border-width": 5 } },
  {
    selector: "node.count",
    style: { "background-color": "#eaedf2", "border-color": "#8b95a6", "border-style": "dashed" },
  },
  { selector: "node.start", style: { "background-color": "#2457c5", "border-color": "#2457c5", color: "#fff" } },
  { selector: "node.danger", style: { "background-color": RED, "border-color": RED, color: "#fff" } },
  { selector: "node.chosen", style: { "underlay-color": "#2457c5", "underlay-opacity": 0.2, "underlay-padding": 6 } },
  {
    selector: "edge",
    style: {
      width: 1.8,
      "curve-style": "bezier",
      "control-point-step-size": 50,
      "line-color": "#8b95a6",
      "target-arrow-color": "#8b95a6",
      "target-arrow-shape": "triangle",
      "text-background-color": "#fff",
      "text-background-opacity": 1,
      "text-background-padding": "3px",
    },
  },
  {
    selector: "edge.rightward",
    style: { "line-opacity": 0.55, "source-endpoint": "50% 0%", "target-endpoint": "-50% 0%" },
  },
  { selector: "edge.leftward", style: { "source-endpoint": "-50% 0%", "target-endpoint": "50% 0%" } },
  { selector: "edge.bent", style: { "curve-style": "unbundled-bezier", "control-point-distances": "data(bend)" } },
  { selector: "edge.over", style: { "z-compound-depth": "top" } },
  { selector: "edge.loop", style: { "loop-direction": "180deg", "loop-sweep": "60deg" } },
  { selector: "edge.faint", style: { label: "", opacity: 0.35 } },
  { selector: "edge.both", style: { "source-arrow-shape": "triangle", "source-arrow-color": "#8b95a6" } },
  { selector: "edge.tie", style: { "line-style": "dashed", "target-arrow-shape": "none" } },
  {
    selector: "edge.danger",
    style: { width: 3, "line-color": RED, "target-arrow-color": RED, color: RED, "font-weight": 600 },
  },
];

/**
 * Starts a graph once its container is on the page, and fits it again whenever that changes size.
 * @param {HTMLElement} container
 * @param {AbortSignal} signal
 * @param {(graph: import("cytoscape").Core) => void} fill
 */
export function drawGraph(container, signal, fill) {
  /** @type {import("cytoscape").Core | undefined} */
  let graph;
  const sizes = new ResizeObserver(() => {
    if (!graph && container.isConnected) {
      graph = cytoscape({ container, style: STYLE, autounselectify: true, userZoomingEnabled: false });
      graph.on("mouseover mouseout", "node", (event) => {
        container.style.cursor = event.type === "mouseover" ? "pointer" : "";
      });
      fill(graph);
    }
    if (graph) fit(graph.resize());
  });
  sizes.observe(container);
  signal.addEventListener("abort", () => {
    sizes.disconnect();
    graph?.destroy();
  });
}

/**
 * A graph that is being walked stays readable. If it is then too large to fit, its chosen node is brought into view.
 * @param {import("cytoscape").Core} graph
 */
export function fit(graph) {
  const [chosen] = graph.nodes(".chosen");
  graph.fit(undefined, PADDING);
  graph.zoom(Math.max(chosen ? MIN_READABLE_ZOOM : 0, Math.min(graph.zoom(), MAX_FIT_ZOOM))).center();
  if (!chosen) return;
  const { w, h } = graph.elements().renderedBoundingBox();
  const { y1, y2 } = chosen.closedNeighborhood().renderedBoundingBox();
  const [x, y] = [chosen.renderedPosition().x, (y1 + y2) / 2];
  graph.panBy({ x: w > graph.width() ? graph.width() / 2 - x : 0, y: h > graph.height() ? graph.height() / 2 - y : 0 });
}
