package ringwatch.node.machine;

import java.util.regex.Pattern;
import ringwatch.base.loop.Nanos;

/**
 * Lets the threads that a transfer waits for take a core as soon as they wake. Linux has a waking thread wait until the running
 * one has used its time slice of about 3 ms, unless the waking one asks for shorter slices. That needs no privilege, and gives it
 * no larger share of the processor. Kernels before 6.12 ignore it.
 */
final class TimeSlices {
    /** Ratis starts new threads for each term. */
    static final long REPEAT_NANOS = Nanos.seconds(5);

    /** These only pass work on. Ratis begins the names of its threads with the member's number. */
    private static final Pattern RELAYS = Pattern.compile("check-sockets|front|serve|log-loop.*|\\d+@group.*");

    private static final Pattern WORKERS = Pattern.compile("(check|disk)-\\d+|write|vert\\.x-event.*");
    private static final long RELAY_NANOS = Nanos.micros(100);
    private static final long WORKER_NANOS = Nanos.micros(700);

    private TimeSlices() {}

    /** Goes by the names of this process's threads, since libraries start most of them. */
    static void shorten() {
        KernelThread.all().forEach(thread -> {
            var name = thread.name();
            if (RELAYS.matcher(name).matches()) {
                thread.askForSlices(RELAY_NANOS);
            } else if (WORKERS.matcher(name).matches()) {
                thread.askForSlices(WORKER_NANOS);
            }
        });
    }
}
