package ringwatch.tools.warmup;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;

/** Keeps a rehearsal's elections and refusals out of the real node's log, where an operator would take them for real. */
public final class OffTheRecord extends Filter<ILoggingEvent> {
    @Override
    public FilterReply decide(ILoggingEvent event) {
        return event.getThreadName().startsWith(Stage.THREAD_PREFIX) ? FilterReply.DENY : FilterReply.NEUTRAL;
    }
}
