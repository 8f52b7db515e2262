package io.blipdb.server.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.blipdb.server.backup.Manifest.Chunk;
import io.blipdb.server.backup.ObjectStore.Metadata;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The layout of the backups under one prefix. A backup's name is a sequence number and a random suffix. It writes
 * {@code backups/NAME.manifest} first, then its new chunks {@code chunks/NAME/INDEX}, and last
 * {@code backups/NAME.complete}.
 */
public final class BackupCatalog {
    /** The content of a completion object: the entity tag of each chunk's key. */
    record Completion(Map<String, String> entityTags) {}

    private static final String NAME_PATTERN = "\\d{8}-[0-9a-f]{16}";
    private static final Pattern BACKUP_KEY = Pattern.compile("backups/(" + NAME_PATTERN + ")\\.(manifest|complete)");
    private static final Pattern CHUNK_KEY = Pattern.compile("chunks/" + NAME_PATTERN + "/\\d+");

    private final EncryptedObjects objects;

    public BackupCatalog(EncryptedObjects objects) {
        this.objects = objects;
    }

    /** Maps the name of each backup, oldest first, to whether it is complete. */
    public NavigableMap<String, Boolean> listNames() throws IOException {
        return listNames(getStore());
    }

    static NavigableMap<String, Boolean> listNames(ObjectStore store) throws IOException {
        NavigableMap<String, Boolean> names = new TreeMap<>();
        for (String key : store.listObjects("backups/").keySet()) {
            Matcher matcher = BACKUP_KEY.matcher(key);
            if (matcher.matches()) {
                names.merge(matcher.group(1), matcher.group(2).equals("complete"), Boolean::logicalOr);
            }
        }
        return names;
    }

    /** Returns {@code requestedName}, or else the newest name. Throws unless that backup is complete and unambiguous. */
    public String selectBackup(@Nullable String requestedName) throws IOException {
        NavigableMap<String, Boolean> names = listNames();
        checkArgument(!names.isEmpty(), "%s holds no backups", getStore());
        String name = requestedName == null ? names.lastKey() : requestedName;
        checkArgument(names.containsKey(name), "%s has no backup %s; see `blipdb backup list`", getStore(), name);
        checkArgument(
                names.getOrDefault(name, false),
                "the backup %s is running or was interrupted; select a complete one from `blipdb backup list` with --name",
                name);
        checkArgument(
                requestedName != null
                        || readClusterIds(listCompleteNames(names)).size() <= 1,
                "%s holds the backups of several clusters; select one from `blipdb backup list` with --name",
                getStore());
        return name;
    }

    public Manifest readManifest(String name) throws IOException {
        return JsonMapper.shared().readValue(objects.readObject(getManifestKey(name)), Manifest.class);
    }

    /**
     * Throws if {@code names} belong to another cluster, whose backups those of {@code clusterId} would displace in a
     * restore and in pruning.
     */
    void checkClusterId(NavigableMap<String, Boolean> names, long clusterId) throws IOException {
        checkOnlyCluster(Set.of(findClusterId(names).orElse(clusterId)), clusterId);
    }

    /** Returns the cluster of the newest readable backup. Complete ones take precedence. */
    private Optional<Long> findClusterId(NavigableMap<String, Boolean> names) throws IOException {
        for (String name : Iterables.concat(listCompleteNames(names).reversed(), names.descendingKeySet())) {
            Optional<Long> clusterId = readClusterIds(List.of(name)).stream().findAny();
            if (clusterId.isPresent()) {
                return clusterId;
            }
        }
        return Optional.empty();
    }

    /** Throws if another cluster has started a backup that is not among {@code knownNames}. */
    void checkConcurrentBackups(Set<String> knownNames, long clusterId) throws IOException {
        checkOnlyCluster(readClusterIds(Sets.difference(listNames().keySet(), knownNames)), clusterId);
    }

    private void checkOnlyCluster(Set<Long> clusterIds, long clusterId) {
        checkArgument(
                Set.of(clusterId).containsAll(clusterIds),
                "%s holds the backups of another cluster; use another prefix. A restored or recovered cluster is a new one",
                getStore());
    }

    private Set<Long> readClusterIds(Collection<String> names) throws IOException {
        Set<Long> clusterIds = new HashSet<>();
        for (String name : names) {
            try {
                clusterIds.add(readManifest(name).position().clusterId());
            } catch (DamagedObjectException _) {
                // A damaged or pruned manifest must not prevent the backup that replaces it.
            }
        }
        return clusterIds;
    }

    private static List<String> listCompleteNames(NavigableMap<String, Boolean> names) {
        return List.copyOf(Maps.filterValues(names, isComplete -> isComplete).keySet());
    }

    /** Returns the earliest position among the backups of the prefix's cluster, complete or not. */
    public BackupPosition findOldestPosition() throws IOException {
        BackupPosition oldest = null;
        NavigableMap<String, Boolean> names = listNames();
        long clusterId = findClusterId(names).orElse(0L);
        for (String name : names.descendingKeySet()) {
            BackupPosition position = readManifest(name).position();
            if (position.clusterId() == clusterId && (oldest == null || position.seqno() < oldest.seqno())) {
                oldest = position;
            }
        }
        if (oldest == null) {
            throw new IllegalArgumentException(getStore() + " holds no backups");
        }
        return oldest;
    }

    boolean hasManifest(String name) throws IOException {
        return getStore().readObject(getManifestKey(name)).isPresent();
    }

    void writeManifest(String name, Manifest manifest) throws IOException {
        objects.writeObject(getManifestKey(name), JsonMapper.shared().writeValueAsBytes(manifest));
    }

    Completion readCompletion(String name) throws IOException {
        return JsonMapper.shared().readValue(objects.readObject(getCompletionKey(name)), Completion.class);
    }

    void writeCompletion(String name, Completion completion) throws IOException {
        objects.writeObject(getCompletionKey(name), JsonMapper.shared().writeValueAsBytes(completion));
    }

    /** Leaves the chunks. If this is interrupted, the backup is incomplete. */
    void deleteBackup(String name) throws IOException {
        getStore().deleteObject(getCompletionKey(name));
        getStore().deleteObject(getManifestKey(name));
    }

    /** Omits objects that no backup has written. */
    Map<String, Metadata> listChunks() throws IOException {
        Map<String, Metadata> chunks = getStore().listObjects("chunks/");
        chunks.keySet().removeIf(CHUNK_KEY.asMatchPredicate().negate());
        return chunks;
    }

    /** Returns the entity tag of {@code chunk}. Throws unless {@code storedChunks} has it with its size. */
    String getEntityTag(Chunk chunk, Map<String, Metadata> storedChunks) throws DamagedObjectException {
        Metadata metadata = storedChunks.get(chunk.key());
        if (metadata == null || !chunk.hasSizeOf(metadata)) {
            throw new DamagedObjectException(getStore(), chunk.key(), "is missing or has the wrong size");
        }
        return metadata.entityTag();
    }

    EncryptedObjects getObjects() {
        return objects;
    }

    ObjectStore getStore() {
        return objects.getStore();
    }

    /** Returns a unique name that sorts after all of {@code names}, whatever the clock says. */
    static String generateName(NavigableMap<String, Boolean> names) {
        long lastNumber = names.isEmpty() ? 0 : Long.parseLong(names.lastKey().split("-", -1)[0]);
        return "%08d-%s".formatted(lastNumber + 1, HexFormat.of().toHexDigits(new SecureRandom().nextLong()));
    }

    static String getChunkPrefix(String name) {
        return "chunks/" + name + "/";
    }

    private static String getManifestKey(String name) {
        return "backups/" + name + ".manifest";
    }

    private static String getCompletionKey(String name) {
        return "backups/" + name + ".complete";
    }
}
