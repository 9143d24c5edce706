package ringwatch.base.config;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** All that the client takes from a cluster's folder. The client's own artifact has no other class that knows of folders. */
public interface AdminAccess {
    /** Of the nodes that hold the graph. Those that only keep the log are spared, since every transfer waits for them. */
    List<URI> graphUrls();

    String adminToken();

    /** The certificate that clients trust. Empty for a cluster without TLS. */
    Optional<Path> authority();
}
