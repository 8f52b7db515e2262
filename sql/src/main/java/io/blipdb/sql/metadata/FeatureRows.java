package io.blipdb.sql.metadata;

import io.blipdb.sql.account.AuthenticationPlugin;
import io.blipdb.sql.parser.Keywords;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import java.util.Arrays;
import java.util.Comparator;

/** The rows that list what the server supports. */
final class FeatureRows {
    /** Clients look for this name to learn that tables are transactional. */
    static final String ENGINE_NAME = "InnoDB";

    private FeatureRows() {}

    static void addCharacterSets(RowList rows) {
        Arrays.stream(CharacterSet.values())
                .sorted(Comparator.comparing(CharacterSet::getName))
                .forEach(set -> rows.addRow(
                        set.getName(),
                        set.getDefaultCollation().getName(),
                        describeCharacterSet(set),
                        set.getMaxBytesPerCharacter()));
    }

    static void addCollations(RowList rows) {
        Collation.SUPPORTED.stream()
                .sorted(Comparator.comparing(Collation::getName))
                .forEach(collation -> {
                    CharacterSet set = collation.getCharacterSet();
                    rows.addRow(
                            collation.getName(),
                            set.getName(),
                            collation.getId(),
                            set.getDefaultCollation() == collation ? "Yes" : "",
                            "Yes",
                            1,
                            collation.isPadSpace() ? "PAD SPACE" : "NO PAD");
                });
    }

    static void addCollationApplicability(RowList rows) {
        for (Collation collation : Collation.SUPPORTED) {
            rows.addRow(collation.getName(), collation.getCharacterSet().getName());
        }
    }

    static void addEngines(RowList rows) {
        rows.addRow(ENGINE_NAME, "DEFAULT", "BlipDB's replicated transactional store", true, false, true);
    }

    static void addKeywords(RowList rows) {
        Keywords.getReservedWords().stream().sorted().forEach(word -> rows.addRow(word, 1));
    }

    static void addPlugins(RowList rows) {
        for (AuthenticationPlugin plugin : AuthenticationPlugin.values()) {
            rows.addRow(
                    plugin.getPluginName(),
                    "1.0",
                    "ACTIVE",
                    "AUTHENTICATION",
                    "1.0",
                    null,
                    null,
                    null,
                    null,
                    null,
                    "FORCE");
        }
    }

    private static String describeCharacterSet(CharacterSet set) {
        return switch (set) {
            case UTF8MB4, UTF8MB3 -> "UTF-8 Unicode";
            case LATIN1 -> "cp1252 West European";
            case ASCII -> "US ASCII";
            case BINARY -> "Binary pseudo charset";
        };
    }
}
