package io.blipdb.sql.session;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.blipdb.sql.account.AccountIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Enforces each account's limit on concurrent statements of this node, in the order of their arrival. Thread-safe. */
final class StatementSlots {
    private final Multiset<AccountIdentity> runningAccounts = HashMultiset.create();
    private final SetMultimap<AccountIdentity, Slot> waitingSlots = LinkedHashMultimap.create();

    /** With {@code mayWait} false, the statement starts at once, and only makes others wait. */
    Slot requestSlot(AccountIdentity account, int maxCount, boolean mayWait) {
        Slot slot = new Slot(account, mayWait ? maxCount : Integer.MAX_VALUE);
        synchronized (this) {
            if (mayWait && (runningAccounts.count(account) >= maxCount || waitingSlots.containsKey(account))) {
                waitingSlots.put(account, slot);
                return slot;
            }
            runningAccounts.add(account);
        }
        slot.grant.complete(true);
        return slot;
    }

    private synchronized List<Slot> removeSlot(Slot slot) {
        if (!waitingSlots.remove(slot.account, slot)) {
            runningAccounts.remove(slot.account);
        }
        List<Slot> granted = new ArrayList<>();
        for (Slot next : waitingSlots.get(slot.account)) {
            if (runningAccounts.count(slot.account) >= next.maxCount) {
                break;
            }
            runningAccounts.add(slot.account);
            granted.add(next);
        }
        granted.forEach(next -> waitingSlots.remove(slot.account, next));
        return granted;
    }

    /** One statement's permission to run. */
    final class Slot {
        private final AccountIdentity account;
        private final int maxCount;
        private final CompletableFuture<Boolean> grant = new CompletableFuture<>();

        private Slot(AccountIdentity account, int maxCount) {
            this.account = account;
            this.maxCount = maxCount;
        }

        CompletableFuture<?> getGrant() {
            return grant;
        }

        /** Call it exactly once, whether the slot was granted or not. */
        void release() {
            removeSlot(this).forEach(next -> next.grant.complete(true));
        }
    }
}
