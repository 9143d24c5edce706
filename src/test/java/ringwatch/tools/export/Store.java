package ringwatch.tools.export;

import java.util.List;
import tools.jackson.databind.JsonNode;

/** A real server that exports go to. A <i>place</i> is a schema or a prefix. */
interface Store extends AutoCloseable {
    /** What follows {@code export} on the command line. */
    List<String> arguments(String place);

    Target target(String place);

    /** What a reader sees, in the form of the API, duplicates and all. */
    List<JsonNode> read(String place, Feed feed) throws Exception;

    /** Fills the place's decisions with something that no exporter wrote. */
    void occupy(String place) throws Exception;

    /** With SIGKILL. */
    void kill() throws Exception;

    void start() throws Exception;

    @Override
    void close();
}
