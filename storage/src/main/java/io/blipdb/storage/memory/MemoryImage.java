package io.blipdb.storage.memory;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteSource;
import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import io.blipdb.storage.Directories;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** The checkpoint of a {@link MemoryStore}: length-prefixed arrays, split over files as a real checkpoint is. */
record MemoryImage(RecoveryPoint recoveryPoint, List<Mutation.Put> entries) {
    private static final int FILE_BYTES = 1 << 20;

    void writeTo(Path directory) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeLong(recoveryPoint.seqno());
        writeArray(output, recoveryPoint.state());
        output.writeInt(entries.size());
        for (Mutation.Put entry : entries) {
            writeArray(output, entry.key());
            writeArray(output, entry.copyValue());
        }
        byte[] image = output.toByteArray();
        Directories.createDirectories(directory);
        for (int offset = 0; offset < image.length; offset += FILE_BYTES) {
            Path file = directory.resolve("image-" + HexFormat.of().toHexDigits(offset));
            byte[] part = Arrays.copyOfRange(image, offset, Math.min(image.length, offset + FILE_BYTES));
            Directories.executeUnchecked(() -> Files.write(file, part));
        }
    }

    static MemoryImage readFrom(Path directory) {
        ByteSource image = ByteSource.concat(Directories.listEntries(directory).stream()
                .map(MoreFiles::asByteSource)
                .toList());
        ByteArrayDataInput input = ByteStreams.newDataInput(Directories.<byte[]>executeUnchecked(image::read));
        var recoveryPoint = new RecoveryPoint(input.readLong(), readArray(input));
        List<Mutation.Put> entries = new ArrayList<>();
        for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
            entries.add(new Mutation.Put(readArray(input), readArray(input)));
        }
        return new MemoryImage(recoveryPoint, entries);
    }

    private static void writeArray(ByteArrayDataOutput output, byte[] array) {
        output.writeInt(array.length);
        output.write(array);
    }

    private static byte[] readArray(ByteArrayDataInput input) {
        byte[] array = new byte[input.readInt()];
        input.readFully(array);
        return array;
    }
}
