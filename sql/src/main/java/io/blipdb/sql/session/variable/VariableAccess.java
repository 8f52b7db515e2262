package io.blipdb.sql.session.variable;

/** The scopes in which a system variable exists, and whether SET may change it. */
enum VariableAccess {
    /** Each session has a value, which starts as the node's global value. */
    BOTH,
    SESSION,
    GLOBAL,
    /** Global, and SET is error 1238. */
    READ_ONLY,
    /** Per session, and SET is error 1238. */
    SESSION_READ_ONLY,
    /** Settable in MySQL, but only the default behaviour is implemented, so any other value is error 1235. */
    FIXED
}
