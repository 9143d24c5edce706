package ringwatch.serve.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.serve.casework.Casework;
import ringwatch.store.Aliases;

/** Reads the transfers that came in some messages, for one request. Its steps run one after another. */
final class BulkLookup {
    private static final int NAMES_OF_A_READ = 500;

    private final Call call;
    private final Casework casework;
    private final Map<Name, List<Name>> idsByAlias = new HashMap<>();
    private final Map<Name, Transfer> transfers = new HashMap<>();

    /** A request has no more lines than this. */
    private int room = Intake.MAX_EVENTS;

    BulkLookup(Call call, Casework casework) {
        this.call = call;
        this.casework = casework;
    }

    /** Most messages are small, so all are first asked for together. */
    CompletionStage<Void> read(List<Name> aliases) {
        var large = new ArrayList<Name>();
        return inParts(aliases, (alias, ids) -> {
                    if (ids.size() >= Aliases.MAX_IDS) {
                        large.add(alias);
                    } else if (ids.size() <= room) {
                        keep(alias, ids);
                    }
                })
                .thenCompose(_ -> inTurn(large, this::readLarge));
    }

    /** Empty if they are too many for one request. */
    Optional<List<Transfer>> ledToBy(List<Name> aliases) {
        return Optional.of(aliases)
                .filter(idsByAlias.keySet()::containsAll)
                .map(all -> all.stream()
                        .flatMap(alias -> idsByAlias.getOrDefault(alias, List.of()).stream())
                        .distinct()
                        .flatMap(id -> Optional.ofNullable(transfers.get(id)).stream())
                        .toList());
    }

    private CompletionStage<Void> readLarge(Name alias) {
        return room < Aliases.MAX_IDS
                ? completedFuture(null)
                : call.read(casework.lookups().idsOfBulk(alias, room + 1), ids -> ids)
                        .thenCompose(ids -> {
                            if (ids.size() > room) {
                                return completedFuture(null);
                            }
                            keep(alias, ids);
                            return inParts(ids, (_, _) -> {});
                        });
    }

    private void keep(Name alias, List<Name> ids) {
        room -= ids.size();
        idsByAlias.put(alias, ids);
    }

    private CompletionStage<Void> inParts(List<Name> names, BiConsumer<Name, List<Name>> onAlias) {
        return inTurn(
                names.stream()
                        .distinct()
                        .gather(Gatherers.windowFixed(NAMES_OF_A_READ))
                        .toList(),
                some -> call.read(casework.filesWithAliases(some), found -> found)
                        .thenAccept(found -> {
                            found.items()
                                    .forEach(file ->
                                            transfers.put(file.transfer().id(), file.transfer()));
                            some.forEach(
                                    name -> onAlias.accept(name, found.aliases().getOrDefault(name, List.of())));
                            if (transfers.size() > 2 * Intake.MAX_EVENTS) {
                                throw RequestRows.tooMany();
                            }
                        }));
    }

    private static <T> CompletionStage<Void> inTurn(List<T> items, Function<T, CompletionStage<Void>> step) {
        CompletionStage<Void> done = completedFuture(null);
        for (var item : items) {
            done = done.thenCompose(_ -> step.apply(item));
        }
        return done;
    }
}
