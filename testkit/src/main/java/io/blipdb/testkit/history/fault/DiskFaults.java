package io.blipdb.testkit.history.fault;

import com.google.common.io.MoreFiles;
import io.blipdb.group.runtime.MappedWitness;
import io.blipdb.server.node.WitnessFile;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Changes to a node's disk. A {@link Closeable} result completes the change, and needs the node to be down. */
record DiskFaults(CheckedCluster cluster) {
    void wipeDisk(int nodeIndex) throws IOException {
        MoreFiles.deleteDirectoryContents(getDataDirectory(nodeIndex));
    }

    /** Copies the files of a running node. Closing the result replaces its files with the copies. */
    Closeable saveFiles(int nodeIndex) throws IOException {
        Path copy = getCopyPath(nodeIndex);
        try (Closeable _ = cluster.getHosts().stallDisk(nodeIndex)) {
            SystemCommands.runCommand("cp", "-a", "--sparse=always", getDataDirectory(nodeIndex), copy);
        }
        return () -> {
            wipeDisk(nodeIndex);
            SystemCommands.runCommand("cp", "-aT", copy, getDataDirectory(nodeIndex));
            SystemCommands.runCommand("sync", "--file-system", getDataDirectory(nodeIndex));
            MoreFiles.deleteRecursively(copy);
        };
    }

    /** Copies the volume of a running node. Closing the result rolls the volume back. */
    Closeable saveVolume(int nodeIndex) throws IOException {
        LoopVolume volume = cluster.getHosts().getVolume(nodeIndex);
        volume.saveImage(getCopyPath(nodeIndex));
        return () -> volume.restoreImage(getCopyPath(nodeIndex));
    }

    /** Does to a stopped node's memory what a reboot does. */
    void deleteWitness(int nodeIndex) throws IOException {
        Files.deleteIfExists(WitnessFile.getPath(cluster.getNode(nodeIndex).getConfig()));
    }

    /**
     * Kills the nodes and discards what they had not synced. That takes a remount, which a node would count as a reboot, so
     * it is hidden from their witnesses.
     */
    void cutPower(List<Integer> nodeIndexes) throws IOException {
        cluster.killNodes(nodeIndexes);
        for (int nodeIndex : nodeIndexes) {
            cluster.getHosts().getVolume(nodeIndex).dropUnsyncedWrites();
            MappedWitness.forgetAttachment(
                    WitnessFile.getPath(cluster.getNode(nodeIndex).getConfig()));
        }
    }

    private Path getDataDirectory(int nodeIndex) {
        return cluster.getNode(nodeIndex).getConfig().dataDirectory();
    }

    private Path getCopyPath(int nodeIndex) {
        return cluster.getHosts().getDirectory().resolve("copy" + nodeIndex);
    }
}
