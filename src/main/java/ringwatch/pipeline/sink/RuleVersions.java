package ringwatch.pipeline.sink;

import java.util.Optional;
import ringwatch.base.model.Rules;
import ringwatch.base.wire.Codec;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Facts;
import ringwatch.store.Table;

/** Keeps the rules that alerts were graded by, so that their strength can be explained. The ledger knows only the present ones. */
public final class RuleVersions {
    /** There are so few that one shard has them all. */
    public static final int SHARD = 0;

    private static final Codec<Rules> RULES = Codec.of(Rules.class);

    private long lastVersion = -1;

    /** For the rules of each alert in turn, on one thread. */
    public Optional<FactStore.Fact> factOf(Rules rules) {
        boolean isNew = rules.version() != lastVersion;
        lastVersion = rules.version();
        return isNew && rules.graded()
                ? Optional.of(new FactStore.Fact(SHARD, Table.RULES, FactKey.of(rules.version()), RULES.encode(rules)))
                : Optional.empty();
    }

    /** Of a version that has raised an alert. Nothing if it was strict. */
    public static Optional<Rules> graded(Facts facts, long version) {
        return Optional.ofNullable(facts.get(SHARD, Table.RULES, FactKey.of(version)))
                .map(RULES::decode);
    }
}
