package io.blipdb.server.archive;

import io.blipdb.server.backup.DamagedObjectException;
import io.blipdb.server.backup.EncryptedObjects;
import io.blipdb.server.backup.ObjectStore.Metadata;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A file in object storage. Each sync writes all of it to a new object {@code KEY/SIZE}, and then deletes the previous
 * one. The longest counts, so a delayed request cannot shorten the file.
 */
record ObjectFile(EncryptedObjects objects, String key, String listedVersionKey) implements ArchiveFile {
    static ObjectFile ofVersion(EncryptedObjects objects, String versionKey) {
        return new ObjectFile(objects, versionKey.substring(0, versionKey.lastIndexOf('/')), versionKey);
    }

    static RecordWriter createFile(EncryptedObjects objects, String key) throws IOException {
        new ObjectFile(objects, key, "").delete();
        var content = new ByteArrayOutputStream();
        return new RecordWriter(content) {
            private @Nullable String previousKey;

            @Override
            void syncOutput() throws IOException {
                String versionKey = "%s/%010d".formatted(key, content.size());
                objects.writeObject(versionKey, content.toByteArray());
                // Without its header, no object of the prefix can be decrypted.
                objects.checkHeaderUnchanged();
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
        return key.substring(key.lastIndexOf('/') + 1);
    }

    @Override
    public RecordReader openReader() throws IOException {
        String versionKey = listedVersionKey;
        while (true) {
            try {
                byte[] content = objects.readObject(versionKey);
                return new RecordReader(new ByteArrayInputStream(content), content.length);
            } catch (DamagedObjectException _) {
                // A running member may have extended the file since the listing.
                versionKey = objects.getStore().listObjects(key + "/").higherKey(versionKey);
                if (versionKey == null) {
                    // One byte is no record, so the file reads as damaged and another member's can replace it.
                    return new RecordReader(new ByteArrayInputStream(new byte[1]), 1);
                }
            }
        }
    }

    @Override
    public long delete() throws IOException {
        long sizeBytes = 0;
        for (Map.Entry<String, Metadata> version :
                objects.getStore().listObjects(key + "/").entrySet()) {
            objects.getStore().deleteObject(version.getKey());
            sizeBytes += version.getValue().sizeBytes();
        }
        return sizeBytes;
    }

    @Override
    public String toString() {
        return objects.getStore() + "/" + listedVersionKey;
    }
}
