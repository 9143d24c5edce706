/** A cluster's folder: the settings fixed at its creation, and its credentials. */
@NullMarked
package ringwatch.config;

import org.jspecify.annotations.NullMarked;
