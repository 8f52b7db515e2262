package io.blipdb.replication.codec;

/** The state of an object at an earlier time, which any thread can encode while the object changes. */
@FunctionalInterface
public interface CapturedState {
    void writeTo(BinaryWriter writer);
}
