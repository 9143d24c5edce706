package ringwatch.base.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** A file of the keys that backups and archives are encrypted under, oldest first. None is ever taken out of it. */
public record BackupKeys(Path file, List<Key> keys) {
    private static final int MOST_BYTES = 1 << 20;
    private static final String HEADING = """
            # Without this file, no backup or archive of this Ringwatch cluster can be restored.
            # Keep a copy away from the cluster, and away from its backups. Each line: the key's id, its cluster, its secret.
            """;

    /** One key, made for one cluster. */
    public record Key(String cluster, String secret) {
        private static final int ID_CHARS = 16;

        /** Tells nothing of the secret. It also serves as the checksum of the key's line. */
        public String id() {
            return Tokens.hash("id " + cluster + " " + secret).substring(0, ID_CHARS);
        }

        @Override
        public String toString() {
            return id();
        }
    }

    public static BackupKeys read(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new IOException(file + " is a folder. Give the file backup.key");
        }
        var keys = new ArrayList<Key>();
        try (var in = Files.newInputStream(file)) {
            // An editor may have saved it with a byte order mark, or in UTF-16. Only ASCII counts.
            var lines = new String(in.readNBytes(MOST_BYTES), ISO_8859_1)
                    .replaceAll("[\\x00\\x80-\\xFF]", "")
                    .lines();
            for (var line : lines.map(String::strip).toList()) {
                if (!line.isEmpty() && !line.startsWith("#")) {
                    keys.add(parse(line).orElseThrow(() -> unsound(file)));
                }
            }
        }
        if (keys.isEmpty()) {
            throw unsound(file);
        }
        return new BackupKeys(file, List.copyOf(keys));
    }

    public Optional<Key> find(String id) {
        return keys.stream().filter(key -> key.id().equals(id)).findAny();
    }

    public Optional<Key> firstOf(UUID cluster) {
        return keys.stream()
                .filter(key -> key.cluster.equals(cluster.toString()))
                .findFirst();
    }

    /** Whether a later line has another key of the same cluster, after the last that has this one. */
    public boolean isReplaced(Key key) {
        return keys.subList(keys.lastIndexOf(key) + 1, keys.size()).stream()
                .anyMatch(later -> later.cluster.equals(key.cluster));
    }

    BackupKeys withNewKeyFor(UUID cluster) {
        var added = new Key(cluster.toString(), Tokens.random());
        return new BackupKeys(
                file, Stream.concat(keys.stream(), Stream.of(added)).toList());
    }

    byte[] encode() {
        var text = new StringBuilder(HEADING);
        keys.forEach(key -> text.append(key.id() + " " + key.cluster + " " + key.secret + "\n"));
        return text.toString().getBytes(ISO_8859_1);
    }

    private static Optional<Key> parse(String line) {
        var words = line.split("\\s+", -1);
        return words.length != 3
                ? Optional.empty()
                : Optional.of(new Key(words[1], words[2]))
                        .filter(key -> key.id().equals(words[0]));
    }

    private static IOException unsound(Path file) {
        return new IOException(file + " is damaged, or is no backup.key. Use the copy that you keep elsewhere");
    }
}
