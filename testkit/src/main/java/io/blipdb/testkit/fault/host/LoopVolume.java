package io.blipdb.testkit.fault.host;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** An ext4 file system of its own for one node, so that freezing it blocks that node's writes alone. Needs root. */
public final class LoopVolume implements Closeable {
    private final Path mountPoint;
    private boolean frozen;

    /** Creates a sparse image at {@code imageFile} and mounts it. */
    public LoopVolume(Path imageFile, Path mountPoint) throws IOException {
        this.mountPoint = Files.createDirectories(mountPoint);
        SystemCommands.runCommand("mkfs.ext4", "-q", "-T", "largefile", "-E", "lazy_itable_init=0", imageFile, "64G");
        String device = SystemCommands.runCommand("losetup", "--find", "--show", "--direct-io=on", imageFile);
        try {
            SystemCommands.runCommand("mount", "-o", "noatime", device, mountPoint);
        } finally {
            // A mounted device is detached when it is unmounted.
            SystemCommands.runCommand("losetup", "--detach", device);
        }
    }

    public synchronized void setFrozen(boolean newFrozen) throws IOException {
        if (frozen != newFrozen) {
            SystemCommands.runCommand("fsfreeze", newFrozen ? "--freeze" : "--unfreeze", mountPoint);
            frozen = newFrozen;
        }
    }

    @Override
    public void close() throws IOException {
        setFrozen(false);
        SystemCommands.runCommand("umount", "--lazy", mountPoint);
    }
}
