package io.blipdb.server.archive;

import io.blipdb.server.backup.DamagedObjectException;
import io.blipdb.server.backup.EncryptedObjects;
import io.blipdb.server.backup.ObjectStore.Metadata;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A file in object storage. Each sync writes all of it to a new object {@code KEY/SIZE}, and then deletes the previous
 * one. The longest counts, and a writer deletes a version only once it has stored a longer one, so no delayed request
 * can shorten the file.
 */
record ObjectFile(EncryptedObjects objects, String listedVersionKey) implements ArchiveFile {
    static RecordWriter createFile(EncryptedObjects objects, String key, ArchiveHistory history) {
        var content = new ByteArrayOutputStream();
        return new RecordWriter(content) {
            private @Nullable String previousKey;

            @Override
            void syncOutput() throws IOException {
                String versionKey = "%s/%010d".formatted(key, content.size());
                objects.writeObject(versionKey, content.toByteArray());
                history.checkCurrent();
                if (previousKey != null && !previousKey.equals(versionKey)) {
                    objects.getStore().deleteObject(previousKey);
                }
                previousKey = versionKey;
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public String getName() {
        String key = getKey();
        return key.substring(key.lastIndexOf('/') + 1);
    }

    @Override
    public long readSizeBytes() {
        return Long.parseLong(listedVersionKey.substring(getKey().length() + 1));
    }

    @Override
    public RecordReader openReader() throws IOException {
        Set<String> unreadableKeys = new HashSet<>();
        String versionKey = listedVersionKey;
        while (true) {
            try {
                byte[] content = objects.readObject(versionKey);
                return new RecordReader(new ByteArrayInputStream(content), content.length);
            } catch (DamagedObjectException _) {
                // Its member may have extended the file since the listing, or have begun to write a damaged one again.
                unreadableKeys.add(versionKey);
                NavigableMap<String, Metadata> versions = listVersions();
                versions.keySet().removeAll(unreadableKeys);
                if (versions.isEmpty()) {
                    // One byte is no record, so the file reads as damaged and another member's can replace it.
                    return new RecordReader(new ByteArrayInputStream(new byte[1]), 1);
                }
                versionKey = versions.lastKey();
            }
        }
    }

    @Override
    public long delete() throws IOException {
        long sizeBytes = 0;
        for (Map.Entry<String, Metadata> version : listVersions().entrySet()) {
            objects.getStore().deleteObject(version.getKey());
            sizeBytes += version.getValue().sizeBytes();
        }
        return sizeBytes;
    }

    @Override
    public String toString() {
        return objects.getStore() + "/" + listedVersionKey;
    }

    private String getKey() {
        return listedVersionKey.substring(0, listedVersionKey.lastIndexOf('/'));
    }

    private NavigableMap<String, Metadata> listVersions() throws IOException {
        return objects.getStore().listObjects(getKey() + "/");
    }
}
