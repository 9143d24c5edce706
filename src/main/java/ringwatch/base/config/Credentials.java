package ringwatch.base.config;

import java.nio.file.Path;

/** One node's PEM files for TLS: the cluster's authority, and the certificate and PKCS#8 key that it gave the node. */
public record Credentials(Path authority, Path certificate, Path key) {
    /** Whom a node's certificate names. */
    public static String subjectOf(int node) {
        return "CN=node-" + node;
    }
}
