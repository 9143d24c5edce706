package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import ringwatch.base.input.ImportChunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Codec;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;

class EventsTest {
    private static final Codec<Events> CODEC = Codec.of(Events.class);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void packedEventsComeBackAsTheyWere() {
        for (int round = 0; round < 400; round++) {
            var events = events(random.nextInt(round % 10 == 0 ? 600 : 5));

            var packed = CODEC.decode(CODEC.encode(Events.packed(events)));

            assertThat(IntStream.range(0, packed.size()).mapToObj(packed::get)).containsExactlyElementsOf(events);
        }
    }

    @Test
    void aTransferWithAUuidAndTwoIbansTakesAboutFortyBytes() {
        var events = new Meridian(1, 0.001).events(Part.HISTORY).skip(400_000).limit(2_000);

        assertThat(CODEC.encode(Events.packed(events.toList()))).hasSizeLessThan(41 * 2_000);
    }

    @Test
    void anAccountWithItsCustomerTakesAboutFifteenBytes() {
        var events = new Meridian(1, 0.001).events(Part.ACCOUNTS).skip(100_000).limit(2_000);

        assertThat(CODEC.encode(Events.packed(events.toList()))).hasSizeLessThan(16 * 2_000);
    }

    /** The leader ends its process over an entry of more than 4 MiB, and a chunk may share one with 512 KiB of others. */
    @Test
    void theLargestChunkOfAccountsWithoutCustomersFitsAnEntryOfTheLog() {
        var rows = IntStream.range(10_000, 20_000)
                .<Event>mapToObj(number -> new Event.Account(Name.of(number + "𠀀".repeat(49)), null, null, null))
                .toList();
        var body = Codec.of(ImportChunk.class).encode(new ImportChunk(rows));
        assertThat(body.length).isLessThan(ImportChunk.MAX_BYTES);

        var packed = CODEC.encode(Events.packed(ImportChunk.decodeChecked(body).events()));

        assertThat(packed.length).isLessThan(3 << 20);
    }

    @Test
    void noticesTakeWhatTheyCoverButForTheVoids() {
        var unannounced = new Unannounced();
        var expected = new ArrayList<Saved>();
        long last = 0;
        long through = 0;
        for (int round = 0; round < 2_000; round++) {
            var events = events(random.nextInt(6));
            unannounced.add(SavedEvents.of(last + 1, Events.packed(events)));
            for (var event : events) {
                expected.add(new Saved(++last, event));
            }
            long from = through;
            through = random.nextLong(from, last + 1);
            long[] voids = LongStream.rangeClosed(from + 1, last)
                    .filter(_ -> random.nextInt(3) == 0)
                    .toArray();

            var taken = unannounced.takeThrough(through, voids);

            var covered = expected.subList(0, (int) (through - from));
            covered.removeIf(saved -> Arrays.binarySearch(voids, saved.position()) >= 0);
            assertThat(taken).isEqualTo(covered);
            covered.clear();
            assertThat(unannounced.all()).isEqualTo(expected);
        }
    }

    @Test
    void aSieveSeesTheKeysOfTheTransferThatItLetsThrough() {
        var keys = new Keys(5, 24);
        var transfers = Stream.generate(this::transfer).limit(500).toList();
        var events = SavedEvents.of(1, Events.History.of(transfers));
        var passed = new ArrayList<Event>();
        SavedEvents.Sieve sieve = (id, payer, payee) -> (id + 2 * payer + 4 * payee) % 7 == 0;

        SavedEvents.sift(events, keys, sieve, saved -> passed.add(saved.event()));

        assertThat(passed)
                .isNotEmpty()
                .isEqualTo(transfers.stream()
                        .filter(each ->
                                sieve.mayMatter(keys.key(each.id()), keys.key(each.payer()), keys.key(each.payee())))
                        .map(Event.History::new)
                        .toList());
    }

    private List<Event> events(int count) {
        int first = random.nextInt(3);
        int last = random.nextBoolean() ? first : random.nextInt(first, 4);
        return Stream.<Event>generate(() -> switch (random.nextInt(first, last + 1)) {
                    case 0 -> new Event.History(transfer());
                    case 1 ->
                        new Event.Account(
                                name(), sometimes(name()), sometimes("B" + random.nextInt(400)), sometimes("DE"));
                    case 2 -> new Event.Identifier(name(), name(), random.nextInt(4) == 0);
                    default -> new Event.HighRisk("KP", false);
                })
                .limit(count)
                .toList();
    }

    private <T> @Nullable T sometimes(T value) {
        return random.nextInt(4) == 0 ? null : value;
    }

    private Transfer transfer() {
        return new Transfer(
                name(),
                name(),
                name(),
                1 + (random.nextLong(Transfer.MAX_AMOUNT_MINOR) >> random.nextInt(Long.SIZE)),
                random.nextLong(Transfer.MAX_TIME_MICROS + 1) >> random.nextInt(Long.SIZE),
                false,
                random.nextInt(4) > 0 ? null : "A" + (char) ('A' + random.nextInt(3)));
    }

    private Name name() {
        var head = List.of("", "DE", "bank:", "é".repeat(100)).get(random.nextInt(4));
        return Name.of(head
                + switch (random.nextInt(3)) {
                    case 0 -> new UUID(random.nextLong(), random.nextLong()).toString();
                    case 1 -> Long.toString(random.nextLong() >>> random.nextInt(1, Long.SIZE));
                    default -> Integer.toString(random.nextInt() >>> random.nextInt(Integer.SIZE), 36);
                });
    }
}
