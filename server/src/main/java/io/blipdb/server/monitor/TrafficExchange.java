package io.blipdb.server.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.replication.PeerMessenger;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.json.JsonMapper;

/** Shares each node's {@link Traffic} with its peers, so that any status page shows the whole cluster. Thread-safe. */
final class TrafficExchange {
    private static final long MAX_REPORT_AGE_NANOS = MILLISECONDS.toNanos(2500);

    /** It is decoded only when read, since it arrives on a thread of the replication layer. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Report(long receivedNanos, byte[] payload) {}

    private final PeerMessenger messenger;
    private final Map<Integer, Report> reportsByMemberId = new ConcurrentHashMap<>();

    TrafficExchange(PeerMessenger messenger) {
        this.messenger = messenger;
        messenger.setMessageHandler(this::storeReport);
    }

    void publishTraffic(int localMemberId, Traffic traffic) {
        byte[] payload = JsonMapper.shared().writeValueAsBytes(traffic);
        storeReport(localMemberId, payload);
        messenger.getPeerIds().forEach(peerId -> messenger.sendMessage(peerId, payload));
    }

    /** Returns the recent reports of the reachable members, by name. */
    Map<String, Traffic> listTraffic(NodeStatus status) {
        Map<String, Traffic> trafficByMember = new TreeMap<>();
        for (NodeStatus.MemberState state : status.members()) {
            Report report = reportsByMemberId.get(state.member().id());
            if (state.reachable()
                    && report != null
                    && System.nanoTime() - report.receivedNanos() < MAX_REPORT_AGE_NANOS) {
                trafficByMember.put(
                        state.member().name(), JsonMapper.shared().readValue(report.payload(), Traffic.class));
            }
        }
        return trafficByMember;
    }

    private void storeReport(int memberId, byte[] payload) {
        reportsByMemberId.put(memberId, new Report(System.nanoTime(), payload));
    }
}
