package ringwatch.store.edges;

/** Verified bytes of a run, read eight at a time by their place in its file. */
interface Words {
    long word(long offset);
}
