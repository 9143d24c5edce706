package ringwatch.input;

import java.util.List;
import ringwatch.model.Event;

/** One part of an imported file, as it travels to a node: history and reference events only. */
public record ImportChunk(List<Event> events) {
    /** The most that a node takes of one chunk, once encoded. */
    public static final int MAX_BYTES = 2 << 20;
}
