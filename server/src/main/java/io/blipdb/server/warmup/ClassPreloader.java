package io.blipdb.server.warmup;

import com.google.common.reflect.ClassPath;
import io.blipdb.group.Group;
import io.blipdb.mysql.MySqlServer;
import io.blipdb.replication.TransactionManager;
import io.blipdb.storage.buffer.BufferedStore;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initializes the classes that a node would otherwise first use in a blip. The optimizing compiler omits every path
 * that needs an uninitialized class, and inlines methods that no loaded class overrides. The first use of such a class
 * therefore sends hot methods back to the interpreter while a backlog grows (journal/first-blip.md).
 */
public final class ClassPreloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClassPreloader.class);

    /** One class of each module that reacts to a blip. {@link WarmUp} loads the common parts of the SQL engine. */
    private static final List<Class<?>> MODULE_CLASSES =
            List.of(BufferedStore.class, Group.class, TransactionManager.class, MySqlServer.class);

    /** Contended counters and closed connections load these. {@code -Xlog:class+load,deoptimization=debug} shows them. */
    private static final List<String> LIBRARY_CLASS_NAMES = List.of(
            "io.netty.util.internal.RecyclableArrayList",
            "java.util.concurrent.atomic.DoubleAdder",
            "java.util.concurrent.atomic.Striped64$Cell");

    private ClassPreloader() {}

    /** Must precede the node's threads, because two threads that initialize a cycle of classes can deadlock. */
    public static void initializeClasses() throws IOException {
        for (String className : listClassNames()) {
            try {
                Class.forName(className);
            } catch (ClassNotFoundException | LinkageError failure) {
                // Expected for a class that links functions of another operating system.
                LOGGER.debug("Class {} could not be preloaded", className, failure);
            }
        }
    }

    static List<String> listClassNames() throws IOException {
        List<String> classNames = new ArrayList<>(LIBRARY_CLASS_NAMES);
        for (Class<?> moduleClass : MODULE_CLASSES) {
            URL location = moduleClass.getProtectionDomain().getCodeSource().getLocation();
            // A loader without a parent limits the scan to this module's jar.
            try (var loader = new URLClassLoader(new URL[] {location}, null)) {
                ClassPath.from(loader).getAllClasses().stream()
                        .map(ClassPath.ClassInfo::getName)
                        .sorted()
                        .forEach(classNames::add);
            }
        }
        return classNames;
    }
}
