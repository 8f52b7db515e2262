package io.blipdb.testkit.knownissue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.annotation.Testable;
import org.junit.platform.commons.support.AnnotationSupport;

class KnownIssuesListTest {
    /** A row of the page's table, with the issue's name in the first cell and its test class in the last. */
    private static final Pattern ROW = Pattern.compile("(?m)^\\| `([a-z0-9_]+)` \\|.*\\| `(\\w+Test)` \\|$");

    private final List<Method> expectedFailures;

    KnownIssuesListTest() throws IOException {
        expectedFailures = ClassPath.from(getClass().getClassLoader()).getTopLevelClassesRecursive("io.blipdb").stream()
                .filter(type -> type.getSimpleName().endsWith("Test"))
                .flatMap(type -> Stream.of(type.load().getDeclaredMethods()))
                .filter(method -> method.isAnnotationPresent(ExpectedFailure.class))
                .toList();
    }

    @Test
    void pageListsExactlyTheIssuesThatHaveAnExpectedFailure() throws IOException {
        String page = Files.readString(Path.of(System.getProperty("blipdb.home"), "docs/known-issues.md"));

        assertThat(ROW.matcher(page).results().map(row -> row.group(1) + " in " + row.group(2)))
                .containsExactlyInAnyOrderElementsOf(expectedFailures.stream()
                        .map(method ->
                                method.getAnnotation(ExpectedFailure.class).issue() + " in "
                                        + method.getDeclaringClass().getSimpleName())
                        .distinct()
                        .toList());
    }

    @Test
    void everyExpectedFailureIsAnEnabledTest() {
        assertThat(expectedFailures)
                .allMatch(method -> AnnotationSupport.isAnnotated(method, Testable.class))
                .noneMatch(method -> method.isAnnotationPresent(Disabled.class)
                        || method.getDeclaringClass().isAnnotationPresent(Disabled.class));
    }
}
