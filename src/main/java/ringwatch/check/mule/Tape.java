package ringwatch.check.mule;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import ringwatch.wire.Codec;

/** A filter's notes in order, as chunks of bytes. A full chunk never changes, so it is stored once. */
final class Tape {
    /** All of a tape at one moment. It costs a copy of the tail alone. */
    record Image(int chunkBits, List<byte[]> chunks, byte[] tail) {}

    private static final Codec<Note> NOTE = Codec.of(Note.class);

    private final int chunkBits;
    private final List<byte[]> chunks;
    private final Output tail = new Output(Codec.FIRST_BUFFER_BYTES, -1);

    Tape(int chunkBits) {
        this(new Image(chunkBits, List.of(), new byte[0]));
    }

    Tape(Image image) {
        chunkBits = image.chunkBits;
        chunks = new ArrayList<>(image.chunks);
        tail.writeBytes(image.tail);
    }

    /** The address that the next note gets. Addresses rise. */
    int end() {
        return address(chunks.size(), tail.position());
    }

    int append(Note note) {
        int address = end();
        NOTE.write(tail, note);
        if (tail.position() >= 1 << chunkBits) {
            chunks.add(tail.toBytes());
            tail.reset();
        }
        return address;
    }

    Note at(int address) {
        var in = open(address >> chunkBits);
        in.setPosition(address & ((1 << chunkBits) - 1));
        return NOTE.read(in);
    }

    void forEach(ObjIntConsumer<Note> action) {
        for (int chunk = 0; chunk <= chunks.size(); chunk++) {
            for (var in = open(chunk); in.position() < in.limit(); ) {
                int address = address(chunk, in.position());
                action.accept(NOTE.read(in), address);
            }
        }
    }

    Image image() {
        return new Image(chunkBits, List.copyOf(chunks), tail.toBytes());
    }

    private Input open(int chunk) {
        return chunk < chunks.size() ? new Input(chunks.get(chunk)) : new Input(tail.getBuffer(), 0, tail.position());
    }

    private int address(int chunk, int offset) {
        return Math.toIntExact(((long) chunk << chunkBits) + offset);
    }
}
