package ringwatch.pipeline.check.mule;

import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Keys;
import ringwatch.base.wire.Formats;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.pipeline.check.mule.filter.Thresholds;
import ringwatch.store.Edges;
import ringwatch.store.Facts;

public final class MuleChecks {
    private MuleChecks() {}

    /** One that shares its memory with nothing else. */
    public static MuleCheck alone(
            Keys keys,
            Edges edges,
            Facts facts,
            Supplier<Object> holdings,
            Thresholds limits,
            Optional<FilterFiles> files,
            Turns.Giver turns) {
        var heap = new HeapAccount(limits.sharedBytes());
        return new MuleCheck(
                keys, edges, facts, holdings, limits, files, turns, heap, () -> Formats.NEWEST, LongStream::empty);
    }
}
