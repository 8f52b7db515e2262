package io.blipdb.group.transport.tcp;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each distinct warning once a minute, since redialing repeats a failure many times a second. */
final class ThrottledWarnings {
    private static final Logger LOGGER = LoggerFactory.getLogger(TcpLinks.class);

    private final Map<String, Boolean> recentMessages = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(1000)
            .expireAfterWrite(Duration.ofMinutes(1))
            .<String, Boolean>build()
            .asMap();

    void logWarning(String message) {
        if (recentMessages.putIfAbsent(message, true) == null) {
            LOGGER.warn("{}", message);
        }
    }
}
