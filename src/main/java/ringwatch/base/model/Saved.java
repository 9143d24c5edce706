package ringwatch.base.model;

/** An event at its place in the one order of all events. Positions start at 1. */
public record Saved(long position, Event event) {}
