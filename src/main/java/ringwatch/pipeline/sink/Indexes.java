package ringwatch.pipeline.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Since;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.ledger.Change;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Table;

/** The facts that casework adds to the stores: two for an alert, up to three for a stopped transfer, and up to three for an action. */
public final class Indexes {
    public static final Codec<Action> ACTION = Codec.of(Action.class);

    /** One of a transfer's alerts. */
    public record Finding(
            Reason kind,
            String caseId,
            long number,
            @Since(6) boolean watched) {
        public static final Codec<Finding> CODEC = Codec.of(Finding.class);
    }

    /** The key comes first because the store's filters look only at the start of a prefix. */
    private record Subject(long key, Action.Target target, Name name) {}

    /** The lists in {@link Table#WORKLISTS}. The order of the kinds is part of the stored format. */
    public sealed interface Worklist {
        Codec<Worklist> CODEC = Codec.of(Worklist.class);

        /** An alert's amount, falling, and its number, to its case. */
        record ByValue(Reason reason) implements Worklist {}

        /** The position, falling, of an action on a case, to the case. */
        record Worked() implements Worklist {}

        /** The position of a release or rejection that may have counted, to its transfer. The hub's name is empty. */
        record Resolved(String bank) implements Worklist {}

        /** The position of one of the {@link UnnamedResolutions}, to that of its transfer. */
        record ResolvedTransfer() implements Worklist {}

        /** Keys alone, which {@link Mentions} lays out. */
        @Since(5)
        record Mentioned() implements Worklist {}

        /** Keys alone, and never forgotten: a weak alert's number, and the position at which a case was opened from it. */
        @Since(5)
        record Opened() implements Worklist {}

        /** The number of a row that stopped its transfer, to that transfer's position. The hub's list has every bank's. */
        @Since(6)
        record Stopped(String bank) implements Worklist {}

        default byte[] prefix() {
            return CODEC.encode(this);
        }
    }

    private static final Codec<Subject> SUBJECT = Codec.of(Subject.class);
    private static final List<byte[]> BY_VALUE = Arrays.stream(Reason.values())
            .map(reason -> new Worklist.ByValue(reason).prefix())
            .toList();

    private Indexes() {}

    /** All on the subject's shard. */
    public static List<FactStore.Fact> factsOf(Keys keys, long position, Action action) {
        int shard = keys.shard(action.subject());
        var facts = new ArrayList<FactStore.Fact>();
        var key = FactKey.of(actionsPrefix(keys, action.target(), action.subject()), position);
        facts.add(new FactStore.Fact(shard, Table.ACTIONS, key, ACTION.encode(action)));
        BiConsumer<Worklist, Long> list = (worklist, number) -> facts.add(new FactStore.Fact(
                shard,
                Table.WORKLISTS,
                FactKey.of(worklist.prefix(), number),
                action.subject().packed()));
        if (action.verb().resolvesTransfer()) {
            listsOf(action.subject()).forEach(bank -> list.accept(new Worklist.Resolved(bank), position));
        } else if (isWork(action)) {
            list.accept(new Worklist.Worked(), falling(position));
        }
        return facts;
    }

    /** Whether {@link Worklist.Worked} lists it. */
    public static boolean isWork(Action action) {
        return action.verb() == Action.Verb.TAKE || action.verb().closesCase();
    }

    /** On the case's shard. */
    public static FactStore.Fact byValue(int shard, String caseId, Alert alert) {
        var prefix = BY_VALUE.get(alert.evidence().kind().ordinal());
        var key = FactKey.of(FactKey.of(prefix, falling(alert.amountMinor())), alert.number());
        return new FactStore.Fact(shard, Table.WORKLISTS, key, caseId.getBytes(UTF_8));
    }

    /** On the shard of the transfer's id. */
    public static FactStore.Fact byTransfer(int shard, String caseId, Alert alert) {
        var key = FactKey.of(FactKey.of(alert.position()), alert.number());
        var finding = new Finding(alert.evidence().kind(), caseId, alert.number(), alert.watched());
        return new FactStore.Fact(shard, Table.TRANSFER_ALERTS, key, Finding.CODEC.encode(finding));
    }

    /** For a row that does not approve, on the shard of the transfer's id. */
    public static List<FactStore.Fact> ofStop(int shard, Change.Decided decided, int format) {
        var position = FactKey.of(decided.row().position());
        var facts = new ArrayList<FactStore.Fact>();
        if (decided.row().timedOut()) {
            facts.add(new FactStore.Fact(shard, Table.TIMEOUTS, FactKey.of(decided.number()), position));
        }
        if (format >= 6) {
            for (var bank : listsOf(decided.row().id())) {
                facts.add(new FactStore.Fact(
                        shard,
                        Table.WORKLISTS,
                        FactKey.of(new Worklist.Stopped(bank).prefix(), decided.number()),
                        position));
            }
        }
        return facts;
    }

    /** The bank in whose id space a transfer is, or empty for the hub's. */
    public static String bankOf(Name transfer) {
        var id = transfer.toString();
        return id.substring(0, Math.max(0, id.indexOf(':')));
    }

    private static List<String> listsOf(Name transfer) {
        var bank = bankOf(transfer);
        return bank.isEmpty() ? List.of("") : List.of("", bank);
    }

    /** Whether a fact of {@link Table#WORKLISTS} is of no more use after a cutoff. */
    public static boolean isForgotten(FactStore.Fact fact, Cutoff cutoff) {
        return Worklist.CODEC.decode(fact.key()) instanceof Worklist.Stopped
                ? FactKey.number(fact.value()) <= cutoff.records()
                : listsAlertThrough(fact.key(), cutoff.alerts());
    }

    /** Whether a key of {@link Table#WORKLISTS} was written by the time of this event, row and alert. */
    public static boolean wasListedBy(byte[] key, long lastPosition, long lastRow, long lastAlert) {
        long number = FactKey.number(key);
        return switch (Worklist.CODEC.decode(key)) {
            case Worklist.ByValue _ -> number <= lastAlert;
            case Worklist.Stopped _ -> number <= lastRow;
            case Worklist.Mentioned _ -> falling(number) <= lastAlert;
            case Worklist.Worked _ -> falling(number) <= lastPosition;
            case Worklist.Resolved _, Worklist.ResolvedTransfer _, Worklist.Opened _ -> number <= lastPosition;
        };
    }

    /** Whether a key of {@link Table#WORKLISTS} stands for an alert with this number or a lower one. */
    public static boolean listsAlertThrough(byte[] key, long lastAlert) {
        long none = -1;
        return wasListedBy(key, none, none, lastAlert);
    }

    public static byte[] actionsPrefix(Keys keys, Action.Target target, Name subject) {
        return SUBJECT.encode(new Subject(keys.key(subject), target, subject));
    }

    /** Reverses the order of numbers that are not negative. It is its own inverse. */
    public static long falling(long number) {
        return Long.MAX_VALUE - number;
    }
}
