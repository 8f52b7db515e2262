package io.blipdb.sql.parser;

import com.google.common.base.Enums;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ReplicaStatement;
import io.blipdb.sql.parser.tree.ReplicaStatement.SourceOption;
import java.util.EnumMap;
import java.util.Map;

/** Parses the statements that control replication, each after its first keyword. MASTER and SLAVE are synonyms. */
final class ReplicaParser {
    private ReplicaParser() {}

    static boolean isReplicaKeywordNext(TokenCursor tokens) {
        return tokens.isAt(1, "REPLICA") || tokens.isAt(1, "SLAVE");
    }

    static ReplicaStatement parseChange(TokenCursor tokens) {
        if (!tokens.accept("MASTER") && !tokens.acceptSequence("REPLICATION", "SOURCE")) {
            throw SqlException.unsupported("CHANGE statements other than CHANGE REPLICATION SOURCE");
        }
        tokens.expect("TO");
        Map<SourceOption, String> options = new EnumMap<>(SourceOption.class);
        do {
            String name = tokens.peekKeyword();
            if (!name.matches("(GET_)?(SOURCE|MASTER)_\\w+")) {
                // A syntax error would quote the rest of the statement, and with it the password.
                throw SqlException.unsupported("this option of CHANGE REPLICATION SOURCE");
            }
            SourceOption option = Enums.getIfPresent(SourceOption.class, name.substring(name.indexOf('_') + 1))
                    .toJavaUtil()
                    .orElseThrow(() -> SqlException.unsupported(name));
            tokens.advance();
            tokens.expect("=");
            options.put(
                    option,
                    switch (option) {
                        case HOST, USER, PASSWORD, SSL_CA, LOG_FILE, GTID_SET -> LiteralParser.parseString(tokens);
                        case PORT, SSL, SSL_VERIFY_SERVER_CERT, LOG_POS, AUTO_POSITION ->
                            Long.toString(LiteralParser.parseLong(tokens));
                    });
        } while (tokens.accept(","));
        tokens.rejectUnsupported("CHANGE REPLICATION SOURCE ... ", "FOR");
        return new ReplicaStatement.ChangeSource(options);
    }

    static ReplicaStatement parseControl(TokenCursor tokens, String verb) {
        tokens.advance();
        boolean isReset = verb.equals("RESET");
        if (isReset && !tokens.accept("ALL")) {
            throw SqlException.unsupported("RESET REPLICA without ALL");
        }
        if (!tokens.isAt(TokenType.END)) {
            throw SqlException.unsupported("options of " + verb + " REPLICA");
        }
        return isReset
                ? new ReplicaStatement.ResetReplica()
                : verb.equals("START") ? new ReplicaStatement.StartReplica() : new ReplicaStatement.StopReplica();
    }
}
