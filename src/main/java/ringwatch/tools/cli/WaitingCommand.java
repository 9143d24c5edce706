package ringwatch.tools.cli;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import ringwatch.client.FollowUps;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.Printing;
import ringwatch.tools.command.Replies;
import ringwatch.tools.command.SenderOptions;
import tools.jackson.databind.JsonNode;

@Command(name = "waiting", description = "Lists, releases and rejects the payments that wait: a bank's own, or all.")
final class WaitingCommand extends Printing {

    /** One payment, and who acts on it. */
    static final class Deed {
        @Mixin
        private DirOption dir = new DirOption();

        @Mixin
        private SenderOptions sender = new SenderOptions();

        @Parameters(paramLabel = "ID", description = "As `waiting list` shows.")
        private String id = "";

        @Option(names = "--why", required = true, paramLabel = "TEXT", description = "For the record.")
        private String why = "";

        JsonNode send(Function<FollowUps, CompletableFuture<Reply>> call) throws IOException {
            try (var client = new RingwatchClient(sender.settingsFor(dir))) {
                return call.apply(new FollowUps(client)).join().orThrow().json();
            }
        }
    }

    @Command(name = "list", description = "Prints one JSON line for each, the oldest first.")
    void list(@Mixin DirOption dir, @Mixin SenderOptions sender) throws IOException {
        try (var client = new RingwatchClient(sender.settingsFor(dir))) {
            Replies.forEachItem(client, "waiting", out()::println);
        }
    }

    @Command(name = "release", description = "Lets one be paid, unless anything speaks against that.")
    void release(@Mixin Deed deed) throws IOException {
        out().println(deed.send(calls -> calls.release(deed.id, deed.why)));
    }

    @Command(name = "reject", description = "Stops one for good.")
    void reject(@Mixin Deed deed) throws IOException {
        out().println(deed.send(calls -> calls.reject(deed.id, deed.why)));
    }
}
