package io.blipdb.mysql;

import io.blipdb.router.protocol.Resumption;
import io.blipdb.router.protocol.StateEntry;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A {@link Resumption} whose settings carry the cluster's signature. */
record ResumedSession(Resumption resumption, byte[] signedSettings, byte[] signedBaseSettings) {
    /** Returns null if a signature is missing or wrong. */
    static @Nullable ResumedSession verify(Resumption resumption, SettingsSigner signer) {
        Map<Long, byte[]> settingsByKey = resumption.state().stream()
                .filter(entry -> entry.key() < 0)
                .collect(Collectors.toMap(StateEntry::key, StateEntry::value, (first, _) -> first));
        byte[] latest = settingsByKey.get(RoutedSettings.LATEST_KEY);
        return latest != null && settingsByKey.values().stream().allMatch(signer::isAuthentic)
                ? new ResumedSession(resumption, latest, settingsByKey.getOrDefault(RoutedSettings.BASE_KEY, latest))
                : null;
    }

    RoutedSettings settings() {
        return RoutedSettings.decode(signedSettings);
    }
}
