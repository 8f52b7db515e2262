# A concurrent member change undid one that was in force

**Found by** an independent test of the operator's tools.

**Symptom.** `blipdb member reweight` ran on three nodes at once. Two commands printed that their change was in force, but the second had restored the weight that the first had changed.
`member add` and `member remove` take the same path.

**Cause.** A command sends the list that it has read, and its changed list. The node compared the former with its published status, which is up to half a `handover_timeout` old,
and then based the change on its current members.

**Fix.** The protocol thread compares the list with the delivered members, in the same step in which it takes their version. The sequencer already refuses a change of an older version.
The command's other uses of the status only decide how long it waits.

**Test.** `ConcurrentMemberChangeTest`, whose second change was accepted before.

**Cost.** None is known. No message or format has changed.
