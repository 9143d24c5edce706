package ringwatch.serve.backup;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.base.wire.Sealed;

/** A {@link Part} as it is stored, with all that the command must know of it. It then need not decode and encode each fact. */
public record PackedPart(long erasedSince, @Nullable Cursor next, byte[] sealedPart) {
    public static final Sealed<PackedPart> SEALED = new Sealed<>(PackedPart.class, 101);

    public static PackedPart of(Part part) {
        return new PackedPart(part.erasedSince(), part.next(), Part.SEALED.seal(part));
    }

    /** A node of 0.3.0 answers with the part itself. */
    static Optional<PackedPart> in(byte[] answer) {
        return SEALED.isOf(answer)
                ? SEALED.open(answer)
                : Part.SEALED.open(answer).map(PackedPart::of);
    }
}
