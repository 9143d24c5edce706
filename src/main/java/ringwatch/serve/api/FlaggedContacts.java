package ringwatch.serve.api;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import ringwatch.base.input.Contacts;
import ringwatch.base.model.Event;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Surroundings.Kind;
import ringwatch.serve.casework.Surroundings.Thing;

/** Finds the rows of a request that would flag one of the {@link Contacts}. */
record FlaggedContacts(Service service, Call call) {
    private static final int PER_READ = 500;

    private record Doubt(Event.Flagged row, Thing identifier) {
        Thing account() {
            return new Thing(Kind.ACCOUNT, row.subject());
        }
    }

    CompletionStage<Map<Event, Problem>> among(List<Event> rows) {
        CompletionStage<Map<Event, Problem>> all = CompletableFuture.completedFuture(new HashMap<>());
        for (var doubts : rows.stream()
                .flatMap(FlaggedContacts::doubtAbout)
                .gather(Gatherers.windowFixed(PER_READ))
                .toList()) {
            all = all.thenCompose(faults -> keep(doubts, Doubt::identifier, true)
                    .thenCompose(known -> keep(known, Doubt::account, false))
                    .thenApply(wrong -> {
                        wrong.forEach(doubt -> faults.put(doubt.row, new Problem(400, Contacts.refusalOf(doubt.row))));
                        return faults;
                    }));
        }
        return all;
    }

    private static Stream<Doubt> doubtAbout(Event event) {
        return event instanceof Event.Flagged row
                ? Contacts.flaggedBy(row).map(name -> new Doubt(row, new Thing(Kind.IDENTIFIER, name))).stream()
                : Stream.empty();
    }

    private CompletionStage<List<Doubt>> keep(List<Doubt> doubts, Function<Doubt, Thing> thing, boolean ifItExists) {
        return doubts.isEmpty()
                ? CompletableFuture.completedFuture(doubts)
                : call.read(
                        service.casework()
                                .lookups()
                                .inUse(doubts.stream().map(thing).distinct().toList()),
                        existing -> doubts.stream()
                                .filter(doubt -> existing.contains(thing.apply(doubt)) == ifItExists)
                                .toList());
    }
}
