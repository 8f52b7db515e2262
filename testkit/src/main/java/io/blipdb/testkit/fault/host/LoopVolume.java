package io.blipdb.testkit.fault.host;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;

/** An ext4 file system of its own for one node, so that freezing it blocks that node's writes alone. Needs root. */
public final class LoopVolume implements Closeable {
    private final Path imageFile;
    private final Path mountPoint;
    private String device;
    private boolean frozen;

    /** Creates a sparse image at {@code imageFile} and mounts it. */
    public LoopVolume(Path imageFile, Path mountPoint) throws IOException {
        this(imageFile, mountPoint, 64L << 30);
    }

    public LoopVolume(Path imageFile, Path mountPoint, long sizeBytes) throws IOException {
        this(imageFile, mountPoint, sizeBytes, 1 << 20);
    }

    public LoopVolume(Path imageFile, Path mountPoint, long sizeBytes, int bytesPerInode) throws IOException {
        this.mountPoint = Files.createDirectories(mountPoint);
        SystemCommands.runCommand(
                "mkfs.ext4",
                "-q",
                "-T",
                "largefile",
                "-i",
                bytesPerInode,
                "-E",
                "lazy_itable_init=0",
                imageFile,
                (sizeBytes >> 10) + "K");
        this.imageFile = imageFile;
        device = mountImage(imageFile, mountPoint);
    }

    /** Remounts what has reached the device, as after a power loss. No process may have files open on the volume. */
    public void dropUnsyncedWrites() throws IOException {
        Path copy = imageFile.resolveSibling(imageFile.getFileName() + ".copy");
        // A copy that overlaps the kernel's background write-back is not a state that the device was ever in.
        FileTime modifiedTime;
        do {
            modifiedTime = Files.getLastModifiedTime(imageFile);
            SystemCommands.runCommand("cp", "--sparse=always", imageFile, copy);
        } while (!modifiedTime.equals(Files.getLastModifiedTime(imageFile)));
        restoreImage(copy);
    }

    /** Writes a consistent image of the mounted volume to {@code copy}. */
    public void saveImage(Path copy) throws IOException {
        setFrozen(true);
        SystemCommands.runCommand("cp", "--sparse=always", imageFile, copy);
        setFrozen(false);
    }

    /** Replaces the volume with the image {@code copy}. No process may have files open on the volume. */
    public void restoreImage(Path copy) throws IOException {
        close();
        Files.move(copy, imageFile, StandardCopyOption.REPLACE_EXISTING);
        device = mountImage(imageFile, mountPoint);
    }

    /** Shrinks the device to nothing, so that writes still enter the page cache but every fsync fails. */
    public void failDevice() throws IOException {
        // A write between the two commands extends the image again, and that part of the device would keep working.
        do {
            SystemCommands.runCommand("truncate", "--size", 0, imageFile);
            SystemCommands.runCommand("losetup", "--set-capacity", device);
        } while (!SystemCommands.runCommand("blockdev", "--getsize64", device).equals("0"));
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

    private static String mountImage(Path imageFile, Path mountPoint) throws IOException {
        String device = SystemCommands.runCommand("losetup", "--find", "--show", "--direct-io=on", imageFile);
        try {
            SystemCommands.runCommand("mount", "-o", "noatime", device, mountPoint);
        } finally {
            // A mounted device is detached when it is unmounted.
            SystemCommands.runCommand("losetup", "--detach", device);
        }
        return device;
    }
}
