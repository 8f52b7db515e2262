# Character set migrations differed from MySQL

Found by an independent test of the SQL layer. Tables with a foreign key on text could not be converted even with
`foreign_key_checks = 0`. `COLLATE c, CHARACTER SET s` discarded the collation. A conversion to latin1 kept a default that latin1
cannot hold.

## Cause

Every stored table had to have its parent's collation, so neither could go first. Options were applied one clause at a time. The
conversion changed only types.

## Fix

The catalog admits a foreign key between text columns of different collations. `CREATE TABLE`, a new key and any `ALTER TABLE`
with the checks on still demand equal ones, as does a table that awaits its collation migration. `CollationOptions` merges the
clauses by MySQL's rules, with error 1302 for two character sets. Defaults are assigned to the new type (1067). MySQL reinterprets
the bytes of `ENUM` members, which corrupts them; BlipDB keeps them, or refuses with 1235 if it cannot.

## Tests

`AlterTableTest`: `tablesWithAForeignKeyOnTextAreConvertedWithoutChecks`, `characterSetAfterCollateKeepsTheCollation` and
`conversionRefusesADefaultOrMemberOutsideTheCharacterSet`.

## Cost

No format changes. Speed was not measured.
