package io.blipdb.server.node;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.blipdb.group.runtime.MappedWitness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Identifies one stay of a volume on this machine, within one boot. Device numbers and mount ids are reused. */
public final class VolumeAttachment {
    private VolumeAttachment() {}

    /**
     * Returns an id that changes when the volume of {@code directory} is attached or mounted again, or {@link
     * MappedWitness#UNKNOWN_ATTACHMENT} if the kernel shows no such id, as for Btrfs, ZFS and NFS.
     */
    public static long readId(Path directory) throws IOException {
        long deviceNumber = (long) Files.getAttribute(directory, "unix:dev");
        String type = Files.getFileStore(directory).type();
        if (WitnessFile.MEMORY_FILE_SYSTEMS.contains(type)) {
            // It cannot run on another machine.
            return deviceNumber;
        }
        Path link = Path.of("/sys/dev/block", formatDeviceNumber(deviceNumber));
        if (!Files.exists(link)) {
            return MappedWitness.UNKNOWN_ATTACHMENT;
        }
        Path device = link.toRealPath();
        Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
        // Linux 5.15 and later give each attached disk a new number.
        Path diskSequence =
                (Files.exists(device.resolve("partition")) ? device.resolve("..") : device).resolve("diskseq");
        if (Files.exists(diskSequence)) {
            hasher.putBytes(Files.readAllBytes(diskSequence));
        }
        // A shared disk stays attached while it runs elsewhere. Ext4 and XFS create this directory at each mount.
        Path superblock = Path.of("/sys/fs", type).resolve(device.getFileName());
        return Files.exists(superblock)
                ? hasher.putLong((long) Files.getAttribute(superblock, "unix:ino"))
                        .hash()
                        .asLong()
                : MappedWitness.UNKNOWN_ATTACHMENT;
    }

    /** Returns "major:minor" for a {@code dev_t}, whose layout is that of makedev(3). */
    private static String formatDeviceNumber(long device) {
        return Long.compress(device, 0xFFFF_F000_000F_FF00L) + ":" + Long.compress(device, 0x0000_0FFF_FFF0_00FFL);
    }
}
