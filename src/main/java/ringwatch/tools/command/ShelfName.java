package ringwatch.tools.command;

import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import ringwatch.serve.shelf.FolderShelf;
import ringwatch.serve.shelf.S3Settings;
import ringwatch.serve.shelf.S3Shelf;
import ringwatch.serve.shelf.Shelf;

/** Reads the argument that says where a backup or an archive lies: a folder, or {@code s3://BUCKET/PREFIX}. */
public class ShelfName implements ITypeConverter<Shelf> {
    /** For a command that tries again by itself. */
    public static final class Brief extends ShelfName {
        @Override
        int attempts() {
            return S3Shelf.BRIEF;
        }
    }

    int attempts() {
        return S3Shelf.PATIENT;
    }

    @Override
    public Shelf convert(String name) {
        try {
            // Another scheme would otherwise make a folder of that name on this machine, unnoticed.
            return name.matches("(?i)s3:.*|\\w+://.*")
                    ? new S3Shelf(name, new S3Settings(System.getenv()), attempts())
                    : new FolderShelf(Path.of(name));
        } catch (IllegalArgumentException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }
}
