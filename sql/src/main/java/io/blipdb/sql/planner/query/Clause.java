package io.blipdb.sql.planner.query;

/** The part of a query block that is being bound. It decides what a name can refer to. */
public enum Clause {
    FROM("from clause", false),
    ON("on clause", false),
    WHERE("where clause", false),
    GROUP_BY("group statement", false),
    /** The values of INSERT, UPDATE and VALUES. */
    VALUES("field list", false),
    SELECT_LIST("field list", true),
    HAVING("having clause", true),
    WINDOW("window order by", true),
    ORDER_BY("order clause", true);

    private final String label;
    private final boolean followsGrouping;

    Clause(String label, boolean followsGrouping) {
        this.label = label;
        this.followsGrouping = followsGrouping;
    }

    /** Returns the name that MySQL's error messages use. */
    String getLabel() {
        return label;
    }

    boolean filtersInputRows() {
        return this == ON || this == WHERE;
    }

    boolean followsGrouping() {
        return followsGrouping;
    }
}
