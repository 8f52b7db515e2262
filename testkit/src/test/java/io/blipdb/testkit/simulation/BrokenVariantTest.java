package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.blipdb.group.BarrierCallback;
import io.blipdb.group.Group;
import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogRecovery;
import io.blipdb.group.state.Witness;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.Transaction;
import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.ForwardingGroup;
import io.blipdb.testkit.simulation.cluster.ForwardingLog;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.cluster.Variant;
import io.blipdb.testkit.simulation.invariant.ConsistentSnapshots;
import io.blipdb.testkit.simulation.invariant.FreshReads;
import io.blipdb.testkit.simulation.invariant.InvariantViolation;
import io.blipdb.testkit.simulation.invariant.QuorumDurability;
import io.blipdb.testkit.simulation.invariant.ReportedMembers;
import io.blipdb.testkit.simulation.invariant.SequencerCompleteness;
import io.blipdb.testkit.simulation.invariant.Serializability;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Shows that the invariants notice when the system is broken on purpose. */
class BrokenVariantTest {
    private static final int MAX_SEED_COUNT = 20;

    @Test
    void acknowledgingBeforeFsyncViolatesQuorumDurability() {
        assertViolationInAnySeed(QuorumDurability.class, new Variant() {
            @Override
            public Log decorateLog(int nodeId, Log log) {
                return new ForwardingLog(log) {
                    @Override
                    public void sync(Runnable onDurable) {
                        super.sync(() -> {});
                        onDurable.run();
                    }
                };
            }
        });
    }

    @Test
    void skippingTheBarrierViolatesFreshReads() {
        assertViolation(FreshReads.class, new Variant() {
            @Override
            public Group decorateGroup(Group group) {
                return new ForwardingGroup(group) {
                    @Override
                    public void requestBarrier(BarrierCallback callback) {
                        callback.onRoundStarting();
                        callback.onBarrier(0);
                    }
                };
            }
        });
    }

    @Test
    void droppingCertificationKeysViolatesSerializability() {
        assertViolation(Serializability.class, new Variant() {
            @Override
            public Transaction decorateTransaction(Transaction transaction) {
                return Reflection.newProxy(Transaction.class, (_, method, arguments) -> {
                    if (method.getName().equals("put")) {
                        transaction.putUncertified((byte[]) arguments[0], (byte[]) arguments[1]);
                        return null;
                    }
                    return invokeMethod(method, transaction, arguments);
                });
            }
        });
    }

    @Test
    void advancingPastAPlainReadAtRepeatableReadViolatesConsistentSnapshots() {
        assertViolation(ConsistentSnapshots.class, new Variant() {
            @Override
            public Transaction decorateTransaction(Transaction transaction) {
                if (transaction.getIsolationLevel() != IsolationLevel.REPEATABLE_READ) {
                    return transaction;
                }
                return Reflection.newProxy(Transaction.class, (_, method, arguments) -> {
                    if (method.getName().equals("scan") && arguments[4] == LockMode.PLAIN) {
                        // It records no range.
                        return transaction.scan(
                                (byte[]) arguments[0],
                                (byte[]) arguments[1],
                                false,
                                (long) arguments[3],
                                LockMode.PLAIN,
                                LockWaitPolicy.SKIP_LOCKED);
                    }
                    return invokeMethod(method, transaction, arguments);
                });
            }
        });
    }

    @Test
    void lettingARestoredDiskVoteViolatesSequencerCompleteness() {
        Variant trustingEveryDisk = new ConfirmingEveryDisk() {
            @Override
            public Log decorateLog(int nodeId, Log log) {
                return new ForwardingLog(log) {
                    @Override
                    public LogRecovery getRecovery() {
                        LogRecovery actual = super.getRecovery();
                        return actual.metadata().length == 0
                                ? actual
                                : new LogRecovery(LogRecovery.Verdict.INTACT, actual.metadata(), "");
                    }
                };
            }
        };
        assertLostCommits(trustingEveryDisk, SimulatedDiskLossTest.Replacement.RESTORED_COPY);
    }

    @Test
    void lettingAWipedNodeVoteViolatesSequencerCompleteness() {
        Map<Integer, LogRecovery> recoveryByNodeId = new HashMap<>();
        Variant keepingTheIncarnation = new ConfirmingEveryDisk() {
            @Override
            public Log decorateLog(int nodeId, Log log) {
                return new ForwardingLog(log) {
                    @Override
                    public void writeMetadata(byte[] metadata) {
                        recoveryByNodeId.put(nodeId, new LogRecovery(LogRecovery.Verdict.INTACT, metadata, ""));
                        super.writeMetadata(metadata);
                    }

                    @Override
                    public LogRecovery getRecovery() {
                        return recoveryByNodeId.getOrDefault(nodeId, super.getRecovery());
                    }
                };
            }
        };
        assertLostCommits(keepingTheIncarnation, SimulatedDiskLossTest.Replacement.EMPTY_DISK);
    }

    private static Object invokeMethod(Method method, Transaction transaction, Object[] arguments) throws Throwable {
        try {
            return method.invoke(transaction, arguments);
        } catch (InvocationTargetException failure) {
            throw failure.getCause();
        }
    }

    @Test
    void trustingARebootedDiskViolatesSequencerCompleteness() {
        assertViolation(
                SequencerCompleteness.class,
                new ConfirmingEveryDisk(),
                5,
                test -> SimulatedRecoveryTest.rollBackNodeTwo(test, true));
    }

    @Test
    void foundingWithoutAPermitViolatesFreshReads() {
        Variant alwaysFounding = new Variant() {
            @Override
            public StartMode decorateStartMode(StartMode startMode) {
                return StartMode.FOUND;
            }
        };
        assertViolation(FreshReads.class, alwaysFounding, 1, SimulatedRecoveryTest::replaceFounderOfGrownCluster);
    }

    @Test
    void reportingAChangeBeforeItIsInForceViolatesReportedMembers() {
        Variant reportingAtOnce = new Variant() {
            @Override
            public Group decorateGroup(Group group) {
                return new ForwardingGroup(group) {
                    @Override
                    public CompletableFuture<Void> reconfigure(List<Member> members) {
                        super.reconfigure(members);
                        return CompletableFuture.allOf();
                    }
                };
            }
        };
        assertViolation(ReportedMembers.class, reportingAtOnce, 5, test -> {
            test.network.partitionNodes(Set.of(3, 4));
            test.cluster.changeMembers(
                    test.cluster.getNode(0),
                    test.cluster.findConfiguredMembers().subList(2, 5));
            test.runForMillis(1000);
        });
    }

    private static void assertViolation(
            Class<?> invariant, Variant variant, int nodeCount, Consumer<ScriptedCluster> script) {
        try (var test = new ScriptedCluster(ClusterProfile.createDefault(nodeCount), variant)) {
            assertThatThrownBy(() -> script.accept(test))
                    .isInstanceOf(InvariantViolation.class)
                    .hasMessageStartingWith(invariant.getSimpleName());
        }
    }

    private static void assertLostCommits(Variant variant, SimulatedDiskLossTest.Replacement replacement) {
        assertViolation(
                SequencerCompleteness.class,
                variant,
                5,
                test -> SimulatedDiskLossTest.loseCommitsOfNodeTwo(test, replacement));
    }

    private static void assertViolation(Class<?> invariant, Variant variant) {
        assertFirstFailure(invariant, variant, _ -> true);
    }

    /** For a defect that breaks several invariants. Which one notices first depends on the seed. */
    private static void assertViolationInAnySeed(Class<?> invariant, Variant variant) {
        assertFirstFailure(
                invariant,
                variant,
                failure -> !(failure instanceof InvariantViolation)
                        || String.valueOf(failure.getMessage()).startsWith(invariant.getSimpleName()));
    }

    private static void assertFirstFailure(Class<?> invariant, Variant variant, Predicate<Throwable> isConsidered) {
        Optional<Throwable> failure = LongStream.rangeClosed(1, MAX_SEED_COUNT)
                .mapToObj(seed -> RandomSimulation.runSeed(seed, variant, null).failure())
                .filter(Objects::nonNull)
                .filter(isConsidered)
                .findFirst();
        assertThat(failure.orElseThrow())
                .isInstanceOf(InvariantViolation.class)
                .hasMessageStartingWith(invariant.getSimpleName());
    }

    /** Starts each process with a witness that confirms any state of the previous incarnation. */
    private static class ConfirmingEveryDisk implements Variant {
        private final Map<SimulatedNode, Witness> witnessesByNode = new HashMap<>();

        @Override
        public Witness decorateWitness(SimulatedNode node, Witness witness) {
            Witness.State previous =
                    witnessesByNode.getOrDefault(node, Witness.NONE).readState();
            witnessesByNode.put(node, witness);
            if (previous != null) {
                witness.writeState(new Witness.State(
                        previous.incarnation(),
                        previous.confirmedGeneration(),
                        0,
                        LogPosition.ZERO,
                        LogPosition.ZERO,
                        0));
            }
            return witness;
        }
    }
}
