/** JSON documents: values, text form, ordering and paths. */
package io.blipdb.sql.type.json;
