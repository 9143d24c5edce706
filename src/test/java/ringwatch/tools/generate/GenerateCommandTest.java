package ringwatch.tools.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.Blueprint;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.model.Digests;
import ringwatch.tools.audit.Ran;

final class GenerateCommandTest {
    private final Meridian meridian = new Meridian(5, 0.000_01);
    private final EventParser parser = new EventParser(Blueprint.DEFAULT_CURRENCY, ZoneOffset.UTC);

    @TempDir
    Path scratch;

    @Test
    void theFilesReadBackAsTheEventsOfTheWorkload() throws IOException {
        assertThat(generate("all").status()).isZero();

        assertThat(read("all/high_risk", parser::highRisk)).isEqualTo(events(Part.HIGH_RISK));
        assertThat(read("all/accounts", parser::account)).isEqualTo(events(Part.ACCOUNTS));
        assertThat(read("all/identifiers", parser::identifier)).isEqualTo(events(Part.IDENTIFIERS));
        assertThat(read("all/flags", parser::flag)).isEqualTo(events(Part.FLAGS));
        assertThat(read("all/history", parser::history)).isEqualTo(events(Part.HISTORY));
        assertThat(read("all/live", parser::transfer))
                .isEqualTo(LongStream.range(0, 3_000).mapToObj(meridian::live).toList());
        assertThat(read("all/planted", row -> row.get("kind") + " " + row.get("must_give")))
                .hasSize(12)
                .startsWith("ring ring", "near_miss ", "chain high_risk_flow", "mule mule");
    }

    /** Figures can be compared between releases only while this holds. */
    @Test
    void theFilesAreThoseThatEarlierReleasesWrote() throws IOException {
        generate("all");
        var digest = Digests.sha256();
        for (var name : List.of("accounts", "flags", "high_risk", "history", "identifiers", "live", "planted")) {
            digest.update(Files.readAllBytes(scratch.resolve("all/" + name + ".csv")));
        }

        assertThat(HexFormat.of().formatHex(digest.digest()))
                .isEqualTo("b05418cd4e978a674e2df228cb7f47f328f489909ca12e4705a7b79bf5843772");
    }

    @Test
    void evasiveRingsAreListedBesideTheOtherPlants() throws IOException {
        generate("evasive", "--evasive");

        assertThat(read("evasive/history", parser::history)).isEqualTo(events(Part.HISTORY));
        assertThat(read("evasive/planted", row -> row.get("kind") + " " + row.get("must_give")))
                .hasSize(18)
                .endsWith("split_money ", "evasive_ring ring");
    }

    @Test
    void thePartsTogetherAreTheWhole() throws IOException {
        var together = new ArrayList<Object>();
        for (int part = 1; part <= 4; part++) {
            generate("part" + part, "--only", "history", "--part", part + "/4");
            together.addAll(read("part" + part + "/history", parser::history));
        }

        assertThat(together).hasSize(15_000);
        assertThat(Set.copyOf(together)).isEqualTo(Set.copyOf(events(Part.HISTORY)));
        assertThat(scratch.resolve("part1/accounts.csv")).doesNotExist();
    }

    @Test
    void noFileIsWrittenOver() throws IOException {
        var own =
                Files.writeString(Files.createDirectory(scratch.resolve("own")).resolve("history.csv"), "mine");

        assertThat(generate("own").text()).contains("history.csv exists already");
        assertThat(own).hasContent("mine");
    }

    @Test
    void badOptionsAreNamed() {
        assertThat(generate("x", "--part", "5/4").text()).contains("'5/4' is not K/N");
        assertThat(generate("x", "--only", "cats").text()).contains("--only takes");
        assertThat(Ran.command("generate").text()).contains("Give either a FOLDER or --dir");
    }

    private Ran generate(String folder, String... options) {
        var line = new ArrayList<Object>(
                List.of("generate", scratch.resolve(folder), "--seed", 5, "--scale", "0.00001", "--live", 2_500));
        line.addAll(List.of(options));
        return Ran.command(line.toArray());
    }

    private List<?> events(Part part) {
        return meridian.events(part).toList();
    }

    private <T> List<T> read(String file, Function<Fields, T> parse) throws IOException {
        var lines = Files.readAllLines(scratch.resolve(file + ".csv"));
        var header = List.of(lines.getFirst().split(",", -1));
        return lines.stream()
                .skip(1)
                .map(line -> line.split(",", -1))
                .map(cells -> parse.apply(name -> header.contains(name) ? cells[header.indexOf(name)] : null))
                .toList();
    }
}
