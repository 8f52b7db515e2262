package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.blipdb.group.Learner;
import io.blipdb.group.LearnerRole;
import io.blipdb.server.config.MemberConfig.Ports;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToIntFunction;

/** The command-line form of a member. */
public final class MemberSpecification {
    public static final String SYNTAX = "NAME=HOST[,zone=ZONE][,weight=N]";
    public static final String REPLICA_SYNTAX = "NAME=HOST[,zone=ZONE][,pool=POOL]";
    public static final String STANDBY_SYNTAX = "NAME=HOST[,zone=ZONE]";
    public static final String DESCRIPTION =
            "A node. sql_port=N, peer_port=N and admin_port=N override 3306, 4567 and 9200.";

    private MemberSpecification() {}

    public static MemberConfig parseMember(int id, String text) {
        return parseNode(id, text, options -> removeInteger(options, "weight", 1));
    }

    static Learner parseLearner(LearnerRole role, int id, long generation, String text) {
        AtomicReference<String> pool = new AtomicReference<>(Learner.DEFAULT_POOL);
        MemberConfig node = parseNode(id, text, options -> {
            if (role == LearnerRole.REPLICA && options.containsKey("pool")) {
                pool.set(options.remove("pool"));
            }
            return 0;
        });
        return LearnerTables.createLearner(role, generation, node, pool.get());
    }

    /** {@code roleParser} removes the options that only one role has, and returns the weight. */
    private static MemberConfig parseNode(int id, String text, ToIntFunction<Map<String, String>> roleParser) {
        List<Map.Entry<String, String>> pairs = Splitter.on(',')
                .splitToStream(text)
                .map(pair -> parsePair(pair, text))
                .toList();
        Map<String, String> options = new LinkedHashMap<>();
        for (Map.Entry<String, String> pair : pairs.subList(1, pairs.size())) {
            checkArgument(
                    options.put(pair.getKey(), pair.getValue()) == null, "member '%s' repeats %s", text, pair.getKey());
        }
        String zone = requireNonNullElse(options.remove("zone"), MemberConfig.DEFAULT_ZONE);
        int weight = roleParser.applyAsInt(options);
        Ports ports = new Ports(
                removeInteger(options, "sql_port", Ports.DEFAULT.sql()),
                removeInteger(options, "peer_port", Ports.DEFAULT.peer()),
                removeInteger(options, "admin_port", Ports.DEFAULT.admin()));
        checkArgument(
                options.isEmpty(),
                "member '%s' has unknown options %s; only a member has a weight, and only a replica a pool",
                text,
                options.keySet());
        return new MemberConfig(id, pairs.getFirst().getKey(), pairs.getFirst().getValue(), zone, weight, ports);
    }

    private static Map.Entry<String, String> parsePair(String pair, String text) {
        List<String> parts = Splitter.on('=').trimResults().splitToList(pair);
        checkArgument(parts.size() == 2, "member '%s' must have the form %s", text, SYNTAX);
        return Map.entry(parts.getFirst(), parts.getLast());
    }

    private static int removeInteger(Map<String, String> options, String key, int defaultValue) {
        String text = options.remove(key);
        Integer value = text == null ? Integer.valueOf(defaultValue) : Ints.tryParse(text);
        if (value == null) {
            throw new IllegalArgumentException(key + " must be an integer, got '" + text + "'");
        }
        return value;
    }
}
