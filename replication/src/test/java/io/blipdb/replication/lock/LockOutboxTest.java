package io.blipdb.replication.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.blipdb.group.Group;
import io.blipdb.replication.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LockOutboxTest {
    private static final int FLIGHT_MILLIS = 10;

    private final Scheduler clock = new Scheduler(1);
    private final List<LockCommand> sentCommands = new ArrayList<>();
    private final List<LockOutbox.Entry> sentEntries = new ArrayList<>();
    private final LockOutbox outbox = new LockOutbox(
            Reflection.newProxy(
                    Group.class,
                    (_, _, arguments) -> sentEntries.add((LockOutbox.Entry) arguments[1])
                            && sentCommands.addAll(LockEntryFormat.decodeEntry((byte[]) arguments[0]))),
            clock);

    @ParameterizedTest
    @CsvSource({"30, false, 25", "30, true, 5", "3, false, 5", "2000, false, 5"})
    void weakRequestIsOrderedWithinTheRoundOfAStatement(int roundMillis, boolean hasQueued, int expectedDelayMillis) {
        var owner = new LockOwner(1, Runnable::run);
        owner.hasQueued = hasQueued;
        Executor executor = outbox.getRounds().observeRequest(owner);
        clock.advanceClock(Duration.ofMillis(roundMillis));
        executor.execute(() -> {});
        for (int index = 0; index <= FLIGHT_MILLIS; index++) {
            sendNextEntry();
        }
        var request = new LockCommand.Acquire(2, 1, OwnerIdentity.NONE, false, List.of());

        outbox.addWeakRequest(new LockOutbox.WeakRequest(request, clock.read()));

        for (int delayMillis = 1; delayMillis <= expectedDelayMillis; delayMillis++) {
            assertThat(sentCommands).doesNotContain(request);
            outbox.onEntryEnded();
            sendNextEntry();
        }
        assertThat(sentCommands).contains(request);
    }

    @Test
    void commandFollowsTheWithheldWeakRequestOfItsTransaction() {
        sendNextEntry();
        sendNextEntry();
        var request = new LockCommand.Acquire(2, 1, OwnerIdentity.NONE, false, List.of());
        var release = new LockCommand.Release(2, 0);
        outbox.addWeakRequest(new LockOutbox.WeakRequest(request, clock.read()));

        outbox.addCommand(release);
        sendNextEntry();

        assertThat(sentCommands).containsSubsequence(request, release).containsOnlyOnce(request);
    }

    @Test
    void deferredEntriesKeepTheirOrderBeforeLaterCommands() {
        List<LockCommand> commands =
                List.of(new LockCommand.CancelWait(1), new LockCommand.CancelWait(2), new LockCommand.CancelWait(3));
        for (LockCommand command : commands) {
            outbox.addCommand(command);
            outbox.flushCommands();
        }
        sentEntries.forEach(outbox::onEntryDeferred);
        sentCommands.clear();

        outbox.flushCommands();

        assertThat(sentCommands).isEqualTo(commands);
    }

    private void sendNextEntry() {
        clock.advanceClock(Duration.ofMillis(1));
        outbox.addCommand(new LockCommand.CancelWait(3));
        outbox.flushCommands();
    }
}
