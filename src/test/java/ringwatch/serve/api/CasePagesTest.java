package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.config.Lineage;
import ringwatch.serve.query.Read;

/** On a cluster that was restored from a backup of 100 positions. */
class CasePagesTest {
    private volatile long lastOpening;
    private volatile long forgotten;

    private final Served served = new Served(
            Served.CONFIG.inheriting(Lineage.NONE.continuedBy(new UUID(0x5f3a9c1eL << 32, 0), 10, 10, 100), true),
            new Openings(),
            Optional.empty(),
            Limits.DEFAULT);

    @AfterEach
    void stop() {
        served.close();
    }

    @Test
    void aPlainCursorsOpeningBeyondTheBackupIsRefused() {
        lastOpening = 103;

        assertThat(next("5.100&plain=true&opened=true")).isEqualTo("5.103-5f3a9c1e");
        served.admin.get("/v1/cases?after=5.102&plain=true&opened=true").isProblem(400, "from cursor 5.100");
    }

    @Test
    void theCursorToGoOnFromKeepsEachPartAsFarAsTheBackupHasIt() {
        served.admin.get("/v1/cases?after=11.90.3").isProblem(400, "from cursor 10.90.3");
        served.admin.get("/v1/cases?after=11.102").isProblem(400, "from cursor 10.100");
    }

    @Test
    void aReaderIsToldOnceOfEachOpenedCaseThatItMissed() {
        forgotten = 3;
        served.admin.get("/v1/cases?after=5").isProblem(410, "cursor 5.00.3");
        assertThat(next("5.00.3")).isEqualTo("5.00.3");

        forgotten = 4;
        lastOpening = 50;
        served.admin.get("/v1/cases?after=5.00.3").isProblem(410, "cursor 5.00.4");
        assertThat(next("5.00.4")).isEqualTo("5.50.4");
    }

    @Test
    void aNewReaderHasNotMissedWhatWasForgottenBeforeItBegan() {
        forgotten = 3;

        assertThat(next(next("0"))).isEqualTo("00.00.3");
    }

    private String next(String after) {
        return served.admin.get("/v1/cases?after=" + after).ok().get("next").asString();
    }

    private final class Openings extends FakeService {
        @Override
        public CompletableFuture<Read<OpenedPage>> openedCases(long after, int limit) {
            return CompletableFuture.completedFuture(
                    new Read.Found<>(new OpenedPage(List.of(), Math.max(after, lastOpening), forgotten)));
        }
    }
}
