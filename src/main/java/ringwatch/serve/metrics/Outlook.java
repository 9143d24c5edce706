package ringwatch.serve.metrics;

/**
 * How long a node's disk and memory will last at the pace of live traffic. Infinite for what is not filling.
 *
 * @param freeMemoryBytes what more edges can take before any go cold
 * @param memoryUntilFullBytes what their summaries can take before the node refuses
 */
public record Outlook(
        long freeMemoryBytes,
        long memoryUntilFullBytes,
        double hoursToFullDisk,
        double hoursToColdEdges,
        double hoursToFullMemory) {}
