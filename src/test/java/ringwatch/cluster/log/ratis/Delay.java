package ringwatch.cluster.log.ratis;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.time.Duration;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/** Holds up a thread of Ratis where it logs a line, as a busy machine might. Ratis has no other hook there. */
final class Delay extends TurboFilter implements AutoCloseable {
    private final LoggerContext logging = (LoggerContext) LoggerFactory.getILoggerFactory();
    private final String words;
    private final Duration duration;
    private volatile boolean isOver;

    Delay(String words, Duration duration) {
        this.words = words;
        this.duration = duration;
        logging.addTurboFilter(this);
    }

    boolean isOver() {
        return isOver;
    }

    @Override
    public FilterReply decide(Marker marker, Logger logger, Level level, String line, Object[] values, Throwable e) {
        if (line != null && line.contains(words)) {
            Members.pause(duration);
            isOver = true;
        }
        return FilterReply.NEUTRAL;
    }

    @Override
    public void close() {
        logging.getTurboFilterList().remove(this);
    }
}
