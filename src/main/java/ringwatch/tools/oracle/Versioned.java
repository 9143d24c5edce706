package ringwatch.tools.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A value that changes at rising positions. */
final class Versioned<T> {
    private record Version<T>(long position, T value) {}

    private final List<Version<T>> versions = new ArrayList<>(0);

    void set(long position, T value) {
        versions.add(new Version<>(position, value));
    }

    List<T> ever() {
        return versions.stream().map(Version::value).toList();
    }

    Optional<T> at(long position) {
        for (var version : versions.reversed()) {
            if (version.position <= position) {
                return Optional.of(version.value);
            }
        }
        return Optional.empty();
    }
}
