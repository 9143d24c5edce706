package ringwatch.tools.command;

import picocli.CommandLine.Mixin;

/** A command that works on the cluster whose folder {@code --dir} names. */
public abstract class OnCluster extends Printing {
    @Mixin
    protected DirOption dir = new DirOption();
}
