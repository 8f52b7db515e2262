package io.blipdb.testkit.interleaving;

import com.google.common.reflect.Reflection;
import io.blipdb.group.Group;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.TransactionManager;
import io.blipdb.testkit.simulation.cluster.Variant;
import java.lang.reflect.InvocationTargetException;
import java.util.function.BooleanSupplier;

/** Reports cluster version 1 to the SQL layer until {@code isUpgraded} is true, so that it stores what release 0.1.0 did. */
record FirstClusterVersion(Variant delegate, BooleanSupplier isUpgraded) implements Variant {
    @Override
    public Group decorateGroup(Group group) {
        return delegate.decorateGroup(group);
    }

    TransactionManager decorateManager(TransactionManager manager) {
        return Reflection.newProxy(TransactionManager.class, (_, method, arguments) -> {
            try {
                return switch (method.getName()) {
                    case "getClusterVersion" ->
                        isUpgraded.getAsBoolean() ? VersionRange.CURRENT_VERSION : VersionRange.VERSION_1;
                    case "hasReachedVersion3" -> isUpgraded.getAsBoolean();
                    default -> method.invoke(manager, arguments);
                };
            } catch (InvocationTargetException failure) {
                throw failure.getCause();
            }
        });
    }
}
