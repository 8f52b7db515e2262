package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NamedLockTest {
    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection holder = database.connect();
    private final TestConnection other = database.connect();

    @Test
    void lockIsFreeOnlyAfterAsManyReleasesAsAcquisitions() {
        assertThat(holder.queryRow("SELECT GET_LOCK('a', 0), GET_LOCK('A', 0), RELEASE_LOCK('a')"))
                .isEqualTo("1|1|1");
        assertThat(other.queryRow("SELECT GET_LOCK('a', 0), RELEASE_LOCK('a'), IS_USED_LOCK('a')"))
                .isEqualTo("0|0|" + holder.queryRow("SELECT CONNECTION_ID()"));
        assertThat(holder.queryRow("SELECT RELEASE_ALL_LOCKS()")).isEqualTo("1");
        assertThat(other.queryRow("SELECT IS_FREE_LOCK('a'), RELEASE_LOCK('a'), GET_LOCK('a', 0)"))
                .isEqualTo("1|NULL|1");
    }

    @Test
    void disconnectReleasesTheLock() {
        holder.execute("DO GET_LOCK('a', 0)");
        holder.close();
        assertThat(other.queryRow("SELECT GET_LOCK('a', 60)")).isEqualTo("1");
    }

    @Test
    void cycleOfThreeFailsOneWaiterAndLetsTheOthersFinish() {
        List<TestConnection> sessions = List.of(holder, other, database.connect());
        IntStream.range(0, 3).forEach(index -> sessions.get(index).execute("DO GET_LOCK('" + index + "', 0)"));

        List<CompletableFuture<Integer>> errors = IntStream.range(0, 3)
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> {
                            TestConnection session = sessions.get(index);
                            int error = session.getErrorNumber("DO GET_LOCK('" + (index + 1) % 3 + "', 60)");
                            session.execute("DO RELEASE_ALL_LOCKS()");
                            return error;
                        },
                        Thread::startVirtualThread))
                .toList();

        assertThat(errors.stream().map(CompletableFuture::join)).containsExactlyInAnyOrder(0, 0, 3058);
    }

    @Test
    void waitThatHasTimedOutClosesNoCycle() {
        holder.execute("DO GET_LOCK('a', 0)");
        other.execute("DO GET_LOCK('b', 0)");

        assertThat(holder.queryRow("SELECT GET_LOCK('b', 0.05)")).isEqualTo("0");
        assertThat(other.queryRow("SELECT GET_LOCK('a', 0.05), RELEASE_ALL_LOCKS()"))
                .isEqualTo("0|1");
    }

    @Test
    void moreWaitersThanWorkerThreadsAllGetTheLock() {
        holder.execute("DO GET_LOCK('a', 0)");
        List<CompletableFuture<TestResult>> waiters = Stream.generate(
                        () -> database.connect().submit("SELECT GET_LOCK('a', 60), RELEASE_LOCK('a')"))
                .limit(12)
                .toList();
        holder.execute("DO RELEASE_LOCK('a')");
        assertThat(waiters)
                .allSatisfy(waiter -> assertThat(waiter.join().rows()).containsExactly(List.of("1", "1")));
    }
}
