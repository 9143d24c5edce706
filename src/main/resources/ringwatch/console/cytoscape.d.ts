// Nodes serve the library under this name.
export { default } from "cytoscape";
