package ringwatch.base.config;

import org.jspecify.annotations.Nullable;

/**
 * What a running node keeps reading from {@code cluster.json}, because it is not in the log.
 *
 * @param rotatedMicros when the admin token was last replaced. 0 if that is not known to have happened
 * @param sealingKey null until a cluster of an earlier release is given one
 */
public record FolderSecrets(
        String adminTokenHash, long rotatedMicros, @Nullable SealingKey sealingKey) {}
