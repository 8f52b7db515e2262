package io.blipdb.storage;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** A function of the C library that returns an integer. Its arguments are boxed, so it is for infrequent calls. */
public final class NativeFunction {
    private final String name;
    private final MethodHandle handle;

    @SuppressWarnings("restricted")
    public NativeFunction(String name, ValueLayout resultLayout, ValueLayout... argumentLayouts) {
        Linker linker = Linker.nativeLinker();
        this.name = name;
        this.handle = linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(resultLayout, argumentLayouts));
    }

    public long call(Object... arguments) throws IOException {
        try {
            return ((Number) handle.invokeWithArguments(arguments)).longValue();
        } catch (Throwable failure) {
            throw new IOException("The native call " + name + " failed", failure);
        }
    }
}
