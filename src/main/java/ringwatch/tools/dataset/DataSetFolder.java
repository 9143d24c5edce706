package ringwatch.tools.dataset;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import ringwatch.base.input.BadInput;

/** The files of a data set. Their names are spelt as freely as a header's. */
final class DataSetFolder {
    private final List<Path> files;

    DataSetFolder(Path folder) throws IOException {
        if (Files.isRegularFile(folder)) {
            throw new IOException(folder + " is a file. Give the folder that holds the data set's files");
        }
        try (var listed = Files.list(folder)) {
            files = listed.sorted().toList();
        }
    }

    Optional<Path> find(FileKind kind) {
        var found = files.stream().filter(file -> isOf(kind, file)).toList();
        if (found.size() > 1) {
            throw new BadInput("Both " + found.get(0) + " and " + found.get(1) + " exist. Keep one");
        }
        return found.stream().findAny();
    }

    /** Those that may have been meant to load: any other CSV file, and a known name with another ending. */
    List<Path> unread() {
        return files.stream()
                .filter(file -> FileKind.ofDataSet().noneMatch(kind -> isOf(kind, file)))
                .filter(file -> nameOf(file).matches("(?s)[^.].*\\.[ct]sv(\\..*)?")
                        || FileKind.ofDataSet().anyMatch(kind -> nameOf(file).startsWith(Header.normal(kind.name()))))
                .toList();
    }

    private static boolean isOf(FileKind kind, Path file) {
        var name = Header.normal(kind.fileName());
        // A mark before or after the name, as in _flags.csv, is how people set a file aside.
        return (nameOf(file).equals(name) || nameOf(file).equals(name + ".gz"))
                && String.valueOf(file.getFileName()).matches("\\p{L}[^.]*\\p{L}\\..*");
    }

    private static String nameOf(Path file) {
        return Header.normal(String.valueOf(file.getFileName()));
    }
}
