package ringwatch.pipeline.check.mule.search;

import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.HeadStart;
import ringwatch.pipeline.check.RecentLegs;

/**
 * A mule check's head start, which only fetches the payee's edges. Flags, links and neighbours can all change above the base, so
 * the search itself runs from the notice on. It then mostly needs no question.
 */
final class EarlyListing implements HeadStart {
    interface Search {
        /** Without lists, it asks the payee's shard. */
        void run(Subject subject, @Nullable ShortLists payeeLists, Reads reads, Consumer<Optional<Evidence>> done);
    }

    private final long payee;
    private final Search search;
    private ShortLists.@Nullable Found found;
    private @Nullable RecentLegs recent;
    private @Nullable Runnable afterAnswer;

    EarlyListing(long payee, Search search) {
        this.payee = payee;
        this.search = search;
    }

    void onAnswer(ShortLists.Found answer) {
        found = answer;
        if (afterAnswer != null) {
            afterAnswer.run();
        }
    }

    @Override
    public void onSaved(long position, RecentLegs legs, Reads reads) {
        recent = legs;
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {
        if (found == null) {
            afterAnswer = () -> judge(subject, reads, done);
        } else {
            var atBase = found.lists();
            var lists = atBase == null ? null : atBase.with(Objects.requireNonNull(recent), payee, subject.position());
            search.run(subject, lists, reads, done);
        }
    }
}
