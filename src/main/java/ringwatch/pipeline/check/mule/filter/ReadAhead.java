package ringwatch.pipeline.check.mule.filter;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.cluster.reads.Question;
import ringwatch.store.reference.Span;

/**
 * Reads the links of a new mule, or of a mule's new neighbour, before the event is announced: when it is saved, or when its
 * transfer arrives at any node. Every check above that event needs them, and they take up to four rounds. An answer is kept until an event names its
 * subject. Used under the lock.
 */
final class ReadAhead {
    private static final int MAX_ANSWERS = 1_024;

    /** Longer lists are left to the filter, whose reads are paced. */
    private static final int MAX_RELATIVES = 32;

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

    /** For an account that is about to enter as a mule or as a neighbour. */
    void start(LinkGraph graph, Level level, Name account) {
        // The oldest have long been used. The latest may not even be answered yet.
        while (slots.size() >= MAX_ANSWERS / 2) {
            slots.pollFirstEntry();
        }
        if (notices.isCurrent && (level == Level.MULE || !graph.hasLeg(account))) {
            read(graph, level, account);
        }
    }

    /** The read of the first page of a name's relatives over a span that ends now, if there is one. */
    @Nullable
    Slot find(Level.Kind kind, Name name, Span span) {
        var slot = slots.isEmpty() ? null : slots.get(new Topic(kind, name));
        return slot != null && slot.readAt <= span.from() ? slot : null;
    }

    /** Whether no event could outdate anything here. */
    boolean isEmpty() {
        return slots.isEmpty();
    }

    void follow(Event event) {
        switch (event) {
            case Event.Account row -> forget(row.account(), row.customer());
            case Event.Identifier given -> forget(given.customer(), given.identifier());
            case Event.Flagged flagged when flagged.flag() != Flag.MULE -> forget(flagged.subject(), null);
            case Event.Payment _,
                    Event.Flagged _,
                    Event.HighRisk _,
                    Event.Numbered _,
                    Event.Setting _,
                    Event.Access _,
                    Event.Handling _,
                    Event.Upkeep _ -> {}
        }
    }

    private void read(LinkGraph graph, Level level, Name name) {
        var slot = new Slot(notices.lastReference);
        if (slots.size() >= MAX_ANSWERS || slots.putIfAbsent(new Topic(level.kind(), name), slot) != null) {
            return;
        }
        var question =
                new LoadQuestions.Related(level.kind(), name, null, Span.at(slot.readAt), Question.Lane.QUICK, true);
        notices.askInAHurry(keys.shard(name), question, found -> {
            slot.answer = found;
            if (found.page().names().size() <= MAX_RELATIVES) {
                found.page().names().forEach(relative -> readOn(graph, level.outer(), relative));
            }
            slot.waiting.forEach(then -> then.accept(found));
            slot.waiting.clear();
        });
    }

    private void readOn(LinkGraph graph, Level level, Name name) {
        if (level.kind() != Level.Kind.ACCOUNT && graph.newest(level, name) == EntryLog.NONE) {
            read(graph, level, name);
        }
        if (level.kind() == Level.Kind.CUSTOMER) {
            readOn(graph, level.outer().outer(), name);
        }
    }

    private void forget(Name one, @Nullable Name other) {
        if (!slots.isEmpty()) {
            for (var kind : Level.Kind.values()) {
                slots.remove(new Topic(kind, one));
                slots.remove(new Topic(kind, other == null ? one : other));
            }
        }
    }
}
