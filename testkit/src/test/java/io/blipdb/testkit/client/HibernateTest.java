package io.blipdb.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import jakarta.persistence.CascadeType;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.LockModeType;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import jakarta.persistence.OptimisticLockException;
import jakarta.persistence.Version;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.hibernate.dialect.DatabaseVersion;
import org.hibernate.dialect.MariaDBDialect;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class HibernateTest {
    @Entity(name = "Customer")
    static class Customer {
        @Id
        @GeneratedValue(strategy = GenerationType.IDENTITY)
        Long id;

        @Version
        int version;

        @Column(unique = true)
        String email;

        UUID token = UUID.randomUUID();
        boolean verified;

        @OneToMany(mappedBy = "customer", cascade = CascadeType.ALL)
        List<Booking> bookings = new ArrayList<>();
    }

    @Entity(name = "Booking")
    static class Booking {
        @Id
        @GeneratedValue
        Long id;

        @ManyToOne(optional = false)
        Customer customer;

        BigDecimal amount;
        Instant createdAt = Instant.parse("2024-02-29T01:02:03.456789Z");
    }

    @Entity(name = "Payment")
    static class Payment {
        @Id
        @GeneratedValue
        Long id;
    }

    @Test
    void schemaAndEntitiesFromOneNodeAreValidOnAnother(ClientDatabase database) throws Exception {
        try (SessionFactory writer = createFactory(database, 0, "create-only");
                SessionFactory reader = createFactory(database, 1, "validate")) {
            Customer customer = createCustomer();
            writer.inTransaction(session -> session.persist(customer));
            reader.inTransaction(session -> {
                String totalQuery =
                        "select sum(b.amount) from Customer c join c.bookings b where c.token = :token group by c.id";
                assertThat(session.createQuery(totalQuery, BigDecimal.class)
                                .setParameter("token", customer.token)
                                .getSingleResult())
                        .isEqualTo("6.00");
                Booking middle = session.createQuery("from Booking order by amount", Booking.class)
                        .setFirstResult(1)
                        .setMaxResults(1)
                        .getSingleResult();
                assertThat(middle.amount).isEqualTo("2.00");
                assertThat(middle.createdAt).isEqualTo(customer.bookings.getFirst().createdAt);
                session.find(Customer.class, customer.id, LockModeType.PESSIMISTIC_WRITE).verified = true;
            });
            assertThatThrownBy(() -> writer.inTransaction(session -> session.merge(customer)))
                    .isInstanceOf(OptimisticLockException.class);
            assertThat(database.execute("SELECT version, verified + 0 FROM Customer"))
                    .containsExactly("1|1");
            writer.inTransaction(session -> session.remove(session.find(Customer.class, customer.id)));
            assertThat(database.execute("SELECT * FROM Booking")).isEmpty();
        }
        createFactory(database, 0, "update").close();
    }

    @Test
    void mariaDbDialectCreatesAndValidatesItsSchema(ClientDatabase database) {
        for (String schemaAction : List.of("create", "validate", "update", "create", "validate")) {
            assertThatCode(() -> runMariaDbSchemaAction(database, schemaAction))
                    .as(schemaAction)
                    .doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"mysql", "mariadb"})
    void jdbcDriverFindsASequenceByItsTypeAndAmongTheShownTables(String driver, ClientDatabase database)
            throws Exception {
        database.execute("CREATE SEQUENCE numbers");

        try (Connection connection =
                DriverManager.getConnection(database.getUrl(driver, 0), "root", database.getPassword())) {
            assertThat(ClientDatabase.execute(
                            connection,
                            "SELECT table_type FROM information_schema.tables WHERE table_schema = DATABASE()"))
                    .containsExactly("SEQUENCE");
            assertThat(ClientDatabase.execute(connection, "SHOW FULL TABLES")).containsExactly("numbers|BASE TABLE");
        }
    }

    private static void runMariaDbSchemaAction(ClientDatabase database, String schemaAction) {
        Configuration configuration = createConfiguration(database, 0, schemaAction)
                .addAnnotatedClasses(Payment.class, Customer.class, Booking.class);
        configuration.getProperties().put("hibernate.dialect", new MariaDBDialect(DatabaseVersion.make(10, 11)));
        configuration.buildSessionFactory().close();
    }

    private static Customer createCustomer() {
        Customer customer = new Customer();
        customer.email = "buyer@example.com";
        for (int amount = 1; amount <= 3; amount++) {
            Booking booking = new Booking();
            booking.customer = customer;
            booking.amount = BigDecimal.valueOf(amount);
            customer.bookings.add(booking);
        }
        return customer;
    }

    private static SessionFactory createFactory(ClientDatabase database, int nodeIndex, String schemaAction) {
        return createConfiguration(database, nodeIndex, schemaAction)
                .addAnnotatedClasses(Customer.class, Booking.class)
                .buildSessionFactory();
    }

    private static Configuration createConfiguration(ClientDatabase database, int nodeIndex, String schemaAction) {
        return new Configuration()
                .setJdbcUrl(database.getUrl("mysql", nodeIndex))
                .setCredentials("root", database.getPassword())
                .setProperty("hibernate.hbm2ddl.auto", schemaAction)
                .setProperty("hibernate.hbm2ddl.halt_on_error", true);
    }
}
