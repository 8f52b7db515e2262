package io.blipdb.testkit.routing;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.blipdb.testkit.routing.Program.Kind;
import io.blipdb.testkit.routing.Program.Step;
import io.blipdb.testkit.routing.SimulatedClient.Response;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** One connection after another that runs programs, cut into requests at random, and checks each response. */
final class Application {
    private static final int CONFLICT = 1213;
    private static final int NOT_PRIMARY = 1047;
    private static final String COUNTER_PREFIX = "counter ";

    /** Statement 1, no cursor, one iteration. */
    private static final byte[] EXECUTION_ARGUMENT = {1, 0, 0, 0, 0, 1, 0, 0, 0};

    /** What the applications of one simulation share. */
    record Context(Scheduler scheduler, Trace trace, Program program, EffectLedger ledger, Severity severity) {}

    private final String name;
    private final Context context;
    private final Scheduler scheduler;
    private final Supplier<SimulatedRouter> routers;
    private final Deque<Step> steps = new ArrayDeque<>();
    private final double maxThinkMillis;
    private SimulatedRouter router;
    private SimulatedClient client;
    private List<Step> request = List.of();

    /** The range of {@code @counter}. A statement that fails may have changed it. */
    private int minCounter;

    private int maxCounter;
    private boolean isStopping;
    private boolean isFinished;

    Application(String name, Context context, Supplier<SimulatedRouter> routers) {
        this.name = name;
        this.context = context;
        this.routers = routers;
        scheduler = context.scheduler();
        maxThinkMillis = scheduler.drawElement(List.of(2, 20, 200));
        router = routers.get();
        client = new SimulatedClient(router, this::onLogin);
    }

    /** The connection of a killed router closes. */
    void checkRouter() {
        if (router.isKilled()) {
            client.close();
        }
    }

    /** Disconnects after the current request, possibly in the middle of a transaction. */
    void stop() {
        isStopping = true;
    }

    boolean isFinished() {
        return isFinished;
    }

    @Override
    public String toString() {
        return name + " "
                + request.stream().map(step -> step.kind() + " " + step.sql()).toList();
    }

    /** A node that lacks a quorum confirms a login only with the first statement, and until then it cannot move. */
    private void onLogin(Response response) {
        checkError(response);
        if (response.errorNumber() == 0) {
            // A session is closed if it loses its named lock, which only a failed node may cause.
            String sql = "USE test; SET @counter = 0"
                    + (context.severity() == Severity.BLIPS ? "; DO GET_LOCK(CONNECTION_ID(), 0)" : "");
            client.sendCommand(SimulatedClient.COM_QUERY, sql.getBytes(UTF_8), this::onConfirmation);
        } else {
            reconnect();
        }
    }

    private void onConfirmation(Response response) {
        checkError(response);
        if (response.errorNumber() != 0) {
            reconnect();
            return;
        }
        steps.clear();
        minCounter = 0;
        maxCounter = 0;
        request = List.of(new Step(Kind.QUERY, Program.PREPARED_INSERT, Program.Effect.NONE));
        client.sendCommand(SimulatedClient.COM_STMT_PREPARE, Program.PREPARED_INSERT.getBytes(UTF_8), prepared -> {
            checkError(prepared);
            if (prepared.errorNumber() == 0) {
                sendRequest();
            } else {
                reconnect();
            }
        });
    }

    private void reconnect() {
        client.disconnect();
        isFinished = isStopping;
        if (!isFinished) {
            scheduler.scheduleAfter(scheduler.drawNanos(10, 100), () -> {
                router = routers.get();
                client = new SimulatedClient(router, this::onLogin);
            });
        }
    }

    private void sendRequest() {
        if (isStopping) {
            reconnect();
            return;
        }
        if (steps.isEmpty()) {
            steps.addAll(context.program().generateSteps());
        }
        request = new ArrayList<>(List.of(steps.remove()));
        double joinProbability = scheduler.drawElement(List.of(0.0, 0.6, 0.95));
        while (isText(request.getFirst())
                && !steps.isEmpty()
                && isText(steps.element())
                && scheduler.drawChance(joinProbability)) {
            request.add(steps.remove());
        }
        context.trace().recordEvent("request", this);
        switch (request.getFirst().kind()) {
            case PING -> client.sendCommand(SimulatedClient.COM_PING, new byte[0], this::onResponse);
            case PREPARED_EXECUTION ->
                client.sendCommand(SimulatedClient.COM_STMT_EXECUTE, EXECUTION_ARGUMENT, this::onResponse);
            case QUERY, COUNTER_QUERY, SNAPSHOT_QUERY ->
                client.sendCommand(
                        SimulatedClient.COM_QUERY,
                        request.stream()
                                .map(Step::sql)
                                .collect(Collectors.joining("; "))
                                .getBytes(UTF_8),
                        this::onResponse);
        }
    }

    private void onResponse(Response response) {
        context.trace().recordEvent("response " + response.errorNumber(), name, response);
        checkError(response);
        int successCount = response.successCount();
        checkState(
                response.errorNumber() == 0 ? successCount == request.size() : successCount < request.size(),
                "ExactlyOnce: %s got %s",
                this,
                response);
        request.subList(0, successCount).forEach(step -> context.ledger().recordAcknowledged(step.committed()));
        response.values().stream()
                .filter(value -> value.startsWith(COUNTER_PREFIX))
                .forEach(this::checkCounter);
        if (response.errorNumber() == Response.CONNECTION_CLOSED) {
            request.subList(successCount, request.size())
                    .forEach(step -> context.ledger().recordUnknown(step.committed()));
            reconnect();
            return;
        }
        if (response.errorNumber() != 0) {
            maxCounter += request.get(successCount).kind() == Kind.COUNTER_QUERY ? 1 : 0;
            // Without a ROLLBACK, this commits whatever the error has wrongly left open.
            steps.clear();
            steps.add(new Step(Kind.QUERY, "COMMIT", Program.Effect.NONE));
            steps.add(new Step(Kind.QUERY, "SET autocommit = 1", Program.Effect.NONE));
        }
        scheduler.scheduleAfter(scheduler.drawNanos(0.1, maxThinkMillis), this::sendRequest);
    }

    private void checkCounter(String value) {
        int counter = Integer.parseInt(value.substring(COUNTER_PREFIX.length()));
        checkState(
                counter > minCounter && counter <= maxCounter + 1,
                "ExactlyOnce: %s got counter %s after %s",
                this,
                counter,
                minCounter);
        minCounter = counter;
        maxCounter = counter;
    }

    private void checkError(Response response) {
        boolean isExpected = switch (response.errorNumber()) {
            case 0 -> true;
            case CONFLICT ->
                context.severity() != Severity.BLIPS
                        || request.get(response.successCount()).kind() != Kind.SNAPSHOT_QUERY;
            case NOT_PRIMARY -> context.severity() == Severity.OUTAGES;
            case Response.CONNECTION_CLOSED -> context.severity() == Severity.OUTAGES || router.isKilled();
            default -> false;
        };
        checkState(isExpected, "InvisibleFailover: %s got %s", this, response);
    }

    private static boolean isText(Step step) {
        return step.kind() != Kind.PING && step.kind() != Kind.PREPARED_EXECUTION;
    }
}
