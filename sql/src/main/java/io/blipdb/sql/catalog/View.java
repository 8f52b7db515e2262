package io.blipdb.sql.catalog;

import io.blipdb.sql.account.AccountName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored query.
 *
 * @param defaultDatabase the database of the unqualified table names in {@code queryText}
 * @param columnNames the names of the view's columns
 * @param queryColumnNames the query's own column names
 * @param invokerSecurity whether the query needs the privileges of its user rather than those of {@code definer}
 * @param checkOption CASCADED or LOCAL if written rows must satisfy the query's condition
 */
public record View(
        QualifiedName name,
        String queryText,
        String defaultDatabase,
        List<String> columnNames,
        List<String> queryColumnNames,
        String algorithm,
        AccountName definer,
        boolean invokerSecurity,
        @Nullable String checkOption) {

    public View withName(QualifiedName newName) {
        return new View(
                newName,
                queryText,
                defaultDatabase,
                columnNames,
                queryColumnNames,
                algorithm,
                definer,
                invokerSecurity,
                checkOption);
    }
}
