package ringwatch.tools.cli;

import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import ringwatch.client.Call;
import ringwatch.tools.command.OnCluster;
import ringwatch.tools.command.Replies;
import tools.jackson.databind.JsonNode;

@Command(name = "clock", description = "Shows the clocks of the log's members, and whether transfers can be stamped.")
final class ClockCommand extends OnCluster implements Runnable {
    @Option(
            names = "--reset-stamps",
            description = "Lets stamps that stand ahead go on from the agreed time. Saved transfers keep theirs.")
    private boolean resetStamps;

    @Override
    public void run() {
        try (var client = dir.connect()) {
            var shown = client.get("/v1/clock").join().orThrow().json();
            if (resetStamps && shown.hasNonNull("last_stamp")) {
                var path = "/v1/clock/reset?last_stamp="
                        + Call.encode(shown.required("last_stamp").asString());
                shown = Replies.jsonOf(
                        client.call(Call.post(path, Call.JSON, new byte[0]).asRepeatable()));
            }
            print(shown);
        }
    }

    private void print(JsonNode shown) {
        out().println("time:        " + shown.required("time").asString());
        out().println("last stamp:  " + shown.required("last_stamp").stringValue("none"));
        for (var member : shown.required("members")) {
            var offset = member.path("offset_seconds");
            out().printf(
                            "%-12s %s%n",
                            "node " + member.required("id") + ":",
                            offset.isNumber()
                                    ? String.format(Locale.ROOT, "%+,.3f s", offset.asDouble())
                                    : "not heard");
        }
        out().println(shown.required("refusal").stringValue("Transfers without `time` are stamped") + ".");
    }
}
