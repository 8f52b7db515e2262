package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.testing.TestDatabase;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class PasswordGuessTest {
    private static final int GUESS_COUNT = 12;

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    @Test
    void concurrentGuessesDoNotLockAnAccountOutBeforeItsFirstLogin() {
        database.connect().execute("CREATE USER app IDENTIFIED BY 'secret'");
        List<CompletableFuture<Integer>> guesses = IntStream.range(0, GUESS_COUNT)
                .mapToObj(index ->
                        CompletableFuture.supplyAsync(() -> logIn("guess" + index), Thread::startVirtualThread))
                .toList();
        CompletableFuture.anyOf(guesses.toArray(CompletableFuture<?>[]::new)).join();

        assertThat(logIn("secret")).isZero();
        assertThat(guesses).extracting(CompletableFuture::join).containsOnly(1045);
    }

    /** Returns the error number, or 0. */
    private int logIn(String password) {
        try {
            database.connect("app", password, null).close();
            return 0;
        } catch (SqlException error) {
            return error.getCode().getNumber();
        }
    }
}
