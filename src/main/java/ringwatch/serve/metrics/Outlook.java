package ringwatch.serve.metrics;

/** How long a node's disk and memory will last at the last hour's pace. Infinite for what is not filling. */
public record Outlook(long freeMemoryBytes, double hoursToFullDisk, double hoursToFullMemory) {}
