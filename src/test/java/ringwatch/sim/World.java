package ringwatch.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;

/** Makes up events among so few accounts, amounts and times that they keep running into each other. */
final class World {
    private static final List<String> COUNTRIES = List.of("DE", "FR", "KP");

    /** {@link GradedPolicyTest} changes the others. */
    private static final List<Rules.Field> STRICT_SETTINGS =
            Rules.Field.ALL.subList(0, Rules.Field.ALL.indexOf(Rules.Field.POLICY));

    /** A ring's legs in time order. */
    record Ring(List<Transfer> legs) {
        List<Transfer> openingLegs() {
            return legs.subList(0, legs.size() - 1);
        }

        Transfer closingLeg() {
            return legs.getLast();
        }
    }

    private final Scheduler scheduler;
    private final String era;
    private final int accounts;
    private int transfers;
    private int strangers;

    /** The ids of transfers and files start with {@code era}, so that a restored cluster's are new. */
    World(Scheduler scheduler, String era) {
        this.era = era;
        this.scheduler = scheduler;
        this.accounts = (int) scheduler.between(6, 40);
    }

    /** Some have no time, and some are to the payer's own account. */
    Transfer transfer() {
        var transfer = past();
        return scheduler.chance(0.2) ? transfer.stampedAt(0) : transfer;
    }

    Transfer past() {
        long amount = scheduler.pick(List.of(511L, 512L, 640L, 799L, 800L, 1000L, 1000L, 1001L, 1250L));
        var country = scheduler.chance(0.1) ? scheduler.pick(COUNTRIES) : null;
        return new Transfer(nextId(), account(), account(), amount, time(), false, country);
    }

    /** Another transfer under the same id. */
    Transfer rivalOf(Transfer first) {
        return new Transfer(first.id(), account(), account(), first.amountMinor() + 1, time(), false, null);
    }

    /** Between two new accounts, so that it is cheap to judge. */
    Transfer harmless() {
        return new Transfer(nextId(), stranger(), stranger(), 100, time(), false, null);
    }

    /** Over new accounts, so that only the leg that is saved last completes it. */
    Ring ring(int legs) {
        var payers = IntStream.range(0, legs).mapToObj(_ -> stranger()).toList();
        var ring = new ArrayList<Transfer>();
        long amount = 100_000;
        for (int i = 0; i < legs; i++) {
            ring.add(new Transfer(
                    nextId(), payers.get(i), payers.get((i + 1) % legs), amount, Host.EPOCH_MICROS + i, false, null));
            amount = scheduler.between(Math.ceilDiv(amount * 4, 5), amount);
        }
        return new Ring(ring);
    }

    String file(int number) {
        return era + "file" + number;
    }

    Event reference() {
        boolean remove = scheduler.chance(0.3);
        return switch (scheduler.random.nextInt(10)) {
            case 0, 1, 2 -> new Event.Account(account(), remove ? null : customer(), null, scheduler.pick(COUNTRIES));
            case 3, 4 -> new Event.Identifier(customer(), identifier(), remove);
            case 5 -> new Event.Flagged(account(), Flag.MULE, remove);
            case 6 -> new Event.Flagged(account(), Flag.EXEMPT_ACCOUNT, remove);
            case 7 -> new Event.Flagged(identifier(), Flag.EXEMPT_IDENTIFIER, remove);
            case 8 -> new Event.HighRisk(scheduler.pick(COUNTRIES), remove);
            default -> rules();
        };
    }

    private Event rules() {
        var values = new Rules(0, window(), window(), (int) scheduler.between(2, 4), scheduler.chance(0.5));
        return new Event.RulesChanged(values, List.of(scheduler.pick(STRICT_SETTINGS)));
    }

    private long window() {
        return scheduler.chance(0.3) ? Rules.NO_WINDOW : scheduler.between(10, 40);
    }

    /** Before the run starts, so that stamped transfers come after these. */
    private long time() {
        return Host.EPOCH_MICROS - scheduler.between(1, 50);
    }

    /** The first few are hubs. */
    private Name account() {
        return Name.of("A" + scheduler.random.nextInt(scheduler.chance(0.2) ? 2 : accounts));
    }

    private Name customer() {
        return Name.of("c" + scheduler.random.nextInt(accounts / 2));
    }

    private Name identifier() {
        return Name.of("phone:" + scheduler.random.nextInt(4));
    }

    private Name stranger() {
        return Name.of("S" + ++strangers);
    }

    private Name nextId() {
        return Name.of(era + "T" + ++transfers);
    }
}
