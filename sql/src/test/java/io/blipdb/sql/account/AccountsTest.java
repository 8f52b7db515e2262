package io.blipdb.sql.account;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccountsTest {
    @ParameterizedTest
    @CsvSource({
        "127.0.0.1, localhost",
        "::1, localhost",
        "10.1.2.3, 10.1.2.3",
        "10.1.2.4, 10.1.2.0/24",
        "10.2.9.9, 10.2.0.0/255.255.0.0",
        "10.3.0.1, 10.%",
        "100.3.0.1, %"
    })
    void mostSpecificHostPatternIsChosen(String address, String expectedHost) {
        Credential credential = Credential.NO_PASSWORD;
        Accounts accounts =
                new Accounts(Stream.of("%", "10.%", "10.1.2.0/24", "10.2.0.0/255.255.0.0", "10.1.2.3", "localhost")
                        .map(host -> new Account(
                                new AccountIdentity(new AccountName("clerk", host), Account.NO_ID), credential, false))
                        .toList());

        assertThat(accounts.findAccount("clerk", InetAddresses.forString(address))
                        .name()
                        .host())
                .isEqualTo(expectedHost);
    }
}
