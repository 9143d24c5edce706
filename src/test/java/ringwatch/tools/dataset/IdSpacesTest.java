package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.client.FakeNode;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.dataset.Importer.Tally;

/** A payment is saved once, whichever id space a history gives it. */
class IdSpacesTest extends ImportStory {
    private static final String WITH_BANK = HEADER.replace("payee_country", "Bank");

    @Test
    void aBankPutsItsRowIntoItsIdSpaceAndDoesNotCountTowardTheIdsLength() throws IOException {
        var longest = "H".repeat(64);
        write(WITH_BANK + row("H1", "north") + row("H1", "south") + row("H1", "") + row(longest, "north"));

        assertThat(load()).isTrue();

        assertThat(savedIds()).containsExactly("north:H1", "south:H1", "H1", "north:" + longest);
        assertThat(problems).singleElement().asString().contains("no bank's token is named north or south");
    }

    @Test
    void aBankThatNoTokenCanMeetIsABadRow() throws IOException {
        banks = List.of("north");
        write(WITH_BANK + row("H1", "NORTH") + row("H2", "a:b") + row("H3", "north"));

        assertThat(load()).isFalse();

        assertThat(savedIds()).containsExactly("north:H3");
        assertThat(problems).hasSize(2).first().asString().contains("history.csv:2: bank", "expected north");
    }

    @Test
    void aRowWithNoBankThatABankHasSentIsNotSavedAgain() throws IOException {
        banks = List.of("north", "south");
        isStored("south%3AH1", "5.00");
        isStored("south%3AH2", "6.00");
        write(HEADER + row("H1", "DE") + row("H2", ""));

        assertThat(load()).isTrue();

        assertThat(savedIds()).containsExactly("H2");
        assertThat(tallies).containsExactly(new Tally(1, 1, 0));
    }

    @Test
    void norIsAHistoryThatComesAgainWithItsBanks() throws IOException {
        isStored("H1", "5.00");
        write(WITH_BANK + row("H1", "north") + row("H2", "north"));

        assertThat(load()).isTrue();

        assertThat(savedIds()).containsExactly("north:H2");
    }

    @Test
    void norIsAPaymentThatThePayeesStatementHasBrought() throws IOException {
        banks = List.of("north", "south");
        isStored("south%3AH1", "5.00");
        write(WITH_BANK + row("H1", "north") + row("H2", "north"));

        assertThat(load()).isTrue();

        assertThat(savedIds()).containsExactly("north:H2");
    }

    @Test
    void aLongHistoryIsSearchedWhereItsNewestRowsOverlapAndSaysWhereItWasNot() throws IOException {
        banks = IntStream.rangeClosed(0, IdSpaces.MAX_UNPROMPTED_LOOKUPS / ChunkLoader.CHUNK_EVENTS)
                .mapToObj(i -> "b" + i)
                .toList();
        int rows = ChunkLoader.CHUNK_EVENTS + 20;
        IntStream.range(rows - 10, rows).forEach(i -> isStored("b7%3AH" + i, "5.00"));
        write(IntStream.range(0, rows).mapToObj(i -> row("H" + i, "")).collect(Collectors.joining("", HEADER, "")));

        assertThat(load()).isTrue();

        assertThat(saved).hasSize(rows - 10);
        assertThat(problems).anyMatch(note -> note.contains("of 2000 rows, only the newest and oldest"));
    }

    @Test
    void oneChunksLookUpsDoNotWaitForAnothers() {
        var waiting = new ArrayList<FakeNode.Seen>();
        try (var pairing = new FakeNode(call -> {
                    waiting.add(call);
                    if (waiting.size() == 2) {
                        waiting.forEach(each -> each.answer(200, transfer("5.00")));
                    }
                });
                var client = new RingwatchClient(FakeNode.settings(pairing))) {
            var stored = new StoredRows(client);
            var row = new Transfer(Name.of("H1"), Name.of("A"), Name.of("B"), 1, 1, false, null);
            var answers = List.of(row, row.under(Name.of("H2"))).stream()
                    .map(each -> CompletableFuture.supplyAsync(
                            () -> stored.samePayments(List.of(each)), Thread::startVirtualThread))
                    .toList();

            answers.forEach(answer ->
                    assertThat(answer).succeedsWithin(Duration.ofSeconds(20)).isEqualTo(Set.of()));
            assertThat(pairing.seen)
                    .map(call -> call.request().path())
                    .containsExactlyInAnyOrder("/v1/transfers/H1", "/v1/transfers/H2");
        }
    }

    private void write(String history) throws IOException {
        Files.writeString(dir.resolve("history.csv"), history);
    }
}
