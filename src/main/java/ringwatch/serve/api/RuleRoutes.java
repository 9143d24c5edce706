package ringwatch.serve.api;

import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Event;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Rules;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.serve.Service;
import ringwatch.serve.query.Read;

/** Shows and changes the settings of the checks. */
final class RuleRoutes {
    private static final List<String> FIELDS =
            List.of("ring_window", "flow_window", "flow_min_legs", "ring_skips_exempt");
    private static final Duration MAX_WINDOW = Duration.ofDays(1_000_000);
    private static final String A_WINDOW =
            "a positive ISO 8601 duration in days or less, such as P2D or PT90M, or null";

    private final Service service;

    RuleRoutes(Service service) {
        this.service = service;
    }

    void addTo(Routes routes) {
        routes.add("GET", "/v1/rules", Access.ANALYST, this::show);
        routes.add("POST", "/v1/rules", Access.ADMIN, this::change);
    }

    private CompletionStage<Reply> show(Call call) {
        return call.read(service.results().policy(), policy -> Reply.ok(view(policy)));
    }

    /** The change is saved even if the rules cannot be read back, and then its position is the whole answer. */
    private CompletionStage<Reply> change(Call call) {
        var change = new Amendment(List.of(parse(call.json())), call.author());
        return call.after(service.intake().save(change), OutcomeViews::firstPosition)
                .thenCompose(position -> call.after(
                        service.results().policy(),
                        read -> Reply.ok(json -> {
                            Views.position(position).write(json);
                            if (read instanceof Read.Found<Policy>(Policy policy)) {
                                view(policy).write(json);
                            }
                        })));
    }

    /** For a window, null is a value: no window. */
    static Event.RulesChanged parse(JsonRow row, String... otherFields) {
        row.requireOnly(Stream.concat(FIELDS.stream(), Stream.of(otherFields)).toList());
        var fields = new ArrayList<Rules.Field>();
        var minLegs = row.get("flow_min_legs");
        var skipsExempt = row.bool("ring_skips_exempt");
        if (row.has("ring_window")) {
            fields.add(Rules.Field.RING_WINDOW);
        }
        if (row.has("flow_window")) {
            fields.add(Rules.Field.FLOW_WINDOW);
        }
        if (minLegs != null) {
            fields.add(Rules.Field.FLOW_MIN_LEGS);
        }
        if (skipsExempt != null) {
            fields.add(Rules.Field.RING_SKIPS_EXEMPT);
        }
        var values = new Rules(
                0,
                windowMicros(row, "ring_window"),
                windowMicros(row, "flow_window"),
                minLegs == null ? Rules.DEFAULT.flowMinLegs() : legs(minLegs),
                skipsExempt != null && skipsExempt);
        return new Event.RulesChanged(values, List.copyOf(fields));
    }

    private static int legs(String text) {
        if (!text.matches("[2-8]")) {
            throw new BadInput("flow_min_legs", text, "a number from 2 to 8");
        }
        return Integer.parseInt(text);
    }

    static long windowMicros(JsonRow row, String field) {
        var text = row.get(field);
        if (text == null) {
            return Rules.NO_WINDOW;
        }
        try {
            var window = Duration.parse(text);
            long micros = TimeUnit.MICROSECONDS.convert(window);
            if (micros <= 0 || text.contains("-") || window.compareTo(MAX_WINDOW) > 0) {
                throw new BadInput(field, text, A_WINDOW);
            }
            return micros;
        } catch (DateTimeParseException _) {
            throw new BadInput(field, text, A_WINDOW);
        }
    }

    private static Json.Members view(Policy policy) {
        var rules = policy.rules();
        return json -> {
            json.writeNumberProperty("version", rules.version());
            settings(rules).write(json);
            Json.strings(json, "high_risk_countries", policy.highRiskCountries(), country -> country);
        };
    }

    static Json.Members settings(Rules rules) {
        return json -> {
            json.writeStringProperty("ring_window", window(rules.ringWindowMicros()));
            json.writeStringProperty("flow_window", window(rules.flowWindowMicros()));
            json.writeNumberProperty("flow_min_legs", rules.flowMinLegs());
            json.writeBooleanProperty("ring_skips_exempt", rules.ringSkipsExempt());
        };
    }

    static @Nullable String window(long micros) {
        return micros == Rules.NO_WINDOW
                ? null
                : Duration.of(micros, ChronoUnit.MICROS).toString();
    }
}
