package io.blipdb.replication;

import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.storage.Varints;

/**
 * Names the routed session that a writeset belongs to. The writeset commits only while that stream is not fenced.
 *
 * @param streamId identifies one stay of a session on the channel
 * @param outcome what the router needs in order to continue after this commit without its node; opaque
 */
public record CommitTag(long channelId, int streamId, byte[] outcome) {
    public static CommitTag readFrom(BinaryReader reader) {
        return new CommitTag(reader.readLong(), reader.readVarintAsInt(), reader.readArray());
    }

    public int computeEncodedBytes() {
        return Long.BYTES + Varints.computeVarintBytes(streamId) + BinaryWriter.computeArrayBytes(outcome);
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeLong(channelId).writeVarint(streamId).writeArray(outcome);
    }
}
