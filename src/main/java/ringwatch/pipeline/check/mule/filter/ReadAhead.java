package ringwatch.pipeline.check.mule.filter;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.cluster.reads.Question;
import ringwatch.store.reference.Span;

/**
 * Reads the links of a new mule, or of a mule's new neighbour, before the event is announced, or takes what another node has read. Every
 * check above that event needs them, and they take up to four rounds. An answer counts until an event names its subject. Used under the
 * lock.
 */
final class ReadAhead {
    private static final int MAX_ANSWERS = 1_024;

    /** Longer lists are left to the filter, whose reads are paced. */
    private static final int MAX_RELATIVES = 32;

    /** Of one account's links, so that they make a small message. */
    private static final int MOST_TOLD = 64;

    private record Topic(Level.Kind kind, Name name) {}

    /** One read, whose answer may be still to come. */
    static final class Slot {
        private final long readAt;
        private final List<Consumer<LoadQuestions.Relatives>> waiting = new ArrayList<>(1);
        private LoadQuestions.@Nullable Relatives answer;

        private Slot(long readAt) {
            this.readAt = readAt;
        }

        LoadQuestions.@Nullable Relatives answer() {
            return answer;
        }

        /** At once if the answer is here. */
        void whenAnswered(Consumer<LoadQuestions.Relatives> then) {
            if (answer == null) {
                waiting.add(then);
            } else {
                then.accept(answer);
            }
        }
    }

    private final Keys keys;
    private final Notices notices;
    private final SequencedMap<Topic, Slot> slots = new LinkedHashMap<>();

    ReadAhead(Keys keys, Notices notices) {
        this.keys = keys;
        this.notices = notices;
    }

    /** For an account that is about to enter as a mule or as a neighbour. {@code then} gets what had to be read, once it all has. */
    void start(LinkGraph graph, Level level, Name account, Consumer<List<ReadLinks>> then) {
        makeRoom();
        if (notices.isCurrent && (level == Level.MULE || !graph.hasLeg(account))) {
            new Chain(graph, then).read(level, account);
        }
    }

    /** Takes another node's reads, which may be as of a notice that is still to come here. */
    void adopt(List<ReadLinks> reads) {
        makeRoom();
        for (var read : reads) {
            var slot = new Slot(read.position());
            slot.answer = read.relatives();
            var topic = new Topic(read.kind(), read.name());
            if (slots.size() < MAX_ANSWERS && current(topic) == null) {
                slots.putLast(topic, slot);
            }
        }
    }

    /** The read of the first page of a name's relatives over a span that ends now, if there is one. */
    @Nullable
    Slot find(Level.Kind kind, Name name, Span span) {
        return slotFrom(new Topic(kind, name), span.from());
    }

    private @Nullable Slot current(Topic topic) {
        return slotFrom(topic, notices.through);
    }

    private @Nullable Slot slotFrom(Topic topic, long position) {
        var slot = slots.isEmpty() ? null : slots.get(topic);
        return slot != null
                        && slot.readAt <= notices.through
                        && notices.changes.isAlikeAt(topic.name, slot.readAt, position)
                ? slot
                : null;
    }

    /** The oldest have long been used. The latest may not even be answered yet. */
    private void makeRoom() {
        while (slots.size() >= MAX_ANSWERS / 2) {
            slots.pollFirstEntry();
        }
    }

    /** The reads that one account leads to. It goes on through those that are answered already. */
    private final class Chain {
        private final LinkGraph graph;
        private final Consumer<List<ReadLinks>> then;
        private final Set<Topic> met = new HashSet<>();
        private final List<ReadLinks> made = new ArrayList<>();
        private int unanswered;

        Chain(LinkGraph graph, Consumer<List<ReadLinks>> then) {
            this.graph = graph;
            this.then = then;
        }

        void read(Level level, Name name) {
            var topic = new Topic(level.kind(), name);
            var known = current(topic);
            if (!met.add(topic)) {
                return;
            } else if (known == null && slots.size() < MAX_ANSWERS) {
                ask(level, topic);
            } else if (known != null && known.answer != null) {
                readOnFrom(level, known.answer);
            }
        }

        private void ask(Level level, Topic topic) {
            var slot = new Slot(notices.through);
            slots.putLast(topic, slot);
            unanswered++;
            var question = new LoadQuestions.Related(
                    topic.kind, topic.name, null, Span.at(notices.lastReference), Question.Lane.QUICK, true);
            notices.askInAHurry(keys.shard(topic.name), question, found -> {
                slot.answer = found;
                if (isShort(found) && made.size() < MOST_TOLD) {
                    made.add(new ReadLinks(topic.kind, topic.name, slot.readAt, found));
                }
                readOnFrom(level, found);
                slot.waiting.forEach(waiter -> waiter.accept(found));
                slot.waiting.clear();
                if (--unanswered == 0) {
                    then.accept(made);
                }
            });
        }

        private void readOnFrom(Level level, LoadQuestions.Relatives found) {
            if (isShort(found)) {
                found.page().names().forEach(relative -> readOn(level.outer(), relative));
            }
        }

        private void readOn(Level level, Name name) {
            if (level.kind() != Level.Kind.ACCOUNT && graph.newest(level, name) == EntryLog.NONE) {
                read(level, name);
            }
            if (level.kind() == Level.Kind.CUSTOMER) {
                readOn(level.outer().outer(), name);
            }
        }

        private static boolean isShort(LoadQuestions.Relatives found) {
            return found.page().names().size() <= MAX_RELATIVES;
        }
    }
}
