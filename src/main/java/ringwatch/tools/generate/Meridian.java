package ringwatch.tools.generate;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

/**
 * The workload at one seed and scale. Scale 1 has 200 million accounts and 1.5 billion transfers of history. It holds no
 * rows and no mutable state, so any number of threads may share it.
 *
 * <p>Live traffic has no end. A higher index has a later time, so a range that was never sent is always at hand. It
 * comes in blocks, each with its own plants and one resend, and no block refers to another.
 */
public final class Meridian {
    public static final int BLOCK = 1_000;
    public static final int HUBS = Population.HUBS;
    public static final double MIN_SCALE = 0.000_001;

    /** History ends here, and live traffic begins. */
    public static final long LIVE_START_MICROS =
            Instant.parse("2026-10-01T00:00:00Z").getEpochSecond() * 1_000_000;

    private static final long FULL_HISTORY = 1_500_000_000;

    /** The banks' clocks advance as if about 30,000 transfers came each second, at whatever rate they are sent. */
    private static final long LIVE_STEP_MICROS = 33;

    private static final int RESEND_PLACE = BLOCK - 1;
    private static final double HUB_SHARE = 0.2;
    private static final double LATE_SHARE = 0.05;

    private final long seed;
    private final double scale;
    private final Population population;
    private final Traffic traffic;
    private final MuleNetworks mules;
    private final Identifiers identifiers;
    private final Planter planter;
    private final EvasiveRings evasiveRings;
    private final SplitMoney splitMoney;
    private final boolean isEvasive;
    private final Names names;

    public Meridian(long seed, double scale) {
        this(seed, scale, false);
    }

    /** If it {@code isEvasive}, {@link EvasiveRings} and {@link SplitMoney} take the places of some everyday live transfers. All else stays. */
    public Meridian(long seed, double scale, boolean isEvasive) {
        if (!(scale >= MIN_SCALE && scale <= 1)) {
            throw new IllegalArgumentException("The scale must lie between 0.000001 and 1, but is " + scale);
        }
        this.seed = seed;
        this.scale = scale;
        this.isEvasive = isEvasive;
        population = new Population(scale);
        traffic = new Traffic(seed, population);
        mules = new MuleNetworks(seed, population);
        identifiers = new Identifiers(seed, scale, population, mules);
        planter = new Planter(seed, population, mules);
        evasiveRings = new EvasiveRings(seed, population, traffic);
        splitMoney = new SplitMoney(seed, population);
        names = new Names(seed, scale);
    }

    public long seed() {
        return seed;
    }

    public double scale() {
        return scale;
    }

    public long size(Part part) {
        return switch (part) {
            case HIGH_RISK -> Population.HIGH_RISK_COUNTRIES.size();
            case ACCOUNTS -> population.accounts;
            case IDENTIFIERS -> identifiers.rows();
            case FLAGS -> muleCount() + population.exemptCount();
            case HISTORY -> Math.round(FULL_HISTORY * scale);
        };
    }

    public Event event(Part part, long index) {
        Objects.checkIndex(index, size(part));
        return switch (part) {
            case HIGH_RISK -> new Event.HighRisk(Population.HIGH_RISK_COUNTRIES.get((int) index), false);
            case ACCOUNTS -> accountRow(index);
            case IDENTIFIERS -> identifiers.row(index);
            case FLAGS ->
                index < muleCount()
                        ? new Event.Flagged(account(mules.mule(index)), Flag.MULE, false)
                        : new Event.Flagged(
                                account(population.exempt(index - muleCount())), Flag.EXEMPT_ACCOUNT, false);
            case HISTORY -> new Event.History(history(index));
        };
    }

    public Stream<Event> events(Part part) {
        return LongStream.range(0, size(part)).mapToObj(index -> event(part, index));
    }

    /** Everything that is loaded before the live traffic. */
    public Stream<Event> events() {
        return Arrays.stream(Part.values()).flatMap(this::events);
    }

    public Transfer history(long index) {
        return transfer(2 * index, historyLeg(index));
    }

    /** History is not in order of time. The hubs' transfers come first. */
    public Leg historyLeg(long index) {
        long afterHubs = index - 2 * traffic.hubPairs();
        if (afterHubs < 0) {
            return traffic.throughHub(new Dice(seed, Dice.Stream.HUB_HISTORY, index / 2), index / 2, index % 2 == 1);
        }
        return afterHubs < mules.count * MuleNetworks.TRANSFERS
                ? mules.transfer(afterHubs)
                : traffic.plain(new Dice(seed, Dice.Stream.HISTORY, index));
    }

    public Transfer live(long index) {
        return transfer(2 * firstSending(index) + 1, liveLeg(index));
    }

    public Leg liveLeg(long index) {
        return liveLeg(index, isEvasive);
    }

    /** What any run may have sent at this index: one leg, or two if an evasive plant takes its place. */
    public List<Leg> liveLegsWithAndWithoutEvasion(long index) {
        var plain = liveLeg(index, false);
        var evasive = evasiveLeg(firstSending(index));
        return evasive == null ? List.of(plain) : List.of(plain, evasive);
    }

    /** Whether it is a plant's leg or decoy. */
    public boolean isPlanted(long liveIndex) {
        return plantedLeg(firstSending(liveIndex), isEvasive) != null;
    }

    /** The index itself or, if this one is a resend, the earlier index of the same transfer. */
    public long firstSending(long liveIndex) {
        return liveIndex % BLOCK == RESEND_PLACE
                ? liveIndex - 1 - new Dice(seed, Dice.Stream.LIVE, liveIndex).below(RESEND_PLACE)
                : liveIndex;
    }

    /** The index at which the live transfer with this id is first sent, or empty if it is none of this workload's. */
    public OptionalLong liveIndexOf(Name id) {
        return indexOf(id, 1);
    }

    public OptionalLong historyIndexOf(Name id) {
        return indexOf(id, 0);
    }

    /** The names of the banks, by their numbers. */
    public static List<String> banks() {
        return Names.BANKS.stream().map(Names.Bank::name).toList();
    }

    /** The number of the payer's bank, which sends the transfer. */
    public int sendingBank(long liveIndex) {
        return Names.bankNumber(liveLeg(liveIndex).payer());
    }

    /** What lies in the live indexes from {@code block * BLOCK} up to the next block. */
    public List<Plant> plants(long block) {
        var plants = planter.plants(block);
        if (isEvasive) {
            plants.add(splitMoney.plant(block));
            plants.add(evasiveRings.plant(block));
        }
        return plants;
    }

    /** The IBAN of an account's number. Near misses use numbers past the last of {@link Part#ACCOUNTS}. */
    public Name account(long number) {
        return names.account(number);
    }

    public LongStream mules() {
        return LongStream.range(0, muleCount()).map(mules::mule);
    }

    public LongStream exemptAccounts() {
        return LongStream.range(0, population.exemptCount()).map(population::exempt);
    }

    public boolean isHighRisk(long account) {
        return population.isHighRisk(account);
    }

    static long liveTimeMicros(long index) {
        return LIVE_START_MICROS + index * LIVE_STEP_MICROS;
    }

    private OptionalLong indexOf(Name id, int parity) {
        return names.serial(id).stream()
                .filter(serial -> serial % 2 == parity)
                .map(serial -> serial / 2)
                .findFirst();
    }

    private Leg liveLeg(long index, boolean withEvasion) {
        long original = firstSending(index);
        var planted = plantedLeg(original, withEvasion);
        return planted != null ? planted : everydayLeg(original);
    }

    private @Nullable Leg plantedLeg(long index, boolean withEvasion) {
        var planted = planter.legAt(index);
        return planted == null && withEvasion ? evasiveLeg(index) : planted;
    }

    private @Nullable Leg evasiveLeg(long index) {
        var ofRing = evasiveRings.legAt(index);
        return ofRing != null ? ofRing : splitMoney.legAt(index);
    }

    private Leg everydayLeg(long index) {
        var dice = new Dice(seed, Dice.Stream.LIVE, index);
        var leg = dice.chance(HUB_SHARE)
                ? traffic.throughHub(dice, dice.below(traffic.hubPairs()), dice.chance(0.5))
                : traffic.plain(dice);
        long lateMicros = dice.chance(LATE_SHARE) ? (long) (1e6 * StrictMath.pow(3_600, dice.fraction())) : 0;
        return leg.at(liveTimeMicros(index) - lateMicros);
    }

    private long muleCount() {
        return mules.count * MuleNetworks.MULES;
    }

    private Event.Account accountRow(long number) {
        var bank = Names.bank(number);
        var risky = Population.HIGH_RISK_COUNTRIES;
        var country = isHighRisk(number) ? risky.get((int) (number % risky.size())) : bank.country();
        return new Event.Account(account(number), Names.customer(mules.customerOf(number)), bank.name(), country);
    }

    private Transfer transfer(long serial, Leg leg) {
        return new Transfer(
                names.id(serial),
                account(leg.payer()),
                account(leg.payee()),
                leg.amountMinor(),
                leg.timeMicros(),
                false,
                null);
    }
}
