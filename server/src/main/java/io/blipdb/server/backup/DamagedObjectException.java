package io.blipdb.server.backup;

import java.io.IOException;

/** The server answered, and an object is not what was written. Unlike a failed request, a retry does not help. */
public final class DamagedObjectException extends IOException {
    DamagedObjectException(ObjectStore store, String key, String problem) {
        super("the object %s/%s %s".formatted(store, key, problem));
    }
}
