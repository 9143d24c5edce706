package ringwatch.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import ringwatch.client.Call;
import ringwatch.client.FollowUps;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.Printing;
import ringwatch.tools.command.Replies;

@Command(
        name = "approvals",
        description = "Lists, shows, approves and declines the changes that wait for a second name.")
final class ApprovalsCommand extends Printing {

    /** Who asks. */
    static final class Caller {
        @Mixin
        private DirOption dir = new DirOption();

        @Option(
                names = "--token-file",
                paramLabel = "FILE",
                description = "Holds your own token. Default: the admin token in DIR.")
        private @Nullable Path tokenFile;

        RingwatchClient connect() throws IOException {
            return dir.connectAs(tokenFile);
        }
    }

    /** An answer to one request. */
    static final class Answerer {
        @Mixin
        private Caller caller = new Caller();

        @Parameters(paramLabel = "ID", description = "As `approvals list` shows.")
        private String id = "";

        void answer(boolean approve, @Nullable String seen) throws IOException {
            try (var client = caller.connect()) {
                new FollowUps(client).answer(id, approve, seen).join().orThrow();
            }
        }
    }

    @Command(name = "list", description = "Lists each request's id, who asked, when, and for what.")
    void list(@Mixin Caller caller) throws IOException {
        try (var client = caller.connect()) {
            Replies.forEachItem(
                    client,
                    "approvals",
                    item -> out().printf(
                                    "%s  %s  %s  %s %s%n",
                                    item.required("id").asString(),
                                    item.required("at").asString(),
                                    item.required("who").asString(),
                                    item.required("kind").asString(),
                                    item.required("what")));
        }
    }

    @Command(name = "show", description = "Prints a request as JSON, with all that bears on it.")
    void show(
            @Mixin Caller caller, @Parameters(paramLabel = "ID", description = "As `approvals list` shows.") String id)
            throws IOException {
        try (var client = caller.connect()) {
            out().println(Replies.jsonOf(client.get("/v1/approvals/" + Call.encode(id)))
                    .toPrettyString());
        }
    }

    @Command(name = "approve", description = "Lets another name's change count.")
    void approve(
            @Mixin Answerer answerer,
            @Option(
                            names = "--seen",
                            paramLabel = "SEEN",
                            description =
                                    "From `approvals show`. Without it, any warning that you may have missed stops the approval.")
                    @Nullable
                    String seen)
            throws IOException {
        answerer.answer(true, seen);
        out().println("Approved " + answerer.id);
    }

    @Command(name = "decline", description = "Ends another name's request, or withdraws your own.")
    void decline(@Mixin Answerer answerer) throws IOException {
        answerer.answer(false, null);
        out().println("Declined " + answerer.id);
    }
}
