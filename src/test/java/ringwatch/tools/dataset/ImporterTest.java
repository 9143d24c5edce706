package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.tools.dataset.Importer.Tally;
import ringwatch.tools.dataset.ReadOptions.DateOrder;

class ImporterTest extends ImportStory {
    @Test
    void savesTheRowsThatAnEarlierReleaseRefusedAndNoOthers() throws IOException {
        importedEarlier("history.csv", DUMP, HISTORY_AS_READ + " ");
        isStored("H3", "5.00");

        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(savedIds()).containsExactly("H2");
        assertThat(tallies).containsExactly(new Tally(1, 2, 0));
    }

    @Test
    void namesARowThatWasEitherRefusedOrForgottenAndOneThatWasMisread() throws IOException {
        importedEarlier("history.csv", DUMP, HISTORY_AS_READ + " ");
        isStored("H3", "0.05");
        forgottenThrough = 1;

        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(saved).isEmpty();
        assertThat(tallies).containsExactly(new Tally(0, 1, 2));
        assertThat(problems)
                .satisfiesExactly(
                        problem -> assertThat(problem).contains("history.csv:3: ", "in a new file"),
                        problem -> assertThat(problem).contains("history.csv:4: id: another"));
    }

    @Test
    void knowsItsOwnRowUnderAnAccountsFormerName() throws IOException {
        var text = HEADER + row("H1", "\\N").replace(",A,", ",AAAAINBB:SB4709748453205,");
        importedEarlier("history.csv", text, HISTORY_AS_READ + " ");
        readable.put("/v1/transfers/H1", transfer("5.00").replace("\"A\"", "\"SB4709748453205\""));

        load(ReadOptions.NONE);

        assertThat(problems).isEmpty();
        assertThat(tallies).containsExactly(new Tally(0, 1, 0));
    }

    @Test
    void savesTheRowsThatLoneQuotesHidFromAnEarlierRelease() throws IOException {
        var rows = IntStream.rangeClosed(1, 20)
                .mapToObj(i -> row("H" + i, "DE," + (i == 2 ? "\"a" : i == 19 ? "b\"" : "")))
                .collect(Collectors.joining());
        importedEarlier("history.csv", HEADER.replace("\n", ",memo\n") + rows, HISTORY_AS_READ + " ");
        readable.put("/v1/transfers/H20", transfer("5.00").replace("null", "\"DE\""));

        load("--ignore-column=memo");

        assertThat(savedIds()).hasSize(17).startsWith("H3").endsWith("H19");
        assertThat(tallies).containsExactly(new Tally(17, 2, 1));
    }

    @Test
    void setsNoFlagAgainThatMayHaveBeenRemovedButNamesIt() throws IOException {
        importedEarlier("flags.csv", "subject,flag,remove\nA,mule,\nB,mule,\\N\nC,mule,\\N\n", "FLAGS ,[0, 1, 2]  ");
        saved.addAll(List.of(mule("A", false), mule("C", false)));
        readable.put("/v1/accounts/C", "{\"flags\":[\"mule\"]}");

        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(saved).containsExactly(mule("A", false), mule("C", false));
        assertThat(problems).singleElement().asString().contains("flags.csv:3: ");
    }

    @Test
    void knowsAFileThatTheFirstReleaseReadWithAnOptionOrPastItsFirstRows() throws IOException {
        var unclear = "H,A,B,5,01/02/2026 10:00,\n";
        importedEarlier("history.csv", HEADER + unclear, HISTORY_AS_READ + " DMY");
        assertThat(load(new ReadOptions(Map.of(), Optional.empty(), Optional.of(DateOrder.DMY))))
                .isTrue();

        importedEarlier(
                "history.csv", HEADER + unclear.repeat(1500) + "H,A,B,5,13/02/2026 10:00,\n", HISTORY_AS_READ + " DMY");
        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(saved).isEmpty();
    }

    @Test
    void aRepeatedRunSavesNothingAlsoWithAnOptionThatSaysWhatTheFileShows() throws IOException {
        Files.writeString(dir.resolve("history.csv"), HEADER + "H1,A,B,5,13/02/2026 10:00,\n");

        load(ReadOptions.NONE);
        load(ReadOptions.NONE);
        load(new ReadOptions(Map.of(), Optional.empty(), Optional.of(DateOrder.DMY)));

        assertThat(tallies).containsExactly(new Tally(1, 0, 0), new Tally(0, 1, 0), new Tally(0, 1, 0));
    }

    @Test
    void readsAFileWhoseNameIsSpeltAnotherWayAndNamesThoseThatItDoesNotRead() throws IOException {
        for (var name : List.of("high-risk.csv", "mules.csv", "_flags.csv", "flags.xlsx", "live.csv", "README.md")) {
            Files.writeString(dir.resolve(name), "country\nIR\n");
        }

        load(ReadOptions.NONE);

        assertThat(saved).containsExactly(new Event.HighRisk("IR", false));
        assertThat(problems)
                .map(problem -> problem.split(": not read", -1)[0])
                .containsExactly("_flags.csv", "flags.xlsx", "mules.csv");
    }

    @Test
    void aChangedFileBringsBackNothingThatWasRemovedUntilTheUserSaysSo() throws IOException {
        Files.writeString(dir.resolve("flags.csv"), "subject,flag\nA,mule\n");
        load(ReadOptions.NONE);
        replaced.add(saved.removeFirst());
        Files.writeString(dir.resolve("flags.csv"), "subject,flag\nA,mule\nB,mule\n");

        assertThat(load(ReadOptions.NONE)).isFalse();
        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(saved).containsExactly(new Event.Flagged(Name.of("B"), Flag.MULE, false));
        assertThat(problems).hasSize(2).allMatch(it -> it.contains("flags.csv:2: ") && it.contains("--overwrite"));
        assertThat(load(ReadOptions.NONE, true)).isTrue();
        assertThat(saved).containsAll(replaced);
        assertThat(load(ReadOptions.NONE)).isTrue();
    }

    @Test
    void anAccountsLastRowSaysWhetherTheFileWouldSetItBack() throws IOException {
        var others = "X,x\n".repeat(ChunkLoader.CHUNK_EVENTS);
        Files.writeString(dir.resolve("accounts.csv"), "account,customer\nA,old\nB,new\n" + others + "A,new\nB,old\n");
        replaced.add(new Event.Account(Name.of("A"), Name.of("old"), null, null));
        replaced.add(new Event.Account(Name.of("B"), Name.of("old"), null, null));

        load(ReadOptions.NONE);

        assertThat(saved)
                .map(event -> (Event.Account) event)
                .map(row -> row.account() + " " + row.customer())
                .filteredOn(row -> !row.startsWith("X"))
                .containsExactly("A old", "A new");
        assertThat(problems).hasSize(2);
    }

    @Test
    void aRunThatIsCutShortAndRepeatedEndsWithEachLastRowThoughOthersAreLeftOver() throws IOException {
        var others = IntStream.range(0, ChunkLoader.CHUNK_EVENTS)
                .mapToObj(i -> "X" + i + ",exempt,\n")
                .collect(Collectors.joining());
        Files.writeString(
                dir.resolve("flags.csv"), "subject,flag,remove\nA,mule,\nB,mule,\n" + others + "A,mule,true\n");
        saved.addAll(List.of(mule("A", false), mule("A", true), mule("B", false), mule("B", true)));
        loadFirstChunkOnly();

        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(inForce(mule("A", false))).isEqualTo(mule("A", true));
        assertThat(inForce(mule("B", false))).isEqualTo(mule("B", true));
        assertThat(tallies).containsExactly(new Tally(3, ChunkLoader.CHUNK_EVENTS - 1, 1));
    }

    @Test
    void aFileThatIsKnownBringsItsRowsBackOnlyIfTheUserSaysSo() throws IOException {
        Files.writeString(dir.resolve("flags.csv"), "subject,flag\nA,mule\nB,mule\n");
        load(ReadOptions.NONE);
        for (int night = 0; night < 2; night++) {
            saved.add(mule("A", true));

            assertThat(load(ReadOptions.NONE)).isTrue();
            assertThat(saved.getLast()).isEqualTo(mule("A", true));
            assertThat(load(ReadOptions.NONE, true)).isTrue();

            assertThat(saved.getLast()).isEqualTo(mule("A", false));
            assertThat(tallies.getLast()).isEqualTo(new Tally(1, 1, 0));
        }
    }

    @Test
    void aResumedRunSetsNoFlagAgainThatWasClearedMeanwhile() throws IOException {
        var others = "X,exempt,\n".repeat(ChunkLoader.CHUNK_EVENTS);
        Files.writeString(
                dir.resolve("flags.csv"), "subject,flag,remove\nB,mule,\n" + others + "A,mule,\nB,mule,true\n");
        saved.addAll(List.of(mule("A", false), mule("B", true)));
        loadFirstChunkOnly();
        saved.add(mule("A", true));

        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(inForce(mule("A", false))).isEqualTo(mule("A", true));
        assertThat(inForce(mule("B", false))).isEqualTo(mule("B", true));
        assertThat(problems).singleElement().asString().contains("flags.csv:2003: ", "--overwrite");
        assertThat(load(ReadOptions.NONE, true)).isTrue();
        assertThat(saved.getLast()).isEqualTo(mule("A", false));
    }

    @Test
    void aRunAfterTheResumedOneSavesNoEarlierRowOverALastOne() throws IOException {
        var others = "X,exempt,\n".repeat(ChunkLoader.CHUNK_EVENTS);
        var superseded = "B,mule,\n".repeat(ChunkLoader.CHUNK_EVENTS);
        Files.writeString(
                dir.resolve("flags.csv"), "subject,flag,remove\n" + others + superseded + "A,mule,\nB,mule,true\n");
        saved.add(mule("A", false));
        loadFirstChunkOnly();
        saved.add(mule("A", true));
        assertThat(load(ReadOptions.NONE)).isFalse();

        load(ReadOptions.NONE);

        assertThat(inForce(mule("A", false))).isEqualTo(mule("A", true));
        assertThat(inForce(mule("B", false))).isEqualTo(mule("B", true));
    }

    @Test
    void aRowThatAResumedRunLeftOutIsNamedAgain() throws IOException {
        var others = "X,exempt,\n".repeat(ChunkLoader.CHUNK_EVENTS);
        Files.writeString(dir.resolve("flags.csv"), "subject,flag,remove\n" + others + "A,mule,\nB,mule,\n");
        saved.add(mule("A", false));
        loadFirstChunkOnly();
        saved.add(mule("A", true));
        load(ReadOptions.NONE);

        assertThat(load(ReadOptions.NONE)).isFalse();
    }

    @Test
    void aResumedRunUndoesNoChangeThatWasMadeMeanwhile() throws IOException {
        var others = "X,x\n".repeat(ChunkLoader.CHUNK_EVENTS);
        Files.writeString(dir.resolve("accounts.csv"), "account,customer\n" + others + "A,old\n");
        loadFirstChunkOnly();
        var change = new Event.Account(Name.of("A"), Name.of("new"), null, null);
        saved.add(change);

        load(ReadOptions.NONE);

        assertThat(inForce(change)).isEqualTo(change);
    }

    @Test
    void aChangeThatIsMadeWhileAnEarlierFileLoadsStandsUntilALaterRunOverwritesIt() throws IOException {
        Files.writeString(dir.resolve("accounts.csv"), "account\nA\n");
        Files.writeString(dir.resolve("flags.csv"), "subject,flag,remove\nA,mule,true\nB,mule,\n");
        afterChunk = () -> {
            afterChunk = () -> {};
            saved.add(mule("A", false));
        };

        assertThat(load(ReadOptions.NONE, true)).isFalse();
        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(inForce(mule("A", false))).isEqualTo(mule("A", false));
        assertThat(problems).hasSize(2).allMatch(problem -> problem.contains("flags.csv:2: "));
        assertThat(load(ReadOptions.NONE, true)).isTrue();
        assertThat(load(ReadOptions.NONE)).isTrue();
        assertThat(inForce(mule("A", false))).isEqualTo(mule("A", true));
        assertThat(tallies.stream().filter(tally -> tally.saved() + tally.earlier() + tally.bad() == 2))
                .containsExactly(new Tally(1, 0, 1), new Tally(0, 1, 1), new Tally(1, 1, 0), new Tally(0, 2, 0));
    }

    @Test
    void aRemainingRowOfAnEarlierReleasesImportIsNamedInEveryRunThoughTheClusterOnceHadIt() throws IOException {
        var text = "subject,flag,remove\n" + "X,mule,\n".repeat(ChunkLoader.CHUNK_EVENTS) + "A,mule,\nB,mule,\n";
        importedEarlier("flags.csv", text, "FLAGS ,[0, 1, 2]  ");
        saved.addAll(List.of(mule("A", false), mule("A", true), mule("X", false), mule("X", true)));

        assertThat(load(ReadOptions.NONE)).isFalse();
        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(problems).hasSize(2).allMatch(problem -> problem.contains("flags.csv:2002: "));
        assertThat(tallies).containsExactly(new Tally(1, 2000, 1), new Tally(0, 2001, 1));
        assertThat(saved).hasSize(5).endsWith(mule("B", false));
        assertThat(load(ReadOptions.NONE, true)).isTrue();
        assertThat(inForce(mule("A", false))).isEqualTo(mule("A", false));
        assertThat(load(ReadOptions.NONE)).isTrue();
    }

    @Test
    void overwritingEndsWithTheLastRowThoughAnEarlierRunLeftOutAWholeChunk() throws IOException {
        var superseded = "A,mule,\n".repeat(ChunkLoader.CHUNK_EVENTS);
        Files.writeString(dir.resolve("flags.csv"), "subject,flag,remove\n" + superseded + "A,mule,true\nB,mule,\n");
        saved.addAll(List.of(mule("A", true), mule("A", false)));
        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(load(ReadOptions.NONE, true)).isTrue();
        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(inForce(mule("A", false))).isEqualTo(mule("A", true));
    }

    @Test
    void aRowInDoubtIsNotNamedIfItIsInForceOrOverwritten() throws IOException {
        importedEarlier("high_risk.csv", "country,remove\nIR,\nKP,\\N\n", "HIGH_RISK ,[0, 1]  ");
        saved.addAll(List.of(new Event.HighRisk("IR", false), new Event.HighRisk("KP", false)));
        assertThat(load(ReadOptions.NONE)).isTrue();
        saved.add(new Event.HighRisk("KP", true));

        assertThat(load(ReadOptions.NONE, true)).isTrue();

        assertThat(tallies).containsExactly(new Tally(0, 2, 0), new Tally(1, 1, 0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"A,C,DE\naccount,customer,country\n", "1000X,C\naccount,customer\n", "1000\naccount\n"})
    void refusesAccountsThatWereSortedAboveTheirHeader(String text) throws IOException {
        Files.writeString(dir.resolve("accounts.csv"), text);

        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(problems).singleElement().asString().contains("accounts.csv:1: this may be a row");
    }

    @Test
    void aDateOrABanksNameAboveAccountsIsStillATitle() throws IOException {
        Files.writeString(dir.resolve("accounts.csv"), "Bank 1,Leeds\n2026-01-01,\naccount,customer\nA,C\n");

        assertThat(load(ReadOptions.NONE)).isTrue();
    }

    @Test
    void namesThatGrowAsTheyAreComposedMakeNoChunkTooLarge() throws IOException {
        var address = "\u0958".repeat(250);
        Files.writeString(
                dir.resolve("identifiers.csv"), "customer,kind,value\n" + ("C,address," + address + "\n").repeat(2000));

        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(saved).hasSize(2000);
        assertThat(largestBodyBytes).isLessThanOrEqualTo(2 << 20);
    }

    @Test
    void stopsAtTheHeaderOfAnotherKindOfFile() throws IOException {
        Files.writeString(dir.resolve("accounts.csv"), "account,customer\nA1,flag\n\nFlag,Subject\nmule,A1\n");

        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(saved).isEmpty();
        assertThat(problems).singleElement().asString().contains("accounts.csv:4: reading stops here");
    }

    @Test
    void savesNoAccountsOfASecondTableWhoseHeaderNamesNoColumn() throws IOException {
        Files.writeString(dir.resolve("accounts.csv"), "account,customer\nA1,C1\n\nKunde,Konto\nC2,A2\n");

        load(ReadOptions.NONE);

        assertThat(saved).doesNotContain(new Event.Account(Name.of("C2"), Name.of("A2"), null, null));
    }

    @Test
    void savesNoAccountsOfSuchATableThatFollowsAtOnce() throws IOException {
        Files.writeString(dir.resolve("accounts.csv"), "account,customer\nA1,C1\nKunde,Konto\nC2,A2\n");

        load(ReadOptions.NONE);

        assertThat(saved).doesNotContain(new Event.Account(Name.of("C2"), Name.of("A2"), null, null));
    }
}
