package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static ringwatch.client.Call.BANK_HEADER;

import io.vertx.core.MultiMap;
import java.net.URLDecoder;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Grant;
import ringwatch.serve.Service;
import ringwatch.serve.query.Read;

/** Finds out whether a switch may act as the bank that its request names. A bank that has had a token stays known. Any thread may call. */
final class NamedBanks {
    private final Service service;
    private final Set<String> known = ConcurrentHashMap.newKeySet();
    private final OneAtATime<Read<List<String>>> queries = new OneAtATime<>();

    NamedBanks(Service service) {
        this.service = service;
    }

    /** Null unless it is a switch that names one. No other token's header is passed over, or its transfers would go to another id space. */
    static @Nullable String in(MultiMap headers, Grant grant) {
        if (!headers.contains(BANK_HEADER)) {
            return null;
        }
        var named = headers.getAll(BANK_HEADER);
        var bank = named.size() == 1 ? decoded(named.getFirst()) : "";
        if (bank.isEmpty()) {
            throw new BadInput(BANK_HEADER, String.join(", ", named), "the name of one bank, percent-encoded");
        } else if (grant.role() == Grant.Role.SWITCH) {
            return bank;
        } else if (grant.role() == Grant.Role.BANK && grant.name().equals(bank)) {
            return null;
        }
        throw new Problem(403, BANK_HEADER + ": only a token of the role switch may act as another");
    }

    /** For a call that takes {@code ?bank=}. A misspelt name would read as a bank with nothing to show. */
    static Routes.Handler filtered(Service service, Routes.Handler handler) {
        return call -> call.caller().role().isStaff() && !call.bank().isEmpty()
                ? call.read(service.banks(), known -> require("bank", call.bank(), known))
                        .thenCompose(_ -> handler.handle(call))
                : handler.handle(call);
    }

    static String require(String field, String bank, List<String> known) {
        if (!known.contains(bank)) {
            throw new BadInput(field, bank, "the name of a bank that has had a token");
        }
        return bank;
    }

    boolean isKnown(String bank) {
        return known.contains(bank);
    }

    /** Asks the cluster. Any flood of these runs one query at a time. */
    CompletableFuture<Read<List<String>>> lookUp() {
        return queries.ask(() -> service.casework().lookups().banks()).thenApply(read -> {
            if (read instanceof Read.Found<List<String>>(var banks)) {
                known.addAll(banks);
            }
            return read;
        });
    }

    static Problem unknown(String bank) {
        return new Problem(403, BANK_HEADER + ": no bank named " + BadInput.shown(bank) + " has ever had a token");
    }

    private static String decoded(String value) {
        try {
            return URLDecoder.decode(value.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException _) {
            return "";
        }
    }
}
