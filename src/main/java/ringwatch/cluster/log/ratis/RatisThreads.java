package ringwatch.cluster.log.ratis;

import java.util.function.BooleanSupplier;

/**
 * The threads of one Ratis server. Ratis closes its log without waiting for them, so one that is still at work may throw.
 * That is harmless. While the server runs, a thread that dies is fatal.
 */
final class RatisThreads extends ThreadGroup {
    private final Context context;
    private volatile BooleanSupplier isAlive = () -> true;

    RatisThreads(Context context) {
        super("ratis-" + context.node());
        this.context = context;
    }

    void runWhile(BooleanSupplier serverIsAlive) {
        isAlive = serverIsAlive;
    }

    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
        if (isAlive.getAsBoolean()) {
            context.fatal().accept(failure);
        } else {
            context.logger().debug("{} failed while its server was closing", thread.getName(), failure);
        }
    }
}
