package ringwatch.tools.cli;

import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** These stories take minutes, so three classes share the stored clusters. */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "packs-v1"})
class StoredFirstReleaseIT extends StoredClusterStory {}
