package ringwatch.tools.dataset;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Event;
import ringwatch.client.Call;
import ringwatch.client.RingwatchClient;

/**
 * A bank's id that is a number loses its leading zeros in a spreadsheet, and {@code 20:800ABC} is not {@code 020:800ABC}. Only
 * the user knows whether those are two banks, so this looks for such twins among a file's first accounts, and says so.
 */
final class BankIds {
    private static final int MAX_ACCOUNTS = 2000;
    private static final int MAX_LOST_ZEROS = 3;
    private static final int LOOKUPS_AT_ONCE = 64;
    private static final Pattern NUMBERED = Pattern.compile(" *0*(\\d{1,12}) *(:.+)");

    private final Set<String> accounts = new LinkedHashSet<>();

    /** Any other id is left as it is. */
    static String padded(String account, int digits) {
        var parts = NUMBERED.matcher(account);
        return parts.matches()
                ? "0".repeat(Math.max(0, digits - parts.group(1).length())) + parts.group(1) + parts.group(2)
                : account;
    }

    boolean isFull() {
        return accounts.size() >= MAX_ACCOUNTS;
    }

    void add(String account) {
        if (!isFull() && account.indexOf(':') > 0 && NUMBERED.matcher(account).matches()) {
            accounts.add(account.replace(" ", ""));
        }
    }

    void add(List<Event> events) {
        for (int i = 0; i < events.size() && !isFull(); i++) {
            switch (events.get(i)) {
                case Event.History(var transfer) -> add(transfer.payee().toString());
                case Event.Account row -> add(row.account().toString());
                case Event.Flagged flag -> add(flag.subject().toString());
                default -> {}
            }
        }
    }

    /** Names the first account that has a twin in the cluster. */
    Optional<String> note(RingwatchClient client) {
        return accounts.stream()
                .flatMap(account -> twinsOf(account).map(twin -> noteIfStored(client, account, twin)))
                .gather(Gatherers.windowFixed(LOOKUPS_AT_ONCE))
                .flatMap(List::stream)
                .flatMap(note -> note.join().stream())
                .findFirst();
    }

    private static Stream<String> twinsOf(String account) {
        return IntStream.rangeClosed(1, account.indexOf(':') + MAX_LOST_ZEROS)
                .mapToObj(digits -> padded(account, digits))
                .distinct()
                .filter(twin -> !twin.equals(account));
    }

    private static CompletableFuture<Optional<String>> noteIfStored(
            RingwatchClient client, String account, String twin) {
        return client.get("/v1/accounts/" + Call.encode(twin))
                .thenApply(reply -> Optional.of(BadInput.shown(account) + " and " + BadInput.shown(twin)
                                + " are two accounts, whose banks differ only in leading zeros. If a file has lost its zeros, give"
                                + " --bank-digits " + Math.max(account.indexOf(':'), twin.indexOf(':')))
                        .filter(_ -> reply.status() == 200));
    }
}
