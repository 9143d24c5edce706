package ringwatch.pipeline.check.trail;

import ringwatch.base.model.Keys;
import ringwatch.base.model.Subject;

/** A judged transfer's two keys. It is in no ring unless some path, of legs through its position, leads from payee to payer. */
record Ends(long position, long payer, long payee) {
    static Ends of(Keys keys, Subject subject) {
        var transfer = subject.transfer();
        return new Ends(subject.position(), keys.key(transfer.payer()), keys.key(transfer.payee()));
    }

    long start(Heading heading) {
        return heading == Heading.FORWARD ? payee : payer;
    }

    long goal(Heading heading) {
        return start(heading.opposite());
    }
}
