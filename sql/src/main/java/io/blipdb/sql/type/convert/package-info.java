/** Conversion of values between types: implicit, on assignment to a column, and to text. */
package io.blipdb.sql.type.convert;
