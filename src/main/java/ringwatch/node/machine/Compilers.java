package ringwatch.node.machine;

/**
 * Has Java's optimising compiler give way to transfers. A sudden load makes much code hot at once, and optimising it takes minutes
 * of a core. The quick compiler must not give way: code that waits for it is interpreted, which keeps the cores busy and so
 * would keep it waiting. See journal/bugs/cluster/ready-before-compiled.md.
 */
final class Compilers {
    private static final String OPTIMISING = "C2 CompilerThre";
    private static final int NICE_STEPS = 10;

    /** The launcher knows how many nodes share the machine. Without such cores, a compiler that gave way might never get its turn. */
    private static final boolean HAS_CORES_TO_SPARE = Boolean.getBoolean("ringwatch.cores.to.spare");

    private Compilers() {}

    /** Once is enough, since the launcher has Java start all their threads at once. */
    static void restrain() {
        if (HAS_CORES_TO_SPARE) {
            KernelThread.all()
                    .filter(thread -> thread.name().equals(OPTIMISING))
                    .forEach(thread -> thread.lowerPriority(NICE_STEPS));
        }
    }
}
