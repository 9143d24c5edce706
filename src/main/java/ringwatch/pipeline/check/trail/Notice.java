package ringwatch.pipeline.check.trail;

import java.util.function.Consumer;
import ringwatch.cluster.reads.Reads;

/** The last notice that this node's writer has seen, and a way to read as of it. */
record Notice(long through, Consumer<Consumer<Reads>> background) {}
