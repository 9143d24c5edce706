package ringwatch.base.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;

/**
 * The id of a transfer, account or customer, or an identifier as {@code kind:value}, in its normal form.
 *
 * <p>It is held packed, because ids are most of what the log and the disks carry: a UUID takes 17 bytes and a German
 * IBAN 14. Each text has exactly one packing, so names are equal when their bytes are.
 */
public record Name(byte[] packed) implements Comparable<Name> {
    private static final byte PLAIN = 0;
    private static final byte ENDS_IN_UUID = 1;
    private static final byte ENDS_IN_DIGITS = 2;
    private static final int UUID_CHARS = 36;
    private static final int UUID_BYTES = 16;
    private static final int MIN_DIGIT_PAIRS = 3;
    private static final int MAX_DIGIT_PAIRS = Byte.MAX_VALUE;
    private static final int SERIAL_BYTES = 5;
    private static final String HEX = "0123456789abcdef";

    /** Of each code of ASCII as a small hexadecimal digit, or -1. A table, since a test for "digit or letter" is guessed wrongly half the time. */
    private static final byte[] NIBBLES = new byte[Byte.MAX_VALUE + 1];

    static {
        for (int code = 0; code < NIBBLES.length; code++) {
            NIBBLES[code] = (byte) HEX.indexOf(code);
        }
    }

    /**
     * The packed bytes that tell a name from others of its sort: a run of them, and perhaps one more that stands apart,
     * as an IBAN's check digits do.
     *
     * @param apart 0 if there is none
     */
    public record Serial(int start, int length, int apart) {
        public int bytes() {
            return length + (apart > 0 ? 1 : 0);
        }

        /** Leaves zeros behind. */
        public void moveOut(byte[] packed, byte[] into, int at) {
            System.arraycopy(packed, start, into, at, length);
            Arrays.fill(packed, start, start + length, (byte) 0);
            if (apart > 0) {
                into[at + length] = packed[apart];
                packed[apart] = 0;
            }
        }

        public void fillIn(byte[] packed, byte[] from, int at) {
            System.arraycopy(from, at, packed, start, length);
            if (apart > 0) {
                packed[apart] = from[at + length];
            }
        }
    }

    /** Packs text that is already in its normal form. */
    public static Name of(String text) {
        if (endsInUuid(text)) {
            int start = text.length() - UUID_CHARS;
            var packed = withHead(text, start, 1 + UUID_BYTES);
            packed[0] = ENDS_IN_UUID;
            packPairs(text, start, packed, 1);
            return new Name(packed);
        }
        int pairs = Math.min(trailingDigits(text) / 2, MAX_DIGIT_PAIRS);
        if (pairs < MIN_DIGIT_PAIRS) {
            return new Name(withHead(text, text.length(), 1));
        }
        int start = text.length() - 2 * pairs;
        var packed = withHead(text, start, 2 + pairs);
        packed[0] = ENDS_IN_DIGITS;
        packed[1] = (byte) pairs;
        packPairs(text, start, packed, 2);
        return new Name(packed);
    }

    /** The text's first characters in UTF-8, behind so many zeros. */
    private static byte[] withHead(String text, int chars, int zeros) {
        var packed = new byte[zeros + chars];
        for (int i = 0; i < chars; i++) {
            if (text.charAt(i) > Byte.MAX_VALUE) {
                var head = text.substring(0, chars).getBytes(UTF_8);
                return ByteBuffer.allocate(zeros + head.length).put(zeros, head).array();
            }
            packed[zeros + i] = (byte) text.charAt(i);
        }
        return packed;
    }

    /** Two hexadecimal digits to a byte, passing over dashes between the pairs. */
    private static void packPairs(String text, int start, byte[] packed, int at) {
        for (int i = start; i < text.length(); i += 2) {
            i += text.charAt(i) == '-' ? 1 : 0;
            packed[at++] = (byte) (nibble(text.charAt(i)) << 4 | nibble(text.charAt(i + 1)));
        }
    }

    /** Whether a packed name among other bytes is long enough for a UUID, and does not end in a usual one. */
    public static boolean hasRoomForOddUuid(byte[] bytes, int offset, int length) {
        int chars = bytes[offset] == ENDS_IN_DIGITS ? length - 2 + bytes[offset + 1] : length - 1;
        return bytes[offset] != ENDS_IN_UUID && chars >= Uuids.DIGITS;
    }

    /** Rules out nearly every packed name that does not end in a UUID in mixed case, and makes no object. */
    public static boolean mayEndInMixedUuid(byte[] bytes, int offset, int length) {
        if (!hasRoomForOddUuid(bytes, offset, length)) {
            return false;
        }
        int text = offset + (bytes[offset] == ENDS_IN_DIGITS ? 2 + bytes[offset + 1] : 1);
        // Digits, capitals and small letters each have their own 32 codes of ASCII.
        int blocks = 0;
        for (int at = Math.max(text, offset + length - UUID_CHARS); at < offset + length; at++) {
            blocks = bytes[at] == ':' ? 0 : blocks | blockOf(bytes[at]);
        }
        return (blocks | blockOf('0')) == (blockOf('0') | blockOf('A') | blockOf('a'));
    }

    private static int blockOf(int code) {
        return 1 << (code >> 5);
    }

    /** It lies at the same place in all names that differ only there. */
    public Serial serial() {
        return switch (packed[0]) {
            case ENDS_IN_UUID -> new Serial(1, UUID_BYTES, 0);
            case ENDS_IN_DIGITS -> {
                int length = Math.min(SERIAL_BYTES, packed[1] - 1);
                yield new Serial(2 + packed[1] - length, length, 2);
            }
            default -> {
                int length = Math.min(SERIAL_BYTES, packed.length - 1);
                yield new Serial(packed.length - length, length, 0);
            }
        };
    }

    @Override
    public String toString() {
        return switch (packed[0]) {
            case PLAIN -> textFrom(1);
            case ENDS_IN_UUID -> {
                var bits = ByteBuffer.wrap(packed, 1, UUID_BYTES);
                yield textFrom(1 + UUID_BYTES) + new UUID(bits.getLong(), bits.getLong());
            }
            case ENDS_IN_DIGITS -> textFrom(2 + packed[1]) + HexFormat.of().formatHex(packed, 2, 2 + packed[1]);
            default -> throw new IllegalStateException("Unknown packing " + packed[0]);
        };
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Name name && Arrays.equals(packed, name.packed);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(packed);
    }

    /** A fixed order with no meaning: that of the packed bytes. */
    @Override
    public int compareTo(Name other) {
        return Arrays.compareUnsigned(packed, other.packed);
    }

    private String textFrom(int offset) {
        return new String(packed, offset, packed.length - offset, UTF_8);
    }

    private static boolean endsInUuid(String text) {
        int start = text.length() - UUID_CHARS;
        for (int i = 0; start >= 0 && i < UUID_CHARS; i++) {
            char c = text.charAt(start + i);
            boolean dash = i == 8 || i == 13 || i == 18 || i == 23;
            if (dash ? c != '-' : nibble(c) < 0) {
                return false;
            }
        }
        return start >= 0;
    }

    private static int nibble(char c) {
        return c < NIBBLES.length ? NIBBLES[c] : -1;
    }

    private static int trailingDigits(String text) {
        int start = text.length();
        while (start > 0 && isDigit(text.charAt(start - 1))) {
            start--;
        }
        return text.length() - start;
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }
}
