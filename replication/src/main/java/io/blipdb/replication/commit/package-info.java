/** The origin's side of a commit: validation against what has committed since the snapshot, broadcast and verdict. */
package io.blipdb.replication.commit;
