package ringwatch.tools.audit;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import tools.jackson.databind.JsonNode;

/** An alert as the API shows it. */
public record ShownAlert(
        String id,
        Reason kind,
        Name transfer,
        List<Name> transfers,
        List<Name> accounts,
        List<String> links,
        boolean weak,
        @Nullable String caseId,
        long announcedThrough) {
    public static ShownAlert of(JsonNode json) {
        return new ShownAlert(
                json.required("id").asString(),
                reason(json.required("kind")),
                Name.of(json.required("transfer").asString()),
                names(json.path("transfers")),
                names(json.path("accounts")),
                json.path("links").valueStream().map(JsonNode::asString).toList(),
                json.path("strength").asString("strong").equals("weak"),
                json.path("case").stringValue(null),
                json.required("announced_through").asLong());
    }

    /** As if it were strong. */
    Evidence evidence(long highestPosition) {
        return new Evidence(kind, transfers, accounts, links, highestPosition);
    }

    /** Whether its id and its case are those that follow from its content. */
    boolean isKeyedRightly() {
        if (accounts.isEmpty() || kind == Reason.TIMEOUT) {
            return false;
        }
        var alert = new Alert(0, transfer, 0, 0, evidence(0), announcedThrough, 0);
        boolean isGathered = kind == Reason.REPORT
                && Alert.caseOfReportsAgainst(accounts.getLast()).equals(caseId);
        return alert.id().equals(id) && (isGathered || Objects.equals(weak ? null : alert.caseId(), caseId));
    }

    static Reason reason(JsonNode label) {
        return Reason.valueOf(label.asString().toUpperCase(Locale.ROOT));
    }

    private static List<Name> names(JsonNode array) {
        return array.valueStream().map(name -> Name.of(name.asString())).toList();
    }
}
