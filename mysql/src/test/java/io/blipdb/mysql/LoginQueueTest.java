package io.blipdb.mysql;

import static io.blipdb.mysql.LoginQueue.ACTIVE_TIMEOUT_MILLIS;
import static io.blipdb.mysql.LoginQueue.MAX_ACTIVE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoginQueueTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<Runnable> startedLogins = new ArrayList<>();

    @BeforeEach
    void addLogins() {
        channel.freezeTime();
        LoginQueue queue = new LoginQueue(channel.eventLoop());
        for (int index = 0; index < 10 * MAX_ACTIVE_COUNT; index++) {
            queue.addLogin(startedLogins::add);
        }
    }

    @Test
    void eachFinishedLoginStartsOneMore() {
        assertThat(startedLogins).hasSize(MAX_ACTIVE_COUNT);

        startedLogins.getFirst().run();
        startedLogins.getFirst().run();

        assertThat(startedLogins).hasSize(MAX_ACTIVE_COUNT + 1);
    }

    @Test
    void silentClientsDelayOthersOnlyUntilTheTimeout() {
        channel.advanceTimeBy(ACTIVE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        channel.runScheduledPendingTasks();
        startedLogins.getFirst().run();

        assertThat(startedLogins).hasSize(2 * MAX_ACTIVE_COUNT);
    }
}
