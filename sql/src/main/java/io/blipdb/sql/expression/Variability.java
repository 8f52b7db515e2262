package io.blipdb.sql.expression;

import com.google.common.collect.Comparators;
import java.util.List;

/** How often the value of an expression can change, in increasing order. */
public enum Variability {
    /** Depends on literals only. */
    CONSTANT,
    /** Depends on placeholders or lifted literals only. */
    PARAMETER,
    /** Fixed within one execution, like a variable or NOW(). */
    STATEMENT,
    /** Depends on the row. */
    ROW,
    /** Can differ between evaluations on the same row or has a side effect, like RAND() or SLEEP(). */
    VOLATILE;

    /** Returns the highest of this variability and those of {@code operands}. */
    public Variability combineWith(List<Expression> operands) {
        Variability highest = this;
        for (Expression operand : operands) {
            highest = Comparators.max(highest, operand.variability());
        }
        return highest;
    }

    public boolean isFixedInStatement() {
        return this != ROW && this != VOLATILE;
    }
}
