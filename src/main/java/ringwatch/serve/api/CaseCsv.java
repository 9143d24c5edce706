package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Currency;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.Times;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.serve.casework.CaseFile;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.Sentence;
import ringwatch.serve.casework.StrengthSentence;
import ringwatch.serve.casework.TransferFile;

/** A case as one table: a row for each action on it, each alert and its strength, each leg, each action on and outcome of one of those transfers, and each action on its accounts. */
final class CaseCsv {
    private static final List<String> COLUMNS = List.of(
            "case",
            "record",
            "alert",
            "kind",
            "transfer",
            "payer",
            "payee",
            "amount",
            "currency",
            "time",
            "decision",
            "rules_version",
            "by",
            "text");

    /** A spreadsheet takes such a cell for a formula, also where it splits cells at semicolons, tabs or line ends. */
    private static final Pattern FORMULA = Pattern.compile("(^|[;\\t\\r\\n])(?=[\\s\\p{Z}\"]*[=+\\-@＝＋－＠])");

    /** A spreadsheet takes such a cell for a number, and shows only a short whole one as it was written. */
    private static final Pattern ALTERED_NUMBER = Pattern.compile("(?![1-9]\\d{0,10}$)\\d[\\d.,]*([eE][+-]?\\d+)?");

    private final CaseFile file;
    private final Currency currency;
    private final List<Map<String, String>> rows = new ArrayList<>();

    /** The positions of the transfers whose actions are on this page. */
    private final Set<Long> told = new HashSet<>();

    private CaseCsv(CaseFile file, Currency currency) {
        this.file = file;
        this.currency = currency;
    }

    /** Only the first page has the header and the case's own rows, so that pages can be joined as they are. */
    static byte[] of(CaseFile file, List<History.Entry> related, Currency currency, boolean isFirstPage) {
        var table = new CaseCsv(file, currency);
        if (isFirstPage) {
            table.add("case").put("kind", CaseViews.status(file.state().outcome()));
            file.state().history().entries().forEach(table::addAction);
            related.stream()
                    .filter(entry -> entry.action().target() == Action.Target.ACCOUNT)
                    .forEach(table::addAction);
        }
        file.exhibits().forEach(table::addExhibit);
        var text = new StringWriter();
        try (var csv = CsvWriter.builder().build(text)) {
            if (isFirstPage) {
                csv.writeRecord(COLUMNS);
            }
            table.rows.forEach(row -> csv.writeRecord(COLUMNS.stream()
                    .map(column -> asText(row.getOrDefault(column, "")))
                    .toList()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString().getBytes(UTF_8);
    }

    static String asText(String cell) {
        return FORMULA.matcher(cell).replaceAll("$1'");
    }

    static String asName(Object name) {
        var text = name.toString();
        return ALTERED_NUMBER.matcher(text).matches() ? "'" + text : text;
    }

    private void addExhibit(CaseFile.Exhibit exhibit) {
        var alert = exhibit.alert();
        var row = addTransfer("alert", alert, exhibit.subject());
        row.put("kind", alert.evidence().kind().label());
        row.put("text", Sentence.of(exhibit, currency));
        add("strength")
                .putAll(Map.of(
                        "alert",
                        alert.id(),
                        "kind",
                        alert.evidence().strength(),
                        "text",
                        StrengthSentence.of(exhibit, currency)));
        exhibit.legs().forEach(leg -> addTransfer("leg", alert, leg));
        alert.evidence().links().forEach(link -> add("link").putAll(Map.of("alert", alert.id(), "text", link)));
        exhibit.transfers().filter(transfer -> told.add(transfer.position())).forEach(transfer -> {
            transfer.history().entries().forEach(this::addAction);
            transfer.outcomes().entries().forEach(each -> addOutcome(each.outcome()));
        });
    }

    private void addOutcome(PaymentOutcome outcome) {
        var row = add("outcome");
        row.put("kind", Choices.label(outcome.kind()));
        row.put("transfer", asName(outcome.transfer()));
        if (!outcome.returnId().isEmpty()) {
            row.put("amount", Amounts.format(outcome.amountMinor(), currency));
            row.put("currency", currency.getCurrencyCode());
        }
        row.put("time", Times.format(outcome.atMicros()));
        row.put("by", outcome.by());
        row.put("text", outcome.reason());
    }

    private Map<String, String> addTransfer(String record, Alert alert, TransferFile leg) {
        var transfer = leg.transfer();
        var row = add(record);
        row.put("alert", alert.id());
        row.put("transfer", asName(transfer.id()));
        row.put("payer", asName(transfer.payer()));
        row.put("payee", asName(transfer.payee()));
        row.put("amount", Amounts.format(transfer.amountMinor(), currency));
        row.put("currency", currency.getCurrencyCode());
        row.put("time", Times.format(transfer.timeMicros()));
        var decided = leg.stored().row();
        if (decided != null) {
            row.put("decision", decided.decision().label());
            row.put("rules_version", Long.toString(decided.rulesVersion()));
        }
        return row;
    }

    private void addAction(History.Entry entry) {
        var action = entry.action();
        var on = action.target() == Action.Target.ACCOUNT ? "On account " + action.subject() + ": " : "";
        addDeed(entry.counts() ? "action" : "refused_action", action, action.by())
                .put("text", on + action.explanation());
        if (!action.approvedBy().isEmpty()) {
            addDeed("approval", action, action.approvedBy());
        }
    }

    private Map<String, String> addDeed(String record, Action action, String by) {
        var row = add(record);
        row.put("kind", action.verb().label());
        row.put("time", Times.format(action.atMicros()));
        row.put("by", by);
        if (action.target() == Action.Target.TRANSFER) {
            row.put("transfer", asName(action.subject()));
        }
        return row;
    }

    private Map<String, String> add(String record) {
        rows.add(new HashMap<>(Map.of("case", file.state().id(), "record", record)));
        return rows.getLast();
    }
}
