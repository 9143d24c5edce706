package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import ringwatch.base.model.Event;
import ringwatch.base.model.Rules;
import ringwatch.pipeline.check.Graded;

/** A few dozen transfers among numbered accounts, drawn so that rings and near misses of every length are common. */
final class SmallGraph {
    record Payment(int payer, int payee, long amount, long time) {}

    private enum Shape {
        EVEN,
        TWO_HUBS,
        LAYERS,
        LAYERS_WITH_REFUNDS
    }

    private enum Amounts {
        EQUAL,
        CLOSE,
        TINY,
        FALLING,
        ON_THE_EDGE
    }

    final int accounts;

    /** In the order of arrival, which is not that of time, so that the last leg to arrive is any of its ring's. */
    final List<Payment> payments = new ArrayList<>();

    private final SplittableRandom random;
    private final Shape shape;
    private final Amounts amounts;
    private final int span;
    private final long tickMicros;
    private final int layers;
    private final int strayOneIn;

    SmallGraph(SplittableRandom random) {
        this(random, false);
    }

    /** In one that {@code lastsHours}, some legs are exactly an hour apart, and others a microsecond more or less. */
    SmallGraph(SplittableRandom random, boolean lastsHours) {
        this.random = random;
        accounts = 4 + random.nextInt(random.nextInt(3) == 0 ? 36 : 14);
        shape = Shape.values()[random.nextInt(Shape.values().length)];
        amounts = Amounts.values()[random.nextInt(Amounts.values().length)];
        span = random.nextInt(3) == 0 ? 10 : 1000;
        strayOneIn = random.nextBoolean() ? 4 : 30;
        layers = Math.min(accounts, random.nextInt(5, 10));
        int count = accounts + random.nextInt(accounts * (random.nextBoolean() ? 4 : 8));
        for (int i = 0; i < count; i++) {
            addPayment();
        }
        Collections.shuffle(payments, random);
        tickMicros = lastsHours
                ? TimeUnit.HOURS.toMicros(10) / span / (1 << random.nextInt(3)) * (random.nextInt(4) == 0 ? 20 : 1)
                : 1;
        if (lastsHours) {
            payments.replaceAll(one ->
                    new Payment(one.payer, one.payee, one.amount, one.time * tickMicros + random.nextInt(5) / 4));
        }
    }

    long anyWindow() {
        return random.nextInt(3) == 0 ? random.nextInt(span + 1) * tickMicros : Rules.NO_WINDOW;
    }

    Event anyGradedRules() {
        long amount = payments.get(random.nextInt(payments.size())).amount;
        return Graded.change(Graded.anyRules(random, span * tickMicros, amount)
                .with(Rules.Field.RING_WINDOW, anyWindow())
                .with(Rules.Field.FLOW_WINDOW, anyWindow())
                .with(Rules.Field.FLOW_MIN_LEGS, random.nextBoolean() ? 2 : random.nextInt(2, 9))
                .with(Rules.Field.RING_SKIPS_EXEMPT, random.nextInt(2)));
    }

    private void addPayment() {
        int payer = account();
        int payee = account();
        long time = random.nextInt(span);
        if (shape == Shape.LAYERS || shape == Shape.LAYERS_WITH_REFUNDS) {
            int layer = payer % layers;
            payee = random.nextInt(strayOneIn) == 0
                    ? payee
                    : (payee / layers * layers + (layer + 1) % layers) % accounts;
            time = random.nextInt(strayOneIn) == 0 ? time : layer * span / layers + random.nextInt(span / 4);
        }
        long amount = amountAt(time);
        payments.add(new Payment(payer, payee, amount, time));
        if (shape == Shape.LAYERS_WITH_REFUNDS && random.nextInt(3) == 0) {
            long kept = amount - random.nextLong(amount / 5 + 1);
            payments.add(new Payment(payee, payer, kept, time + 1 + random.nextInt(span / 8)));
        }
    }

    private int account() {
        return random.nextInt(shape == Shape.TWO_HUBS && random.nextInt(3) == 0 ? 2 : accounts);
    }

    private long amountAt(long time) {
        long step = time * 8 / span;
        return switch (amounts) {
            case EQUAL -> 100;
            case CLOSE -> random.nextInt(60, 120);
            case TINY -> random.nextInt(4, 12);
            case FALLING -> (long) (1000 * Math.pow(0.83, time * 8.0 / span) * random.nextDouble(0.92, 1.08));
            case ON_THE_EDGE -> Math.round(390_625 * Math.pow(0.8, (double) step)) + random.nextInt(5) / 4;
        };
    }
}
