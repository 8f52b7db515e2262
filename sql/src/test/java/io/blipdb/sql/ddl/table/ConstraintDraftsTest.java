package io.blipdb.sql.ddl.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.catalog.CheckConstraint;
import org.junit.jupiter.api.Test;

class ConstraintDraftsTest {
    @Test
    void followedCopyKeepsAnExplicitCheckNameOfAnEarlierRelease() {
        var constraints = new ConstraintDrafts();
        constraints.checks.add(new CheckConstraint("draft_chk_1", "(price < 9)", true, null, null, null));
        constraints.checks.add(new CheckConstraint("positive", "(price > 0)", true, null, null, null));

        constraints.prepareCopy("sale", true);

        assertThat(constraints.checks).extracting(CheckConstraint::name).containsExactly("sale_chk_1", "positive");
    }
}
