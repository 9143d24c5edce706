package ringwatch.store.disk;

import java.util.Optional;

/** The numbers of Linux that differ between processors, and for which the C library has no function. */
record Abi(int directFlag, long ioSetup, long ioDestroy, long ioSubmit, long ioGetEvents) {
    static final Optional<Abi> OF_MACHINE = switch (System.getProperty("os.arch")) {
        case "amd64" -> Optional.of(new Abi(0x4000, 206, 207, 209, 208));
        case "aarch64" -> Optional.of(new Abi(0x10000, 0, 1, 2, 4));
        default -> Optional.empty();
    };
}
