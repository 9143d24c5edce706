package ringwatch.node.machine;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.model.TextRule;
import ringwatch.serve.api.FieldNames;

/** Follows {@code fields.json}. A node does not start on one that it cannot use, since it would refuse its banks' payments. */
final class FieldNamesWatch {
    private static final Logger LOG = LoggerFactory.getLogger(FieldNamesWatch.class);

    private final ClusterFolder folder;
    private TextRule names;
    private @Nullable String lastFault;

    FieldNamesWatch(ClusterFolder folder) {
        this.folder = folder;
        names = FieldNames.in(folder);
    }

    /** The last that could be used. */
    synchronized TextRule latest() {
        try {
            names = FieldNames.in(folder);
            lastFault = null;
        } catch (IllegalArgumentException e) {
            if (!Objects.equals(lastFault, e.getMessage())) {
                LOG.warn("The old names stay, and this node could not start again. {}", e.getMessage());
            }
            lastFault = e.getMessage();
        }
        return names;
    }
}
