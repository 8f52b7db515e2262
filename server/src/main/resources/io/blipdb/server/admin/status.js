import { renderCharts } from "./charts.js";
import { createHtml, formatMicros, formatNumber, formatTime, renderTable, setContent } from "./dom.js";

const REFRESH_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 3000;
const UNKNOWN = "\u2013";

const createBadge = (className, text = className) => createHtml("span", { class: `badge ${className}` }, text);
const sumField = (records, name) => records.reduce((sum, record) => sum + record[name], 0);
const formatLatency = (micros) => (micros > 0 ? formatMicros(micros) : UNKNOWN);

function renderState(className, text, reason) {
  document.getElementById("state").className = `badge ${className}`;
  setContent("state", text);
  setContent("obstacle", reason);
}

function renderHeader(status, symptoms) {
  document.title = `BlipDB ${status.name}`;
  setContent("name", status.name);
  if (!status.ready) {
    renderState("bad", "Not ready", status.obstacle);
  } else if (status.obstacle) {
    renderState("warning", "Waiting", status.obstacle);
  } else {
    renderState(symptoms ? "warning" : "good", symptoms ? "Degraded" : "Ready", symptoms?.join(", ") ?? "");
  }
}

function renderSummary(status, { trafficByMember }, routers) {
  const reports = Object.values(trafficByMember);
  const memberCount = status.members.length;
  const reachableCount = status.members.filter((state) => state.reachable).length;
  const refusalRate = sumField(reports, "refusalsPerSecond");
  const figures = [
    ["Commits/s", formatNumber(sumField(reports, "commitsPerSecond"))],
    ["Requests/s", formatNumber(sumField(reports, "requestsPerSecond"))],
    ["p99, worst node", formatLatency(Math.max(...reports.map((traffic) => traffic.requestP99Micros)))],
    ["Slowest request", formatLatency(Math.max(...reports.map((traffic) => traffic.slowestRequestMicros)))],
    ["Refused/s", formatNumber(refusalRate), refusalRate > 0],
    ["Members reachable", `${reachableCount} of ${memberCount}`, reachableCount < memberCount],
    ["Sequencer", status.sequencer || "unknown", !status.sequencer],
    ["Routers", routers.length],
  ];
  const createFigure = ([label, value, isBad]) =>
    createHtml("div", {}, createHtml("dt", {}, label), createHtml("dd", { class: isBad ? "bad" : "" }, value));
  setContent("summary", ...figures.map(createFigure));
  const replicaCount = status.learners.filter((state) => state.inView).length;
  const nodeCount = memberCount + replicaCount;
  const scope = reports.length === nodeCount ? "all" : `only ${reports.length} of ${nodeCount}`;
  const nodeKind = replicaCount > 0 ? "members and replicas" : "members";
  setContent("scope", `The last second on ${scope} ${nodeKind}. Latency runs from a request's arrival at its node.`);
}

/** Returns how many working voters, the heaviest first, can fail before the quorum is lost; -1 if it already is. */
function countToleratedFailures(states, symptomsByMember) {
  const sumWeights = (subset) => subset.reduce((sum, state) => sum + state.member.weight, 0);
  const isQuorum = (subset) => 2 * subset.length > states.length && 2 * sumWeights(subset) > sumWeights(states);
  const hasStalledDisk = (state) => symptomsByMember[state.member.name]?.includes("stalled disk");
  const voters = states
    .filter((state) => state.reachable && state.voting && !hasStalledDisk(state))
    .toSorted((left, right) => right.member.weight - left.member.weight);
  return voters.findLastIndex((_, failureCount) => isQuorum(voters.slice(failureCount)));
}

function describeDegradation({ members }, { symptomsByMember }) {
  const unreachableNames = members.filter((state) => !state.reachable).map((state) => state.member.name);
  const silentLinks = members.flatMap((receiver) =>
    Object.entries(receiver.incomingLinks)
      .filter(([sender, linkState]) => linkState === "SILENT" && !unreachableNames.includes(sender))
      .map(([sender]) => `${sender} → ${receiver.member.name}`),
  );
  const sentences = Object.entries(symptomsByMember).map(([name, symptoms]) => `${name}: ${symptoms.join(", ")}.`);
  if (silentLinks.length > 0) sentences.push(`Silent links: ${silentLinks.join(", ")}.`);
  if (sentences.length === 0) return "";
  const failureCount = countToleratedFailures(members, symptomsByMember);
  const effect =
    failureCount < 0
      ? "This node reaches no working quorum."
      : `This node reaches a quorum, which survives ${failureCount || "no"} further failure${failureCount > 1 ? "s" : ""}.`;
  return [...sentences.toSorted(), effect].join(" ");
}

function createMemberBadge(state, status, symptoms) {
  if (!state.reachable) return createBadge("bad", state.inView ? "unreachable" : "unreachable, not in view");
  if (symptoms) return createBadge("warning", symptoms.join(", "));
  if (!state.voting) return createBadge("warning", "no vote yet");
  return state.member.name === status.sequencer ? createBadge("handover", "sequencer") : createBadge("good", "member");
}

function renderMembers(status, { symptomsByMember, trafficByMember }) {
  const states = status.members.toSorted((left, right) => left.member.zone.localeCompare(right.member.zone));
  const createMemberRow = (state, index) => {
    const { name, zone, host, weight } = state.member;
    const traffic = trafficByMember[name];
    const formatField = (fieldName, formatValue) => (traffic ? formatValue(traffic[fieldName]) : UNKNOWN);
    return [
      zone === states[index - 1]?.member.zone ? "" : zone,
      name,
      host,
      createMemberBadge(state, status, symptomsByMember[name]),
      weight,
      formatField("connectionCount", formatNumber),
      formatField("commitsPerSecond", formatNumber),
      formatField("requestsPerSecond", formatNumber),
      formatField("refusalsPerSecond", formatNumber),
      formatField("requestP99Micros", formatLatency),
      state.reachable
        ? formatNumber(Math.max(0, status.committedSeqno - Math.min(state.durableSeqno, state.appliedSeqno)))
        : UNKNOWN,
    ];
  };
  const columns = [
    ["Zone", "optional"],
    ["Name"],
    ["Host", "optional"],
    ["State"],
    ["Weight", "number optional"],
    ["Connections", "number optional"],
    ["Commits/s", "number optional"],
    ["Requests/s", "number"],
    ["Refused/s", "number optional"],
    ["p99", "number"],
    ["Lag, entries", "number"],
  ];
  renderTable("members", columns, states.map(createMemberRow));
  const position = `${status.viewId}, epoch ${status.epoch}, committed seqno ${formatNumber(status.committedSeqno)}.`;
  setContent("position", `${status.ready ? "View" : "Last known view"} ${position}`);

  const createLinkCell = (sender, receiver) =>
    sender === receiver ? "" : createBadge((receiver.incomingLinks[sender.member.name] ?? "unknown").toLowerCase());
  const createLinkRow = (sender) => [sender.member.name, ...states.map((receiver) => createLinkCell(sender, receiver))];
  renderTable("links", [[""], ...states.map((state) => [state.member.name])], states.map(createLinkRow));
}

function createLearnerBadge(state) {
  if (!state.reachable) return createBadge("bad", "unreachable");
  return state.inView || state.role === "standby" ? createBadge("good", state.role) : createBadge("warning", "catching up");
}

function renderLearners({ learners }, { trafficByMember }) {
  const createLearnerRow = (state) => {
    const traffic = trafficByMember[state.node.name];
    return [
      state.node.name,
      state.node.zone,
      state.node.host,
      createLearnerBadge(state),
      state.pool || UNKNOWN,
      traffic ? formatNumber(traffic.requestsPerSecond) : UNKNOWN,
      traffic ? formatLatency(traffic.requestP99Micros) : UNKNOWN,
      formatMicros(1000 * state.lagMillis),
    ];
  };
  const columns = [
    ["Name"],
    ["Zone", "optional"],
    ["Host", "optional"],
    ["State"],
    ["Pool"],
    ["Requests/s", "number"],
    ["p99", "number optional"],
    ["Lag", "number"],
  ];
  document.getElementById("learner-section").hidden = learners.length === 0;
  renderTable("learners", columns, learners.map(createLearnerRow));
}

/** Returns, for each router, the reports of the members that it is connected to. */
function groupRouters({ trafficByMember }) {
  const reportsByRouter = new Map();
  for (const report of Object.values(trafficByMember).flatMap((traffic) => traffic.routers)) {
    const key = `${report.name}@${report.host}`;
    reportsByRouter.set(key, [...(reportsByRouter.get(key) ?? []), report]);
  }
  return [...reportsByRouter.keys()].toSorted().map((key) => reportsByRouter.get(key));
}

function renderRouters({ learners }, { trafficByMember }, routers) {
  // A router connects only to the pools for which it has a port.
  const isOptional = (name) => learners.some((state) => state.node.name === name && state.pool !== "default");
  const memberCount = Object.keys(trafficByMember).filter((name) => !isOptional(name)).length;
  const createRouterRow = (reports) => {
    const nodeCount = reports.filter((report) => !report.silent).length;
    return [
      reports[0].name,
      reports[0].host,
      nodeCount === 0
        ? createBadge("bad", "silent")
        : createBadge(nodeCount < memberCount ? "warning" : "good", `${nodeCount} of ${Math.max(nodeCount, memberCount)}`),
      formatNumber(sumField(reports, "sessionCount")),
      formatNumber(sumField(reports, "requestsPerSecond")),
    ];
  };
  const columns = [["Name"], ["Host", "optional"], ["Nodes"], ["Sessions", "number"], ["Requests/s", "number"]];
  renderTable("routers", columns, routers.map(createRouterRow));
  setContent("no-routers", routers.length === 0 ? "No router is connected." : "");
}

function renderEvents(openBlips, events) {
  const createItem = ({ timeMillis, durationMillis, kind, message }, key, badge, endText) => {
    const start = new Date(timeMillis).toLocaleString("sv-SE");
    const time = kind === "BLIP" ? `${start} to ${endText ?? formatTime(timeMillis + durationMillis)}` : start;
    return createHtml("li", { "data-key": key }, createHtml("time", {}, time), badge, createHtml("p", {}, message));
  };
  setContent(
    "events",
    ...openBlips.map((blip, index) => createItem(blip, index, createBadge("bad", "ongoing"), "now")),
    ...events
      .toReversed()
      .sort((left, right) => right.timeMillis - left.timeMillis)
      .map((event) => createItem(event, event.timeMillis + event.message, createBadge(event.kind.toLowerCase()))),
  );
  setContent("time-zone", Intl.DateTimeFormat().resolvedOptions().timeZone);
}

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  if (!response.ok) throw new Error(`HTTP ${response.status}`);
  return response.json();
}

async function refreshPage() {
  try {
    const [status, activity, history] = await Promise.all(["status", "activity", "history"].map(fetchJson));
    const routers = groupRouters(activity);
    renderHeader(status, activity.symptomsByMember[status.name]);
    setContent("degradation", describeDegradation(status, activity));
    renderSummary(status, activity, routers);
    renderMembers(status, activity);
    renderLearners(status, activity);
    renderRouters(status, activity, routers);
    renderCharts(history.samples, [...history.events, ...activity.openBlips]);
    renderEvents(activity.openBlips, history.events);
    document.querySelector("main").classList.remove("stale");
  } catch (error) {
    renderState("bad", "No answer", `Showing the last known state (${error.message}).`);
    document.querySelector("main").classList.add("stale");
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

refreshPage();
