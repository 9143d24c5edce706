package ringwatch.base.wire;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.base.model.Transfer;

/** Bytes and processor time of a row and a transfer: bare, with format tags, and with Protocol Buffers' numbered fields. */
final class CodecBenchmark {
    private static final int VALUES = 4096;
    private static final int ROUNDS = 40;
    private static final int CALLS = 50 * VALUES;
    private static final Random RANDOM = new Random(1);
    private static final Reason[] REASONS = Reason.values();
    private static final byte[] BUFFER = new byte[1024];

    private interface Fields {
        void write(CodedOutputStream out) throws IOException;
    }

    private CodecBenchmark() {}

    public static void main(String[] args) {
        var plain = Stream.generate(() -> row(List.of())).limit(VALUES).toList();
        var weak =
                Stream.generate(() -> row(List.of(Reason.RING))).limit(VALUES).toList();
        var transfers = Stream.generate(CodecBenchmark::transfer).limit(VALUES).toList();
        Codec<Row> bareRow = DerivedCodecs.in(Formats.LAST_UNTAGGED).of(Row.class);
        Codec<Transfer> bareTransfer = DerivedCodecs.in(Formats.LAST_UNTAGGED).of(Transfer.class);
        var row = Codec.of(Row.class);
        var transfer = Codec.of(Transfer.class);
        for (int pass = 0; pass < 3; pass++) {
            measure("row, bare", plain, bareRow::encode, bareRow::decode);
            measure("row, tags", plain, row::encode, row::decode);
            measure("row, numbered", plain, CodecBenchmark::numbered, CodecBenchmark::numberedRow);
            measure("weak row, tags", weak, row::encode, row::decode);
            measure("weak row, numbered", weak, CodecBenchmark::numbered, CodecBenchmark::numberedRow);
            measure("transfer, bare", transfers, bareTransfer::encode, bareTransfer::decode);
            measure("transfer, tags", transfers, transfer::encode, transfer::decode);
            measure("transfer, numbered", transfers, CodecBenchmark::numbered, CodecBenchmark::numberedTransfer);
        }
    }

    private static <T> void measure(String name, List<T> values, Function<T, byte[]> write, Function<byte[], T> read) {
        var bytes = values.stream().map(write).toList();
        if (!bytes.stream().map(read).toList().equals(values)) {
            throw new AssertionError(name + " reads back wrongly");
        }
        var kept = new Object[VALUES];
        System.out.printf(
                "%-20s %5.1f bytes, written in %3d ns, read in %3d ns%n",
                name,
                bytes.stream().mapToInt(each -> each.length).average().orElseThrow(),
                leastNanos(i -> kept[i] = write.apply(values.get(i))),
                leastNanos(i -> kept[i] = read.apply(bytes.get(i))));
    }

    private static long leastNanos(IntConsumer call) {
        var threads = ManagementFactory.getThreadMXBean();
        long least = Long.MAX_VALUE;
        for (int round = 0; round < ROUNDS; round++) {
            long start = threads.getCurrentThreadCpuTime();
            for (int i = 0; i < CALLS; i++) {
                call.accept(i % VALUES);
            }
            least = Math.min(least, (threads.getCurrentThreadCpuTime() - start) / CALLS);
        }
        return least;
    }

    private static Row row(List<Reason> weak) {
        return new Row(id(), RANDOM.nextLong(1L << 31), List.of(), micros(), 1000, weak);
    }

    private static Transfer transfer() {
        return new Transfer(id(), account(), account(), RANDOM.nextLong(1, 500_000), micros(), false, null);
    }

    private static Name id() {
        return Name.of("north:" + new UUID(RANDOM.nextLong(), RANDOM.nextLong()));
    }

    private static Name account() {
        return Name.of("DE%020d".formatted(RANDOM.nextLong(Long.MAX_VALUE)));
    }

    private static long micros() {
        return 1_800_000_000_000_000L + RANDOM.nextLong(1L << 40);
    }

    private static byte[] numbered(Row row) {
        return bytesOf(out -> {
            out.writeByteArray(1, row.id().packed());
            out.writeUInt64(2, row.position());
            out.writeUInt64(4, row.decidedAtMicros());
            out.writeUInt64(5, row.rulesVersion());
            for (var reason : row.weakReasons()) {
                out.writeEnum(6, Arrays.binarySearch(REASONS, reason));
            }
        });
    }

    private static byte[] numbered(Transfer transfer) {
        return bytesOf(out -> {
            out.writeByteArray(1, transfer.id().packed());
            out.writeByteArray(2, transfer.payer().packed());
            out.writeByteArray(3, transfer.payee().packed());
            out.writeUInt64(4, transfer.amountMinor());
            out.writeUInt64(5, transfer.timeMicros());
        });
    }

    private static Row numberedRow(byte[] bytes) {
        var names = new Name[2];
        long[] numbers = {0, 0, 0, 0, 0, 0, -1};
        parse(bytes, names, numbers);
        return new Row(
                names[1],
                numbers[2],
                List.of(),
                numbers[4],
                numbers[5],
                numbers[6] < 0 ? List.of() : List.of(REASONS[(int) numbers[6]]));
    }

    private static Transfer numberedTransfer(byte[] bytes) {
        var names = new Name[4];
        var numbers = new long[6];
        parse(bytes, names, numbers);
        return new Transfer(names[1], names[2], names[3], numbers[4], numbers[5], false, null);
    }

    private static byte[] bytesOf(Fields fields) {
        try {
            var out = CodedOutputStream.newInstance(BUFFER);
            fields.write(out);
            return Arrays.copyOf(BUFFER, out.getTotalBytesWritten());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void parse(byte[] bytes, Name[] names, long[] numbers) {
        try {
            var in = CodedInputStream.newInstance(bytes);
            for (int tag; (tag = in.readTag()) != 0; ) {
                if ((tag & 7) == 0) {
                    numbers[tag >>> 3] = in.readUInt64();
                } else {
                    names[tag >>> 3] = new Name(in.readByteArray());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
