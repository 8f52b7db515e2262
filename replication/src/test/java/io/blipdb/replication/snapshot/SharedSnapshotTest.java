package io.blipdb.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.blipdb.group.VersionRange;
import io.blipdb.storage.StoreSnapshot;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedSnapshotTest {
    @Test
    void contentsAreClosedOnceWithTheLastSnapshotThatSharesThem() {
        List<String> calls = new ArrayList<>();
        StoreSnapshot contents =
                Reflection.newProxy(StoreSnapshot.class, (_, method, _) -> calls.add(method.getName()));
        var first = new SharedSnapshot(contents, 1, 1, VersionRange.CURRENT_VERSION);
        SharedSnapshot second = first.createUnchangedSuccessor(2, VersionRange.CURRENT_VERSION);
        SharedSnapshot third = second.createUnchangedSuccessor(3, VersionRange.CURRENT_VERSION);

        first.close();
        third.close();
        assertThat(calls).isEmpty();

        second.close();
        assertThat(calls).containsExactly("close");
    }
}
