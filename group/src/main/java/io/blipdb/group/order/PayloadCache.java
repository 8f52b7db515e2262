package io.blipdb.group.order;

import io.blipdb.group.format.Payloads;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Holds the fragments that origins have sent until a sequencer orders them, which may be a later one. */
public final class PayloadCache {

    private record FragmentId(int originId, long joinViewId, long counter) {
        FragmentId(byte[] fragment) {
            this(Payloads.getOriginId(fragment), Payloads.getJoinViewId(fragment), Payloads.getCounter(fragment));
        }
    }

    private final LinkedHashMap<FragmentId, byte[]> fragments = new LinkedHashMap<>();
    private final long maxSizeBytes;
    private long sizeBytes;

    public PayloadCache(long maxSizeBytes) {
        this.maxSizeBytes = maxSizeBytes;
    }

    /** Ignores a {@code payload} that is no fragment or only a reference. */
    void addFragment(byte[] payload) {
        if (Payloads.isFragment(payload) && !Payloads.isReference(payload)) {
            sizeBytes += fragments.put(new FragmentId(payload), payload) == null ? payload.length : 0;
        }
        while (sizeBytes > maxSizeBytes) {
            sizeBytes -= fragments.pollFirstEntry().getValue().length;
        }
    }

    byte @Nullable [] findFragment(byte[] reference) {
        return fragments.get(new FragmentId(reference));
    }

    byte @Nullable [] removeFragment(byte[] reference) {
        return removeFragment(
                Payloads.getOriginId(reference), Payloads.getJoinViewId(reference), Payloads.getCounter(reference));
    }

    byte @Nullable [] removeFragment(int originId, long joinViewId, long counter) {
        byte[] fragment = fragments.remove(new FragmentId(originId, joinViewId, counter));
        sizeBytes -= fragment == null ? 0 : fragment.length;
        return fragment;
    }
}
