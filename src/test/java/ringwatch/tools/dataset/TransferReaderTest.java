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
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.input.EventParser;

class TransferReaderTest {
    static final EventParser PARSER = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);

    @Test
    void namesTheColumnsThatItLeavesOut(@TempDir Path dir) throws IOException {
        var file = Files.writeString(
                dir.resolve("live.csv"), "id,payer,payee,amount,timestamp,country\nT1,A,B,5,2026-06-13T21:05:00Z,KP\n");
        var entries = new ArrayList<TransferReader.Entry>();
        var notes = new ArrayList<String>();

        new TransferReader(new DataFile(file), PARSER, entries::add, notes::add).read(ReadOptions.NONE);

        assertThat(entries).hasSize(1);
        assertThat(notes).containsExactly("live.csv: ignoring the columns timestamp, country");
    }

    @Test
    void passesOnTheColumnsThatChangeARowsMeaningAndLeavesOutTheStatesItIsToldTo(@TempDir Path dir) throws IOException {
        var file = Files.writeString(
                dir.resolve("live.csv"), "id,payer,payee,amount,Ccy,State\nT1,A,B,5,JPY,paid\nT2,A,B,5,EUR,void\n");
        var entries = new ArrayList<TransferReader.Entry>();
        var notes = new ArrayList<String>();
        var options = MeaningsTest.with(new Meanings(Map.of(), Set.of(), Set.of("void"), Set.of(), Optional.empty()));

        new TransferReader(new DataFile(file), PARSER, entries::add, notes::add).read(options);

        assertThat(entries)
                .map(entry -> new String(entry.json(), UTF_8))
                .singleElement()
                .asString()
                .contains("\"Ccy\":\"JPY\"");
        assertThat(notes)
                .containsExactly(
                        "live.csv: separated by ',', --skip-state void, currency from Ccy, state from State",
                        "live.csv: rows left out by --skip-state: 1");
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
