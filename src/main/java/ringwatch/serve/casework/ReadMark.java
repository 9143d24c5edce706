package ringwatch.serve.casework;

import ringwatch.serve.query.Inquiries;

/** How far a read is up to date. Alerts have no positions, so it takes the number of the last alert too. */
public record ReadMark(long position, long alerts) {
    static ReadMark of(Inquiries.Moment moment) {
        return new ReadMark(moment.lastPosition(), moment.alerts());
    }
}
