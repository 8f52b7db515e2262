package io.blipdb.replication.testing;

import static java.lang.constant.ConstantDescs.MTD_void;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;

/** Loads a copy of this module's classes in which each call and each branch counts as a step. One thread runs that copy at a time. */
public final class StepCounting extends ClassLoader {
    private static final String PACKAGE_PREFIX = "io.blipdb.replication.";

    /** Each loader has its own copy of this class, and so its own count. */
    public static final class Counter {
        private static long stepCount;

        private Counter() {}

        public static void addStep() {
            stepCount++;
        }

        /** Returns the steps of {@code task}, if the caller is a class of the copy. */
        public static long countSteps(Runnable task) {
            long initialCount = stepCount;
            task.run();
            return stepCount - initialCount;
        }
    }

    private StepCounting() {
        super(StepCounting.class.getClassLoader());
    }

    /** Returns an instance of the copy of {@code type}, which is public. {@code T} is an interface of the JDK. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    public static <T> T createInstance(Class<? extends T> type) {
        try {
            return (T) new StepCounting()
                    .loadClass(type.getName())
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException failure) {
            throw new IllegalArgumentException("Cannot instantiate " + type, failure);
        }
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith(PACKAGE_PREFIX)) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
            byte[] original = input.readAllBytes();
            byte[] code = name.equals(Counter.class.getName()) ? original : addCounting(original);
            return defineClass(name, code, 0, code.length);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static byte[] addCounting(byte[] classBytes) {
        CodeTransform transform = (builder, element) -> {
            if (element instanceof InvokeInstruction || element instanceof BranchInstruction) {
                builder.invokestatic(ClassDesc.of(Counter.class.getName()), "addStep", MTD_void);
            }
            builder.with(element);
        };
        ClassFile classFile = ClassFile.of();
        return classFile.transformClass(
                classFile.parse(classBytes), ClassTransform.transformingMethodBodies(transform));
    }
}
