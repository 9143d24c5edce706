package ringwatch.pipeline.sink;

import java.util.Optional;
import ringwatch.base.model.Rules;
import ringwatch.base.wire.Codec;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Facts;
import ringwatch.store.Table;

/** Keeps each version of the rules, when it is changed and when it grades an alert. The ledger knows only the present one. */
public final class RuleVersions {
    /** There are so few that one shard has them all. */
    public static final int SHARD = 0;

    private static final Codec<Rules> RULES = Codec.of(Rules.class);

    private long lastVersion = -1;

    /** For the rules of each alert in turn, on one thread. */
    public Optional<FactStore.Fact> factOf(Rules rules) {
        boolean isNew = rules.version() != lastVersion;
        lastVersion = rules.version();
        return isNew && rules.graded() ? Optional.of(factOfAny(rules)) : Optional.empty();
    }

    static FactStore.Fact factOfAny(Rules rules) {
        return new FactStore.Fact(
                SHARD, Table.RULES, FactKey.of(rules.version()), RULES.encode(rules.asOfTheirVersion()));
    }

    /** Of a version that has raised an alert. Nothing if it was strict. */
    public static Optional<Rules> graded(Facts facts, long version) {
        return of(facts, version).filter(Rules::graded);
    }

    /** The last that is on record through a position. */
    public static Optional<Rules> lastThrough(Facts facts, long position) {
        long[] last = {0};
        facts.scanNumbers(SHARD, Table.RULES, FactKey.NONE, 0, position, (key, _) -> {
            last[0] = FactKey.number(key);
            return true;
        });
        return of(facts, last[0]);
    }

    /** Nothing for a version that was replaced before format 4, and perhaps for the one in force. */
    public static Optional<Rules> of(Facts facts, long version) {
        return Optional.ofNullable(facts.get(SHARD, Table.RULES, FactKey.of(version)))
                .map(RULES::decode);
    }
}
