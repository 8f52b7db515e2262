/** Pure functions from a recorded history to violations. */
package io.blipdb.testkit.history.checker;
