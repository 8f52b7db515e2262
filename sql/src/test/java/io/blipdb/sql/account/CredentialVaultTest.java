package io.blipdb.sql.account;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CredentialVaultTest {
    @ParameterizedTest
    @EnumSource
    void recoveryOnAMemberWithAnotherKeyKeepsTheCredentialReadableForAll(AuthenticationPlugin plugin) {
        Credential open = Credential.ofPassword(plugin, "clerk", "secret");
        Credential stored = createVault("cluster key").sealCredential(open);
        CredentialVault recoveringVault = createVault("other key");
        recoveringVault.createRecovery(stored, "secret").action().run();

        Credential resealed = recoveringVault.sealCredential(stored);

        assertThat(recoveringVault.needsSealing(resealed)).isFalse();
        assertThat(createVault("other key").openCredential(resealed).map(Credential::getSecret))
                .hasValueSatisfying(secret -> assertThat(secret).isEqualTo(open.getSecret()));
        assertThat(createVault("cluster key").openCredential(resealed).map(Credential::getSecret))
                .hasValueSatisfying(secret -> assertThat(secret).isEqualTo(open.getSecret()));
        assertThat(createVault("third key").openCredential(resealed)).isEmpty();
    }

    private static CredentialVault createVault(String key) {
        return new CredentialVault(new SecretCipher(key));
    }
}
