package io.blipdb.testkit.knownissue;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        ExpectedFailure expected = method.getExecutable().getAnnotation(ExpectedFailure.class);
        expectFailure(expected.issue(), expected.message(), invocation::proceed);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }

    /** Returns only if {@code test} throws an {@link AssertionError} whose message contains {@code messageRegex}. */
    static void expectFailure(String issue, String messageRegex, Executable test) throws Throwable {
        try {
            test.execute();
        } catch (AssertionError failure) {
            if (Pattern.compile(messageRegex, Pattern.DOTALL)
                    .matcher(String.valueOf(failure.getMessage()))
                    .find()) {
                return;
            }
            throw new AssertionError(
                    "The test of known issue " + issue + " failed without the message " + messageRegex, failure);
        }
        throw new AssertionError("The test of known issue " + issue
                + " passed. If the bug is fixed, make it an ordinary test and remove the issue from the README.");
    }
}
