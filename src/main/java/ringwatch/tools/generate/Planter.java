package ringwatch.tools.generate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Rules;

/**
 * Puts a ring, a near miss, a chain and a payment into a mule network into each block of live traffic.
 *
 * <p>A block is ten rows of a hundred places, and each of the four has ten columns of its own. Its legs lie side by
 * side in the middle row, so that they race each other, or one to a row.
 */
record Planter(long seed, Population population, MuleNetworks mules) {
    private enum Pace {
        MILLISECONDS_APART,
        MINUTES_APART,
        OUT_OF_ORDER
    }

    private enum Flaw {
        ONE_UNIT_TOO_SMALL,
        ONE_UNIT_TOO_LARGE,
        SAME_INSTANT,
        NINE_LEGS
    }

    static final int ROW = 100;
    static final int RING_LENGTHS = Rules.MAX_LEGS - Rules.MIN_RING_LEGS + 1;

    private static final int MIDDLE_ROW = 4;
    private static final int COLUMNS = 10;
    private static final int SCHEMES = 4;

    List<Plant> plants(long block) {
        var plants = new ArrayList<Plant>();
        for (int scheme = 0; scheme < SCHEMES; scheme++) {
            plants.add(planted(block, scheme).plant());
        }
        return plants;
    }

    /** The planted leg at this live index, if there is one. */
    @Nullable
    Leg legAt(long index) {
        int place = (int) (index % Meridian.BLOCK);
        int scheme = place % ROW / COLUMNS;
        if (scheme >= SCHEMES || (place % COLUMNS != 0 && place / ROW != MIDDLE_ROW)) {
            return null;
        }
        return planted(index / Meridian.BLOCK, scheme).legAt(index);
    }

    private Planted planted(long block, int scheme) {
        long corner = block * Meridian.BLOCK + (long) scheme * COLUMNS;
        return switch (scheme) {
            case 0 -> ring(block, corner);
            case 1 -> nearMiss(block, corner);
            case 2 -> chain(block, corner);
            default -> mulePayment(block, corner);
        };
    }

    /** Runs over people with everyday traffic of their own, so that a search has to find it among that. */
    private Planted ring(long block, long corner) {
        var dice = new Dice(seed, Dice.Stream.RING, block);
        var route = distinct(ringLength(block), () -> population.anyPerson(dice));
        return closed(Plant.Kind.RING, route, block, corner, dice);
    }

    /** Runs over accounts that nothing else touches, and one hub at most, so no other ring can include its legs. */
    private Planted nearMiss(long block, long corner) {
        var dice = new Dice(seed, Dice.Stream.NEAR_MISS, block);
        var flaw = Flaw.values()[dice.below(Flaw.values().length)];
        long first = population.accounts + block * COLUMNS;
        int length = flaw == Flaw.NINE_LEGS ? Rules.MAX_LEGS + 1 : ringLength(block);
        var route =
                new ArrayList<>(LongStream.range(first, first + length).boxed().toList());
        var sound = closed(Plant.Kind.NEAR_MISS, route, block, corner, dice);
        var legs = new ArrayList<>(sound.legs());
        int broken = 1 + dice.below(length - 1);
        legs.set(broken, spoiled(legs.get(broken), legs.get(broken - 1), flaw));
        var plant = sound.plant();
        return new Planted(
                new Plant(plant.kind(), words(flaw), plant.shape() + "; " + words(flaw), plant.liveIndexes()), legs);
    }

    private static Leg spoiled(Leg leg, Leg before, Flaw flaw) {
        return switch (flaw) {
            case ONE_UNIT_TOO_SMALL ->
                new Leg(leg.payer(), leg.payee(), leastAfter(before.amountMinor()) - 1, leg.timeMicros());
            case ONE_UNIT_TOO_LARGE -> new Leg(leg.payer(), leg.payee(), before.amountMinor() + 1, leg.timeMicros());
            case SAME_INSTANT -> leg.at(before.timeMicros());
            case NINE_LEGS -> leg;
        };
    }

    private Planted chain(long block, long corner) {
        var dice = new Dice(seed, Dice.Stream.CHAIN, block);
        long end = population.highRiskPerson(dice);
        var route = distinct(3 + dice.below(3), () -> population.anyPerson(dice));
        route.remove(Long.valueOf(end));
        route.add(end);
        return along(Plant.Kind.CHAIN, "", route, Pace.MINUTES_APART, corner, dice);
    }

    private Planted mulePayment(long block, long corner) {
        var dice = new Dice(seed, Dice.Stream.MULE_PAYMENT, block);
        int place = (int) (block * 5 % MuleNetworks.MEMBERS);
        long payee = mules.member(dice.below(mules.count), place);
        var payers = distinct(2, () -> population.anyPerson(dice));
        payers.remove(Long.valueOf(payee));
        var leg = new Leg(payers.getFirst(), payee, firstAmount(dice), Meridian.liveTimeMicros(corner));
        var kind = place < MuleNetworks.MULES ? Plant.Kind.MULE : Plant.Kind.NEAR_MULE;
        var tie = kind == Plant.Kind.MULE
                ? "pays a mule"
                : words(MuleNetworks.Associate.values()[place - MuleNetworks.MULES]);
        return new Planted(new Plant(kind, tie, tie, List.of(corner)), List.of(leg));
    }

    /** Every length comes through a hub once in three turns, and a ring through both of the largest hubs in another. */
    private static Planted closed(Plant.Kind kind, List<Long> route, long block, long corner, Dice dice) {
        long turn = (block + block / RING_LENGTHS) % 3;
        var hubs = "";
        if (turn == 0) {
            int place = dice.below(route.size());
            long hub = dice.below(Population.HUBS);
            route.set(place, hub);
            hubs = hub < Population.LARGEST_HUBS ? "through a largest hub" : "through a hub";
        } else if (turn == 1 && kind == Plant.Kind.RING) {
            int place = dice.below(route.size());
            route.set(place, 0L);
            route.set((place + 1 + dice.below(route.size() - 1)) % route.size(), 1L);
            hubs = "through both largest hubs";
        }
        route.add(route.getFirst());
        var pace = Pace.values()[dice.below(Pace.values().length)];
        return along(kind, hubs, route, pace, corner, dice);
    }

    private static Planted along(Plant.Kind kind, String hubs, List<Long> route, Pace pace, long corner, Dice dice) {
        int count = route.size() - 1;
        var indexes = new ArrayList<Long>();
        for (long leg = 0; leg < count; leg++) {
            indexes.add(corner + (pace == Pace.MILLISECONDS_APART ? MIDDLE_ROW * ROW + leg : leg * ROW));
        }
        long gapMicros = pace == Pace.MINUTES_APART ? 60_000_000 + dice.below(360_000_000) : 1_000 + dice.below(4_000);
        long time = Meridian.liveTimeMicros(indexes.getLast()) - gapMicros * (count - 1);
        if (pace == Pace.OUT_OF_ORDER) {
            Collections.swap(indexes, dice.below(count - 1), count - 1);
        }
        var legs = legsAlong(route, firstAmount(dice), time, gapMicros, dice);
        var shape = count + " legs; " + words(pace) + (hubs.isEmpty() ? "" : "; " + hubs);
        return new Planted(
                new Plant(kind, hubs.isEmpty() ? "through no hub" : hubs, shape, List.copyOf(indexes)), legs);
    }

    static List<Leg> legsAlong(List<Long> route, long firstAmount, long firstMicros, long gapMicros, Dice dice) {
        var legs = new ArrayList<Leg>();
        long amount = firstAmount;
        for (int leg = 0; leg < route.size() - 1; leg++) {
            legs.add(new Leg(route.get(leg), route.get(leg + 1), amount, firstMicros + gapMicros * leg));
            amount = nextAmount(amount, dice);
        }
        return legs;
    }

    /** A near miss has nine accounts at most, which leaves the last of its block's ten. */
    static long spareAccount(Population population, long block) {
        return population.accounts + block * COLUMNS + COLUMNS - 1;
    }

    static long firstAmount(Dice dice) {
        return (long) (200_000 * StrictMath.exp(dice.normal()));
    }

    /** Often exactly on an edge of the band. */
    private static long nextAmount(long amount, Dice dice) {
        long least = leastAfter(amount);
        return switch (dice.below(6)) {
            case 0 -> least;
            case 1 -> amount;
            default -> least + dice.below(amount - least + 1);
        };
    }

    private static long leastAfter(long amount) {
        return Math.ceilDiv(amount * 4, 5);
    }

    private static int ringLength(long block) {
        return Rules.MIN_RING_LEGS + (int) (block % RING_LENGTHS);
    }

    static List<Long> distinct(int count, LongSupplier accounts) {
        return new ArrayList<>(
                LongStream.generate(accounts).boxed().distinct().limit(count).toList());
    }

    static String words(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
