package io.blipdb.group.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.Member;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerAddressTest {
    private static final Member PROMOTED_MEMBER = new Member(1, "far", "localhost", 4567, "", 1);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CN=far                  | far   | 10 | true
            CN=far,OU=standby-65-11 | far   | 10 | true
            CN=far,OU=standby-65-10 | far   | 10 | false
            CN=far,OU=standby-65-9  | far   | 10 | false
            CN=far,OU=standby-66-11 | far   | 10 | false
            CN=far,OU=replica-65-11 | far   | 10 | false
            CN=far,OU=standby-65-11 | later | 12 | true
            """)
    void memberHasItsOwnCertificateOrThatOfItsUnrevokedStandby(
            String subject, String revokedName, long revokedGeneration, boolean expected) {
        var revocation = new LearnerIdentity(revokedName, LearnerRole.STANDBY, 65, revokedGeneration);

        assertThat(PeerAddress.of(PROMOTED_MEMBER, List.of(revocation)).matchesSubject(subject))
                .isEqualTo(expected);
    }
}
