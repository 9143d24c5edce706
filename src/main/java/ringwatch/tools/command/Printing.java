package ringwatch.tools.command;

import java.io.PrintWriter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Gives a command the streams of the command line that runs it. Results go to out, all else to err. */
public abstract class Printing {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    protected final CommandSpec spec() {
        return spec;
    }

    protected final PrintWriter out() {
        return spec.commandLine().getOut();
    }

    protected final PrintWriter err() {
        return spec.commandLine().getErr();
    }

    /** Thrown, it shows the usage and ends the command with status 2. */
    protected final ParameterException mistake(String message) {
        return new ParameterException(spec.commandLine(), message);
    }
}
