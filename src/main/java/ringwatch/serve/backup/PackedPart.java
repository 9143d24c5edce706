package ringwatch.serve.backup;

import org.jspecify.annotations.Nullable;
import ringwatch.base.wire.Sealed;

/** A {@link Part} as it is stored, with all that the command must know of it. It then need not decode and encode each fact. */
public record PackedPart(long erasedSince, @Nullable Cursor next, byte[] sealedPart) {
    public static final Sealed<PackedPart> SEALED = new Sealed<>(PackedPart.class, 101);

    public static PackedPart of(Part part) {
        return new PackedPart(part.erasedSince(), part.next(), Part.SEALED.seal(part));
    }
}
