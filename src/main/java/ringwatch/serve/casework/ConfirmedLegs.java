package ringwatch.serve.casework;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.store.Erased;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/**
 * Finds the confirmations of fraud whose alerts cite some transfers. No stored fact leads from a leg to an alert, so each
 * copy of a shard remembers the legs of the alerts that were ever confirmed on it, and all shards are asked. That stays
 * true, as alerts never change, and losing it costs only time. Whether a confirmation still stands is read each time.
 */
final class ConfirmedLegs {
    private static final int MAX_TRANSFERS_PER_QUESTION = 2000;

    /** The transfers are given by the keys of their ids and by their positions. */
    @WireId(715)
    record Citing(long[] idKeys, long[] positions, long readAt) implements Question.Query<Citations> {}

    /** @param position the cited transfer's */
    record Citation(long position, String caseId, long confirmedAt, String by) {}

    /** The list is null if the copy has not read all confirmations yet. It has come further, and is to be asked again. */
    record Citations(@Nullable List<Citation> found) {}

    private final Archive archive;
    private final ShardMemory<OnShard> shards;

    ConfirmedLegs(Archive archive, Supplier<Object> holdings) {
        this.archive = archive;
        this.shards = new ShardMemory<>(holdings, OnShard::new);
    }

    void serve(Answers answers) {
        answers.serve(
                Citing.class, Citations.class, (shard, ask) -> shards.of(shard).answer(ask));
    }

    /** Gives the latest confirmation for each of the transfers that has one, by the transfer's position. */
    void find(Reads reads, List<TransferFile> files, long readAt, Consumer<Map<Long, Citation>> done) {
        new Search(reads, readAt, done).goOn(files);
    }

    /** Owned by the query loop. */
    private final class Search {
        private final Reads reads;
        private final long readAt;
        private final Consumer<Map<Long, Citation>> done;
        private final Map<Long, Citation> latest = new HashMap<>();

        Search(Reads reads, long readAt, Consumer<Map<Long, Citation>> done) {
            this.reads = reads;
            this.readAt = readAt;
            this.done = done;
        }

        void goOn(List<TransferFile> files) {
            if (files.isEmpty()) {
                done.accept(latest);
                return;
            }
            var part = files.subList(0, Math.min(files.size(), MAX_TRANSFERS_PER_QUESTION));
            var question = new Citing(
                    part.stream()
                            .mapToLong(file -> archive.keys.key(file.transfer().id()))
                            .toArray(),
                    part.stream().mapToLong(TransferFile::position).toArray(),
                    readAt);
            ask(
                    IntStream.range(0, archive.keys.shards()).boxed().toList(),
                    question,
                    () -> goOn(files.subList(part.size(), files.size())));
        }

        private void ask(List<Integer> asked, Citing question, Runnable then) {
            reads.<Integer, Citations>askAll(asked, shard -> shard, _ -> question, answers -> {
                var behind = new ArrayList<Integer>();
                for (int i = 0; i < asked.size(); i++) {
                    var found = answers.get(i).found;
                    if (found == null) {
                        behind.add(asked.get(i));
                    } else {
                        found.forEach(citation -> latest.merge(citation.position, citation, ConfirmedLegs::later));
                    }
                }
                if (behind.isEmpty()) {
                    then.run();
                } else {
                    ask(behind, question, then);
                }
            });
        }
    }

    private static Citation later(Citation one, Citation other) {
        return one.confirmedAt >= other.confirmedAt ? one : other;
    }

    /** The legs of one case's alerts, as far as {@code readThrough}, in the order of the alerts. */
    private final class Legs {
        private static final int STRIDE = 3;

        /** For each leg, the key of its id, and its alert's number and position. */
        private final LongArrayList cited = new LongArrayList();

        private long readThrough;
        private long highestPosition;

        void add(Alert alert) {
            readThrough = alert.number();
            for (var id : alert.evidence().transfers()) {
                if (!id.equals(alert.transfer())) {
                    cited.addElements(
                            cited.size(), new long[] {archive.keys.key(id), alert.number(), alert.position()});
                    highestPosition = Math.max(highestPosition, alert.position());
                }
            }
        }

        /** An alert below a transfer's position meant an earlier transfer with that id. Each is visited at its first alert. */
        void forEachAmong(Long2LongOpenHashMap positionsByKey, Visitor visitor) {
            var visited = new LongOpenHashSet();
            for (int at = 0; at < cited.size(); at += STRIDE) {
                long position = positionsByKey.getOrDefault(cited.getLong(at), Long.MAX_VALUE);
                if (position <= cited.getLong(at + 2) && visited.add(position)) {
                    visitor.visit(position, cited.getLong(at + 1));
                }
            }
        }

        void forget(long lastTransfer) {
            int end = 0;
            while (end < cited.size() && cited.getLong(end + 2) <= lastTransfer) {
                end += STRIDE;
            }
            cited.removeElements(0, end);
        }
    }

    private interface Visitor {
        void visit(long position, long alertNumber);
    }

    /** Any thread may call. */
    private final class OnShard {
        private final int shard;
        private final Map<String, Legs> cases = new TreeMap<>();

        /** All confirmations through this position are read. So are those above {@code next} through {@code top}. */
        private long readThrough;

        private long next;
        private long top;
        private int stepsLeft;

        OnShard(int shard) {
            this.shard = shard;
        }

        synchronized Citations answer(Citing ask) {
            if (!catchUp(ask.readAt)) {
                return new Citations(null);
            }
            var positionsByKey = new Long2LongOpenHashMap(ask.idKeys, ask.positions);
            long oldest = positionsByKey.values().longStream().min().orElseThrow();
            var cutoff = archive.facts.cutoff();
            cases.values()
                    .removeIf(legs -> legs.readThrough <= cutoff.alerts() && legs.highestPosition <= cutoff.records());
            var latest = new TreeMap<Long, Citation>();
            cases.forEach((caseId, legs) -> {
                legs.forget(cutoff.records());
                if (legs.highestPosition >= oldest) {
                    cite(caseId, legs, positionsByKey, latest);
                }
            });
            return new Citations(List.copyOf(latest.values()));
        }

        private void cite(String caseId, Legs legs, Long2LongOpenHashMap positionsByKey, Map<Long, Citation> latest) {
            var firstAlerts = new TreeMap<Long, Long>();
            legs.forEachAmong(positionsByKey, firstAlerts::put);
            if (firstAlerts.isEmpty()) {
                return;
            }
            archive.history(Action.Target.CASE, Name.of(caseId))
                    .confirmation()
                    .ifPresent(entry -> firstAlerts.forEach((position, number) -> {
                        if (number <= entry.action().alertsThrough()) {
                            latest.merge(
                                    position,
                                    new Citation(
                                            position,
                                            caseId,
                                            entry.position(),
                                            entry.action().by()),
                                    ConfirmedLegs::later);
                        }
                    }));
        }

        /** The list of worked cases has the latest first, so each stretch of it is read from its top down. */
        private boolean catchUp(long position) {
            stepsLeft = ListMerge.MAX_STEPS;
            var prefix = new Indexes.Worklist.Worked().prefix();
            while (readThrough < position && stepsLeft > 0) {
                if (top == readThrough) {
                    top = position;
                    next = position;
                }
                archive.facts.scan(
                        shard, Table.WORKLISTS, prefix, FactKey.of(prefix, Indexes.falling(next)), (key, value) -> {
                            next = Indexes.falling(FactKey.number(key));
                            return next > readThrough && read(new Name(value), next);
                        });
                if (stepsLeft > 0) {
                    readThrough = top;
                }
            }
            return readThrough >= position;
        }

        /** Returns whether steps are left. If not, the same action is read again, from the alert that it came to. */
        private boolean read(Name subject, long position) {
            var action = archive.action(Action.Target.CASE, subject, position);
            if (action.verb() == Action.Verb.CONFIRM) {
                var caseId = subject.toString();
                var legs = cases.computeIfAbsent(caseId, _ -> new Legs());
                for (long number : archive.storedAlertNumbers(
                        shard, caseId, legs.readThrough, action.alertsThrough(), stepsLeft)) {
                    try {
                        legs.add(archive.alert(shard, number));
                    } catch (Erased _) {
                        // So is all that it cites.
                        legs.readThrough = number;
                    }
                    stepsLeft--;
                }
            }
            return --stepsLeft > 0;
        }
    }
}
