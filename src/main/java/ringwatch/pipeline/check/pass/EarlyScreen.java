package ringwatch.pipeline.check.pass;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.HeadStart;
import ringwatch.pipeline.check.RecentLegs;
import ringwatch.store.Direction;
import ringwatch.store.Edge;
import ringwatch.store.Ref;

/**
 * Screens a transfer at the base. If its payer has had further parts since, as most have that pass money on, it fetches the earlier ones once
 * the transfer is saved. It then screens them all at the notice, with no question.
 */
final class EarlyScreen implements HeadStart {
    private final PassCheck check;
    private final Screen screen;
    private final int shard;
    private final List<Edge> recentParts = new ArrayList<>(0);
    private @Nullable RecentLegs recent;
    private Screen.@Nullable Result result;
    private @Nullable List<Edge> earlierParts;
    private @Nullable Runnable awaiting;

    EarlyScreen(PassCheck check, Screen screen, int shard, Reads asOfBase) {
        this.check = check;
        this.screen = screen;
        this.shard = shard;
        asOfBase.ask(shard, screen, answer -> {
            result = answer;
            goOnIfAwaited();
        });
    }

    @Override
    public void onSaved(long position, RecentLegs legs, Reads asOfBase) {
        recent = legs;
        recentParts.addAll(legs.within(screen.band(Direction.OUT), position));
        recentParts.addAll(legs.within(screen.band(Direction.IN), position));
        if (!recentParts.isEmpty() && !isFinal()) {
            asOfBase.ask(shard, screen.allParts(), found -> {
                earlierParts = found.edges();
                goOnIfAwaited();
            });
        }
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {
        awaiting = null;
        var legs = recent;
        if (legs == null) {
            check.judge(subject, reads, done);
        } else if (result != null && (recentParts.isEmpty() || isFinal())) {
            check.goOn(subject, result, reads, done);
        } else if (earlierParts != null) {

            var parts = new ArrayList<>(earlierParts);
            recentParts.stream()
                    .filter(part -> !legs.isVoid(Ref.position(part.ref())))
                    .forEach(parts::add);
            check.goOn(subject, screen.among(parts), reads, done);
        } else {
            awaiting = () -> judge(subject, reads, done);
        }
    }

    private boolean isFinal() {
        return result != null && result.isFinal();
    }

    private void goOnIfAwaited() {
        if (awaiting != null) {
            awaiting.run();
        }
    }
}
