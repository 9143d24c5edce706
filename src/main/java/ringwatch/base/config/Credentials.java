package ringwatch.base.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Member;

/** One node's PEM files for TLS, and the identity that it has taken from them. Any thread may call. */
public final class Credentials {
    private final Path authority;
    private final Path certificate;
    private final Path key;
    private final List<Consumer<NodeIdentity>> followers = new ArrayList<>();
    private @Nullable NodeIdentity identity;

    public Credentials(Path authority, Path certificate, Path key) {
        this.authority = authority;
        this.certificate = certificate;
        this.key = key;
    }

    public Path authority() {
        return authority;
    }

    public Path certificate() {
        return certificate;
    }

    public Path key() {
        return key;
    }

    public synchronized NodeIdentity identity() {
        if (identity == null) {
            identity = new NodeIdentity(read());
        }
        return identity;
    }

    /** Calls whenever {@link #reload} takes a new identity. */
    public synchronized void onChange(Consumer<NodeIdentity> follower) {
        followers.add(follower);
    }

    /**
     * Takes the files if they have changed, and returns whether they had.
     *
     * @throws BadCertificate if they would not serve this node, as while they are half copied. The old identity stays.
     */
    public synchronized boolean reload(Member node) {
        var files = read();
        if (identity != null && identity.isFrom(files)) {
            return false;
        }
        var next = new NodeIdentity(files);
        next.requireFitFor(node);
        identity = next;
        followers.forEach(follower -> follower.accept(next));
        return true;
    }

    private NodeIdentity.Source read() {
        return new NodeIdentity.Source(Pem.read(authority), Pem.read(certificate), Pem.read(key));
    }
}
