package io.blipdb.testkit.simulation.environment;

import io.blipdb.group.log.LogDirectory;
import io.blipdb.group.log.LogFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The directory of one node's log. */
public final class SimulatedDisk implements LogDirectory {
    private final long identity;
    private Map<String, SimulatedFile> files = new TreeMap<>();
    private Map<String, SimulatedFile> durableFiles = new TreeMap<>();
    private long remainingOperationCount = Long.MAX_VALUE;
    private boolean corrupted;

    /** {@code identity} stands for the inode numbers: a file copy changes it, a volume snapshot does not. */
    public SimulatedDisk(long identity) {
        this.identity = identity;
    }

    public long getIdentity() {
        return identity;
    }

    public boolean wasCorrupted() {
        return corrupted;
    }

    public SimulatedDisk copyWithIdentity(long copyIdentity) {
        SimulatedDisk copy = new SimulatedDisk(copyIdentity);
        files.forEach((name, file) -> copy.files.put(name, file.copyTo(copy)));
        copy.durableFiles.putAll(copy.files);
        copy.corrupted = corrupted;
        return copy;
    }

    /** Fails one write or sync, after {@code operationCount} more have succeeded. A retry would succeed. */
    public void failAfter(int operationCount) {
        remainingOperationCount = operationCount;
    }

    public void cancelFailure() {
        remainingOperationCount = Long.MAX_VALUE;
    }

    public void losePower(RandomGenerator random) {
        files = new TreeMap<>(durableFiles);
        files.values().forEach(file -> file.losePower(random));
    }

    /** Inverts one byte in each of a random subset of the files. */
    public void corruptFiles(RandomGenerator random) {
        corrupted = true;
        double probability = random.nextDouble();
        files.values().stream()
                .filter(_ -> random.nextDouble() < probability)
                .forEach(file -> file.corruptByte(random));
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public LogFile openFile(String name) {
        return files.computeIfAbsent(name, _ -> new SimulatedFile(this));
    }

    @Override
    public void deleteFile(String name) throws IOException {
        countOperation();
        files.remove(name);
    }

    @Override
    public void sync() throws IOException {
        countOperation();
        durableFiles = new TreeMap<>(files);
    }

    @Override
    public long getFileIdentity(String name) {
        return identity;
    }

    void countOperation() throws IOException {
        if (remainingOperationCount-- == 0) {
            throw new InjectedIoException();
        }
    }
}
