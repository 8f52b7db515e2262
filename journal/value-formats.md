# Values, stored formats and collation keys

## Problem

Every read decodes a row and every index entry needs a key, at about 90,000 storage reads a second on each node. A cached RocksDB read costs
about 5 µs, so the codecs stop mattering once they cost a few percent of that. Keys are also certification keys: two nodes, or two
releases, that derive different keys from one string would accept duplicates in a unique index.

## Decisions

**Boxed values.** Rows are `Object[]` of `Long`, `BigDecimal`, `String` and `java.time` values. Primitive vectors or generated code were not
built: the measured cost below is already under 4% of a storage read.

**Rows are self-describing cells in slot order.** A tag byte gives the length, NULL or a small integer. A null bitmap with untagged values
would save up to a byte a column, but the reader would need the types of dropped columns, so the catalog would have to keep every schema version.

**Numbers in keys have variable length.** The tag holds sign and byte count. A small id takes 2 or 3 bytes rather than 9, and widening INT to
BIGINT changes no stored byte.

**ICU keys, with a table for ASCII.** The table is filled from ICU at start-up, so it cannot disagree with it. ICU does not keep its keys stable
between versions; `CollationTest` pins a hash of the keys of 131,072 code points, so an upgrade that changes them fails the build. The
`general_ci` weights use ICU's Unicode data and not the JDK's, which changes with the runtime. These keys are now collation version 1;
[tables of MySQL's weights](collations.md) replaced them.

## Measurements

Nanoseconds per operation, three runs of a million after warm-up, one thread, ZGC, in a plain timing loop (not JMH) on a shared 32-core machine at
load 20. The row has 8 columns and encodes to 356 bytes.

| Operation | ns |
|---|---|
| Encode the row | 157, 164, 161 |
| Decode all 8 columns | 110, 111, 116 |
| Decode 2 columns | 24, 25, 25 |
| Key of two integers | 17, 17, 17 |
| Sort key of a 27-character e-mail address: ICU | 526, 522, 521 |
| The same through the ASCII table | 63, 62, 65 |
| The same under `utf8mb4_general_ci` | 156, 155, 137 |
| Format a BIGINT; a DECIMAL; a DATETIME(6) | 22 to 23; 39 to 56; 64 to 100 |
| Parse a DATETIME(6) | 208, 203, 180 |
| Evaluate `status = 'sold' AND n - 2 > 0` | 32, 33, 33 |

## Wrong first versions

- PAD SPACE was implemented by trimming. That gives the right equality but sorts `'a\t'` after `'a'`, where MySQL sorts it before. Keys now mark each
  space with what follows its run, for two more bytes a key and one a space. The default collation is NO PAD and pays nothing.
- JSON was stored as text, which turns the DECIMAL in `JSON_OBJECT('price', 1.50)` into the double 1.5. It is now stored with type tags.
- All Unicode collations used ICU's root rules. `utf8mb4_unicode_ci` then made `o` equal `ø`, so a valid dump could fail on a unique key. Ranking 575
  characters on both servers gave the letters that needed rules; equality now agrees for all of them in the five collations checked. Loading ICU and
  compiling the rules takes 257 ms, once per process (one run).
