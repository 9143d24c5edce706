package ringwatch.tools.cli;

import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The clusters of the latest formats. */
@ParameterizedClass
@ValueSource(strings = {"842b30a7", "0.2.0", "0.3.0", "0.4.0"})
class StoredClusterIT extends StoredClusterStory {}
