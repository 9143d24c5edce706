package ringwatch.tools.dataset;

import java.io.IOException;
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
import ringwatch.client.Call;
import ringwatch.client.RingwatchClient;

/**
 * A bank's id that is a number loses its leading zeros in a spreadsheet, and {@code 20:800ABC} is not {@code 020:800ABC}. Only
 * the user knows whether those are two banks, so this looks for such twins among a file's first accounts, before any row is saved.
 */
final class BankIds {
    /** As {@code --bank-digits}: each bank is meant as it is written. */
    static final int AS_WRITTEN = 0;

    private static final int MAX_LINES = 100_000;
    private static final int MAX_ACCOUNTS = 2000;
    private static final int MAX_LOST_ZEROS = 3;
    private static final int LOOKUPS_AT_ONCE = 64;
    private static final Pattern NUMBERED = Pattern.compile(" *0*(\\d{1,12}) *(:.+)");

    private BankIds() {}

    /** Any other id is left as it is. */
    static String padded(String account, int digits) {
        var parts = NUMBERED.matcher(account);
        return parts.matches()
                ? "0".repeat(Math.max(0, digits - parts.group(1).length())) + parts.group(1) + parts.group(2)
                : account;
    }

    /** Throws at the first account that the cluster knows only with other zeros. */
    static void requireNoTwins(RingwatchClient client, Table table, ReadOptions given) throws IOException {
        if (given.meanings().bankDigits().equals(Optional.of(AS_WRITTEN))) {
            return;
        }
        firstAccounts(table).stream()
                .flatMap(account -> twinsOf(account).map(twin -> doubt(client, account, twin)))
                .gather(Gatherers.windowFixed(LOOKUPS_AT_ONCE))
                .flatMap(List::stream)
                .flatMap(doubt -> doubt.join().stream())
                .findFirst()
                .ifPresent(doubt -> {
                    throw new BadInput(table.file().path().getFileName() + ": " + doubt);
                });
    }

    private static Set<String> firstAccounts(Table table) throws IOException {
        var accounts = new LinkedHashSet<String>();
        var columns =
                table.kind().columns().stream().filter(NameCells::isAccount).toList();
        var digits = table.dialect().stated().meanings().bankDigits();
        table.passOverFitting(row -> {
            columns.stream()
                    .map(row::cell)
                    .filter(cell ->
                            cell.indexOf(':') > 0 && NUMBERED.matcher(cell).matches())
                    .map(cell -> digits.map(count -> padded(cell, count)).orElse(cell))
                    .forEach(account -> accounts.add(account.replace(" ", "")));
            return !columns.isEmpty() && accounts.size() < MAX_ACCOUNTS && row.line() < MAX_LINES;
        });
        return accounts;
    }

    private static Stream<String> twinsOf(String account) {
        return IntStream.rangeClosed(1, account.indexOf(':') + MAX_LOST_ZEROS)
                .mapToObj(digits -> padded(account, digits))
                .distinct()
                .filter(twin -> !twin.equals(account));
    }

    private static CompletableFuture<Optional<String>> doubt(RingwatchClient client, String account, String twin) {
        return isStored(client, twin)
                .thenCompose(hasTwin -> hasTwin ? isStored(client, account) : CompletableFuture.completedFuture(true))
                .thenApply(isSure -> isSure
                        ? Optional.empty()
                        : Optional.of("not read, since " + BadInput.shown(account)
                                + " may be the cluster's " + BadInput.shown(twin) + ". If it is, give --bank-digits "
                                + twin.indexOf(':')
                                + ". If their banks are two, give --bank-digits " + AS_WRITTEN));
    }

    private static CompletableFuture<Boolean> isStored(RingwatchClient client, String account) {
        return client.get("/v1/accounts/" + Call.encode(account)).thenApply(reply -> reply.status() == 200);
    }
}
