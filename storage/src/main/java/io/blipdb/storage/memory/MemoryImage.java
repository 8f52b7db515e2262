package io.blipdb.storage.memory;

import io.blipdb.storage.Directories;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The checkpoint format of a {@link MemoryStore}: one file of length-prefixed arrays. */
record MemoryImage(RecoveryPoint recoveryPoint, List<Mutation.Put> entries) {
    private static final String FILE_NAME = "image";

    void writeTo(Path directory) {
        Directories.createDirectories(directory);
        try (var output =
                new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(directory.resolve(FILE_NAME))))) {
            output.writeLong(recoveryPoint.seqno());
            writeArray(output, recoveryPoint.state());
            output.writeInt(entries.size());
            for (Mutation.Put entry : entries) {
                writeArray(output, entry.key());
                writeArray(output, entry.copyValue());
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    static MemoryImage readFrom(Path directory) {
        try (var input =
                new DataInputStream(new BufferedInputStream(Files.newInputStream(directory.resolve(FILE_NAME))))) {
            var recoveryPoint = new RecoveryPoint(input.readLong(), input.readNBytes(input.readInt()));
            List<Mutation.Put> entries = new ArrayList<>();
            for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
                entries.add(new Mutation.Put(input.readNBytes(input.readInt()), input.readNBytes(input.readInt())));
            }
            return new MemoryImage(recoveryPoint, entries);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static void writeArray(DataOutputStream output, byte[] array) throws IOException {
        output.writeInt(array.length);
        output.write(array);
    }
}
