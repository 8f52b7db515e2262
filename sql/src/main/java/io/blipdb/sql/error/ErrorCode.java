package io.blipdb.sql.error;

import com.google.common.base.Strings;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The errors and warnings that clients can receive, in numeric order. Numbers, SQL states and message layouts follow
 * MySQL because drivers and ORMs match on all three. A constant has MySQL's symbol without its {@code ER_} prefix.
 */
public enum ErrorCode {
    DB_CREATE_EXISTS(1007, "HY000", "Can't create database '%s'; database exists"),
    DB_DROP_EXISTS(1008, "HY000", "Can't drop database '%s'; database doesn't exist"),
    ERROR_ON_WRITE(1026, "HY000", "Error writing the audit log (%s). The statement was not executed"),
    KEY_NOT_FOUND(1032, "HY000", "Can't find record in '%s'"),
    OUT_OF_SORTMEMORY(1038, "HY001", "Out of sort memory, consider increasing server sort buffer size"),
    CON_COUNT_ERROR(1040, "08004", "Too many connections"),
    OUT_OF_RESOURCES(1041, "HY000", "Out of resources: %s"),
    HANDSHAKE_ERROR(1043, "08S01", "Bad handshake"),
    DBACCESS_DENIED_ERROR(1044, "42000", "Access denied for user '%s'@'%s' to database '%s'"),
    ACCESS_DENIED_ERROR(1045, "28000", "Access denied for user '%s'@'%s' (using password: %s)"),
    NO_DB_ERROR(1046, "3D000", "No database selected"),
    UNKNOWN_COM_ERROR(1047, "08S01", "%s"),
    BAD_NULL_ERROR(1048, "23000", "Column '%s' cannot be null"),
    BAD_DB_ERROR(1049, "42000", "Unknown database '%s'"),
    TABLE_EXISTS_ERROR(1050, "42S01", "Table '%s' already exists"),
    BAD_TABLE_ERROR(1051, "42S02", "Unknown table '%s'"),
    NON_UNIQ_ERROR(1052, "23000", "Column '%s' in %s is ambiguous"),
    SERVER_SHUTDOWN(1053, "08S01", "Server shutdown in progress"),
    BAD_FIELD_ERROR(1054, "42S22", "Unknown column '%s' in '%s'"),
    WRONG_FIELD_WITH_GROUP(1055, "42000", "'%s' isn't in GROUP BY"),
    WRONG_GROUP_FIELD(1056, "42000", "Can't group on '%s'"),
    TOO_LONG_IDENT(1059, "42000", "Identifier name '%s' is too long"),
    DUP_FIELDNAME(1060, "42S21", "Duplicate column name '%s'"),
    DUP_KEYNAME(1061, "42000", "Duplicate key name '%s'"),
    DUP_ENTRY(1062, "23000", "Duplicate entry '%s' for key '%s'"),
    WRONG_FIELD_SPEC(1063, "42000", "Incorrect column specifier for column '%s'"),
    PARSE_ERROR(1064, "42000", "%s near '%s' at line %s"),
    EMPTY_QUERY(1065, "42000", "Query was empty"),
    NONUNIQ_TABLE(1066, "42000", "Not unique table/alias: '%s'"),
    INVALID_DEFAULT(1067, "42000", "Invalid default value for '%s'"),
    MULTIPLE_PRI_KEY(1068, "42000", "Multiple primary key defined"),
    TOO_MANY_KEYS(1069, "42000", "Too many keys specified; max %s keys allowed"),
    TOO_MANY_KEY_PARTS(1070, "42000", "Too many key parts specified; max %s parts allowed"),
    TOO_LONG_KEY(1071, "42000", "Specified key was too long; max key length is %s bytes"),
    KEY_COLUMN_DOES_NOT_EXITS(1072, "42000", "Key column '%s' doesn't exist in table"),
    TOO_BIG_FIELDLENGTH(1074, "42000", "Column length too big for column '%s' (max = %s); use BLOB or TEXT instead"),
    WRONG_AUTO_KEY(
            1075,
            "42000",
            "Incorrect table definition; there can be only one auto column and it must be defined as a key"),
    WRONG_FIELD_TERMINATORS(1083, "42000", "Field separator argument is not what is expected; check the manual"),
    WRONG_SUB_KEY(
            1089,
            "HY000",
            "Incorrect prefix key; the used key part isn't a string, the used length is longer than the key part, or the storage engine doesn't support unique prefix keys"),
    CANT_REMOVE_ALL_FIELDS(1090, "42000", "You can't delete all columns with ALTER TABLE; use DROP TABLE instead"),
    CANT_DROP_FIELD_OR_KEY(1091, "42000", "Can't DROP '%s'; check that column/key exists"),
    UPDATE_TABLE_USED(1093, "HY000", "You can't specify target table '%s' for update in FROM clause"),
    NO_SUCH_THREAD(1094, "HY000", "Unknown thread id: %s"),
    KILL_DENIED_ERROR(1095, "HY000", "You are not owner of thread %s"),
    NO_TABLES_USED(1096, "HY000", "No tables used"),
    TOO_BIG_SET(1097, "HY000", "Too many strings for column %s and SET"),
    TABLE_NOT_LOCKED_FOR_WRITE(1099, "HY000", "Table '%s' was locked with a READ lock and can't be updated"),
    TABLE_NOT_LOCKED(1100, "HY000", "Table '%s' was not locked with LOCK TABLES"),
    BLOB_CANT_HAVE_DEFAULT(1101, "42000", "BLOB, TEXT, GEOMETRY or JSON column '%s' can't have a default value"),
    WRONG_DB_NAME(1102, "42000", "Incorrect database name '%s'"),
    WRONG_TABLE_NAME(1103, "42000", "Incorrect table name '%s'"),
    TOO_BIG_SELECT(
            1104,
            "42000",
            "The SELECT would examine more than max_join_size rows; check its WHERE, or SET sql_big_selects = 1"),
    UNKNOWN_ERROR(1105, "HY000", "%s"),
    UNKNOWN_TABLE(1109, "42S02", "Unknown table '%s' in %s"),
    FIELD_SPECIFIED_TWICE(1110, "42000", "Column '%s' specified twice"),
    INVALID_GROUP_FUNC_USE(1111, "HY000", "Invalid use of group function"),
    RECORD_FILE_FULL(1114, "HY000", "The table '%s' is full"),
    UNKNOWN_CHARACTER_SET(1115, "42000", "Unknown character set: '%s'"),
    TOO_MANY_TABLES(1116, "HY000", "Too many tables; a join can use at most %s tables"),
    TOO_MANY_FIELDS(1117, "HY000", "Too many columns"),
    WRONG_VALUE_COUNT_ON_ROW(1136, "21S01", "Column count doesn't match value count at row %s"),
    INVALID_USE_OF_NULL(1138, "22004", "Invalid use of NULL value"),
    MIX_OF_GROUP_FUNC_AND_FIELDS(
            1140,
            "42000",
            "Mixing of GROUP columns (MIN(),MAX(),COUNT(),...) with no GROUP columns is illegal if there is no GROUP BY clause"),
    NONEXISTING_GRANT(1141, "42000", "There is no such grant defined for user '%s' on host '%s'"),
    TABLEACCESS_DENIED_ERROR(1142, "42000", "%s command denied to user '%s'@'%s' for table '%s'"),
    COLUMNACCESS_DENIED_ERROR(1143, "42000", "%s command denied to user '%s'@'%s' for column '%s' in table '%s'"),
    ILLEGAL_GRANT_FOR_TABLE(
            1144,
            "42000",
            "Illegal GRANT/REVOKE command; please consult the manual to see which privileges can be used"),
    NO_SUCH_TABLE(1146, "42S02", "Table '%s.%s' doesn't exist"),
    NONEXISTING_TABLE_GRANT(1147, "42000", "There is no such grant defined for user '%s' on host '%s' on table '%s'"),
    NET_PACKET_TOO_LARGE(1153, "08S01", "Got a packet bigger than 'max_allowed_packet' bytes"),
    WRONG_COLUMN_NAME(1166, "42000", "Incorrect column name '%s'"),
    BLOB_KEY_WITHOUT_LENGTH(1170, "42000", "BLOB/TEXT column '%s' used in key specification without a key length"),
    PRIMARY_CANT_HAVE_NULL(
            1171,
            "42000",
            "All parts of a PRIMARY KEY must be NOT NULL; if you need NULL in a key, use UNIQUE instead"),
    TOO_MANY_ROWS(1172, "42000", "Result consisted of more than one row"),
    UPDATE_WITHOUT_KEY_IN_SAFE_MODE(
            1175,
            "HY000",
            "You are using safe update mode and you tried to update a table without a WHERE that uses a KEY column."),
    KEY_DOES_NOT_EXITS(1176, "42000", "Key '%s' doesn't exist in table '%s'"),
    LOCK_OR_ACTIVE_TRANSACTION(
            1192,
            "HY000",
            "Can't execute the given command because you have active locked tables or an active transaction"),
    UNKNOWN_SYSTEM_VARIABLE(1193, "HY000", "Unknown system variable '%s'"),
    TRANS_CACHE_FULL(1197, "HY000", "Transaction size exceeds the limit of %s bytes"),
    REPLICA_MUST_STOP(
            1198, "HY000", "This operation cannot be performed with a running replica; run STOP REPLICA first"),
    BAD_REPLICA(1200, "HY000", "The server is not configured as a replica; set %s with CHANGE REPLICATION SOURCE TO"),
    LOCK_WAIT_TIMEOUT(1205, "HY000", "Lock wait timeout exceeded; try restarting transaction"),
    LOCK_TABLE_FULL(1206, "HY000", "The total number of locks exceeds the lock table size"),
    WRONG_ARGUMENTS(1210, "HY000", "Incorrect arguments to %s"),
    LOCK_DEADLOCK(1213, "40001", "Deadlock found when trying to get lock; try restarting transaction"),
    CANNOT_ADD_FOREIGN(1215, "HY000", "Cannot add foreign key constraint"),
    WRONG_USAGE(1221, "HY000", "Incorrect usage of %s and %s"),
    WRONG_NUMBER_OF_COLUMNS_IN_SELECT(1222, "21000", "The used SELECT statements have a different number of columns"),
    CANT_UPDATE_WITH_READLOCK(1223, "HY000", "Can't execute the query because you have a conflicting read lock"),
    USER_LIMIT_REACHED(1226, "42000", "User '%s' has exceeded the '%s' resource (current value: %s)"),
    SPECIFIC_ACCESS_DENIED_ERROR(
            1227, "42000", "Access denied; you need (at least one of) the %s privilege(s) for this operation"),
    LOCAL_VARIABLE(1228, "HY000", "Variable '%s' is a SESSION variable and can't be used with SET GLOBAL"),
    GLOBAL_VARIABLE(1229, "HY000", "Variable '%s' is a GLOBAL variable and should be set with SET GLOBAL"),
    WRONG_VALUE_FOR_VAR(1231, "42000", "Variable '%s' can't be set to the value of '%s'"),
    WRONG_TYPE_FOR_VAR(1232, "42000", "Incorrect argument type to variable '%s'"),
    NOT_SUPPORTED_YET(1235, "42000", "This version of BlipDB doesn't yet support '%s'"),
    SOURCE_FATAL_ERROR_READING_BINLOG(1236, "HY000", "%s"),
    INCORRECT_GLOBAL_LOCAL_VAR(1238, "HY000", "Variable '%s' is a %s variable"),
    WRONG_FK_DEF(1239, "42000", "Incorrect foreign key definition for '%s': %s"),
    OPERAND_COLUMNS(1241, "21000", "Operand should contain %s column(s)"),
    SUBQUERY_NO_1_ROW(1242, "21000", "Subquery returns more than 1 row"),
    UNKNOWN_STMT_HANDLER(1243, "HY000", "Unknown prepared statement handler (%s) given to %s"),
    DERIVED_MUST_HAVE_ALIAS(1248, "42000", "Every derived table must have its own alias"),
    NOT_SUPPORTED_AUTH_MODE(
            1251,
            "08004",
            "Client does not support authentication protocol requested by server; consider upgrading MySQL client"),
    COLLATION_CHARSET_MISMATCH(1253, "42000", "COLLATION '%s' is not valid for CHARACTER SET '%s'"),
    ZLIB_Z_DATA_ERROR(1259, "HY000", "ZLIB: Input data corrupted"),
    CUT_VALUE_GROUP_CONCAT(1260, "HY000", "Row %s was cut by GROUP_CONCAT()"),
    WARN_TOO_FEW_RECORDS(1261, "01000", "Row %s doesn't contain data for all columns"),
    WARN_TOO_MANY_RECORDS(1262, "01000", "Row %s was truncated; it contained more data than there were input columns"),
    WARN_NULL_TO_NOTNULL(1263, "22004", "Column set to default value; NULL supplied to NOT NULL column '%s' at row %s"),
    WARN_DATA_OUT_OF_RANGE(1264, "22003", "Out of range value for column '%s' at row %s"),
    WARN_DATA_TRUNCATED(1265, "01000", "Data truncated for column '%s' at row %s"),
    WARN_USING_OTHER_HANDLER(1266, "HY000", "Using storage engine %s for table '%s'"),
    CANT_AGGREGATE_2COLLATIONS(1267, "HY000", "Illegal mix of collations (%s,%s) and (%s,%s) for operation '%s'"),
    CANT_AGGREGATE_NCOLLATIONS(1271, "HY000", "Illegal mix of collations for operation '%s'"),
    UNKNOWN_COLLATION(1273, "HY000", "Unknown collation: '%s'"),
    WRONG_NAME_FOR_INDEX(1280, "42000", "Incorrect index name '%s'"),
    UNKNOWN_STORAGE_ENGINE(1286, "42000", "Unknown storage engine '%s'"),
    NON_UPDATABLE_TABLE(1288, "HY000", "The target table %s of the %s is not updatable"),
    OPTION_PREVENTS_STATEMENT(
            1290, "HY000", "The MySQL server is running with the %s option so it cannot execute this statement"),
    DUPLICATED_VALUE_IN_TYPE(1291, "HY000", "Column '%s' has duplicated value '%s' in %s"),
    TRUNCATED_WRONG_VALUE(1292, "22007", "Truncated incorrect %s value: '%s'"),
    INCORRECT_TEMPORAL_VALUE(1292, "22007", "Incorrect %s value: '%s'"),
    INCORRECT_TEMPORAL_VALUE_FOR_FIELD(1292, "22007", "Incorrect %s value: '%s' for column '%s' at row %s"),
    INVALID_ON_UPDATE(1294, "HY000", "Invalid ON UPDATE clause for '%s' column"),
    UNSUPPORTED_PS(1295, "HY000", "This command is not supported in the prepared statement protocol yet"),
    UNKNOWN_TIME_ZONE(1298, "HY000", "Unknown or incorrect time zone: '%s'"),
    INVALID_CHARACTER_STRING(1300, "HY000", "Invalid %s character string: '%s'"),
    WARN_ALLOWED_PACKET_OVERFLOWED(1301, "HY000", "Result of %s() was larger than max_allowed_packet (%s) - truncated"),
    CONFLICTING_DECLARATIONS(1302, "HY000", "Conflicting declarations: 'CHARACTER SET %s' and 'CHARACTER SET %s'"),
    SP_NO_RECURSIVE_CREATE(1303, "2F003", "Can't create a %s from within another stored routine"),
    SP_ALREADY_EXISTS(1304, "42000", "%s %s already exists"),
    SP_DOES_NOT_EXIST(1305, "42000", "%s %s does not exist"),
    SP_BADSELECT(1312, "0A000", "PROCEDURE %s can't return a result set in the given context"),
    SP_BADSTATEMENT(1314, "0A000", "%s is not allowed in stored procedures"),
    QUERY_INTERRUPTED(1317, "70100", "Query execution was interrupted"),
    SP_WRONG_NO_OF_ARGS(1318, "42000", "Incorrect number of arguments for %s %s; expected %s, got %s"),
    SP_NORETURN(1320, "42000", "No RETURN found in FUNCTION %s"),
    SP_NORETURNEND(1321, "2F005", "FUNCTION %s ended without RETURN"),
    SP_BAD_CURSOR_SELECT(1323, "42000", "Cursor SELECT must not have INTO"),
    SP_UNDECLARED_VAR(1327, "42000", "Undeclared variable: %s"),

    SP_FETCH_NO_DATA(1329, "02000", "No data - zero rows fetched, selected, or processed"),
    STMT_NOT_ALLOWED_IN_SF_OR_TRG(1336, "0A000", "%s is not allowed in stored function or trigger"),
    VIEW_NO_EXPLAIN(1345, "HY000", "EXPLAIN/SHOW can not be issued; lacking privileges for underlying table"),
    WRONG_OBJECT(1347, "HY000", "'%s.%s' is not %s"),
    NONUPDATEABLE_COLUMN(1348, "HY000", "Column '%s' is not updatable"),
    VIEW_SELECT_VARIABLE(1351, "HY000", "View's SELECT contains a variable or parameter"),
    VIEW_SELECT_TMPTABLE(1352, "HY000", "View's SELECT refers to a temporary table '%s'"),
    VIEW_WRONG_LIST(
            1353,
            "HY000",
            "In definition of view, derived table or common table expression, SELECT list and column names list have different column counts"),
    VIEW_INVALID(
            1356,
            "HY000",
            "View '%s.%s' references invalid table(s) or column(s) or function(s) or definer/invoker of view lack rights to use them"),
    SP_NO_DROP_SP(1357, "HY000", "Can't drop or alter a %s from within another stored routine"),
    TRG_ALREADY_EXISTS(1359, "HY000", "Trigger already exists"),
    TRG_DOES_NOT_EXIST(1360, "HY000", "Trigger does not exist"),
    TRG_ON_VIEW_OR_TEMP_TABLE(1361, "HY000", "Trigger's '%s' is view or temporary table"),
    TRG_CANT_CHANGE_ROW(1362, "HY000", "Updating of %s row is not allowed in %strigger"),
    TRG_NO_SUCH_ROW_IN_TRG(1363, "HY000", "There is no %s row in %s trigger"),
    NO_DEFAULT_FOR_FIELD(1364, "HY000", "Field '%s' doesn't have a default value"),
    DIVISION_BY_ZERO(1365, "22012", "Division by 0"),
    TRUNCATED_WRONG_VALUE_FOR_FIELD(1366, "HY000", "Incorrect %s value: '%s' for column '%s' at row %s"),
    ILLEGAL_VALUE_FOR_TYPE(1367, "22007", "Illegal %s '%s' value found during parsing"),
    VIEW_CHECK_FAILED(1369, "HY000", "CHECK OPTION failed '%s'"),
    PROCACCESS_DENIED_ERROR(1370, "42000", "%s command denied to user '%s'@'%s' for routine '%s'"),
    PS_MANY_PARAM(1390, "HY000", "Prepared statement contains too many placeholders"),
    KEY_PART_0(1391, "HY000", "Key part '%s' length cannot be 0"),
    NO_BINARY_LOGGING(1381, "HY000", "You are not using binary logging"),
    CANNOT_USER(1396, "HY000", "Operation %s failed for %s"),
    NONEXISTING_PROC_GRANT(1403, "42000", "There is no such grant defined for user '%s' on host '%s' on routine '%s'"),
    DATA_TOO_LONG(1406, "22001", "Data too long for column '%s' at row %s"),
    CANT_CREATE_USER_WITH_GRANT(1410, "42000", "You are not allowed to create a user with GRANT"),
    WRONG_VALUE_FOR_TYPE(1411, "HY000", "Incorrect %s value: '%s' for function %s"),
    TABLE_DEF_CHANGED(1412, "HY000", "Table definition has changed, please retry transaction"),
    SP_NOT_VAR_ARG(
            1414,
            "42000",
            "OUT or INOUT argument %s for routine %s is not a variable or NEW pseudo-variable in BEFORE trigger"),
    SP_NO_RETSET(1415, "0A000", "Not allowed to return a result set from a %s"),
    BINLOG_UNSAFE_ROUTINE(
            1418,
            "HY000",
            "This function has none of DETERMINISTIC, NO SQL, or READS SQL DATA in its declaration and binary logging is enabled (see log_bin_trust_function_creators)"),
    CANT_CREATE_GEOMETRY_OBJECT(1416, "22003", "Cannot get geometry object from data you send to the GEOMETRY field"),
    STMT_HAS_NO_OPEN_CURSOR(1421, "HY000", "The statement (%s) has no open cursor."),
    COMMIT_NOT_ALLOWED_IN_SF_OR_TRG(
            1422, "HY000", "Explicit or implicit commit is not allowed in stored function or trigger."),
    SP_NO_RECURSION(1424, "HY000", "Recursive stored functions and triggers are not allowed."),
    TOO_BIG_SCALE(1425, "42000", "Too big scale %s specified for column '%s'. Maximum is %s."),
    TOO_BIG_PRECISION(1426, "42000", "Too-big precision %s specified for '%s'. Maximum is %s."),
    M_BIGGER_THAN_D(1427, "42000", "For float(M,D), double(M,D) or decimal(M,D), M must be >= D (column '%s')."),
    TRG_IN_WRONG_SCHEMA(1435, "HY000", "Trigger in wrong schema"),
    STACK_OVERRUN_NEED_MORE(1436, "HY000", "Statement nesting exceeds the limit of %s levels"),
    TOO_BIG_DISPLAYWIDTH(1439, "42000", "Display width out of range for column '%s' (max = %s)"),
    DATETIME_FUNCTION_OVERFLOW(1441, "22008", "Datetime function: %s field overflow"),
    CANT_UPDATE_USED_TABLE_IN_SF_OR_TRG(
            1442,
            "HY000",
            "Can't update table '%s' in stored function/trigger because it is already used by statement which invoked this stored function/trigger."),
    SP_CANT_SET_AUTOCOMMIT(1445, "HY000", "Not allowed to set autocommit from a stored function or trigger"),
    NO_SUCH_USER(1449, "HY000", "The user specified as a definer ('%s'@'%s') does not exist"),
    FORBID_SCHEMA_CHANGE(1450, "HY000", "Changing schema from '%s' to '%s' is not allowed."),
    ROW_IS_REFERENCED_2(1451, "23000", "Cannot delete or update a parent row: a foreign key constraint fails (%s)"),
    NO_REFERENCED_ROW_2(1452, "23000", "Cannot add or update a child row: a foreign key constraint fails (%s)"),
    SP_RECURSION_LIMIT(
            1456,
            "HY000",
            "Recursive limit %s (as set by the max_sp_recursion_depth variable) was exceeded for routine %s"),
    SP_WRONG_NAME(1458, "42000", "Incorrect routine name '%s'"),
    MAX_PREPARED_STMT_COUNT_REACHED(
            1461, "42000", "Can't create more than max_prepared_stmt_count statements (current value: %s)"),
    VIEW_RECURSIVE(1462, "HY000", "`%s`.`%s` contains view recursion"),
    AUTOINC_READ_FAILED(1467, "HY000", "Failed to read auto-increment value from storage engine"),
    WRONG_STRING_LENGTH(1470, "HY000", "String '%s' is too long for %s (should be no longer than %s)"),
    NON_INSERTABLE_TABLE(1471, "HY000", "The target table %s of the INSERT is not insertable-into"),
    DROP_PARTITION_NON_EXISTENT(1507, "HY000", "Error in list of partitions to %s"),
    SAME_NAME_PARTITION(1517, "HY000", "Duplicate partition name %s"),
    PLUGIN_IS_NOT_LOADED(1524, "HY000", "Plugin '%s' is not loaded"),
    WRONG_VALUE(1525, "HY000", "Incorrect %s value: '%s'"),
    NO_PARTITION_FOR_GIVEN_VALUE(1526, "HY000", "Table has no partition for the value of %s"),
    NATIVE_FCT_NAME_COLLISION(1585, "HY000", "This function '%s' has the same name as a native function"),
    SIGNAL_EXCEPTION(1644, "HY000", "Unhandled user-defined exception condition"),

    ALTER_OPERATION_NOT_SUPPORTED_REASON(
            1846, "0A000", "ALGORITHM=%s is not supported. Reason: %s. Try ALGORITHM=COPY."),
    EVENT_DOES_NOT_EXIST(1539, "HY000", "Unknown event '%s'"),
    DROP_INDEX_FK(1553, "HY000", "Cannot drop index '%s': needed in a foreign key constraint"),
    CANT_CHANGE_TX_CHARACTERISTICS(
            1568, "25001", "Transaction characteristics can't be changed while a transaction is in progress"),
    WRONG_PARAMCOUNT_TO_NATIVE_FCT(1582, "42000", "Incorrect parameter count in the call to native function '%s'"),
    REPLICA_CONVERSION_FAILED(1677, "HY000", "%s"),
    DATA_OUT_OF_RANGE(1690, "22003", "%s value is out of range in '%s'"),
    TRUNCATE_ILLEGAL_FK(1701, "42000", "Cannot truncate a table referenced in a foreign key constraint (%s)"),
    MULTI_UPDATE_KEY_CONFLICT(
            1706,
            "HY000",
            "Primary key/partition key update is not allowed since the table is updated both as '%s' and '%s'."),
    FOREIGN_DUPLICATE_KEY_WITH_CHILD_INFO(
            1761, "23000", "Foreign key constraint would lead to a duplicate entry in table '%s', key '%s'"),
    TABLE_NEEDS_REBUILD(
            1707,
            "HY000",
            "Column '%s' holds a value that differs from its expression; ALTER TABLE ... FORCE computes it again"),
    INDEX_CORRUPT(1712, "HY000", "The stored values of virtual column '%s' differ from its expression"),
    MALFORMED_GTID_SET_SPECIFICATION(1772, "HY000", "Malformed GTID set specification '%s'."),
    CANT_EXECUTE_IN_READ_ONLY_TRANSACTION(1792, "25006", "Cannot execute statement in a READ ONLY transaction."),
    MUST_CHANGE_PASSWORD(
            1820, "HY000", "You must reset your password using ALTER USER statement before executing this statement."),
    FK_CANNOT_OPEN_PARENT(1824, "HY000", "Failed to open the referenced table '%s'"),
    FK_DUP_NAME(1826, "HY000", "Duplicate foreign key constraint name '%s'"),
    PASSWORD_FORMAT(1827, "HY000", "The password hash doesn't have the expected format."),
    FK_COLUMN_CANNOT_DROP(1828, "HY000", "Cannot drop column '%s': needed in a foreign key constraint '%s'"),
    FK_COLUMN_CANNOT_DROP_CHILD(
            1829, "HY000", "Cannot drop column '%s': needed in a foreign key constraint '%s' of table '%s'"),
    FK_COLUMN_NOT_NULL(
            1830, "HY000", "Column '%s' cannot be NOT NULL: needed in a foreign key constraint '%s' SET NULL"),
    FK_COLUMN_CANNOT_CHANGE(1832, "HY000", "Cannot change column '%s': used in a foreign key constraint '%s'"),
    FK_COLUMN_CANNOT_CHANGE_CHILD(
            1833, "HY000", "Cannot change column '%s': used in a foreign key constraint '%s' of table '%s'"),
    MALFORMED_PACKET(1835, "HY000", "Malformed communication packet."),
    MUST_CHANGE_PASSWORD_LOGIN(
            1862,
            "HY000",
            "Your password has expired. To log in you must change it using a client that supports expired passwords."),
    AES_INVALID_IV(
            1882, "HY000", "The initialization vector supplied to %s is too short. Must be at least %s bytes long"),
    FK_DEPTH_EXCEEDED(3008, "HY000", "Foreign key cascade delete/update exceeds max depth of %s."),
    REFERENCED_TRG_DOES_NOT_EXIST(
            3011, "HY000", "Referenced trigger '%s' for the given action time and event type does not exist."),
    INVALID_ARGUMENT_FOR_LOGARITHM(3020, "HY000", "Invalid argument for logarithm"),
    QUERY_TIMEOUT(3024, "HY000", "Query execution was interrupted, maximum statement execution time exceeded"),
    AGGREGATE_ORDER_NON_AGG_QUERY(
            3029,
            "HY000",
            "Expression #%s of ORDER BY contains aggregate function and applies to the result of a non-aggregated query"),
    USER_LOCK_WRONG_NAME(
            3057,
            "42000",
            "Incorrect user-level lock name '%s'. The name is empty, NULL, or can not be expressed in the current character-set."),
    USER_LOCK_DEADLOCK(
            3058,
            "HY000",
            "Deadlock found when trying to get user-level lock; try rolling back transaction/releasing locks and restarting lock acquisition."),
    REPLACE_INACCESSIBLE_ROWS(
            3059, "HY000", "REPLACE cannot be executed as it requires deleting rows that are not in the view"),
    ILLEGAL_USER_VAR(3061, "42000", "User variable name '%s' is illegal"),
    INCORRECT_TYPE(3064, "HY000", "Incorrect type for argument %s in function %s."),
    FIELD_IN_ORDER_NOT_SELECT(
            3065,
            "HY000",
            "Expression #%s of ORDER BY clause is not in SELECT list, references column '%s' which is not in SELECT list; this is incompatible with %s"),
    GENERATED_COLUMN_FUNCTION_IS_NOT_ALLOWED(
            3102, "HY000", "Expression of generated column '%s' contains a disallowed function."),
    WRONG_FK_OPTION_FOR_GENERATED_COLUMN(
            3104, "HY000", "Cannot define foreign key with %s clause on a generated column."),
    NON_DEFAULT_VALUE_FOR_GENERATED_COLUMN(
            3105, "HY000", "The value specified for generated column '%s' in table '%s' is not allowed."),
    GENERATED_COLUMN_NON_PRIOR(
            3107, "HY000", "Generated column can refer only to generated columns defined prior to it."),
    DEPENDENT_BY_GENERATED_COLUMN(3108, "HY000", "Column '%s' has a generated column dependency."),
    GENERATED_COLUMN_REF_AUTO_INC(3109, "HY000", "Generated column '%s' cannot refer to auto-increment column."),
    ACCOUNT_HAS_BEEN_LOCKED(3118, "HY000", "Access denied for user '%s'@'%s'. Account is locked."),
    INVALID_JSON_TEXT(3140, "22032", "Invalid JSON text: \"%s\" at position %s in value for column '%s'."),
    INVALID_JSON_TEXT_IN_PARAM(
            3141, "22032", "Invalid JSON text in argument %s to function %s: \"%s\" at position %s.%s"),
    INVALID_JSON_PATH(3143, "42000", "Invalid JSON path expression. The error is around character position %s.%s"),
    INVALID_JSON_CHARSET(3144, "22032", "Cannot create a JSON value from a string with CHARACTER SET '%s'."),
    INVALID_TYPE_FOR_JSON(
            3146,
            "22032",
            "Invalid data type for JSON data in argument %s to function %s; a JSON string or JSON type is required."),
    INVALID_JSON_PATH_WILDCARD(
            3149,
            "42000",
            "In this situation, path expressions may not contain the * and ** tokens or an array range."),
    JSON_USED_AS_KEY(
            3152, "42000", "JSON column '%s' supports indexing only via generated columns on a specified JSON path."),
    JSON_KEY_TOO_BIG(3151, "22032", "The JSON object contains a key name that is too long."),
    JSON_VACUOUS_PATH(3153, "42000", "The path expression '$' is not allowed in this context."),
    JSON_BAD_ONE_OR_ALL_ARG(3154, "42000", "The oneOrAll argument to %s may take these values: 'one' or 'all'."),
    INVALID_JSON_VALUE_FOR_CAST(3156, "22018", "Invalid JSON value for CAST to %s%s from column %s at row %s"),
    JSON_DOCUMENT_TOO_DEEP(3157, "22032", "The JSON document exceeds the maximum depth."),
    JSON_DOCUMENT_NULL_KEY(3158, "22032", "JSON documents may not contain NULL member names."),
    SECURE_TRANSPORT_REQUIRED(
            3159, "HY000", "Connections using insecure transport are prohibited: this server requires TLS."),
    USER_DOES_NOT_EXIST(3162, "HY000", "Authorization ID %s does not exist."),
    USER_ALREADY_EXISTS(3163, "HY000", "Authorization ID %s already exists."),
    INVALID_JSON_PATH_ARRAY_CELL(3165, "42000", "A path expression is not a path to a cell in an array."),
    CAPACITY_EXCEEDED(3170, "HY000", "Memory capacity of %s bytes for '%s' exceeded. %s"),
    TOO_BIG_ENUM(3504, "HY000", "Too many enumeration values for column %s."),
    INVALID_BITWISE_OPERANDS_SIZE(3513, "HY000", "Binary operands of bitwise operators must be of equal length"),
    PK_INDEX_CANT_BE_INVISIBLE(3522, "HY000", "A primary key index cannot be invisible"),
    UNKNOWN_AUTHID(3523, "HY000", "Unknown authorization ID %s"),
    ROLE_NOT_GRANTED(3530, "HY000", "%s is not granted to %s"),
    UNRESOLVED_TABLE_LOCK(3568, "HY000", "Unresolved table name %s in locking clause."),
    DUPLICATE_TABLE_LOCK(3569, "HY000", "Table %s appears in multiple locking clauses."),
    LOCK_NOWAIT(
            3572, "HY000", "Statement aborted because lock(s) could not be acquired immediately and NOWAIT is set."),
    CTE_RECURSIVE_REQUIRES_UNION(3573, "HY000", "Recursive Common Table Expression '%s' should contain a UNION"),
    CTE_RECURSIVE_REQUIRES_NONRECURSIVE_FIRST(
            3574,
            "HY000",
            "Recursive Common Table Expression '%s' should have one or more non-recursive query blocks followed by one or more recursive ones"),
    CTE_RECURSIVE_FORBIDS_AGGREGATION(
            3575,
            "HY000",
            "Recursive Common Table Expression '%s' can contain neither aggregation nor window functions in recursive query block"),
    CTE_RECURSIVE_REQUIRES_SINGLE_REFERENCE(
            3577,
            "HY000",
            "In recursive query block of Recursive Common Table Expression '%s', the recursive table must be referenced only once, and not in any subquery"),
    WINDOW_NO_SUCH_WINDOW(3579, "HY000", "Window name '%s' is not defined."),
    WINDOW_CIRCULARITY_IN_WINDOW_GRAPH(3580, "HY000", "There is a circularity in the window dependency graph."),
    WINDOW_NO_CHILD_PARTITIONING(3581, "HY000", "A window which depends on another cannot define partitioning."),
    WINDOW_NO_REDEFINE_ORDER_BY(
            3583, "HY000", "Window '%s' cannot inherit '%s' since both contain an ORDER BY clause."),
    WINDOW_FRAME_START_ILLEGAL(3584, "HY000", "Window '%s': frame start cannot be UNBOUNDED FOLLOWING."),
    WINDOW_FRAME_END_ILLEGAL(3585, "HY000", "Window '%s': frame end cannot be UNBOUNDED PRECEDING."),
    WINDOW_FRAME_ILLEGAL(3586, "HY000", "Window '%s': frame start or end is negative, NULL or of non-integral type"),
    WINDOW_RANGE_FRAME_ORDER_TYPE(
            3587,
            "HY000",
            "Window '%s' with a RANGE offset requires exactly one ORDER BY expression, of numeric or temporal type"),
    WINDOW_DUPLICATE_NAME(3591, "HY000", "Window '%s' is defined twice."),
    WINDOW_INVALID_WINDOW_FUNC_USE(3593, "HY000", "You cannot use the window function '%s' in this context.'"),
    WINDOW_INVALID_WINDOW_FUNC_ALIAS_USE(
            3594,
            "HY000",
            "You cannot use the alias '%s' of an expression containing a window function in this context.'"),
    FIELD_IN_GROUPING_NOT_GROUP_BY(3602, "HY000", "Argument #%s of GROUPING function is not in GROUP BY"),
    VAR_DOES_NOT_EXIST(3615, "HY000", "Variable %s does not exist in persisted config file"),
    CTE_MAX_RECURSION_DEPTH(
            3636,
            "HY000",
            "Recursive query aborted after %s iterations. Try increasing @@cte_max_recursion_depth to a larger value."),
    MISSING_JSON_TABLE_VALUE(3665, "22035", "Missing value for JSON_TABLE column '%s'"),
    WRONG_JSON_TABLE_VALUE(3666, "2203F", "Can't store an array or an object in the scalar JSON_TABLE column '%s'"),
    JT_VALUE_OUT_OF_RANGE(3669, "22003", "Value is out of range for JSON_TABLE's column '%s'"),
    REGEXP_ILLEGAL_ARGUMENT(3685, "HY000", "Illegal argument to a regular expression."),
    REGEXP_INDEX_OUTOFBOUNDS_ERROR(3686, "HY000", "Index out of bounds in regular expression search."),
    REGEXP_RULE_SYNTAX(3688, "HY000", "Syntax error in regular expression on line %s, character %s."),
    REGEXP_MISMATCHED_PAREN(3691, "HY000", "Mismatched parenthesis in regular expression."),
    REGEXP_MAX_LT_MIN(3693, "HY000", "The maximum is less than the minimum in a {min,max} interval."),
    REGEXP_MISSING_CLOSE_BRACKET(3696, "HY000", "The regular expression contains an unclosed bracket expression."),
    REGEXP_INVALID_RANGE(
            3697, "HY000", "The regular expression contains an [x-y] character range where x comes after y."),
    REGEXP_TIME_OUT(3699, "HY000", "Timeout exceeded in regular expression match."),
    REGEXP_PATTERN_TOO_BIG(3700, "HY000", "The regular expression pattern exceeds limits on size or complexity."),
    FK_CANNOT_DROP_PARENT(
            3730, "HY000", "Cannot drop table '%s' referenced by a foreign key constraint '%s' on table '%s'."),
    FK_NO_COLUMN_PARENT(
            3734,
            "HY000",
            "Failed to add the foreign key constraint. Missing column '%s' for constraint '%s' in the referenced table '%s'"),
    FUNCTIONAL_INDEX_ON_JSON_OR_GEOMETRY_FUNCTION(
            3753, "42000", "Cannot create a functional index on a function that returns a JSON or GEOMETRY value."),
    FUNCTIONAL_INDEX_PRIMARY_KEY(3756, "HY000", "The primary key cannot be a functional index"),
    FUNCTIONAL_INDEX_FUNCTION_IS_NOT_ALLOWED(
            3758, "HY000", "Expression of functional index '%s' contains a disallowed function: %s."),
    GENERATED_COLUMN_NAMED_FUNCTION_IS_NOT_ALLOWED(
            3763, "HY000", "Expression of generated column '%s' contains a disallowed function: %s."),
    CHECK_CONSTRAINT_NAMED_FUNCTION_IS_NOT_ALLOWED(
            3814, "HY000", "An expression of a check constraint '%s' contains disallowed function: %s."),
    FUNCTIONAL_INDEX_ON_LOB(
            3757,
            "HY000",
            "Cannot create a functional index on an expression that returns a BLOB or TEXT. Please consider using CAST."),
    DEFAULT_VAL_GENERATED_NAMED_FUNCTION_IS_NOT_ALLOWED(
            3770, "HY000", "Default value expression of column '%s' contains a disallowed function: %s."),
    DEFAULT_VAL_GENERATED_VARIABLES(
            3772, "HY000", "Default value expression of column '%s' cannot refer user or system variables."),
    DEFAULT_AS_VAL_GENERATED(3773, "HY000", "DEFAULT function cannot be used with default value expressions"),
    FK_INCOMPATIBLE_COLUMNS(
            3780,
            "HY000",
            "Referencing column '%s' and referenced column '%s' in foreign key constraint '%s' are incompatible."),
    COLUMN_CHECK_CONSTRAINT_REFERENCES_OTHER_COLUMN(
            3813, "HY000", "Column check constraint '%s' references other column."),
    CHECK_CONSTRAINT_FUNCTION_IS_NOT_ALLOWED(
            3815, "HY000", "An expression of a check constraint '%s' contains disallowed function."),
    CHECK_CONSTRAINT_VARIABLES(
            3816, "HY000", "An expression of a check constraint '%s' cannot refer to a user or system variable."),
    CHECK_CONSTRAINT_REFERS_AUTO_INCREMENT_COLUMN(
            3818, "HY000", "Check constraint '%s' cannot refer to an auto-increment column."),
    CHECK_CONSTRAINT_VIOLATED(3819, "HY000", "Check constraint '%s' is violated."),
    CHECK_CONSTRAINT_REFERS_UNKNOWN_COLUMN(3820, "HY000", "Check constraint '%s' refers to non-existing column '%s'."),
    CHECK_CONSTRAINT_NOT_FOUND(3821, "HY000", "Check constraint '%s' is not found in the table."),
    CHECK_CONSTRAINT_DUP_NAME(3822, "HY000", "Duplicate check constraint name '%s'."),
    CHECK_CONSTRAINT_CLAUSE_USING_FK_REFER_ACTION_COLUMN(
            3823,
            "HY000",
            "Column '%s' cannot be used in a check constraint '%s': needed in a foreign key constraint '%s' referential action."),
    DEPENDENT_BY_FUNCTIONAL_INDEX(
            3837, "HY000", "Column '%s' has a functional index dependency and cannot be dropped or renamed."),
    CANNOT_CONVERT_STRING(3854, "HY000", "Cannot convert string '%s' from %s to %s"),
    SECOND_PASSWORD_CANNOT_BE_EMPTY(
            3878, "HY000", "Empty password can not be retained as second password for user %s."),
    PASSWORD_CANNOT_BE_RETAINED_ON_PLUGIN_CHANGE(
            3894,
            "HY000",
            "Current password can not be retained for user %s because authentication plugin is being changed."),
    CURRENT_PASSWORD_CANNOT_BE_RETAINED(
            3895, "HY000", "Current password can not be retained for user %s because new password is empty."),
    MULTIPLE_CONSTRAINTS_WITH_SAME_NAME(
            3939, "HY000", "Table has multiple constraints with the name '%s'. Use constraint specific '%s' clause."),
    CONSTRAINT_NOT_FOUND(3940, "HY000", "Constraint '%s' does not exist."),
    CLIENT_LOCAL_FILES_DISABLED(
            3948, "42000", "Loading local data is disabled; this must be enabled on both the client and server sides"),
    MULTIPLE_INTO_CLAUSES(3953, "HY000", "Multiple INTO clauses in one query block."),
    MISPLACED_INTO(3954, "HY000", "Misplaced INTO clause, INTO is not allowed inside subqueries"),
    ACCOUNT_BLOCKED_BY_PASSWORD_LOCK(
            3955,
            "HY000",
            "Access denied for user '%s'@'%s'. Account is blocked for %s day(s) (%s day(s) remaining) due to %s consecutive failed logins."),
    DEPENDENT_BY_CHECK_CONSTRAINT(
            3959, "HY000", "Check constraint '%s' uses column '%s', hence column cannot be dropped or renamed."),
    MISSING_JSON_VALUE(3966, "22035", "No value was found by '%s' on the specified path."),
    MULTIPLE_JSON_VALUES(3967, "22034", "More than one value was found by '%s' on the specified path."),
    IMPOSSIBLE_STRING_CONVERSION(3988, "HY000", "Conversion from collation %s into %s impossible for parameter"),
    INVALID_CAST(3998, "HY000", "Cannot cast value to %s."),
    ROLE_GRANTED_TO_ITSELF(
            4027,
            "HY000",
            "User account %s is directly or indirectly granted to the role %s. The GRANT would create a loop"),
    CANNOT_USER_REFERENCED_AS_DEFINER(
            4006, "HY000", "Operation %s failed for %s as it is referenced as a definer account in a %s."),
    TABLE_MUST_HAVE_A_VISIBLE_COLUMN(4028, "HY000", "A table must have at least one visible column."),
    SEQUENCE_RUN_OUT(4084, "HY000", "Sequence '%s' has run out"),
    SEQUENCE_INVALID_DATA(4085, "HY000", "Sequence '%s' has out of range value for options"),
    NOT_SEQUENCE(4089, "42S02", "'%s' is not a SEQUENCE"),
    UNKNOWN_SEQUENCES(4091, "42S02", "Unknown SEQUENCE: '%s'"),
    WARN_TRG_ALREADY_EXISTS(4099, "HY000", "Trigger '%s' already exists on the table '%s'.'%s'."),
    IF_NOT_EXISTS_UNSUPPORTED_TRG_EXISTS_ON_DIFFERENT_TABLE(
            4100,
            "HY000",
            "Trigger '%s'.'%s' already exists on a different table. The 'IF NOT EXISTS' clause is only supported for triggers associated with the same table."),
    FK_NO_UNIQUE_INDEX_PARENT(
            6125,
            "HY000",
            "Failed to add the foreign key constraint. Missing unique key for constraint '%s' in the referenced table '%s'");

    private final int number;
    private final String sqlState;
    private final String messageTemplate;

    ErrorCode(int number, String sqlState, String messageTemplate) {
        this.number = number;
        this.sqlState = sqlState;
        this.messageTemplate = messageTemplate;
    }

    public int getNumber() {
        return number;
    }

    public String getSqlState() {
        return sqlState;
    }

    /** Returns the SQL state of the error with {@code number}, or the general one if there is no such error. */
    public static String getSqlState(int number) {
        return Arrays.stream(values())
                .filter(code -> code.number == number)
                .map(code -> code.sqlState)
                .findFirst()
                .orElse("HY000");
    }

    /** Replaces each {@code %s} with the next argument. Never throws, so a miscounted call cannot mask the error. */
    public String formatMessage(@Nullable Object... arguments) {
        return Strings.lenientFormat(messageTemplate, arguments);
    }
}
