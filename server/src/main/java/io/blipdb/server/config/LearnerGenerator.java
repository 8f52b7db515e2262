package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.Learner;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes the relocatable directory of a replica or standby. It registers itself at its start, so no node has to restart. */
public final class LearnerGenerator {
    /** Lists those generated so far, since their directories may have been moved to their hosts. */
    private static final String FILE_NAME = "replicas.toml";

    private LearnerGenerator() {}

    /** See {@link ConfigGenerator#generateCluster} for {@code settings}. */
    public static Learner generateLearner(
            Path outputDirectory, LearnerRole role, String specification, Map<String, String> settings)
            throws IOException {
        List<MemberConfig> members = ConfigGenerator.readMembers(outputDirectory);
        ConfigGenerator.checkNoRotation(outputDirectory);
        List<Learner> learners = new ArrayList<>(readLearners(outputDirectory));
        // The time orders the users of one id, also across copies of the output directory.
        Learner added = MemberSpecification.parseLearner(
                role, findFreeId(role, learners), System.currentTimeMillis(), specification);
        checkArgument(
                !ConfigGenerator.listNames(outputDirectory).contains(added.getName()),
                "a member, replica, standby or router is already named '%s'",
                added.getName());
        learners.add(added);
        ConfigReader.checkDistinctAddresses(
                Stream.concat(members.stream(), learners.stream().map(MemberConfig::of))
                        .toList());
        MemberConfig node = MemberConfig.of(added);
        ConfigGenerator.checkAbsent(outputDirectory, node);
        ConfigGenerator.writeNodeDirectory(
                outputDirectory,
                CertificateAuthority.load(outputDirectory),
                node,
                added.identity().formatSubject(),
                ConfigGenerator.formatConfig(node, members, settings) + LearnerTables.formatLearner(added));
        writeLearners(outputDirectory, learners);
        return added;
    }

    public static void forgetLearner(Path outputDirectory, String name) throws IOException {
        List<Learner> learners = new ArrayList<>(readLearners(outputDirectory));
        checkArgument(
                learners.removeIf(learner -> learner.getName().equals(name)),
                "no replica or standby named '%s' in %s",
                name,
                outputDirectory);
        writeLearners(outputDirectory, learners);
    }

    /** Makes the standbys the members of {@code outputDirectory}, forgets the other nodes, and returns the members' names. */
    public static List<String> recordPromotion(Path outputDirectory) throws IOException {
        List<MemberConfig> members = Promotion.listMembers(readLearners(outputDirectory));
        checkArgument(!members.isEmpty(), "no standby in %s", outputDirectory);
        new MembersFile(outputDirectory).writeMembers(members);
        writeLearners(outputDirectory, List.of());
        return members.stream().map(MemberConfig::name).toList();
    }

    static List<Learner> readLearners(Path outputDirectory) throws IOException {
        Path file = outputDirectory.resolve(FILE_NAME);
        return Files.exists(file)
                ? ConfigReader.parseFile(file, List.of("replica", "standby"), LearnerTables::parseLearners)
                : List.of();
    }

    private static void writeLearners(Path outputDirectory, List<Learner> learners) throws IOException {
        DurableFiles.writeFile(
                outputDirectory.resolve(FILE_NAME),
                learners.stream().map(LearnerTables::formatLearner).collect(Collectors.joining()));
    }

    /** Standbys take the lowest ids, from which a promotion derives their ids as members, and replicas the highest. */
    private static int findFreeId(LearnerRole role, List<Learner> learners) {
        IntStream freeIds = IntStream.range(Member.ID_LIMIT, Member.NODE_ID_LIMIT)
                .filter(id -> learners.stream().noneMatch(learner -> learner.getId() == id));
        return (role == LearnerRole.STANDBY ? freeIds.min() : freeIds.max())
                .orElseThrow(() -> new IllegalArgumentException(
                        "a cluster has at most %d replicas and standbys at a time; free the ids of removed ones with `blipdb config remove-replica`"
                                .formatted(Member.NODE_ID_LIMIT - Member.ID_LIMIT)));
    }
}
