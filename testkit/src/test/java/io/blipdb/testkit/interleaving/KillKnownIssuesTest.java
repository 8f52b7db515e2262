package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.session.Session;
import io.blipdb.testkit.knownissue.ExpectedFailure;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Open bugs of KILL. */
@Timeout(300)
class KillKnownIssuesTest {
    @AutoClose
    private final SqlCluster cluster = new SqlCluster(1, variant -> variant);

    @Test
    @ExpectedFailure(issue = "kill_query_executes_twice", message = "the number of requests.*but was: 2")
    void killQueryReachesItsTargetOnce() {
        Session target = cluster.openConnection(0).getSession();
        target.getMigration().allowMoves();

        cluster.executeStatement(cluster.openConnection(0), "KILL QUERY " + target.getId());

        int requestCount =
                target.getMigration().getKillHistory().getRequestIds().size();
        assertThat(requestCount).as("the number of requests").isEqualTo(1);
    }
}
