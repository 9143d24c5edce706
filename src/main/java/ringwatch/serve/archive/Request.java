package ringwatch.serve.archive;

import org.jspecify.annotations.Nullable;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.ledger.Archives;
import ringwatch.cluster.ledger.Parcel;

/** What an archiver asks of a node. Asking twice is harmless. */
public record Request(String cluster, Wish wish) {
    public static final Sealed<Request> SEALED = new Sealed<>(Request.class, 1);

    /** Add new kinds at the end. */
    public sealed interface Wish {}

    /** For an {@link Answer.Page}. It needs no quorum, so the last entries of a failing cluster can still be had. */
    public record Entries(long afterIndex) implements Wish {}

    /** For {@link Answer.Contents} or {@link Answer.NoParcel}. */
    public record WholeParcel(Parcel parcel) implements Wish {}

    /** Offers the log a note, once, if there is one. The {@link Answer.Standing} tells what came of it. */
    public record Tell(Archives.@Nullable Note note) implements Wish {}
}
