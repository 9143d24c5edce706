package ringwatch.tools.cli;

import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The clusters of the builds that followed the first release. */
@ParameterizedClass
@ValueSource(strings = {"fd837d6", "packs-v2"})
class StoredEarlyBuildsIT extends StoredClusterStory {}
