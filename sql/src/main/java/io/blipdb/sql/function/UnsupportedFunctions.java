package io.blipdb.sql.function;

import java.util.regex.Pattern;

/** MySQL's functions that are not implemented, so that calling one is error 1235 and not an unknown name. */
final class UnsupportedFunctions {
    private static final Pattern NAMES = Pattern.compile("""
            (st_|mbr|gtid_|ps_|json_|aes_|statement_digest|format_).*|point|linestring|polygon
            |multi(point|linestring|polygon)|geom(etry)?collection|benchmark|load_file|extractvalue|updatexml
            |weight_string|name_const|uuid_short|validate_password_strength|icu_version|roles_graphml
            |(source|master)_pos_wait|wait_for_executed_gtid_set
            """, Pattern.COMMENTS);

    private UnsupportedFunctions() {}

    static boolean isBuiltIntoMySql(String name) {
        return NAMES.matcher(name).matches();
    }
}
