package ringwatch.base.config;

import java.nio.file.Path;

/** A file for TLS cannot be used. The message names it, and says why. */
public final class BadCertificate extends IllegalArgumentException {

    BadCertificate(Path file, String fault) {
        super(file + " " + fault);
    }
}
