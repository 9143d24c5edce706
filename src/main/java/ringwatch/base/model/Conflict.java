package ringwatch.base.model;

/**
 * A change that another would undo, although that one's sender has not seen it.
 *
 * @param thing in words for the sender
 * @param position where it was saved. For what an earlier release did not record, the latest that this can have been
 */
public record Conflict(String thing, long position) {}
