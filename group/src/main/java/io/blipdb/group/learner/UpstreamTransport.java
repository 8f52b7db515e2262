package io.blipdb.group.learner;

import io.blipdb.group.format.LearnerMessage;
import io.blipdb.group.transport.LearnerLinks;
import io.blipdb.group.transport.PeerAddress;
import io.blipdb.group.transport.TrafficClass;
import io.blipdb.group.transport.Transport;
import java.util.List;

/** A learner's {@link Transport}. It carries only submissions, which the upstream forwards to the sequencer of their epoch. */
public final class UpstreamTransport implements Transport {
    private final LearnerLinks links;
    private int upstreamId = LearnerMessage.NO_NODE;

    public UpstreamTransport(LearnerLinks links) {
        this.links = links;
    }

    LearnerLinks getLinks() {
        return links;
    }

    void setUpstreamId(int memberId) {
        upstreamId = memberId;
    }

    void sendFrame(byte[] frame) {
        if (upstreamId != LearnerMessage.NO_NODE) {
            links.sendToSource(upstreamId, frame);
        }
    }

    @Override
    public void multicast(long memberMask, TrafficClass trafficClass, byte[] frame) {
        sendFrame(frame);
    }

    @Override
    public boolean isWritable(int memberId) {
        return isReachable(memberId) && links.isWritable(upstreamId);
    }

    @Override
    public boolean isReachable(int memberId) {
        return upstreamId != LearnerMessage.NO_NODE;
    }

    @Override
    public void setPeers(List<PeerAddress> peers) {}

    @Override
    public void requireClusterVersion(int clusterVersion) {}

    @Override
    public long getStallToleranceNanos(int memberId) {
        return 0;
    }

    @Override
    public boolean isDirect(int memberId) {
        return false;
    }

    @Override
    public boolean isCentral() {
        return false;
    }

    @Override
    public int countDirectLinks(int memberId) {
        return 0;
    }
}
