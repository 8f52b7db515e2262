package io.blipdb.testkit.knownissue;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behavior of an open bug. The test runs, and it fails the build if it passes or
 * fails for another reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
    /** The name of the bug in docs/known-issues.md. */
    String issue();

    /** A regular expression that must occur in the message of the {@link AssertionError} that shows the bug. */
    String message();
}
