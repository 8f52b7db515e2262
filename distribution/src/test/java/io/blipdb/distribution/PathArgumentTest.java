package io.blipdb.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.server.config.LocalPaths;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ExitCode;

class PathArgumentTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "backup create --config blipdb.toml gs://backups/monday",
                "backup create --config blipdb.toml s3://backups",
                "backup create --config blipdb.toml s3://backups/../monday",
                "backup create --config blipdb.toml s3:/backups/monday",
                "backup create --config blipdb.toml -",
                "backup create --config blipdb.toml operator@vault:/backups/monday",
                "backup prune-archive --config blipdb.toml s3://backups",
                "backup restore --config blipdb.toml monday --until-seqno 1 --archive s3://backups",
                "backup verify https://backups/monday",
                "backup list monday",
                "backup restore monday --until-seqno 1 --archive gs://archive",
                "node start --config https://config/blipdb.toml",
                "router start --config -"
            })
    void urlOrStandardStreamIsAUsageError(String command) {
        assertThat(Main.executeCommand(command.split(" "))).isEqualTo(ExitCode.USAGE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"./-", "./s3://backups", "/mnt/s3:/backups", "backup-2027-01-08T14:05:00Z", "14:05/data"})
    void localPathWithAColonOrHyphenIsAccepted(String text) {
        assertThat(LocalPaths.parsePath(text)).isEqualTo(Path.of(text));
    }
}
