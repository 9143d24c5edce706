package ringwatch.tools.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Currency;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.input.EventParser;

class TransferReaderTest {
    static final EventParser PARSER = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);

    @Test
    void sendsNothingOfAFileWithUnknownColumns(@TempDir Path dir) throws IOException {
        var file = Files.writeString(
                dir.resolve("live.csv"), "id,payer,payee,amount,timestamp,country\nT1,A,B,5,2026-06-13T21:05:00Z,KP\n");
        var entries = new ArrayList<TransferReader.Entry>();
        var reader = new TransferReader(new DataFile(file), PARSER, entries::add, _ -> {});

        assertThatThrownBy(() -> reader.read(ReadOptions.NONE))
                .hasMessageContainingAll("unknown column timestamp", "unknown column country");
        assertThat(entries).isEmpty();
    }

    @Test
    void sendsOnlyTheApisOwnFieldsAndLeavesOutTheStatesItIsToldTo(@TempDir Path dir) throws IOException {
        var file = Files.writeString(dir.resolve("live.csv"), """
                id,payer,payee,amount,Ccy,State,time,Time Zone,Resend Key,memo
                T1,A,B,5,JPY,paid,2026-06-13 10:00,Asia/Tokyo,INV-1,rent
                T2,A,B,5,EUR,void,,,,
                """);
        var entries = new ArrayList<TransferReader.Entry>();
        var notes = new ArrayList<String>();

        new TransferReader(new DataFile(file), PARSER, entries::add, notes::add)
                .read(ImportStory.options(
                        "--column=currency=Ccy",
                        "--keep-state=state=paid",
                        "--skip-state=state=void",
                        "--ignore-other-columns"));

        assertThat(entries).map(entry -> new String(entry.json(), UTF_8)).containsExactly("""
                {"id":"T1","payer":"A","payee":"B","amount":"5","time":"2026-06-13T10:00:00+09:00","currency":"JPY","resend_key":"INV-1"}""");
        assertThat(notes).endsWith("live.csv: rows left out by --skip-state: 1");
    }

    @Test
    void dropsTheByteOrderMarksOfJoinedFiles(@TempDir Path dir) throws IOException {
        var file = Files.writeString(dir.resolve("live.ndjson"), "\uFEFF{}\n\uFEFF\r\n\uFEFF\uFEFF{}\n\uFEFF");
        var entries = new ArrayList<TransferReader.Entry>();

        new TransferReader(new DataFile(file), PARSER, entries::add, _ -> {}).read(ReadOptions.NONE);

        assertThat(entries).map(entry -> new String(entry.json(), UTF_8)).containsExactly("{}", "{}");
    }

    @ParameterizedTest
    @CsvSource({
        "a.ndjson, {}, UTF-16, UTF-8",
        "a.json, {}, x-UTF-16LE-BOM, UTF-8",
        "a.json, [ {} ], UTF-8, array",
        "a.json, [], UTF-8, array"
    })
    void namesOtherJsonAndSendsNoneOfIt(String name, String text, Charset charset, String cause, @TempDir Path dir)
            throws IOException {
        var file = new DataFile(Files.writeString(dir.resolve(name), text, charset));
        var entries = new ArrayList<TransferReader.Entry>();

        assertThatThrownBy(() -> new TransferReader(file, PARSER, entries::add, _ -> {}).read(ReadOptions.NONE))
                .hasMessageContainingAll(name, cause);
        assertThat(entries).isEmpty();
    }

    @Test
    void refusesOptionsThatItWouldIgnore(@TempDir Path dir) throws IOException {
        var file = Files.writeString(
                dir.resolve("live.ndjson"), "{\"id\":\"T\",\"payer\":\"A\",\"payee\":\"B\",\"amount\":\"3.000\"}");
        var entries = new ArrayList<TransferReader.Entry>();
        var reader = new TransferReader(new DataFile(file), PARSER, entries::add, _ -> {});
        var comma = new ReadOptions(Map.of(), Optional.of(ReadOptions.DecimalMark.COMMA), Optional.empty());

        assertThatThrownBy(() -> reader.read(comma)).hasMessageContaining("only to CSV");
        assertThat(entries).isEmpty();
    }
}
