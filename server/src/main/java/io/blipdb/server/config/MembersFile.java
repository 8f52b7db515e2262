package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.Member;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/** Lists the members generated so far, since their directories may have been moved to their hosts. */
final class MembersFile {
    private static final String FILE_NAME = "members.toml";
    private static final String NEXT_ID_KEY = "next_id";
    private static final List<String> KEYS = List.of(NEXT_ID_KEY, "member");

    private final Path outputDirectory;
    private final Path file;

    MembersFile(Path outputDirectory) {
        this.outputDirectory = outputDirectory;
        this.file = outputDirectory.resolve(FILE_NAME);
    }

    List<MemberConfig> readMembers() throws IOException {
        checkArgument(Files.exists(file), "%s is not an output directory of config generate", outputDirectory);
        return ConfigReader.parseFile(file, KEYS, ConfigReader::parseMembers);
    }

    /** Returns an id above all that were issued, including those whose tables the operator has deleted. */
    int findNextId() throws IOException {
        List<MemberConfig> members = new ArrayList<>(readMembers());
        OptionalInt recordedId =
                ConfigReader.parseFile(file, KEYS, table -> table.getInteger(NEXT_ID_KEY, 0, Member.ID_LIMIT));
        if (recordedId.isEmpty()) {
            // Releases up to 0.2.0 did not record it.
            for (MemberConfig member : readMembers()) {
                Path configFile = ConfigGenerator.getConfigFile(outputDirectory, member.name());
                if (Files.exists(configFile)) {
                    members.addAll(ConfigReader.readMembers(configFile));
                }
            }
        }
        int nextId = Math.max(recordedId.orElse(0), computeNextId(members));
        checkArgument(
                nextId < Member.ID_LIMIT,
                "all %s member ids were issued; keep the name of the replaced member, and start its new machine with"
                        + " an empty data directory",
                Member.ID_LIMIT);
        return nextId;
    }

    /** {@code members} must include the one with the highest id ever issued. */
    void writeMembers(List<MemberConfig> members) throws IOException {
        DurableFiles.writeFile(
                file,
                "%s = %d\n%s".formatted(NEXT_ID_KEY, computeNextId(members), ConfigGenerator.formatMembers(members)));
    }

    private static int computeNextId(List<MemberConfig> members) {
        return members.stream().mapToInt(MemberConfig::id).max().orElse(-1) + 1;
    }
}
