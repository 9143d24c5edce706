package ringwatch.tools.generate;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Rules;

/**
 * Puts one more ring into each block, of a shape that is hard to tell from an accident. It lasts one to four weeks, so all but its last
 * leg are sent late, and their times lie among the history's. It takes columns that the {@link Planter} leaves free: the first row
 * for its decoys, and one row for each leg.
 */
record EvasiveRings(long seed, Population population, Traffic traffic) {
    private enum Shape {
        OVER_WEEKS,
        AMONG_ACTIVE_PEOPLE,
        AMONG_THE_BUSIEST_PEOPLE,
        OF_EVERYDAY_SUMS,
        OF_EVERYDAY_SUMS_AMONG_ACTIVE_PEOPLE,
        PADDED_WITH_SMALL_DECOYS,
        PADDED_WITH_LARGE_DECOYS,
        RESTING_IN_A_HUB,
        PADDED_AT_EVERY_ACCOUNT,
        CROWDED_AT_TWO_ACCOUNTS
    }

    /** So many accounts each pay so many decoys, of a percentage of the leg that reached them. With 0 they are small. */
    private record Padding(int accounts, int decoys, int percent) {}

    private static final int FIRST_COLUMN = 50;
    private static final long WEEK_MICROS = TimeUnit.DAYS.toMicros(7);
    private static final int BUSIEST_ONE_IN = 1_000;
    private static final long SMALL_DECOY_MINOR = 100;

    /** One more than the default {@code busy_limit}. */
    private static final int DECOYS_THAT_MAKE_BUSY = 6;

    /** One more than the default {@code rival_limit}. */
    private static final int DECOYS_THAT_CROWD = 11;

    Plant plant(long block) {
        return ring(block).plant();
    }

    /** The leg or decoy at this live index, if there is one. */
    @Nullable
    Leg legAt(long index) {
        long block = index / Meridian.BLOCK;
        int place = (int) (index % Meridian.BLOCK);
        if (place < Planter.ROW) {
            return place < FIRST_COLUMN ? null : decoy(block, place - FIRST_COLUMN, index);
        }
        return place % Planter.ROW == FIRST_COLUMN ? ring(block).legAt(index) : null;
    }

    private Planted ring(long block) {
        var dice = new Dice(seed, Dice.Stream.EVASIVE_RING, block);
        var shape = shape(block);
        int count = Rules.MIN_RING_LEGS + dice.below(Planter.RING_LENGTHS);
        var route = Planter.distinct(count, () -> person(shape, dice));
        if (shape == Shape.RESTING_IN_A_HUB) {
            route.set(dice.below(count), (long) dice.below(Population.HUBS));
        }
        List<Long> indexes = LongStream.rangeClosed(1, count)
                .mapToObj(row -> block * Meridian.BLOCK + row * Planter.ROW + FIRST_COLUMN)
                .toList();
        long gapMicros = (WEEK_MICROS + dice.below(3 * WEEK_MICROS)) / (count - 1);
        long firstMicros = Meridian.liveTimeMicros(indexes.getLast()) - gapMicros * (count - 1);
        long amount = shape == Shape.OF_EVERYDAY_SUMS || shape == Shape.OF_EVERYDAY_SUMS_AMONG_ACTIVE_PEOPLE
                ? traffic.amountBetweenPeople(dice, route.getFirst())
                : Planter.firstAmount(dice);
        route.add(route.getFirst());
        var variety = Planter.words(shape);
        return new Planted(
                new Plant(Plant.Kind.EVASIVE_RING, variety, count + " legs; " + variety, indexes),
                Planter.legsAlong(route, amount, firstMicros, gapMicros, dice));
    }

    /** A payment to a merchant, between an account's two legs. */
    private @Nullable Leg decoy(long block, int number, long index) {
        var padding = padding(shape(block));
        if (padding == null) {
            return null;
        }
        var legs = ring(block).legs();
        int step = number / padding.decoys;
        if (step >= Math.min(padding.accounts, legs.size() - 1)) {
            return null;
        }
        var dice = new Dice(seed, Dice.Stream.DECOY, index);
        var in = legs.get(step);
        return new Leg(
                in.payee(),
                population.merchant.draw(dice),
                padding.percent == 0 ? SMALL_DECOY_MINOR : Math.ceilDiv(in.amountMinor() * padding.percent, 100),
                in.timeMicros() + dice.below(legs.get(step + 1).timeMicros() - in.timeMicros()));
    }

    private static @Nullable Padding padding(Shape shape) {
        return switch (shape) {
            case PADDED_WITH_SMALL_DECOYS -> new Padding(Rules.MAX_LEGS, DECOYS_THAT_MAKE_BUSY, 0);
            case PADDED_WITH_LARGE_DECOYS -> new Padding(1, DECOYS_THAT_MAKE_BUSY, 50);
            case PADDED_AT_EVERY_ACCOUNT -> new Padding(Rules.MAX_LEGS, DECOYS_THAT_MAKE_BUSY, 100);
            case CROWDED_AT_TWO_ACCOUNTS -> new Padding(2, DECOYS_THAT_CROWD, 100);
            default -> null;
        };
    }

    private long person(Shape shape, Dice dice) {
        return switch (shape) {
            case AMONG_ACTIVE_PEOPLE, OF_EVERYDAY_SUMS_AMONG_ACTIVE_PEOPLE -> population.person.draw(dice);
            case AMONG_THE_BUSIEST_PEOPLE ->
                population.firstPerson + dice.below(Math.max(Rules.MAX_LEGS, population.people / BUSIEST_ONE_IN));
            default -> population.anyPerson(dice);
        };
    }

    private static Shape shape(long block) {
        return Shape.values()[(int) (block % Shape.values().length)];
    }
}
