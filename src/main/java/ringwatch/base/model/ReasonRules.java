package ringwatch.base.model;

import static java.util.stream.Collectors.joining;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules {@code actions}, {@code min_amounts} and {@code banks}: what each reason does, from which amount, and for whom. It has only
 * what was ever set, or in a change, what that sets.
 *
 * @param actions in the order of the reasons. Each is a setting by itself
 * @param minAmounts likewise in order, and one setting
 * @param banks in the order of their names, and one setting
 */
public record ReasonRules(
        List<Does> actions,
        @Nullable List<Floor> minAmounts,
        @Nullable List<Bank> banks) {
    public static final String ACTIONS = "actions";
    public static final String MIN_AMOUNTS = "min_amounts";
    public static final String BANKS = "banks";
    public static final ReasonRules NONE = new ReasonRules(List.of(), null, null);

    /** Those that an upgraded cluster has off are on. */
    static final ReasonRules OF_NEW_CLUSTER = of(Reason.CHECKED.stream()
            .filter(Reason::canBeOff)
            .map(reason -> new Does(reason, reason.usualEffect()))
            .toList());

    public record Does(Reason reason, Effect effect) {
        private String text() {
            return reason.label() + "=" + effect.label();
        }
    }

    /** Below this amount, the reason's finding is weak. */
    public record Floor(Reason reason, long amountMinor) {
        private String text() {
            return reason.label() + "<" + amountMinor;
        }
    }

    /** For each reason that they name, these take the place of the others in the bank's id space. */
    public record Bank(String name, List<Does> actions, List<Floor> minAmounts) {
        private String text() {
            return name + ":" + actions.stream().map(Does::text).collect(joining(",")) + ":" + textOf(minAmounts);
        }
    }

    /** One that a change can overwrite unseen, with a digest of its value. */
    public record Setting(String name, long digest) {}

    public static ReasonRules of(List<Does> actions) {
        return new ReasonRules(actions, null, null);
    }

    public static Stream<String> settingNames() {
        return Stream.concat(Reason.CHECKED.stream().map(ReasonRules::nameOfAction), Stream.of(MIN_AMOUNTS, BANKS));
    }

    public List<Floor> allMinAmounts() {
        return Objects.requireNonNullElse(minAmounts, List.of());
    }

    public List<Bank> allBanks() {
        return Objects.requireNonNullElse(banks, List.of());
    }

    /** Where no bank has its own. */
    public Effect effectOf(Reason reason) {
        return effectIn(actions, reason, reason.canBeOff() ? Effect.OFF : reason.usualEffect());
    }

    Effect effectOf(Reason reason, Name transfer) {
        var bank = bankOf(transfer);
        return bank == null ? effectOf(reason) : effectIn(bank.actions, reason, effectOf(reason));
    }

    /** Whether any transfer is checked for it. */
    public boolean isOnForAny(Reason reason) {
        return effectOf(reason) != Effect.OFF
                || allBanks().stream().anyMatch(bank -> effectIn(bank.actions, reason, Effect.OFF) != Effect.OFF);
    }

    long floorOf(Reason reason, Name transfer, long otherwise) {
        long ofAll = floorIn(allMinAmounts(), reason, otherwise);
        var bank = bankOf(transfer);
        return bank == null ? ofAll : floorIn(bank.minAmounts, reason, ofAll);
    }

    public ReasonRules after(ReasonRules change) {
        var byReason = new TreeMap<Reason, Does>();
        Stream.concat(actions.stream(), change.actions.stream()).forEach(does -> byReason.put(does.reason, does));
        return new ReasonRules(
                List.copyOf(byReason.values()),
                change.minAmounts == null ? minAmounts : change.minAmounts,
                change.banks == null ? banks : change.banks);
    }

    /** Those that it has. All nodes keep their digests, so the texts must never change. */
    public Stream<Setting> settings() {
        return Stream.of(
                        actions.stream().map(does -> setting(nameOfAction(does.reason), does.text())),
                        Stream.ofNullable(minAmounts).map(floors -> setting(MIN_AMOUNTS, textOf(floors))),
                        Stream.ofNullable(banks)
                                .map(all -> setting(
                                        BANKS, all.stream().map(Bank::text).collect(joining("\n")))))
                .flatMap(settings -> settings);
    }

    private @Nullable Bank bankOf(Name transfer) {
        if (banks == null || banks.isEmpty()) {
            return null;
        }
        var sought = new Bank(Subject.senderOf(transfer), List.of(), List.of());
        int place = Collections.binarySearch(banks, sought, Comparator.comparing(Bank::name));
        return place < 0 ? null : banks.get(place);
    }

    private static Effect effectIn(List<Does> actions, Reason reason, Effect otherwise) {
        for (int i = 0; i < actions.size(); i++) {
            if (actions.get(i).reason == reason) {
                return actions.get(i).effect;
            }
        }
        return otherwise;
    }

    private static long floorIn(List<Floor> floors, Reason reason, long otherwise) {
        for (int i = 0; i < floors.size(); i++) {
            if (floors.get(i).reason == reason) {
                return floors.get(i).amountMinor;
            }
        }
        return otherwise;
    }

    private static String nameOfAction(Reason reason) {
        return ACTIONS + "." + reason.label();
    }

    private static String textOf(List<Floor> floors) {
        return floors.stream().map(Floor::text).collect(joining(","));
    }

    private static Setting setting(String name, String text) {
        return new Setting(name, Fingerprint.longDigest(text));
    }
}
