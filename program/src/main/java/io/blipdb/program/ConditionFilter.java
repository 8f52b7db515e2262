package io.blipdb.program;

/** What a handler is declared for, or a named condition stands for. */
sealed interface ConditionFilter {
    boolean matchesCondition(Condition condition);

    /** Among the handlers of one block, the matching filter with the highest specificity applies. */
    int getSpecificity();

    record ErrorNumber(long number) implements ConditionFilter {
        @Override
        public boolean matchesCondition(Condition condition) {
            return condition.number() == number;
        }

        @Override
        public int getSpecificity() {
            return 2;
        }
    }

    record SqlState(String value) implements ConditionFilter {
        @Override
        public boolean matchesCondition(Condition condition) {
            return condition.sqlState().equals(value);
        }

        @Override
        public int getSpecificity() {
            return 1;
        }
    }

    enum Category implements ConditionFilter {
        WARNING,
        NOT_FOUND,
        EXCEPTION;

        static Category ofSqlState(String sqlState) {
            return sqlState.startsWith("01") ? WARNING : sqlState.startsWith("02") ? NOT_FOUND : EXCEPTION;
        }

        @Override
        public boolean matchesCondition(Condition condition) {
            boolean isInClass = ofSqlState(condition.sqlState()) == this;
            return switch (this) {
                case WARNING -> isInClass || condition.level() == Condition.Level.WARNING;
                case NOT_FOUND -> isInClass;
                case EXCEPTION -> isInClass && condition.level() == Condition.Level.ERROR;
            };
        }

        @Override
        public int getSpecificity() {
            return 0;
        }
    }
}
