package io.blipdb.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.blipdb.group.format.Message;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ClassPreloaderTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void everyListedClassExistsAndInitializes() throws IOException {
        for (String className : ClassPreloader.listClassNames()) {
            assertThatNoException().as(className).isThrownBy(() -> Class.forName(className));
        }
    }

    @Test
    void everyProtocolMessageIsListed() throws IOException {
        List<String> messageClassNames = Arrays.stream(Message.class.getPermittedSubclasses())
                .map(Class::getName)
                .toList();

        assertThat(ClassPreloader.listClassNames()).containsAll(messageClassNames);
    }
}
