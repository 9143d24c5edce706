package ringwatch.model;

/** A live transfer to judge, against exactly the events at or below its position. */
public record Subject(long position, Transfer transfer, Policy policy) {}
