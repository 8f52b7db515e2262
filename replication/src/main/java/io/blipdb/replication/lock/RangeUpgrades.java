package io.blipdb.replication.lock;

import io.blipdb.replication.RowKey;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the subtrees of awaited ranges in which every request that contains one key also {@link QueuedRequest#upgradesKey upgrades} it.
 * The answers are cached in the nodes, so a search tests only those that are new. An optimistic reader must not use it, since it could cache a wrong answer.
 */
final class RangeUpgrades {
    /** The requests of a subtree that contain the key. */
    private enum Content {
        NONE,
        ONLY_UPGRADES,
        OTHER_REQUESTS
    }

    private final RowKey key;

    RangeUpgrades(byte[] key) {
        this.key = new RowKey(key);
    }

    /** Returns false only if {@code tree} has ranges, and all of those that contain the key upgrade it. */
    boolean mayHaveOtherRequest(LockTree tree) {
        return tree.entry.isKeyLock() || classifySubtree(tree) == Content.OTHER_REQUESTS;
    }

    private Content classifySubtree(@Nullable LockTree subtree) {
        if (!(subtree instanceof RequestTree tree)
                || Arrays.compareUnsigned(tree.lastEndingLock.end(), key.bytes()) <= 0) {
            return Content.NONE;
        }
        if (Arrays.compareUnsigned(tree.entry.lock.key(), key.bytes()) > 0) {
            return classifySubtree(tree.left);
        }
        Set<RowKey> cachedKeys = tree.upgradedKeys;
        if (cachedKeys != null && cachedKeys.contains(key)) {
            return Content.ONLY_UPGRADES;
        }
        int upgradeCount = 0;
        if (tree.entry.lock.containsKey(key.bytes())) {
            if (!tree.entry.getRequest().upgradesKey(key.bytes())) {
                return Content.OTHER_REQUESTS;
            }
            upgradeCount++;
        }
        for (int side = 0; side < 2; side++) {
            Content content = classifySubtree(side == 0 ? tree.left : tree.right);
            if (content == Content.OTHER_REQUESTS) {
                return content;
            }
            upgradeCount += content == Content.ONLY_UPGRADES ? 1 : 0;
        }
        // Fewer nodes join several upgrades of the key than there are upgrades, which bounds the cache.
        if (upgradeCount > 1) {
            Set<RowKey> extendedKeys = cachedKeys != null ? cachedKeys : ConcurrentHashMap.newKeySet(1);
            extendedKeys.add(key);
            tree.upgradedKeys = extendedKeys;
        }
        return upgradeCount > 0 ? Content.ONLY_UPGRADES : Content.NONE;
    }
}
