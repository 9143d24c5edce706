package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An earlier release saved the first chunk of {@code high_risk.csv}, and none of {@code flags.csv}. Then M was flagged. */
class UnreachedFilesTest extends ImportStory {
    private static final String FIRST_CHUNK = "country,remove\n" + "IR,\n".repeat(ChunkLoader.CHUNK_EVENTS);

    @BeforeEach
    void flagAMuleThatTheFileClears() throws IOException {
        Files.writeString(dir.resolve("flags.csv"), "subject,flag,remove\nM,mule,true\nN,mule,\n");
        saved.add(mule("M", false));
    }

    @Test
    void aFileBehindTheOneThatBrokeOffUndoesNoChangeInAnyRunUnlessAsked() throws IOException {
        importedWith("KP,\n");

        assertThat(load(ReadOptions.NONE)).isFalse();
        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(problems).hasSize(2).allMatch(problem -> problem.contains("flags.csv:2: "));
        assertThat(saved).contains(mule("N", false)).doesNotContain(mule("M", true));
        assertThat(load(ReadOptions.NONE, true)).isTrue();
        assertThat(inForce(mule("M", true))).isEqualTo(mule("M", true));
    }

    @Test
    void norDoesItSetAFlagThatWasSetAndClearedMeanwhile() throws IOException {
        importedWith("KP,\n");
        saved.add(mule("N", false));
        saved.add(mule("N", true));

        load(ReadOptions.NONE);

        assertThat(inForce(mule("N", true))).isEqualTo(mule("N", true));
        assertThat(problems).hasSize(2);
    }

    @Test
    void aFileThatIsChangedAfterTheImportWasFinishedIsNew() throws IOException {
        importedWith("KP,\n");
        load(ReadOptions.NONE);
        Files.writeString(dir.resolve("flags.csv"), "subject,flag,remove\nM,mule,true\n");

        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(inForce(mule("M", true))).isEqualTo(mule("M", true));
    }

    @Test
    void aFileBehindOneThatLooksFinishedReplacesSomethingOnlyIfAsked() throws IOException {
        importedWith("no country,\n");

        load(ReadOptions.NONE);
        assertThat(inForce(mule("M", true))).isEqualTo(mule("M", false));
        load(ReadOptions.NONE, true);

        assertThat(inForce(mule("M", true))).isEqualTo(mule("M", true));
    }

    @Test
    void aStopBetweenTwoFilesUndoesNoChange() throws IOException {
        importedWith("");

        assertThat(load(ReadOptions.NONE)).isFalse();
        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(saved).contains(mule("N", false)).doesNotContain(mule("M", true));
        assertThat(problems).hasSize(2).allMatch(it -> it.contains("flags.csv:2: ") && it.contains("--overwrite"));
    }

    private void importedWith(String unsavedRows) throws IOException {
        importedEarlier("high_risk.csv", FIRST_CHUNK + unsavedRows, "HIGH_RISK ,[0, 1]  ");
    }
}
