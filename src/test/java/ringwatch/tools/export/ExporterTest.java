package ringwatch.tools.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.model.Member;
import ringwatch.client.ClientSettings;
import ringwatch.client.FakeNode;
import ringwatch.client.RingwatchClient;

/** The cursors, through retentions and restores. All targets share this code. */
@Timeout(60)
class ExporterTest {
    private final CannedCluster cluster = new CannedCluster();
    private final RingwatchClient client = new RingwatchClient(
            new ClientSettings(List.of(cluster.url()), "token", Optional.empty()), HttpVersion.HTTP_1_1);
    private final MemoryTarget target = new MemoryTarget();
    private boolean strongOnly;

    ExporterTest() throws IOException {}

    @AfterEach
    void stop() {
        client.close();
        cluster.close();
    }

    @Test
    void oneThatKeepsUpOutlivesARetentionInWhichNoCaseOpens() throws Exception {
        for (int round = 0; round < 3; round++) {
            cluster.alert("mule", 10);
            export(true);
            cluster.forgetThrough(10 * round + 5);
        }

        assertThat(target.ids(Feed.ALERTS)).hasSize(30);
        assertThat(target.ids(Feed.CASES)).containsExactly("mule");
    }

    @Test
    void weakAlertsAreLeftOutOnlyByTheRunsThatAreToldSo() throws Exception {
        strongOnly = true;
        cluster.alert("mule", 1);
        cluster.alert(CannedCluster.WEAK, Feed.ALERTS.pageSize() + 1);
        export(true);
        cluster.alert("mule", 1);
        export(true);
        assertThat(target.ids(Feed.ALERTS)).hasSize(2);

        strongOnly = false;
        cluster.alert(CannedCluster.WEAK, 1);
        export(true);
        assertThat(target.ids(Feed.ALERTS)).hasSize(3).hasSize((int) target.stored.written(Feed.ALERTS));
    }

    @Test
    void casesThatAnalystsOpenComeOnceEachThoughNoAlertFollows() throws Exception {
        cluster.alert("mule", 3);
        export(true);

        cluster.openCases(2 * Feed.CASES.pageSize() + 1);
        export(true);
        assertThat(target.ids(Feed.CASES)).hasSize(2 * Feed.CASES.pageSize() + 2);

        cluster.alert("ring", 1);
        export(true);
        assertThat(target.ids(Feed.CASES)).doesNotHaveDuplicates().endsWith("ring");
    }

    @Test
    void aTargetThatIsAheadOfARestoreOnlyInOpenedCasesIsRefused() throws Exception {
        cluster.alert("mule", 3);
        cluster.endCursorsOfCasesWith("-a51364ba.7");
        for (int i = 0; i < 2; i++) {
            cluster.openCases(1);
            export(true);
        }

        cluster.endCursorsOfCasesWith("-5f3a9c1e.7");
        cluster.openCases(1);

        assertThatThrownBy(() -> export(true)).hasMessageContaining("cases that this cluster never made");
        assertThat(target.ids(Feed.CASES)).containsExactly("mule", "weak-1", "weak-2");
    }

    @Test
    void oneThatHasSeenOnlyEmptyFeedsIsToldWhatItMissed() throws Exception {
        export(true);
        cluster.alert("mule", 3);
        cluster.forgetThrough(2);

        assertThatThrownBy(() -> export(true)).hasMessageContaining("has forgotten");
    }

    @Test
    void oneThatBeginsUnderARetentionWithNoOutcomeKeptGoesOn() throws Exception {
        target.feeds = List.of(Feed.DECISIONS, Feed.ALERTS, Feed.CASES, Feed.OUTCOMES);
        cluster.alert("mule", 3);
        cluster.forgetThrough(2);
        export(true);
        export(true);
        cluster.settle();
        export(true);
        export(true);

        assertThat(target.ids(Feed.OUTCOMES)).containsExactly("O4");
    }

    @Test
    void noCaseIsSkippedAfterARestoreThatTheTargetIsBehind() throws Exception {
        cluster.alert("old", Feed.ALERTS.pageSize() + 300);
        target.feeds = List.of(Feed.ALERTS, Feed.CASES);
        target.afterWrite = () -> {
            throw new CancellationException();
        };
        assertThatThrownBy(() -> export(false)).isInstanceOf(CancellationException.class);
        target.afterWrite = () -> {};
        cluster.restore(Feed.ALERTS.pageSize() + 100, 0);
        cluster.alert("new", 300);

        export(true);

        assertThat(target.ids(Feed.CASES)).containsExactly("old", "new");
    }

    @Test
    void aCursorOfCasesThatAnOlderExporterLeftAheadIsTakenBack() throws Exception {
        cluster.alert("old", 5);
        export(true);
        target.stored = target.stored.withCursor(Feed.CASES, "20");
        cluster.alert("new", 30);

        export(true);

        assertThat(target.ids(Feed.CASES)).containsExactly("old", "new");
    }

    @Test
    void cursorsThatAnOlderExporterStoredWithARestoresMarkAreFollowed() throws Exception {
        cluster.alert("old", 5);
        export(true);
        cluster.alert("newer", 5);
        export(true);
        var marked = target.stored.upgraded().json().replaceAll("\"(5|10)\"", "\"$1-a51364ba\"");
        cluster.alert("newest", 5);

        target.stored = Bookmark.parse(marked);
        export(true);

        assertThat(target.ids(Feed.DECISIONS)).hasSize(15);
        assertThat(target.ids(Feed.CASES)).containsExactly("old", "newer", "newest");
    }

    @Test
    void aTargetThatIsAheadOfARestoreIsRefusedUnderARetentionToo() throws Exception {
        cluster.alert("mule", 5);
        cluster.resolve();
        export(true);
        cluster.forgetThrough(1);

        cluster.restore(5, 0);
        cluster.resolve();
        assertThatThrownBy(() -> export(true)).hasMessageContaining("resolutions that this cluster never made");
        cluster.restore(4, 0);
        cluster.alert("mule", 3);
        assertThatThrownBy(() -> export(true)).hasMessageContaining("decisions that this cluster never made");
    }

    @Test
    void aRestoreUnderARunningExporterIsNoticed() {
        cluster.alert("mule", 5);
        target.afterWrite = () -> {
            assertThat(target.ids(Feed.DECISIONS)).hasSize(5);
            cluster.restore(3, 0);
            cluster.alert("mule", 10);
        };

        assertThatThrownBy(() -> export(false)).hasMessageContaining("never made");
    }

    @Test
    void aSingleRunEndsOnceARivalHasWrittenAllThatThereWasAtItsStart() throws Exception {
        cluster.alert("mule", 5);
        target.afterWrite = () -> {
            assertThat(target.ids(Feed.DECISIONS)).hasSize(5);
            cluster.alert("mule", 5);
            throw new Setback("It was a rival that wrote this");
        };

        export(true);

        assertThat(target.ids(Feed.DECISIONS)).hasSize(5);
    }

    @Test
    void commitsThatTheTargetLosesWhileAllIsQuietAreWrittenAgain() {
        cluster.alert("mule", 5);
        target.afterWrite = () -> {
            target.stored = Bookmark.START;
            target.afterWrite = () -> {
                throw new CancellationException("written again");
            };
        };

        assertThatThrownBy(() -> export(false)).hasMessage("written again");
    }

    @Test
    void oneThatWasGivenTheClustersFolderFindsTheNodesThatReplacedItsOwn(@TempDir Path dir) throws Exception {
        var folder = new ClusterFolder(dir);
        folder.create(Blueprint.loopback(5, Blueprint.DEFAULT_BASE_PORT));
        var empty = "{\"decisions\":0,\"alerts\":0,\"items\":[],\"next\":\"00\"}";
        try (var removed = new FakeNode(call -> call.answer(503, "{}"));
                var added = new FakeNode(call -> call.answer(200, empty))) {
            setOnlyMember(folder, removed);
            target.afterOpen = () -> setOnlyMember(folder, added);
            var command = CommandLine.populateCommand(new AnyExport(), "--dir", dir.toString(), "--once");

            command.options.exportTo(target);

            assertThat(added.seen).isNotEmpty();
        }
    }

    @Test
    void aListOfNodesThatIsHalfCopiedDuringAnOutageEndsNothing(@TempDir Path dir) throws Exception {
        var folder = new ClusterFolder(dir);
        folder.create(Blueprint.loopback(5, Blueprint.DEFAULT_BASE_PORT));
        var empty = "{\"decisions\":0,\"alerts\":0,\"items\":[],\"next\":\"00\"}";
        try (var node = new FakeNode(call -> call.answer(200, empty))) {
            setOnlyMember(folder, node);
            target.afterOpen = () -> {
                target.afterOpen = () -> {};
                assertThatCode(() -> Files.writeString(dir.resolve("nodes.json"), ""))
                        .doesNotThrowAnyException();
                throw new Setback("The target is down");
            };
            var command = CommandLine.populateCommand(new AnyExport(), "--dir", dir.toString(), "--once");

            command.options.exportTo(target);

            assertThat(node.seen).isNotEmpty();
        }
    }

    static void setOnlyMember(ClusterFolder folder, FakeNode node) {
        var url = FakeNode.settings(node).nodes().getFirst();
        assertThatCode(() -> folder.setMembers(List.of(new Member(5, url.getHost(), url.getPort(), true))))
                .doesNotThrowAnyException();
    }

    private void export(boolean once) throws InterruptedException {
        new Exporter(() -> new Source(client), target, strongOnly, new Log(new PrintWriter(Writer.nullWriter())))
                .run(once);
    }

    private static final class AnyExport {
        @CommandLine.Mixin
        ExportOptions options = new ExportOptions();
    }

    private static final class MemoryTarget implements Target, Target.Session {
        List<Feed> feeds = List.of(Feed.DECISIONS, Feed.ALERTS, Feed.CASES, Feed.RESOLUTIONS);
        Bookmark stored = Bookmark.START;
        Runnable afterOpen = () -> {};
        Runnable afterWrite = () -> {};

        private final Map<Feed, List<String>> ids = new EnumMap<>(Feed.class);
        private Bookmark known = Bookmark.START;

        List<String> ids(Feed feed) {
            return ids.computeIfAbsent(feed, _ -> new ArrayList<>());
        }

        @Override
        public List<Feed> feeds() {
            return feeds;
        }

        @Override
        public Session open() {
            known = Bookmark.parse(stored.json());
            afterOpen.run();
            return this;
        }

        @Override
        public Bookmark bookmark() {
            return known;
        }

        @Override
        public void write(List<Page> pages, Bookmark after) {
            pages.forEach(page -> page.items()
                    .forEach(item -> ids(page.feed()).add(item.required("id").asString())));
            stored = after;
            known = after;
            afterWrite.run();
        }

        @Override
        public void checkBookmark() {
            if (!stored.equals(known)) {
                throw new Setback("Commits are lost");
            }
        }

        @Override
        public void close() {}
    }
}
