package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.blipdb.group.Learner;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Turns the configuration of a standby into that of a member. Each standby derives the same members and the same promotion id. */
public final class Promotion {
    private static final Pattern FIRST_TABLE = Pattern.compile("^\\s*\\[\\[", Pattern.MULTILINE);

    private Promotion() {}

    /** Returns the members that the standbys among {@code learners} become. */
    public static List<MemberConfig> listMembers(List<Learner> learners) {
        return learners.stream()
                .filter(learner -> learner.hasRole(LearnerRole.STANDBY))
                .map(MemberConfig::of)
                .map(node -> new MemberConfig(
                        node.id() - Member.ID_LIMIT, node.name(), node.host(), node.zone(), 1, node.ports()))
                .sorted(Comparator.comparingInt(MemberConfig::id))
                .toList();
    }

    /** Replaces the tables of {@code config}'s file by {@code standbys}, which must be in the order of their ids. */
    public static void rewriteConfig(NodeConfig config, List<Learner> standbys) throws IOException {
        String subjects = standbys.stream()
                .map(standby -> standby.identity().formatSubject())
                .collect(Collectors.joining(" "));
        long promotionId = Hashing.sha256().hashString(subjects, UTF_8).asLong() >>> 1;
        String text = Files.readString(config.file());
        Matcher firstTable = FIRST_TABLE.matcher(text);
        checkArgument(firstTable.find(), "%s must list its members as [[member]] tables", config.file());
        DurableFiles.writeFile(
                config.file(),
                text.substring(0, firstTable.start())
                        + "\n# Written by `blipdb standby promote`; the same on all members that were standbys.\npromotion_id = \"%d\"\n"
                                .formatted(promotionId)
                        + ConfigGenerator.formatMembers(listMembers(standbys)));
    }
}
