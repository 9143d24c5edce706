package ringwatch.pipeline.check;

import java.util.Currency;
import java.util.List;
import java.util.random.RandomGenerator;
import ringwatch.base.model.Action;
import ringwatch.base.model.Effect;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.ReasonRules;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Rules.Field;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;

/** The events that bear on the strength of findings. */
public final class Graded {
    public static final Rules DEFAULTS = Rules.ofNewCluster(Currency.getInstance("EUR"));

    private Graded() {}

    public static Event change(Rules rules) {
        return new Event.RulesChanged(rules, Field.ALL);
    }

    /** Settings that matter in a world of about this span of time and these amounts. Now and then they are strict. */
    public static Rules anyRules(RandomGenerator random, long spanMicros, long amount) {
        return DEFAULTS.with(Field.POLICY, random.nextInt(12) == 0 ? 0 : 1)
                .with(Field.STRONG_MIN_AMOUNT, random.nextInt(8) == 0 ? amount : Rules.NO_AMOUNT)
                .with(Field.BUSY_LIMIT, random.nextInt(random.nextInt(4) == 0 ? Rules.MAX_BUSY_LIMIT + 1 : 6))
                .with(Field.BUSY_WINDOW, random.nextBoolean() ? spanMicros : 1 + random.nextLong(spanMicros))
                .with(Field.RECENT_WINDOW, random.nextBoolean() ? spanMicros : 1 + random.nextLong(spanMicros))
                .with(Field.MULE_MONEY, random.nextInt(5) == 0 ? Rules.NO_AMOUNT : amount)
                .with(Field.LARGE_RING, random.nextInt(3) == 0 ? Rules.NO_AMOUNT : 1 + random.nextLong(amount))
                .with(Field.RIVAL_LIMIT, random.nextInt(random.nextInt(4) == 0 ? Rules.MAX_BUSY_LIMIT + 1 : 4));
    }

    /** Any action and floor for each reason, and others for one bank. */
    public static ReasonRules anyReasonRules(RandomGenerator random, long amount, String bank) {
        return new ReasonRules(
                anyActions(random),
                anyFloors(random, amount),
                List.of(new ReasonRules.Bank(bank, anyActions(random), anyFloors(random, amount))));
    }

    private static List<ReasonRules.Does> anyActions(RandomGenerator random) {
        return Reason.CHECKED.stream()
                .filter(_ -> random.nextBoolean())
                .map(reason ->
                        new ReasonRules.Does(reason, Effect.values()[random.nextInt(reason.canBeOff() ? 0 : 1, 4)]))
                .toList();
    }

    private static List<ReasonRules.Floor> anyFloors(RandomGenerator random, long amount) {
        return Reason.CHECKED.stream()
                .filter(_ -> random.nextInt(4) == 0)
                .map(reason -> new ReasonRules.Floor(reason, random.nextBoolean() ? amount : 1))
                .toList();
    }

    /** A payment as it is sent, and often its imported copy before or after that. One that was stamped has its copy at any time. */
    public static List<Event.Payment> anyCopies(RandomGenerator random, Transfer payment, long otherTime) {
        boolean isStamped = random.nextInt(4) == 0;
        var live = new Event.Live(new Transfer(
                payment.id(),
                payment.payer(),
                payment.payee(),
                payment.amountMinor(),
                payment.timeMicros(),
                isStamped,
                payment.payeeCountry()));
        var copy = new Event.History(new Transfer(
                Name.of("south:" + payment.id()),
                payment.payer(),
                payment.payee(),
                payment.amountMinor(),
                isStamped || random.nextInt(8) == 0 ? otherTime : payment.timeMicros(),
                false,
                null));
        return switch (random.nextInt(5)) {
            case 0 -> List.of(live);
            case 1, 2 -> List.of(copy, live);
            default -> List.of(live, copy);
        };
    }

    public static Event reject(Subject subject) {
        return act(Action.Verb.REJECT, subject, subject.position());
    }

    /** Mostly a rejection, which may name no position, as those of earlier releases do. */
    public static Event anyAction(RandomGenerator random, Subject subject) {
        var verbs = List.of(Action.Verb.REJECT, Action.Verb.REJECT, Action.Verb.RELEASE, Action.Verb.NOTE);
        return act(verbs.get(random.nextInt(verbs.size())), subject, random.nextBoolean() ? subject.position() : 0);
    }

    public static Event act(Action.Verb verb, Subject subject, long namedPosition) {
        return new Event.Acted(
                new Action(Action.Target.TRANSFER, subject.transfer().id(), verb, "analyst", 0, "", 0, namedPosition));
    }
}
