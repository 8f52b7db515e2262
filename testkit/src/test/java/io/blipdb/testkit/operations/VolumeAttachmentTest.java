package io.blipdb.testkit.operations;

import static io.blipdb.testkit.fault.host.SystemCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.group.runtime.MappedWitness;
import io.blipdb.server.node.VolumeAttachment;
import io.blipdb.testkit.fault.host.LoopVolume;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the witness assumes of the kernel. */
class VolumeAttachmentTest {
    private static final long VOLUME_BYTES = 64 << 20;

    @Test
    void idChangesWhenTheVolumeIsAttachedAgain(@TempDir Path directory) throws IOException {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        Path mountPoint = directory.resolve("data");
        try (var volume = new LoopVolume(directory.resolve("volume.img"), mountPoint, VOLUME_BYTES)) {
            long firstId = VolumeAttachment.readId(mountPoint);
            volume.saveImage(directory.resolve("snapshot.img"));
            assertThat(VolumeAttachment.readId(mountPoint)).isEqualTo(firstId);

            volume.restoreImage(directory.resolve("snapshot.img"));

            assertThat(VolumeAttachment.readId(mountPoint)).isNotIn(firstId, MappedWitness.UNKNOWN_ATTACHMENT);
        }
    }

    @Test
    void idChangesWhenADeviceThatStaysAttachedIsMountedAgain(@TempDir Path directory) throws IOException {
        assumeTrue(SystemCommands.isRoot(), "loop devices need root");
        Path image = directory.resolve("volume.img");
        Path mountPoint = Files.createDirectory(directory.resolve("data"));
        runCommand("mkfs.ext4", "-q", image, (VOLUME_BYTES >> 10) + "K");
        String device = runCommand("losetup", "--find", "--show", image);
        try {
            assertThat(readIdOfNewMount(device, mountPoint)).isNotEqualTo(readIdOfNewMount(device, mountPoint));
        } finally {
            runCommand("losetup", "--detach", device);
        }
    }

    @Test
    void fileSystemWithoutABlockDeviceHasNoId() throws IOException {
        assertThat(VolumeAttachment.readId(Path.of("/proc"))).isEqualTo(MappedWitness.UNKNOWN_ATTACHMENT);
    }

    @Test
    void memoryFileSystemHasAnId() throws IOException {
        assertThat(VolumeAttachment.readId(Path.of("/dev/shm"))).isNotEqualTo(MappedWitness.UNKNOWN_ATTACHMENT);
    }

    private static long readIdOfNewMount(String device, Path mountPoint) throws IOException {
        runCommand("mount", device, mountPoint);
        try {
            return VolumeAttachment.readId(mountPoint);
        } finally {
            runCommand("umount", mountPoint);
        }
    }
}
