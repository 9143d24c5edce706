package ringwatch.store.sequences;

import java.util.Optional;
import ringwatch.store.FactStore;

/** The store for facts with random keys. It also keeps, for each shard, the note of what its files hold. */
public interface KeyedStore extends FactStore {
    Optional<byte[]> readNote(int shard);

    /** As with the label: if a crash keeps any later change, it keeps this too. A drop leaves it as it is. */
    void note(int shard, byte[] note);
}
