package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Reason;

/** Each reason that holds raises one alert, with evidence that the oracle accepts, at one place in the feed. */
final class OneSoundAlert implements Checker {
    private final Witness witness;
    private final List<Alert> feed = new ArrayList<>();
    private final Set<String> ids = new HashSet<>();

    OneSoundAlert(Witness witness) {
        this.witness = witness;
    }

    @Override
    public void on(Seen seen) {
        if (seen instanceof Seen.AlertRead(var _, int place, var alert)) {
            if (place == feed.size()) {
                check(alert);
                feed.add(alert);
            }
            require(feed.get(place).equals(alert), "The feed of alerts is the same everywhere", seen, feed.get(place));
        }
    }

    @Override
    public void atEnd() {
        witness.owedAlerts.forEach(
                owed -> require(ids.contains(owed.alertId()), "Every reason raises its alert", owed));
    }

    private void check(Alert alert) {
        require(ids.add(Witness.alertKey(alert.position(), alert.evidence().kind())), "An alert is raised once", alert);
        if (alert.evidence().kind() == Reason.REPORT) {
            require(
                    witness.saved.stream()
                            .anyMatch(saved -> saved.event() instanceof Event.Acted(var action)
                                    && action.verb() == Action.Verb.REPORT
                                    && action.transferPosition() == alert.position()),
                    "A report's alert has its report",
                    alert);
            return;
        }
        require(
                witness.at(alert.position(), alert.transfer())
                        .filter(first ->
                                first.reasons().contains(alert.evidence().kind()))
                        .isPresent(),
                "An alert's reason holds",
                alert);
        var fault = witness.oracle.fault(alert.position(), alert.evidence());
        require(fault.isEmpty(), "An alert's evidence is sound", fault, alert);
    }
}
