package ringwatch.pipeline.check.pass;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.HeadStart;
import ringwatch.pipeline.check.RecentLegs;
import ringwatch.store.Direction;

/** Screens a transfer at the base. If its payer has had further parts since, which is rare, it is screened again at its notice. */
final class EarlyScreen implements HeadStart {
    private final PassCheck check;
    private final Screen screen;
    private boolean hasRecentParts = true;
    private Screen.@Nullable Result result;
    private @Nullable Runnable awaiting;

    EarlyScreen(PassCheck check, Screen screen) {
        this.check = check;
        this.screen = screen;
    }

    void onAnswer(Screen.Result answer) {
        result = answer;
        if (awaiting != null) {
            awaiting.run();
        }
    }

    @Override
    public void onSaved(long position, RecentLegs recent, Reads reads) {
        var parts = new LongArrayList();
        recent.find(screen.band(Direction.OUT), position, parts);
        recent.find(screen.band(Direction.IN), position, parts);
        hasRecentParts = !parts.isEmpty();
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {
        if (hasRecentParts && (result == null || !result.isFinal())) {
            check.judge(subject, reads, done);
        } else if (result == null) {
            awaiting = () -> check.goOn(subject, Objects.requireNonNull(result), reads, done);
        } else {
            check.goOn(subject, result, reads, done);
        }
    }
}
