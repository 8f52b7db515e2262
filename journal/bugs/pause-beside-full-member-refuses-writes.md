# A pause beside a full member refused writes

**Found by** an independent test of [the rule for one full member](one-full-disk-stops-all-inserts.md), before any release, as `pause_beside_full_member_refuses_writes`.

**Symptom.** With one full member of five out, a pause of 5 s of another gave error 1114 on all nodes.

**Cause.** The condition for leaving, a report younger than 1.5 s from every other member, was also the condition for staying out. The member returned although the rest were a quorum, and its disk became the limit.

**Fix.** For a member outside the primary component, a quorum of primary members with headroom is enough, and their reports count until 1.5 s before `eviction_timeout`. The rule for leaving a healthy cluster is unchanged.

**Test.** `FullMemberPolicyTest` and `DiskShortageTest.fullMemberStaysOutDuringABlipOfAnother`.

**Cost.** If the others lose their quorum to a crash, the member returns after 8.5 s instead of 1.5 s. On three real nodes a write waited 8.6 s for its error 1114.

**Limit.** A member at the edge of its space returns when compaction gives it headroom. If it fills up again during another's blip, it may not leave, and writes get 1114. One run with three nodes had such errors after a return that was probably of this kind.
