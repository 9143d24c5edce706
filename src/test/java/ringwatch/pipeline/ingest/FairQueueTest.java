package ringwatch.pipeline.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

class FairQueueTest {
    private static final Transfer LINE = new Transfer(Name.of("T"), Name.of("A"), Name.of("B"), 1, 1, false, null);

    private final FairQueue queue = new FairQueue();
    private final Sender north = new Sender("north");
    private final Sender south = new Sender("south");

    @Test
    void turnsAreEqualInWorkAndNotInRequests() {
        south.price = 2;
        add(north, 100, 1);
        add(south, 100, 5);

        assertThat(serve(44)).filteredOn("south"::equals).hasSize(4);
    }

    @Test
    void aSenderThatWasIdleGoesNextButHasNotSavedUp() {
        add(north, 100, 1);
        serve(50);

        add(south, 100, 1);

        var turns = serve(10);
        assertThat(turns.getFirst()).isEqualTo("south");
        assertThat(turns).filteredOn("south"::equals).hasSize(5);
    }

    private void add(Sender sender, int requests, int lines) {
        for (int i = 0; i < requests; i++) {
            queue.add(new Submission(sender, Collections.nCopies(lines, LINE), 0));
        }
    }

    private List<String> serve(int requests) {
        return Stream.generate(() -> {
                    var next = Objects.requireNonNull(queue.next(_ -> true));
                    queue.serve(next, next.waiting());
                    return next.sender.name;
                })
                .limit(requests)
                .toList();
    }
}
