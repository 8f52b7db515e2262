package io.blipdb.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import io.blipdb.sql.error.RedactedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LiteralRedactionTest {
    private static final ParserOptions OPTIONS = new ParserOptions(false, false, false, false);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
    UPDATE t1 SET a = 'x''y', `b`="z" WHERE c IN (-41, 1.5, 2e3); SELECT 1 | UPDATE t1 SET a = ?, `b`=? WHERE c IN (-?, ?, ?)
    SELECT _utf8mb4 0x41, X'42', b'1', N'n' /* 4111 */ FROM d.t -- 4111    | SELECT _utf8mb4 ?, ?, ?, N? FROM d.t
    SELECT /*!80000 'versioned' */ @v                                      | SELECT ? @v
    SELECT 'unterminated                                                   | SELECT ...
    """)
    void literalsAndCommentsAreRemoved(String sql, String expectedText) {
        assertThat(LiteralRedaction.redactStatement(sql, 0, OPTIONS, 2000)).isEqualTo(expectedText);
    }

    @Test
    void loggedFailureKeepsItsTypesAndStackButNoMessage() {
        String text = Throwables.getStackTraceAsString(
                new RedactedFailure(new IllegalStateException("card 4111", new NumberFormatException("card 4111"))));

        assertThat(text)
                .contains("IllegalStateException", "NumberFormatException", "LiteralRedactionTest")
                .doesNotContain("card");
    }
}
