package ringwatch.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.security.Security;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;
import ringwatch.base.input.BadInput;
import ringwatch.base.wire.Release;
import ringwatch.client.CallFailed;
import ringwatch.tools.archive.ArchiveCommand;
import ringwatch.tools.audit.AuditCommand;
import ringwatch.tools.backtest.BacktestCommand;
import ringwatch.tools.bench.BenchCommand;
import ringwatch.tools.bench.MergeCommand;
import ringwatch.tools.command.Failure;
import ringwatch.tools.demo.DemoCommand;
import ringwatch.tools.export.BridgeCommand;
import ringwatch.tools.export.ExportCommand;
import ringwatch.tools.generate.GenerateCommand;

/** The {@code ringwatch} command. Exit status 0 is success, 1 a failure and 2 a mistake in the arguments. */
@Command(
        name = "ringwatch",
        description = "A streaming fraud checker for a clearing hub.",
        mixinStandardHelpOptions = true,
        version = "Ringwatch " + Release.VERSION,
        scope = ScopeType.INHERIT,
        subcommands = {
            DemoCommand.class,
            UpCommand.class,
            DownCommand.class,
            InitCommand.class,
            NodeCommand.class,
            StatusCommand.class,
            ImportCommand.class,
            SubmitCommand.class,
            OutcomesCommand.class,
            WaitingCommand.class,
            TokenCommand.class,
            ProviderCommand.class,
            SignInCommand.class,
            ApprovalsCommand.class,
            ChangesCommand.class,
            NodesCommand.class,
            CertificatesCommand.class,
            BackupCommand.class,
            ArchiveCommand.class,
            RestoreCommand.class,
            RetentionCommand.class,
            ClockCommand.class,
            UpgradeCommand.class,
            GenerateCommand.class,
            BenchCommand.class,
            MergeCommand.class,
            AuditCommand.class,
            ExportCommand.class,
            BridgeCommand.class,
            BacktestCommand.class,
            HelpCommand.class,
        })
public final class Main {
    static {
        // A name server may be lost with a site. The JVM then gives a host's last address, if this is set before its
        // first look-up.
        Security.setProperty(
                "networkaddress.cache.stale.ttl",
                Long.toString(Duration.ofDays(365).toSeconds()));
        // By default it would miss a host that has moved for 30 s, and a new one for 10 s.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }

    private Main() {}

    public static void main(String[] args) {
        System.exit(commandLine().execute(args));
    }

    /** The whole command line, for callers that run a command in their own process. */
    public static CommandLine commandLine() {
        return new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
                .setExecutionStrategy(Main::run)
                .setExecutionExceptionHandler((failure, command, _) -> {
                    report(failure, command.getErr());
                    return 1;
                });
    }

    /** A writer keeps its failures to itself, so a full disk would cut the results short unsaid. */
    private static int run(ParseResult parsed) {
        int status = new RunLast().execute(parsed);
        var line = parsed.commandSpec().commandLine();
        if (line.getOut().checkError()) {
            line.getErr().println("ringwatch: the output could not be written, and is incomplete");
            return Math.max(status, 1);
        }
        return status;
    }

    /** What a user can put right gets one line. Anything else is a bug, and gets its stack. */
    private static void report(Throwable failure, PrintWriter err) {
        var cause = failure.getCause();
        switch (failure) {
            case CompletionException _, ExecutionException _, UncheckedIOException _
            when cause != null -> report(cause, err);
            case NoSuchFileException e -> err.println("ringwatch: " + e.getFile() + " does not exist");
            case AccessDeniedException e -> err.println("ringwatch: no permission for " + e.getFile());
            case Failure _, BadInput _, CallFailed _, IllegalArgumentException _, IOException _ ->
                err.println("ringwatch: " + failure.getMessage());
            default -> failure.printStackTrace(err);
        }
    }
}
