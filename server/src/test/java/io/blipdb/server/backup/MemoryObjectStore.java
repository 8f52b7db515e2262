package io.blipdb.server.backup;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/** One client's view of objects in memory. Each listed key takes a request of its own, as with pages of one key. */
public record MemoryObjectStore(ConcurrentSkipListMap<String, byte[]> objects, RequestListener listener)
        implements ObjectStore {
    /** Runs before each request, and may fail it. */
    public interface RequestListener {
        void handleRequest() throws IOException;
    }

    @Override
    public void writeObject(String key, byte[] content) throws IOException {
        listener.handleRequest();
        objects.put(key, content);
    }

    @Override
    public void writeObjectIfAbsent(String key, byte[] content) throws IOException {
        listener.handleRequest();
        objects.putIfAbsent(key, content);
    }

    @Override
    public Optional<byte[]> readObject(String key) throws IOException {
        listener.handleRequest();
        return Optional.ofNullable(objects.get(key));
    }

    @Override
    public void scanObjects(String keyPrefix, Visitor visitor) throws IOException {
        String lastKey = keyPrefix;
        while (true) {
            listener.handleRequest();
            var entry = objects.higherEntry(lastKey);
            if (entry == null || !entry.getKey().startsWith(keyPrefix)) {
                return;
            }
            lastKey = entry.getKey();
            byte[] content = entry.getValue();
            var metadata = new Metadata(
                    content.length, Hashing.sha256().hashBytes(content).toString());
            if (!visitor.visitObject(lastKey, metadata)) {
                return;
            }
        }
    }

    @Override
    public void deleteObject(String key) throws IOException {
        listener.handleRequest();
        objects.remove(key);
    }

    @Override
    public String toString() {
        return "memory";
    }
}
