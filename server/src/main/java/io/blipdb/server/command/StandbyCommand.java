package io.blipdb.server.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.Learner;
import io.blipdb.server.config.NodeConfig;
import io.blipdb.server.config.Promotion;
import io.blipdb.server.node.StandbyPromotion;
import java.io.IOException;
import java.util.List;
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
                            names = "--standbys",
                            required = true,
                            split = ",",
                            paramLabel = "NAME",
                            description = "All standbys that are not lost. Name the same ones on every standby.")
                    List<String> standbyNames)
            throws IOException {
        NodeConfig config = configOption.readConfig();
        String name = config.local().name();
        checkArgument(standbyNames.contains(name), "--standbys is %s, but must include %s", standbyNames, name);
        StandbyPromotion.State state = StandbyPromotion.inspectStandby(config);
        // A lagging standby's log may lack the others, so it would form a cluster of its own from the shortest log.
        checkArgument(
                listNames(state.standbys()).containsAll(standbyNames),
                "nothing was changed, because --standbys is %s, but the log of %s ends at seqno %s and lists only %s; correct the names, or, if that log is behind, promote the others without %s",
                standbyNames,
                name,
                state.lastSeqno(),
                listNames(state.standbys()),
                name);
        // The other standbys could not fetch the commits that only its store holds.
        checkArgument(
                state.storeSeqno() <= state.lastSeqno() || standbyNames.size() == 1,
                "nothing was changed, because the log of %s ends at seqno %s, before its store at seqno %s; if the log of another standby reaches that, promote the others without %s, and otherwise promote it alone",
                name,
                state.lastSeqno(),
                state.storeSeqno(),
                name);
        List<Learner> standbys = state.standbys().stream()
                .filter(standby -> standbyNames.contains(standby.getName()))
                .toList();
        System.out.printf(
                "The log of %s ends at seqno %d of cluster %x.%n",
                name, Math.max(state.lastSeqno(), state.storeSeqno()), state.clusterId());
        listNames(state.standbys()).stream()
                .filter(other -> !standbyNames.contains(other))
                .forEach(other -> System.out.printf("Commits that only the standby %s has will be lost.%n", other));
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
