package ringwatch.serve.iso;

import org.jspecify.annotations.Nullable;

/**
 * How a report refers to one message of a document.
 *
 * @param type such as {@code pacs.008.001.08}, or else the name of its element
 */
public record Message(String type, @Nullable String id) {}
