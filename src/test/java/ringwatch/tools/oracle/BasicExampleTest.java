package ringwatch.tools.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Currency;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;

@Tag("samples")
class BasicExampleTest {
    private final Oracle oracle = new Oracle(Rules.first(5, Currency.getInstance("EUR")));
    private long position;

    @Test
    void theOracleGivesTheExpectedReasons() throws IOException {
        rows("accounts").forEach(row -> save(new Event.Account(Name.of(row[0]), Name.of(row[1]), row[2], row[3])));
        rows("identifiers")
                .forEach(row -> save(new Event.Identifier(Name.of(row[0]), Name.of(row[1] + ":" + row[2]), false)));
        rows("flags").forEach(row -> save(new Event.Flagged(Name.of(row[0]), flag(row[1]), false)));
        rows("high_risk").forEach(row -> save(new Event.HighRisk(row[0], false)));
        rows("history").forEach(row -> save(new Event.History(transfer(row))));
        long lastOld = position;
        rows("live").forEach(row -> save(new Event.Live(transfer(row))));

        var expected = rows("expected");
        assertThat(expected).hasSize((int) (position - lastOld));
        for (int i = 0; i < expected.size(); i++) {
            long judged = lastOld + i + 1;
            var reasons = oracle.reasons(judged).stream()
                    .filter(reason -> oracle.isStrong(judged, reason))
                    .map(Reason::label);
            assertThat(String.join(" ", reasons.toList()))
                    .as(expected.get(i)[0])
                    .isEqualTo(expected.get(i)[2]);
        }
    }

    private void save(Event event) {
        oracle.add(new Saved(++position, event));
    }

    private static Flag flag(String word) {
        return word.equals("mule") ? Flag.MULE : Flag.EXEMPT_ACCOUNT;
    }

    private static Transfer transfer(String[] row) {
        long amount = new BigDecimal(row[3]).movePointRight(2).longValueExact();
        long micros = Instant.parse(row[4]).toEpochMilli() * 1000;
        return new Transfer(Name.of(row[0]), Name.of(row[1]), Name.of(row[2]), amount, micros, false, null);
    }

    private static List<String[]> rows(String file) throws IOException {
        return Files.readAllLines(Path.of("../shared/examples/basic", file + ".csv")).stream()
                .skip(1)
                .map(line -> line.split(",", -1))
                .toList();
    }
}
