package ringwatch.base.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Since;

class CodecTest {
    record OldNote(String text) {}

    record OldPage(List<OldNote> notes, long number) {}

    enum Colour {
        RED,
        @Since(4)
        BLUE
    }

    record Note(
            String text,
            @Since(4) int weight,
            @Since(4) String author,
            @Since(4) List<String> tags,
            @Since(4) Colour colour,
            @Since(4) @Nullable OldNote reply) {
        Note(String text) {
            this(text, 0, "", List.of(), Colour.RED, null);
        }
    }

    record Page(List<Note> notes, long number) {}

    sealed interface Mark {
        record Dot(Colour colour) implements Mark {}

        @Since(4)
        record Cross() implements Mark {}
    }

    record Misplaced(@Since(4) int later, int earlier) {}

    private static final Codec<Page> PAGE = Codec.of(Page.class);
    private static final Page PLAIN = new Page(List.of(new Note("a"), new Note("b")), 7);
    private static final Page RICH =
            new Page(List.of(new Note("a"), new Note("b", 3, "ann", List.of("x"), Colour.BLUE, new OldNote("c"))), 7);
    private static final byte[] OLD_BYTES =
            Codec.of(OldPage.class).encode(new OldPage(List.of(new OldNote("a"), new OldNote("b")), 7));

    @Test
    void laterComponentsAreBlankInEarlierBytes() {
        assertThat(PAGE.decode(OLD_BYTES)).isEqualTo(PLAIN);
    }

    @Test
    void aValueThatUsesNothingNewKeepsItsBytes() {
        assertThat(PAGE.encode(PLAIN)).isEqualTo(OLD_BYTES);
    }

    @Test
    void valuesOfBothFormatsLieSideBySide() {
        var pages = List.of(RICH, PLAIN, RICH, RICH, PLAIN);
        var out = new Output(1, -1);
        pages.forEach(page -> PAGE.write(out, page));

        var in = new Input(out.toBytes());
        assertThat(pages.stream().map(_ -> PAGE.read(in))).isEqualTo(pages);
    }

    @Test
    void heldToAnEarlierFormatItLeavesOutLaterComponents() {
        assertThat(PAGE.upTo(3).encode(RICH)).isEqualTo(OLD_BYTES);
    }

    @Test
    void aLaterKindOrConstantNeedsItsFormat() {
        var marks = Codec.of(Mark.class);
        for (var mark : List.of(new Mark.Cross(), new Mark.Dot(Colour.BLUE))) {
            assertThat(marks.decode(marks.encode(mark))).isEqualTo(mark);
            assertThat(formatOf(marks.encode(mark))).isEqualTo(4);
            assertThatThrownBy(() -> marks.upTo(3).encode(mark)).hasMessageStartingWith("Format 3 has no ");
        }
    }

    @Test
    void aFormatOfALaterReleaseIsRefusedByName() {
        var bytes = PAGE.encode(RICH);
        bytes[2] = 99;

        assertThatThrownBy(() -> PAGE.decode(bytes))
                .isInstanceOf(NewerFormat.class)
                .hasMessageContaining("Page is in format 99");
    }

    @Test
    void aLaterComponentCannotStandBeforeAnEarlierOne() {
        assertThatThrownBy(() -> Codec.of(Misplaced.class)).hasMessageContaining("earlier needs a @Since");
    }

    @Test
    void noUntaggedValueBeginsLikeATagEvenBeforeZeros() {
        for (int n = 0; n <= 1 << 14; n += n < 300 ? 1 : 4) {
            assertUntagged(Integer.class, n);
            assertUntagged(Integer.class, -n);
            assertUntagged(Long.class, Long.rotateLeft(1, n));
            assertUntagged(byte[].class, new byte[n]);
            assertUntagged(String.class, "\0".repeat(n));
            assertUntagged(String.class, String.valueOf((char) n) + '\0');
        }
    }

    private static <T> void assertUntagged(Class<T> type, T value) {
        var bytes = Codec.of(type).encode(value);
        assertThat(formatOf(Arrays.copyOf(bytes, bytes.length + 2))).isEqualTo(Formats.LAST_UNTAGGED);
    }

    private static int formatOf(byte[] bytes) {
        return FormatTag.pass(new Input(bytes));
    }
}
