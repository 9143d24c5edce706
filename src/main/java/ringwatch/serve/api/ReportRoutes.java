package ringwatch.serve.api;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.util.Currency;
import java.util.EnumMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Times;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Reason;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Census;
import ringwatch.serve.casework.Census.Fate;
import tools.jackson.core.JsonGenerator;

/** How the checks are doing, by reason and by paying bank, and how much money waits. */
record ReportRoutes(Service service, Currency currency, ZoneId zone) {
    /** Every open overview asks for the total. */
    private static final long TOTAL_PATIENCE_NANOS = Nanos.millis(500);

    private static final long USUAL_SPAN_MICROS = TimeUnit.DAYS.toMicros(1);

    void addTo(Routes routes) {
        routes.add("GET", "/v1/report", Access.ANALYST, NamedBanks.filtered(service, this::report));
        routes.add("GET", "/v1/waiting/total", Access.ANY_TOKEN, NamedBanks.filtered(service, this::total));
    }

    private CompletionStage<Reply> total(Call call) {
        var all = new Sums();
        var times = new LongSummaryStatistics();
        var counted = service.casework()
                .byBank()
                .count(
                        new Census.Scope(call.bank(), 0, Long.MAX_VALUE, true),
                        call.isAwaitedWithin(TOTAL_PATIENCE_NANOS),
                        item -> {
                            all.add(item);
                            times.accept(item.atMicros());
                        });
        return call.read(
                counted,
                isComplete -> Reply.ok(json -> {
                    json.writeNumberProperty("count", times.getCount());
                    json.writeStringProperty("value", all.value(Fate.WAITING));
                    json.writeStringProperty("currency", currency.getCurrencyCode());
                    json.writeStringProperty("oldest", times.getCount() == 0 ? null : Times.format(times.getMin()));
                    json.writeBooleanProperty("complete", isComplete);
                }));
    }

    private CompletionStage<Reply> report(Call call) {
        // Whatever has been decided is older than this, even by a leader whose clock is a little ahead.
        long to = time(call, "to", service.nowMicros() + TimeUnit.MINUTES.toMicros(1));
        long from = time(call, "from", Math.max(0, Math.min(to, service.nowMicros()) - USUAL_SPAN_MICROS));
        if (from > to) {
            throw new BadInput("from", Times.format(from), "a time that is not after the report's end");
        }
        var scope = new Census.Scope(call.bank(), from, to, false);
        var all = new Sums();
        var byReason = new TreeMap<Reason, Sums>();
        var byBank = new TreeMap<String, Sums>();
        return call.read(service.casework().lookups().banks(), Set::copyOf)
                .thenCompose(banks -> call.read(
                        service.casework()
                                .byBank()
                                .count(scope, call.isAwaitedWithin(Call.LONGEST_READ_NANOS), item -> {
                                    all.add(item);
                                    item.reasons()
                                            .forEach(reason -> byReason.computeIfAbsent(reason, _ -> new Sums())
                                                    .add(item));
                                    byBank.computeIfAbsent(
                                                    banks.contains(item.bank()) ? item.bank() : "", _ -> new Sums())
                                            .add(item);
                                }),
                        isComplete -> {
                            if (!isComplete) {
                                throw new Problem(
                                        400,
                                        "from, to: that span has too many alerts to count at once. Ask for shorter ones, whose figures add up");
                            }
                            return Reply.ok(json -> {
                                json.writeStringProperty("from", Times.format(from));
                                json.writeStringProperty("to", Times.format(to));
                                json.writeStringProperty("currency", currency.getCurrencyCode());
                                Json.object(json, "total", all);
                                Json.objects(
                                        json,
                                        "by_reason",
                                        List.copyOf(byReason.entrySet()),
                                        row -> row.getValue()
                                                .named("reason", row.getKey().label()));
                                Json.objects(
                                        json,
                                        "by_bank",
                                        List.copyOf(byBank.entrySet()),
                                        row -> row.getValue()
                                                .named("bank", row.getKey().isEmpty() ? null : row.getKey()));
                            });
                        }));
    }

    private long time(Call call, String name, long absent) {
        var text = call.query(name);
        try {
            return text == null
                    ? absent
                    : Times.parse(text.matches("[0-9]{4}-[0-9]{2}-[0-9]{2}") ? text + "T00:00:00" : text, zone);
        } catch (BadInput _) {
            throw new BadInput(name, String.valueOf(text), "a date or an RFC 3339 time");
        }
    }

    /** A hundred amounts can be more than a long holds. */
    private final class Sums implements Json.Members {
        private final Map<Fate, Long> counts = new EnumMap<>(Fate.class);
        private final Map<Fate, BigInteger> values = new EnumMap<>(Fate.class);

        void add(Census.Item item) {
            counts.merge(item.fate(), 1L, Long::sum);
            values.merge(item.fate(), BigInteger.valueOf(item.amountMinor()), BigInteger::add);
        }

        String value(Fate... fates) {
            var minor = Stream.of(fates)
                    .map(fate -> values.getOrDefault(fate, BigInteger.ZERO))
                    .reduce(BigInteger.ZERO, BigInteger::add);
            return new BigDecimal(minor, currency.getDefaultFractionDigits()).toPlainString();
        }

        Json.Members named(String field, @Nullable String name) {
            return json -> {
                json.writeStringProperty(field, name);
                write(json);
            };
        }

        @Override
        public void write(JsonGenerator json) {
            for (var fate : List.of(Fate.CONFIRMED, Fate.FALSE_ALARM, Fate.OPEN)) {
                json.writeNumberProperty(Choices.label(fate), counts.getOrDefault(fate, 0L));
            }
            json.writeStringProperty("held", value(Fate.RELEASED, Fate.REJECTED, Fate.WAITING, Fate.TOLD));
            for (var fate : List.of(Fate.RELEASED, Fate.REJECTED, Fate.WAITING)) {
                json.writeStringProperty(Choices.label(fate), value(fate));
            }
            json.writeStringProperty("ended_by_outcome", value(Fate.TOLD));
        }
    }
}
