package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.pipeline.sink.Citations.Cited;

class LatelyCitedTest {
    private final LatelyCited cited = new LatelyCited(new Keys(1, 8));

    @Test
    void itClearsNoTransferFromBeforeItBegan() {
        assertThat(cited.mayBeCited()).accepts(at(11));

        cited.beginAfter(10);

        assertThat(cited.mayBeCited()).accepts(at(10)).rejects(at(11));
    }

    @Test
    void whatItHasForgottenItClearsNoLonger() {
        cited.beginAfter(0);
        long last = 5L * LatelyCited.GENERATION;
        var even = LongStream.rangeClosed(1, last / 2).map(i -> 2 * i).toArray();

        for (long position : even) {
            var id = at(position).id();
            var evidence = new Evidence(Reason.RING, List.of(id), List.of(), List.of(), position);
            cited.note(new Alert(position, id, position, 1, evidence, position, 0), position);
        }

        var mayBeCited = cited.mayBeCited();
        assertThat(LongStream.of(even).allMatch(position -> mayBeCited.test(at(position))))
                .isTrue();
        assertThat(mayBeCited).accepts(at(1)).rejects(at(last - 1), at(last - 2L * LatelyCited.GENERATION + 1));
    }

    private static Cited at(long position) {
        return new Cited(Name.of("T" + position), position);
    }
}
