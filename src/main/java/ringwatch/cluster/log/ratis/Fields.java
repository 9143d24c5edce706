package ringwatch.cluster.log.ratis;

/** Replaces the parts of Ratis for which it has no setting. */
final class Fields {
    private Fields() {}

    static void set(Object owner, String name, Object value) {
        try {
            var field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            field.set(owner, value);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This version of Ratis keeps its " + name + " elsewhere", e);
        }
    }
}
