package ringwatch.serve.casework;

import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.model.Signature;
import ringwatch.pipeline.sink.Indexes;

/** What a {@link CaseIndex} keeps of an action on a transfer or an account. */
record Deed(long position, Thing.Actions subject, Action.Verb verb, String by) implements CaseIndex.News {
    /** Nothing for what the cluster does by itself, and for a bank's release: neither is a colleague's word. */
    static Optional<Deed> of(long position, Action action) {
        var deed = new Deed(position, new Thing.Actions(action.target(), action.subject()), action.verb(), action.by());
        return Optional.of(deed)
                .filter(_ -> action.target() != Action.Target.CASE
                        && !Signature.isOfCluster(action.by())
                        && !(action.verb() == Action.Verb.RELEASE && deed.isOfBank()));
    }

    /** A report is said of its payee too. */
    static Deed against(Action.Report report, long position) {
        return new Deed(position, new Thing.Actions(Action.Target.ACCOUNT, report.payee()), Action.Verb.REPORT, "");
    }

    boolean isReport() {
        return verb == Action.Verb.REPORT;
    }

    /** A resolution outdates a page that its whole case is closed or resolved from. A bank's does so only for letting money go. */
    Stream<Bearing> asResolutionBefore(Action.Verb next) {
        var text = "%s has since %s the case's transfer %s"
                .formatted(by, verb == Action.Verb.RELEASE ? "released" : "rejected", subject.subject());
        return next.loosens() || !isOfBank()
                ? Stream.of(new Bearing(position, 0, by, Bearing.Warning.NONE, text))
                : Stream.empty();
    }

    private boolean isOfBank() {
        return Indexes.bankOf(subject.subject()).equals(by);
    }
}
