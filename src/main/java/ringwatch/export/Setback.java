package ringwatch.export;

/** An outage of either side, or a rival exporter. Whatever it cut short, starting again from the target's bookmark is right. */
final class Setback extends RuntimeException {
    Setback(String message) {
        super(message);
    }
}
