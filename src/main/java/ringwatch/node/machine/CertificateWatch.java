package ringwatch.node.machine;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.config.BadCertificate;
import ringwatch.base.config.Credentials;
import ringwatch.base.model.Member;

/** Lets a running node take new certificates from its files. One thread looks, and any may scrape. */
final class CertificateWatch {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);

    /** A key and its certificate do not fit for a moment, while someone copies them here. */
    private static final int LOOKS_BEFORE_WARNING = 5;

    private final Optional<Credentials> tls;
    private final Member self;
    private int badLooks;
    private volatile boolean isRefusing;

    /** Throws {@link BadCertificate} if the node could not work with its files. */
    CertificateWatch(Optional<Credentials> tls, Member self) {
        this.tls = tls;
        this.self = self;
        tls.ifPresent(credentials -> credentials.reload(self));
    }

    void look() {
        try {
            if (tls.isPresent() && tls.get().reload(self)) {
                LOG.info(
                        "Took new certificates, which end at {}",
                        tls.get().identity().end());
            }
            badLooks = 0;
        } catch (BadCertificate e) {
            if (++badLooks == LOOKS_BEFORE_WARNING) {
                LOG.warn("The old certificates stay, and this node could not start again: {}", e.getMessage());
            }
        }
        isRefusing = badLooks >= LOOKS_BEFORE_WARNING;
    }

    void show(PrometheusRegistry registry) {
        GaugeWithCallback.builder()
                .name("ringwatch_certificate_end_timestamp_seconds")
                .help("When the certificate that this node shows ends, or its authority's if that is sooner")
                .callback(gauge ->
                        gauge.call(tls.map(it -> (double) it.identity().end().getEpochSecond())
                                .orElse(Double.POSITIVE_INFINITY)))
                .register(registry);
        GaugeWithCallback.builder()
                .name("ringwatch_certificate_files_refused")
                .help("1 while the node's files for TLS have changed to something that it cannot use")
                .callback(gauge -> gauge.call(isRefusing ? 1 : 0))
                .register(registry);
    }
}
