package io.blipdb.sql.session;

import org.jspecify.annotations.Nullable;

/**
 * What a request has added to the record of the open transaction. See {@link SessionMigration#takeRecordAdditions}.
 *
 * @param isFirst whether the record starts in this request, so that no earlier request has to be replayed
 * @param startSettings the settings at the start of the record, if this request changed them before that start
 * @param bytes the argument of {@link SessionMigration#expectReplay}. It holds no statement text.
 */
@SuppressWarnings("ArrayRecordComponent")
public record RecordAdditions(boolean isFirst, byte @Nullable [] startSettings, byte[] bytes) {}
