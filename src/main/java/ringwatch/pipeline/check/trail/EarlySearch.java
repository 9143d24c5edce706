package ringwatch.pipeline.check.trail;

import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.HeadStart;
import ringwatch.pipeline.check.RecentLegs;

/** Tells a search's reader how its transfer gets on in the log, and keeps the result back until the notice. */
final class EarlySearch implements HeadStart {
    private final Reader reader;
    private @Nullable Reason weak;
    private Consumer<Reason> onWeak = _ -> {};
    private boolean hasEnded;
    private Optional<Evidence> result = Optional.empty();
    private @Nullable Consumer<Optional<Evidence>> done;

    EarlySearch(Reader reader) {
        this.reader = reader;
    }

    /** Before the notice, a search stays on the loop where it began. */
    void onEnded(Optional<Evidence> found) {
        hasEnded = true;
        result = found;
        if (done != null) {
            done.accept(found);
        }
    }

    void onWeak(Reason reason) {
        weak = reason;
        onWeak.accept(reason);
    }

    boolean hasFoundNothing() {
        return hasEnded && result.isEmpty();
    }

    @Override
    public void onSaved(long position, RecentLegs recent, Reads reads) {
        reader.onSaved(position, recent, reads);
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> then) {
        judge(subject, reads, onWeak, then);
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Reason> ifWeak, Consumer<Optional<Evidence>> then) {
        if (hasEnded) {
            then.accept(result);
            return;
        }
        done = then;
        onWeak = ifWeak;
        if (weak != null) {
            ifWeak.accept(weak);
        }
        reader.onAnnounced(reads);
    }
}
