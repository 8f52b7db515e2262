package io.blipdb.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The writes of one committed transaction, each of a different key. A deleted range appears as its first key. */
public interface CommittedWrites {
    long getSeqno();

    int getCount();

    byte[] getKey(int index);

    /** Returns null for a deletion. */
    byte @Nullable [] getValue(int index);

    /** Reads the value before this transaction, perhaps from the disk. It is undefined within a deleted range. */
    byte @Nullable [] readPreviousValue(int index);

    /** Returns the result of {@link ChangeSink#prepareValue} for {@link #getValue}, if it was called. */
    ChangeSink.@Nullable PreparedValue findPreparedValue(int index);

    /** The same for {@link #readPreviousValue}. */
    ChangeSink.@Nullable PreparedValue findPreparedPreviousValue(int index);

    /** Returns the annotations in the order in which their keys were inserted. Each access decodes one. */
    List<Annotation> getAnnotations();
}
