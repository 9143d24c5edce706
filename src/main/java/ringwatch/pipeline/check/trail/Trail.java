package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Transfer;
import ringwatch.store.Edges;

/**
 * A state of the search: a chain of legs over distinct accounts that leads away from the judged transfer, and the range
 * in which its next leg is still to be looked for. It is <em>open</em> until that range is used up.
 */
final class Trail {
    /** A ring has one <em>seam</em>, between its last leg and its first, where no rule of time or amount applies. */
    enum Stage {
        /** Has not come to the seam. */
        NEAR,
        /** Supposes that the seam is at its account, so that its next leg need not follow its last. */
        SEAM,
        /** Has passed the seam. */
        FAR
    }

    private static final long UNPROBED = -1;

    final Heading heading;
    final Stage stage;
    final @Nullable Trail parent;
    final long account;

    /** Not counting the judged transfer. */
    final int legs;

    /** The last leg's amount, trail time and {@link ringwatch.store.Ref}. The next leg lies after that time. */
    final long amount;

    final long time;
    final long ref;

    /** The next leg's amount, ends included. */
    long minAmount;

    long maxAmount;

    /** Next legs through this trail time have been listed. */
    long cursor;

    /** Of those one tick after the cursor, as far as this ref. */
    private long pastRef = Edges.Band.FROM_THE_FIRST;

    /** No next leg after this trail time is of use. */
    long until;

    /**
     * Forward and past the seam, money must run on from every leg until it comes to the judged transfer. So a next leg is
     * of use only if another follows it by this time. For all other trails it is 0.
     */
    long followedBy;

    /** The first trail on the way here, roots apart, that had more next legs than one probe gave. */
    @Nullable
    Trail gateway;

    /** Links the trails of one {@link Arrivals} that end at one account. */
    @Nullable
    Trail sameAccount;

    /** For next legs after this trail time, others at its account stand in for it. */
    long replacedAt = Long.MAX_VALUE;

    /** One probe did not give all its next legs. */
    boolean busy;

    /** {@link Shortcuts} has started from it. */
    boolean recalled;

    private long remaining = UNPROBED;

    private Trail(
            Heading heading, Stage stage, @Nullable Trail parent, long account, long amount, long time, long ref) {
        this.heading = heading;
        this.stage = stage;
        this.parent = parent;
        this.account = account;
        this.legs = parent == null ? 0 : stage == Stage.SEAM ? parent.legs : parent.legs + 1;
        this.amount = amount;
        this.time = time;
        this.ref = ref;
        this.minAmount = heading.least(amount);
        this.maxAmount = heading.most(amount);
        this.cursor = time;
        this.until = -Heading.DAWN - 1;
        this.gateway = parent == null ? null : parent.gateway;
    }

    /** The trail of no legs, at the judged transfer's payee if it heads forward, else at its payer. */
    static Trail root(Heading heading, Scope scope) {
        long account = heading == Heading.FORWARD ? scope.payee() : scope.payer();
        var root = new Trail(heading, Stage.NEAR, null, account, scope.amount(), heading.time(scope.time()), 0);
        root.until = scope.horizon(heading);
        return root;
    }

    Trail then(long nextAccount, long nextAmount, long timeMicros, long nextRef, Scope scope) {
        var nextStage = nextStage();
        var next = new Trail(heading, nextStage, this, nextAccount, nextAmount, heading.time(timeMicros), nextRef);
        next.until = nextStage == Stage.NEAR ? scope.horizon(heading) : next.until;
        next.followedBy = followedBy;
        return next;
    }

    Stage nextStage() {
        return stage == Stage.NEAR ? Stage.NEAR : Stage.FAR;
    }

    /** The twin that crosses the seam here. Only the window and the judged amount limit the leg on the other side. */
    Trail acrossSeam(Scope scope) {
        long after = scope.hasWindow() ? Math.max(Heading.DAWN, time - scope.window() - 1) : Heading.DAWN;
        var twin = new Trail(heading, Stage.SEAM, this, account, scope.amount(), after, 0);
        twin.minAmount = heading == Heading.FORWARD ? scope.amount() : 1;
        twin.maxAmount = heading == Heading.FORWARD ? Transfer.MAX_AMOUNT_MINOR : scope.amount();
        twin.followedBy = heading == Heading.FORWARD ? scope.time() : 0;
        return twin;
    }

    boolean visits(long other) {
        for (var step = this; step != null; step = step.parent) {
            if (step.account == other) {
                return true;
            }
        }
        return false;
    }

    /** Whether a leg lies in the range that is not yet wholly listed. */
    boolean awaits(long nextAmount, long timeMicros) {
        long nextTime = heading.time(timeMicros);
        return nextAmount >= minAmount && nextAmount <= maxAmount && nextTime > cursor && nextTime <= until;
    }

    boolean mayEnter(long other, Scope scope) {
        return !visits(other) && !scope.barred().contains(other);
    }

    /** The account before its own, which for a trail of no legs is the judged transfer's other one. No ring or chain turns straight back. */
    long cameFrom(Ends ends) {
        return legs == 0 ? ends.goal(heading) : shorter().account;
    }

    /** The trail of one leg fewer, never a twin. */
    Trail shorter() {
        var previous = Objects.requireNonNull(parent);
        while (previous.legs == legs || previous.stage == Stage.SEAM) {
            previous = Objects.requireNonNull(previous.parent);
        }
        return previous;
    }

    Leg lastLeg() {
        return Leg.of(heading, shorter().account, account, amount, heading.time(time), ref);
    }

    /** In the order that money runs through them. */
    List<Leg> path() {
        var path = new ArrayList<Leg>(legs);
        for (var step = this; step.legs > 0; step = step.shorter()) {
            path.add(step.lastLeg());
        }
        return heading == Heading.FORWARD ? path.reversed() : path;
    }

    boolean wasBusyAt(long other) {
        return (busy && account == other) || (parent != null && parent.wasBusyAt(other));
    }

    /** Others could stand in for it from the start, so it need be neither extended nor joined. */
    boolean isCovered() {
        return replacedAt == time;
    }

    boolean isOpen() {
        return remaining != 0 && cursor < until;
    }

    boolean isProbed() {
        return remaining != UNPROBED;
    }

    /** About how many next legs are still to be listed. Known once probed. */
    long remaining() {
        return remaining;
    }

    /** The range of the next leg, in the list stored under the account's key. */
    Edges.Band band(long key) {
        return heading.band(key, minAmount, maxAmount, cursor, pastRef, until);
    }

    void onListed(Edges.Slice slice) {
        remaining = slice.remaining();
        if (remaining > 0) {
            cursor = heading.listedThrough(slice.cut());
            pastRef = slice.cut().ref();
            busy = true;
            gateway = gateway == null && legs > 0 ? this : gateway;
        }
    }
}
