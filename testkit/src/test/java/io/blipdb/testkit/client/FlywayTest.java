package io.blipdb.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class FlywayTest {
    @Test
    void migratorsOnTwoNodesApplyEachMigrationOnce(ClientDatabase database, @TempDir Path migrations) throws Exception {
        Files.copy(ClientPrograms.getResource("shop.sql"), migrations.resolve("V1__create_shop.sql"));
        createFlyway(database, 0, migrations).migrate();
        Files.writeString(migrations.resolve("V2__add_fee.sql"), """
                ALTER TABLE ticket ADD COLUMN fee INT NOT NULL DEFAULT 1;
                CREATE INDEX by_fee ON ticket (fee);
                """);
        Files.writeString(migrations.resolve("V3__raise_fee.sql"), "UPDATE ticket SET fee = fee + 1;");

        Flyway first = createFlyway(database, 0, migrations);
        Flyway second = createFlyway(database, 1, migrations);
        CompletableFuture<Integer> secondCount =
                CompletableFuture.supplyAsync(() -> second.migrate().migrationsExecuted);
        assertThat(first.migrate().migrationsExecuted + secondCount.join()).isEqualTo(2);
        assertThat(database.execute("SELECT DISTINCT fee FROM ticket")).containsExactly("2");

        second.validate();
        second.clean();
        assertThat(database.execute("SHOW TABLES")).isEmpty();
    }

    private static Flyway createFlyway(ClientDatabase database, int nodeIndex, Path migrations) {
        return Flyway.configure()
                .dataSource(database.getUrl("mysql", nodeIndex), "root", database.getPassword())
                .locations("filesystem:" + migrations)
                .cleanDisabled(false)
                .load();
    }
}
