package io.blipdb.server.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.blipdb.group.Member;
import io.blipdb.replication.PeerMessenger;
import io.blipdb.server.monitor.NodeStatus.LearnerState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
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
        // Reports between replicas would grow with the square of their number.
        messenger.getPeerIds().stream()
                .filter(peerId -> !Member.isLearnerId(peerId) || !Member.isLearnerId(localMemberId))
                .forEach(peerId -> messenger.sendMessage(peerId, payload));
    }

    /** Returns the recent reports of the reachable members and replicas, by name. */
    Map<String, Traffic> listTraffic(NodeStatus status) {
        Map<String, Traffic> trafficByMember = new TreeMap<>();
        List<Member> nodes = Stream.concat(
                        status.members().stream()
                                .filter(NodeStatus.MemberState::reachable)
                                .map(NodeStatus.MemberState::member),
                        status.learners().stream()
                                .filter(LearnerState::reachable)
                                .map(LearnerState::node))
                .toList();
        for (Member node : nodes) {
            Report report = reportsByMemberId.get(node.id());
            if (report != null && System.nanoTime() - report.receivedNanos() < MAX_REPORT_AGE_NANOS) {
                trafficByMember.put(node.name(), JsonMapper.shared().readValue(report.payload(), Traffic.class));
            }
        }
        return trafficByMember;
    }

    private void storeReport(int memberId, byte[] payload) {
        reportsByMemberId.put(memberId, new Report(System.nanoTime(), payload));
    }
}
