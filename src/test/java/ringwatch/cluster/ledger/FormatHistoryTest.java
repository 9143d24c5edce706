package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.Formats;
import ringwatch.base.wire.NewerFormat;
import ringwatch.cluster.ledger.LedgerState.SeenFile;
import ringwatch.cluster.log.ReplicatedLog;

class FormatHistoryTest {
    private static final Codec<LedgerState> STATE = Codec.of(LedgerState.class);
    private static final Event ANY = new Event.TokenRevoked("");

    private final Ledger ledger = Ledgers.ofNodes(5);
    private long sequence;

    @Test
    void itKnowsWhereEachFormatBegan() {
        loadAsOfFormat3();
        for (int format : new int[] {2, 2, 3, 4, 4}) {
            assertThat(ledger.savedBefore(4)).isEqualTo(Math.min(3, ledger.lastPosition()));
            save(format, ANY);
        }

        assertThat(ledger.savedBefore(3)).isEqualTo(2);
        assertThat(ledger.savedBefore(4)).isEqualTo(3);
    }

    @Test
    void whatFormat3KeptAmongTheFilesMovesToItsOwnPlace() {
        loadAsOfFormat3();
        save(2, ANY);
        save(3, ANY);
        loadAsOfFormat3(
                new SeenFile("abc", new long[] {0b101}),
                new SeenFile("trail abc", new long[] {1, 1, 2}),
                new SeenFile("old names", new long[] {1, 2}));

        save(4, ANY);

        assertThat(ledger.state().seen().files()).map(SeenFile::digest).containsExactly("abc");
        assertThat(ledger.chunksOf("abc")).containsExactly(0, 2);
        assertThat(ledger.trailOf("abc").orElseThrow().began()).isEqualTo(1);
        assertThat(ledger.trailOf("abc").orElseThrow().edges()).containsExactly(1, 2);
        assertThat(ledger.savedBefore(3)).isEqualTo(1);
        assertThat(ledger.savedBefore(4)).isEqualTo(2);
    }

    @Test
    void aFilesFirstDialectOutlastsItsImport() {
        save(4, new Event.ImportBegan("abc", 0, "first"));
        save(4, new Event.ImportBegan("abc", 0, "second"));
        save(4, new Event.ImportEnded("abc"));

        assertThat(ledger.trailOf("abc").orElseThrow().dialect()).isEqualTo("first");
    }

    @Test
    void anEntryOfALaterReleaseIsRefusedByName() {
        var entry = new ReplicatedLog.Entry(1, 1, Envelope.seal(Formats.NEWEST + 1, 0, List.of()));

        assertThatThrownBy(() -> Envelope.open(entry)).isInstanceOf(NewerFormat.class);
    }

    /** And restarts. */
    private void save(int format, Event event) {
        var batch = new Proposal.Batch(new BatchId(1, ++sequence), null, List.of(event));
        ledger.apply(new Envelope.Opened(format, ledger.index() + 1, 1, 0, List.of(batch), 0));
        ledger.load(STATE.decode(STATE.encode(ledger.state())));
    }

    private void loadAsOfFormat3(SeenFile... files) {
        var parts = LedgerState.class.getRecordComponents();
        var values = new Object[parts.length];
        var types = new Class<?>[parts.length];
        try {
            for (int i = 0; i < parts.length; i++) {
                types[i] = parts[i].getType();
                values[i] = parts[i].getAccessor().invoke(ledger.state());
                if (values[i] instanceof LedgerState.Seen seen) {
                    values[i] = new LedgerState.Seen(seen.batches(), List.of(files), List.of(), List.of());
                }
            }
            ledger.load(STATE.decode(
                    STATE.upTo(3).encode(LedgerState.class.getConstructor(types).newInstance(values))));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
