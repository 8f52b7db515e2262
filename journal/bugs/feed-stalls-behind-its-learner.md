# A feed stalled behind its learner

Seed 1,000,000,020 left a standby at seqno 339 of 387. It had subscribed to a member at 324, and then received up to 339 from a frame that was already under way. That member discarded its
entries below 339 before its feed had sent 325. The feed waited for an entry that it no longer had, while the learner saw a source that could continue its log, and so asked for neither another source nor a full copy.

A feed now skips whatever the learner reports to have. A replica that stalled in this way gave no wrong answer, since its barriers did not complete.
