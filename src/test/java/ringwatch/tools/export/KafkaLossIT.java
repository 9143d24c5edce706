package ringwatch.tools.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.ratis.util.FileUtils;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.tools.command.Failure;

/** A real broker loses results and keeps their bookmark, or the other way round. */
@Timeout(300)
class KafkaLossIT {
    @TempDir
    static Path scratch;

    private static KafkaStore kafka;
    private static Admin admin;

    @BeforeAll
    static void start() throws Exception {
        kafka = new KafkaStore(scratch);
        admin = kafka.admin();
    }

    @AfterAll
    static void stop() {
        admin.close();
        kafka.close();
    }

    @Test
    void aTopicThatWasDeletedBetweenRunsIsNotMadeAgainNorAcceptedIfOthersMakeIt() throws Exception {
        export("between", 10);
        delete("between.decisions");

        assertRefused(() -> open("between").close(), "between.decisions was deleted");
        assertThat(admin.listTopics().names().get()).doesNotContain("between.decisions");
        for (int i = 0; i < 60; i++) {
            kafka.put("between.decisions", "theirs" + i, "{}");
        }
        assertRefused(() -> open("between").close(), "between.decisions was deleted");
    }

    @ParameterizedTest
    @ValueSource(strings = {"decisions", "bookmark"})
    void aTopicThatIsDeletedUnderAnExporterEndsItWhetherIdleOrNot(String name) throws Exception {
        var topic = name + "." + name;
        try (var session = open(name)) {
            var written = Decisions.write(session, session.bookmark(), 10);
            delete(topic);

            assertRefused(session::checkBookmark, topic + " was deleted");
            assertRefused(() -> Decisions.write(session, written, 10), topic + " was deleted");
        }
    }

    @Test
    void aPartitionThatLostItsRecordsIsNoticed() throws Exception {
        export("short", 30);
        kafka.kill();
        FileUtils.deleteFully(scratch.resolve("data/short.decisions-1"));
        kafka.start();

        assertRefused(() -> open("short").close(), "short.decisions-1 has lost records");
    }

    @Test
    void aBookmarkThatFellBehindItsResultsDoublesNone() throws Exception {
        export("behind", 10);
        var older = kafka.lastValue("behind.bookmark", "bookmark");
        export("behind", 10);
        kafka.put("behind.bookmark", "bookmark", older);

        assertRefused(() -> open("behind").close(), "behind.decisions holds records");
    }

    @Test
    void expiredRecordsMorePartitionsAndAnUnusedTopicThatIsMadeAnewAreNoLoss() throws Exception {
        export("tended", 30);
        admin.deleteRecords(Map.of(new TopicPartition("tended.decisions", 0), RecordsToDelete.beforeOffset(1)))
                .all()
                .get();
        admin.createPartitions(Map.of("tended.decisions", NewPartitions.increaseTo(5)))
                .all()
                .get();
        delete("tended.alerts");

        export("tended", 30);
        export("tended", 30);

        assertThat(kafka.read("tended", Feed.DECISIONS)).hasSize(89).doesNotHaveDuplicates();
    }

    @Test
    void topicsOfAnEarlierReleaseGoOnUnlessTheyHaveLostResults() throws Exception {
        writeAsEarlierReleases("whole", 10, 10);
        writeAsEarlierReleases("half", 10, 5);

        export("whole", 10);

        assertThat(kafka.read("whole", Feed.DECISIONS)).hasSize(20).doesNotHaveDuplicates();
        assertRefused(() -> open("half").close(), "half.decisions has lost records");
    }

    @Test
    void anEarlierBookmarksCountIsNotMadeUpByTheMarkersOfTransactions() throws Exception {
        export("marked", 10);
        putEarlierBookmark("marked", 11);
        assertRefused(() -> open("marked").close(), "marked.decisions has lost records");

        putEarlierBookmark("marked", 9);
        assertRefused(() -> open("marked").close(), "marked.decisions holds records");
    }

    @Test
    void recordsThatExpiredUnderAnEarlierBookmarkAreNoLossAndTheRestAreCountedOnce() throws Exception {
        export("aged", 30);
        admin.deleteRecords(Map.of(new TopicPartition("aged.decisions", 0), RecordsToDelete.beforeOffset(2)))
                .all()
                .get();
        putEarlierBookmark("aged", 31);
        assertRefused(() -> open("aged").close(), "aged.decisions has lost records");

        putEarlierBookmark("aged", 30);
        open("aged").close();

        assertThat(kafka.lastValue("aged.bookmark", "bookmark")).contains("extents");
    }

    @Test
    void aLossThatExpiredMarkersCouldHideIsNotPassedOverInSilence() throws Exception {
        export("hidden", 30);
        var first = new TopicPartition("hidden.decisions", 0);

        admin.deleteRecords(Map.of(first, RecordsToDelete.beforeOffset(-1)))
                .all()
                .get();
        putEarlierBookmark("hidden", 31);

        try (var session = open("hidden")) {
            assertThat(session.doubts()).singleElement().asString().contains("hidden.decisions", "may be lost");
        }
    }

    private static void writeAsEarlierReleases(String place, int written, int kept) throws Exception {
        admin.createTopics(List.of(
                        new NewTopic(place + ".bookmark", 1, (short) 1).configs(Map.of("cleanup.policy", "compact"))))
                .all()
                .get();
        for (var item : Decisions.after(0, kept).items()) {
            kafka.put(place + ".decisions", item.required("id").asString(), item.toString());
        }
        putEarlierBookmark(place, written);
    }

    private static void putEarlierBookmark(String place, int written) throws Exception {
        kafka.put(place + ".bookmark", "bookmark", """
                {"format":1,"feeds":{"decisions":{"next":"%1$d","written":%1$d,"pageAfter":null,"pageItems":%1$d,"last":""}}}
                """.formatted(written));
    }

    private static void export(String place, int decisions) throws InterruptedException {
        try (var session = open(place)) {
            Decisions.write(session, session.bookmark(), decisions);
        }
    }

    private static Target.Session open(String place) throws InterruptedException {
        return ExportIT.open(kafka.target(place));
    }

    private static void delete(String topic) throws Exception {
        admin.deleteTopics(List.of(topic)).all().get();
        while (admin.listTopics().names().get().contains(topic)) {
            Thread.sleep(20);
        }
    }

    private static void assertRefused(ThrowingCallable call, String cause) {
        assertThatThrownBy(call).isInstanceOf(Failure.class).hasMessageContaining(cause);
    }
}
