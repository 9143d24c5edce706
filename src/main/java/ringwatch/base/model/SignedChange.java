package ringwatch.base.model;

/** One item of the feed of changes. */
public record SignedChange(long position, Signature signature, Event event) {}
