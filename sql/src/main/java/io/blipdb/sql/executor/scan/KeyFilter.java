package io.blipdb.sql.executor.scan;

import com.google.common.collect.Lists;
import io.blipdb.replication.Keys;
import io.blipdb.sql.type.codec.KeyPart;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Conditions on later parts of an index, which select no contiguous range. They are tested on the encoded keys.
 *
 * @param leadingParts the parts that precede the restricted ones
 * @param suffixRanges the admitted keys of an imaginary index without {@code leadingParts}
 */
public record KeyFilter(List<KeyPart> leadingParts, KeyRanges suffixRanges) {
    /**
     * Returns null if {@code key} is admitted, and otherwise a range around it in which no key is.
     *
     * @param admitted the values of {@link #suffixRanges} in this execution
     */
    @Nullable
    KeyRange findGap(byte[] key, List<KeyRange> admitted) {
        int prefixLength = KeyRange.findPrefixLength(key, leadingParts);
        byte[] suffix = spliceKeys(key, Keys.KEYSPACE_ID_BYTES, key, prefixLength);
        int position =
                Collections.binarySearch(Lists.transform(admitted, KeyRange::from), suffix, Arrays::compareUnsigned);
        int nextIndex = position >= 0 ? position + 1 : -position - 1;
        if (nextIndex > 0 && admitted.get(nextIndex - 1).containsKey(suffix)) {
            return null;
        }
        byte[] prefix = Arrays.copyOf(key, prefixLength);
        return new KeyRange(
                nextIndex == 0
                        ? prefix
                        : appendSuffix(prefix, admitted.get(nextIndex - 1).to()),
                nextIndex == admitted.size()
                        ? Keys.getPrefixEnd(prefix)
                        : appendSuffix(prefix, admitted.get(nextIndex).from()),
                false);
    }

    private static byte[] appendSuffix(byte[] prefix, byte[] suffix) {
        return spliceKeys(prefix, prefix.length, suffix, Keys.KEYSPACE_ID_BYTES);
    }

    private static byte[] spliceKeys(byte[] head, int headLength, byte[] tail, int tailOffset) {
        byte[] key = Arrays.copyOf(head, headLength + tail.length - tailOffset);
        System.arraycopy(tail, tailOffset, key, headLength, tail.length - tailOffset);
        return key;
    }
}
