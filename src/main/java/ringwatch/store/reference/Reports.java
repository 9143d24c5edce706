package ringwatch.store.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.wire.Codec;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Facts;
import ringwatch.store.reference.Versions.Kind;
import ringwatch.store.reference.Versions.Owner;
import ringwatch.store.reference.Versions.Topic;

/**
 * The reports of fraud, on their payees' shards. One reporter's reports in one case are versions of one topic, since only the newest
 * can matter. So a bank that reports ten thousand payments to an account costs its checks no more than one that reports one.
 */
public final class Reports {
    /** A report, and where it was saved. */
    public record Filed(long position, Action action) {
        public Action.Report report() {
            return Objects.requireNonNull(action.report());
        }

        public long judgedFrom() {
            return report().judgedFrom(position);
        }
    }

    /** The next page starts at {@code next}, if there is one. */
    public record Page(List<Filed> reports, @Nullable Name next) {}

    private static final Codec<Action> ACTION = Codec.of(Action.class);

    private final Keys keys;
    private final Versions versions;

    public Reports(Keys keys, Facts facts) {
        this.keys = keys;
        this.versions = new Versions(facts);
    }

    /** None for any action but a report that counts. */
    public static List<Fact> factsOf(Keys keys, long position, Action action) {
        var report = action.report();
        if (report == null) {
            return List.of();
        }
        int shard = keys.shard(report.payee());
        var brief =
                new Action(action.target(), action.subject(), action.verb(), action.by(), action.atMicros(), "", 0, 0);
        var value = ACTION.encode(brief.forTransferAt(action.transferPosition()).counting(report, null));
        var source = Name.of(report.caseId() + (report.isOfBank() ? " bank " : " person ") + action.by());
        return List.of(
                Versions.fact(shard, new Owner.Payee(report.payee()), new Topic(Kind.REPORT, source), position, value),
                Versions.fact(shard, new Owner.Shard(), new Topic(Kind.REPORT, report.payee()), position, value));
    }

    static Event eventIn(byte[] value) {
        return new Event.Acted(ACTION.decode(value));
    }

    /** Of all reporters, through a position. */
    public List<Filed> newest(Name payee, long position, int limit) {
        var found = new ArrayList<Filed>();
        var topic = new Topic(Kind.REPORT, payee);
        versions.scanOne(
                keys.shard(payee),
                new Owner.Shard(),
                topic,
                position,
                (_, at, value) -> found.add(new Filed(at, ACTION.decode(value))) && found.size() < limit);
        return found;
    }

    /** Each reporter's newest in each case, through a position. */
    public Page against(Name payee, @Nullable Name from, long position, int limit) {
        var found = new ArrayList<Filed>();
        var next = new ArrayList<Name>(1);
        var first = new Topic(Kind.REPORT, from == null ? new Name(FactKey.NONE) : from);
        versions.scan(keys.shard(payee), new Owner.Payee(payee), first, Span.at(position), (topic, at, value) -> {
            var _ = found.size() < limit ? found.add(new Filed(at, ACTION.decode(value))) : next.add(topic.name());
            return next.isEmpty();
        });
        return new Page(found, next.isEmpty() ? null : next.getFirst());
    }
}
