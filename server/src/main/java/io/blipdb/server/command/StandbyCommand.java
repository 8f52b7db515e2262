package io.blipdb.server.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.Learner;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.config.Promotion;
import io.blipdb.server.node.StandbyPromotion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code blipdb standby}. */
@Command(name = "standby", description = "Promote the standbys after the loss of the members.")
public final class StandbyCommand {
    @Command(
            name = "promote",
            description = {
                "Make a stopped standby a member of a new cluster. Run it on every standby, and then start them.",
                "The longest of their logs continues. Later commits of the old cluster are lost."
            })
    int promoteStandby(
            @Mixin ConfigOption configOption,
            @Option(
                            names = "--confirm-primary-stopped",
                            description =
                                    "State that the old members are stopped, and stay so. Without it, only show where the log ends.")
                    boolean isConfirmed,
            @Option(
                            names = "--without",
                            paramLabel = "NAME",
                            description = "A standby that is lost. Name the same ones on every standby.")
                    @Nullable
                    List<String> excludedNames)
            throws IOException {
        NodeConfig config = configOption.readConfig();
        String name = config.local().name();
        StandbyPromotion.State state = StandbyPromotion.inspectStandby(config);
        List<Learner> standbys = new ArrayList<>(state.standbys());
        for (String excludedName : Objects.<List<String>>requireNonNullElse(excludedNames, List.of())) {
            checkArgument(
                    standbys.removeIf(standby -> standby.getName().equals(excludedName)),
                    "--without names '%s', but the log of %s lists the standbys %s",
                    excludedName,
                    name,
                    listNames(state.standbys()));
        }
        checkArgument(
                listNames(standbys).contains(name),
                "%s has not caught up with its own addition, or is excluded; promote the others with --without %s",
                name,
                name);
        System.out.printf(
                "The log of %s ends at seqno %d of cluster %x.%n", name, state.lastSeqno(), state.clusterId());
        if (!isConfirmed) {
            System.out.println(
                    "Nothing was changed. A region that is only cut off keeps selling, so stop its members, and then repeat with --confirm-primary-stopped.");
            return 1;
        }
        Promotion.rewriteConfig(config, standbys);
        System.out.printf(
                "%s is now a member of %s. Promote all of them, and start them. The new cluster forms once all run, and continues the longest of their logs.%n",
                name, listNames(standbys));
        return 0;
    }

    private static List<String> listNames(List<Learner> standbys) {
        return standbys.stream().map(Learner::getName).toList();
    }
}
