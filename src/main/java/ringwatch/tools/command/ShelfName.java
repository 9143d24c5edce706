package ringwatch.tools.command;

import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import ringwatch.serve.shelf.FolderShelf;
import ringwatch.serve.shelf.Shelf;

/** Reads the argument that says where a backup or an archive lies. */
public final class ShelfName implements ITypeConverter<Shelf> {
    @Override
    public Shelf convert(String name) {
        return new FolderShelf(Path.of(name));
    }
}
