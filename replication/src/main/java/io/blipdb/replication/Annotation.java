package io.blipdb.replication;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;

/** What {@link Transaction#addAnnotation} adds. A writeset carries it as a write to {@link Keys#ANNOTATION_KEYSPACE_ID}. */
public record Annotation(byte[] key, byte[] value) {
    /** {@code writeIndex} makes the key of the write unique within its transaction. */
    public static byte[] encodeKey(int writeIndex) {
        return Bytes.concat(Keys.getKeyspaceStart(Keys.ANNOTATION_KEYSPACE_ID), Ints.toByteArray(writeIndex));
    }

    public static Annotation decodeValue(byte[] encoded) {
        var reader = new BinaryReader(encoded);
        return new Annotation(reader.readArray(), reader.readArray());
    }

    public byte[] encodeValue() {
        return new BinaryWriter(BinaryWriter.computeArrayBytes(key) + BinaryWriter.computeArrayBytes(value))
                .writeArray(key)
                .writeArray(value)
                .toByteArray();
    }
}
