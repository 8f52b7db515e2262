package io.blipdb.server.archive;

import java.io.IOException;

/** What a process has read from an archive, or written to it, may no longer be there. */
final class ArchiveChangedException extends IOException {
    private static final long serialVersionUID = 1;

    ArchiveChangedException(String message) {
        super(message);
    }
}
