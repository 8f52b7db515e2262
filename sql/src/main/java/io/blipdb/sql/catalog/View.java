package io.blipdb.sql.catalog;

import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.type.Collation;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A stored query.
 *
 * @param defaultDatabase the database of the unqualified table names in {@code queryText}
 * @param columnNames the names of the view's columns
 * @param queryColumnNames the query's own column names
 * @param invokerSecurity whether the query needs the privileges of its user rather than those of {@code definer}
 * @param checkOption CASCADED or LOCAL if written rows must satisfy the query's condition
 * @param collation that of the query's string literals; null for a view of release 0.1.0, which uses the reader's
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
        @Nullable String checkOption,
        @Nullable Collation collation) {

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
                checkOption,
                collation);
    }

    public View withQueryText(String newText) {
        return withQuery(newText, algorithm);
    }

    public View withQuery(String newText, String newAlgorithm) {
        return new View(
                name,
                newText,
                defaultDatabase,
                columnNames,
                queryColumnNames,
                newAlgorithm,
                definer,
                invokerSecurity,
                checkOption,
                collation);
    }

    /** Returns the collation that SHOW CREATE VIEW reports. */
    public Collation getReportedCollation() {
        return Objects.requireNonNullElse(collation, Collation.DEFAULT);
    }
}
