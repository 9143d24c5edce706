package ringwatch.tools.generate;

import java.util.HexFormat;
import java.util.List;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;

/** Phones, emails, addresses and devices, each shared by two customers or more. A row gives one to one customer. */
final class Identifiers {
    private record Tier(double share, int sharers) {}

    private static final long FULL_COUNT = 60_000_000;
    private static final List<Tier> TIERS = List.of(
            new Tier(0.68, 2),
            new Tier(0.28, 3),
            new Tier(0.037, 5),
            new Tier(0.0029, 20),
            new Tier(0.000_099_5, 200),
            new Tier(0.000_000_5, 10_000));

    private final long seed;
    private final Population population;
    private final MuleNetworks mules;
    private final long[] counts;
    private final long[] sharers;

    Identifiers(long seed, double scale, Population population, MuleNetworks mules) {
        this.seed = seed;
        this.population = population;
        this.mules = mules;
        counts = TIERS.stream()
                .mapToLong(tier -> Math.max(1, Math.round(FULL_COUNT * scale * tier.share)))
                .toArray();
        long most = Math.max(5, population.people / 500);
        sharers = TIERS.stream().mapToLong(tier -> Math.min(tier.sharers, most)).toArray();
    }

    long rows() {
        long rows = mules.count * MuleNetworks.DEVICE_SHARERS;
        for (int tier = 0; tier < counts.length; tier++) {
            rows += counts[tier] * sharers[tier];
        }
        return rows;
    }

    Event.Identifier row(long index) {
        long rest = index;
        long firstOfTier = 0;
        for (int tier = 0; tier < counts.length; tier++) {
            if (rest < counts[tier] * sharers[tier]) {
                return shared(firstOfTier + rest / sharers[tier], rest % sharers[tier], sharers[tier]);
            }
            rest -= counts[tier] * sharers[tier];
            firstOfTier += counts[tier];
        }
        long network = rest / MuleNetworks.DEVICE_SHARERS;
        return given(mules.member(network, (int) (rest % MuleNetworks.DEVICE_SHARERS)), device(firstOfTier + network));
    }

    /** The sharers are evenly spaced from a random start, at least two apart, which makes them distinct customers. */
    private Event.Identifier shared(long number, long sharer, long sharerCount) {
        var dice = new Dice(seed, Dice.Stream.IDENTIFIER, number);
        long start = dice.below(population.people);
        long step = 2 + dice.below(population.people / sharerCount - 2);
        String identifier = switch (dice.below(4)) {
            case 0 -> "phone:+49" + (15_100_000_000L + number);
            case 1 -> "email:user" + number + "@example.org";
            case 2 -> "address:" + (1 + number % 200) + " linden street district " + number / 200;
            default -> device(number);
        };
        return given(population.firstPerson + (start + sharer * step) % population.people, identifier);
    }

    private Event.Identifier given(long account, String identifier) {
        return new Event.Identifier(Names.customer(mules.customerOf(account)), Name.of(identifier), false);
    }

    private static String device(long number) {
        return "device:" + HexFormat.of().toHexDigits(Dice.mix(number + 1));
    }
}
