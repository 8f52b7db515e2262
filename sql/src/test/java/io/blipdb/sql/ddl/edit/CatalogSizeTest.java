package io.blipdb.sql.ddl.edit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.type.Collation;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.junit.jupiter.api.Test;

class CatalogSizeTest {
    @Test
    void catalogThatTheSmallestHeapCannotHoldMayShrinkButNotGrow() {
        try (TestDatabase database = new TestDatabase()) {
            TransactionManager manager = Reflection.newProxy(
                    TransactionManager.class,
                    (_, method, arguments) -> method.getName().equals("getSmallestHeapBytes")
                            ? (Object) 1024L
                            : invokeMethod(database.getTransactionManager(), method, arguments));
            var transactions = new CatalogTransactions(manager, new CatalogCache(manager, Credential.NO_PASSWORD));

            assertThatThrownBy(() -> transactions.executeEdit(editor -> {
                        editor.putDatabase(new Database("second", Collation.DEFAULT));
                        return true;
                    }))
                    .hasMessageContaining("smallest heap");
            transactions.executeEdit(editor -> {
                editor.removeDatabase("test");
                return true;
            });

            assertThat(database.connect("root", "", null).query("SHOW DATABASES"))
                    .doesNotContain("test", "second");
        }
    }

    private static Object invokeMethod(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException failure) {
            throw failure.getCause();
        }
    }
}
