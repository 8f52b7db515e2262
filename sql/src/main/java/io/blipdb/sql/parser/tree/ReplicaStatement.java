package io.blipdb.sql.parser.tree;

import java.util.Map;

/** A statement that controls replication from an external source. */
public sealed interface ReplicaStatement extends Statement {
    /** An option of CHANGE REPLICATION SOURCE TO, without its prefix. */
    enum SourceOption {
        HOST,
        PORT,
        USER,
        PASSWORD,
        SSL,
        SSL_CA,
        SSL_VERIFY_SERVER_CERT,
        LOG_FILE,
        LOG_POS,
        AUTO_POSITION,
        GTID_SET
    }

    record ChangeSource(Map<SourceOption, String> options) implements ReplicaStatement {
        /** Omits the values, which include the password. */
        @Override
        public String toString() {
            return "ChangeSource" + options.keySet();
        }
    }

    record StartReplica() implements ReplicaStatement {}

    record StopReplica() implements ReplicaStatement {}

    /** RESET REPLICA ALL. */
    record ResetReplica() implements ReplicaStatement {}
}
