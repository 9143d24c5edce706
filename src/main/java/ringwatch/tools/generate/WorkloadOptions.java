package ringwatch.tools.generate;

import picocli.CommandLine.Option;

/** The options that name a workload, and this client's share of it. */
public final class WorkloadOptions {
    @Option(names = "--seed", description = "Picks one of many workloads of the same shape. Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(
            names = "--scale",
            defaultValue = "0.001",
            description = "From 0.000001 to 1, which is 1.5 billion transfers of history. Default: ${DEFAULT-VALUE}.")
    private double scale;

    @Option(
            names = "--part",
            paramLabel = "K/N",
            converter = Share.Parser.class,
            description = "Do only the Kth of N equal shares, so that N clients can work at once.")
    private Share share = Share.WHOLE;

    @Option(
            names = "--evasive",
            description = "Also plant rings that are hard to tell, split money, and innocent look-alikes.")
    private boolean evasive;

    public Meridian meridian() {
        return new Meridian(seed, scale, evasive);
    }

    public Share share() {
        return share;
    }
}
