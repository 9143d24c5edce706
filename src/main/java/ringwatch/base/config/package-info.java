/** A cluster's folder: the settings fixed at its creation, and its credentials. */
@NullMarked
package ringwatch.base.config;

import org.jspecify.annotations.NullMarked;
