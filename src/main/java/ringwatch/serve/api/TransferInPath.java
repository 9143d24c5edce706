package ringwatch.serve.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import ringwatch.base.model.Name;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Casework;
import ringwatch.serve.casework.Sought;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.query.Read;

/** The transfer that {@code /v1/transfers/{id}} names, which as a UETR may be stored in another letter case. */
final class TransferInPath {
    private final Service service;
    private final Call call;
    private final Sought.ById sought;

    TransferInPath(Service service, Call call) {
        this.service = service;
        this.call = call;
        this.sought = new Sought.ById(Name.of(call.idPrefix() + call.parameter("id")));
    }

    CompletableFuture<Read<StoredTransfer>> find() {
        return service.results()
                .transfer(sought.id())
                .thenCompose(exact -> storedId(exact)
                        .thenCompose(id -> id.equals(sought.id())
                                ? completedFuture(exact)
                                : service.results().transfer(id)));
    }

    /** The id as it came, if no transfer has it in any spelling. */
    CompletableFuture<Name> storedId() {
        return hasOneSpelling()
                ? completedFuture(sought.id())
                : service.results().transfer(sought.id()).thenComposeAsync(this::storedId, call.executor());
    }

    private CompletableFuture<Name> storedId(Read<StoredTransfer> exact) {
        if (exact instanceof Read.Unavailable<StoredTransfer>(var cause)) {
            throw Problem.unavailable(cause);
        }
        return exact instanceof Read.Found || hasOneSpelling()
                ? completedFuture(sought.id())
                : call.read(service.casework().filesWithAliases(sought.ids()), this::meantAmong)
                        .toCompletableFuture();
    }

    private boolean hasOneSpelling() {
        return sought.ids().size() == 1;
    }

    private Name meantAmong(Casework.Files files) {
        var known = files.items().stream().map(TransferFile::transfer).toList();
        if (known.isEmpty()) {
            return sought.id();
        } else if (sought.among(known, files.aliases()) instanceof Sought.Choice.One(var id)) {
            return id;
        }
        var ids = known.stream()
                .map(it -> it.id().toString().substring(call.idPrefix().length()))
                .toList();
        throw new Problem(
                409,
                "id: it could be " + String.join(" or ", ids)
                        + ", in another letter case. Ask for the one that is meant");
    }
}
