const REFRESH_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 3000;
const CHART_MARGIN = { left: 52, right: 8, top: 8, bottom: 22 };

const formatNumber = (value) => value.toLocaleString("en-US", { maximumFractionDigits: 1 });
const formatTime = (timeMillis) => new Date(timeMillis).toLocaleTimeString("en-GB");

function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

const createHtml = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);
const createSvg = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const createBadge = (className, text = className) => createHtml("span", { class: `badge ${className}` }, text);
const setContent = (id, ...children) => document.getElementById(id).replaceChildren(...children);

function renderTable(id, headings, rows) {
  const createRow = (tag, cells) => createHtml("tr", {}, ...cells.map((cell) => createHtml(tag, {}, cell)));
  setContent(id, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

function renderState(className, text, obstacle) {
  document.getElementById("state").className = `badge ${className}`;
  setContent("state", text);
  setContent("obstacle", obstacle);
}

function renderSummary(status) {
  document.title = `BlipDB ${status.name}`;
  setContent("name", status.name);
  if (status.ready) {
    renderState(status.obstacle ? "warning" : "good", status.obstacle ? "Waiting" : "Ready", status.obstacle);
  } else {
    renderState("bad", "Not ready", status.obstacle);
  }
  const figures = {
    "Members in view": `${status.members.filter((state) => state.inView).length} of ${status.members.length}`,
    View: status.viewId,
    Sequencer: status.sequencer || "none",
    Epoch: status.epoch,
    "Committed seqno": formatNumber(status.committedSeqno),
  };
  setContent("degradation", describeDegradation(status));
  const createFigure = ([label, value]) => createHtml("div", {}, createHtml("dt", {}, label), createHtml("dd", {}, value));
  setContent("summary", ...Object.entries(figures).map(createFigure));
}

/** Returns how many reachable voters, the heaviest first, can fail before the quorum is lost; -1 if it already is. */
function countToleratedFailures(states) {
  const sumWeights = (subset) => subset.reduce((sum, state) => sum + state.member.weight, 0);
  const isQuorum = (subset) => 2 * subset.length > states.length && 2 * sumWeights(subset) > sumWeights(states);
  const voters = states
    .filter((state) => state.reachable && state.voting)
    .toSorted((left, right) => right.member.weight - left.member.weight);
  return voters.findLastIndex((_, failureCount) => isQuorum(voters.slice(failureCount)));
}

/** The timeline reports a blip only after its end, so this describes the one in progress. */
function describeDegradation({ members }) {
  const unreachableNames = members.filter((state) => !state.reachable).map((state) => state.member.name);
  const silentLinks = members.flatMap((receiver) =>
    Object.entries(receiver.incomingLinks)
      .filter(([sender, linkState]) => linkState === "SILENT" && !unreachableNames.includes(sender))
      .map(([sender]) => `${sender} → ${receiver.member.name}`),
  );
  const symptoms = Object.entries({ Unreachable: unreachableNames, "Silent links": silentLinks })
    .filter(([, subjects]) => subjects.length > 0)
    .map(([label, subjects]) => `${label}: ${subjects.join(", ")}.`);
  if (symptoms.length === 0) return "";
  const failureCount = countToleratedFailures(members);
  const effect =
    failureCount < 0
      ? "This node reaches no quorum, so it can neither read nor commit."
      : `This node reaches a quorum, which survives ${failureCount || "no"} further failure${failureCount > 1 ? "s" : ""}.`;
  return [...symptoms, effect].join(" ");
}

function createMemberBadge(state, status) {
  if (!state.reachable) return createBadge("bad", state.inView ? "unreachable" : "unreachable, not in view");
  if (!state.inView) return createBadge("warning", "not in view");
  if (!state.voting) return createBadge("warning", "no vote yet");
  return state.member.name === status.sequencer ? createBadge("handover", "sequencer") : createBadge("good", "member");
}

function renderMembers(status) {
  const states = status.members.toSorted((left, right) => left.member.zone.localeCompare(right.member.zone));
  const createMemberRow = (state, index) => [
    state.member.zone === states[index - 1]?.member.zone ? "" : state.member.zone,
    state.member.name,
    state.member.host,
    createMemberBadge(state, status),
    state.member.weight,
    formatNumber(Math.max(0, status.committedSeqno - state.appliedSeqno)),
  ];
  renderTable("members", ["Zone", "Name", "Host", "State", "Weight", "Lag, entries"], states.map(createMemberRow));

  const createLinkCell = (sender, receiver) =>
    sender === receiver ? "" : createBadge((receiver.incomingLinks[sender.member.name] ?? "unknown").toLowerCase());
  const createLinkRow = (sender) => [sender.member.name, ...states.map((receiver) => createLinkCell(sender, receiver))];
  renderTable("links", ["", ...states.map((state) => state.member.name)], states.map(createLinkRow));
}

/** Returns a round number that is at least maxValue and has a round half. */
function computeAxisLimit(maxValue) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(1, maxValue)));
  return magnitude * [1, 2, 4, 6, 10].find((factor) => factor * magnitude >= maxValue);
}

function renderChart(id, { samples, events }, valueGetters) {
  if (samples.length < 2) return;
  const { clientWidth, clientHeight } = document.getElementById(id);
  const { left, top } = CHART_MARGIN;
  const right = clientWidth - CHART_MARGIN.right;
  const bottom = clientHeight - CHART_MARGIN.bottom;
  const startMillis = samples[0].timeMillis;
  const endMillis = samples.at(-1).timeMillis;
  const limit = computeAxisLimit(Math.max(...valueGetters.flatMap((getValue) => samples.map(getValue))));
  const scaleTime = (timeMillis) => left + ((right - left) * (timeMillis - startMillis)) / (endMillis - startMillis);
  const scaleValue = (value) => bottom - ((bottom - top) * value) / limit;
  const createGridLine = (value) => [
    createSvg("line", { class: "grid", x1: left, x2: right, y1: scaleValue(value), y2: scaleValue(value) }),
    createSvg("text", { x: left - 6, y: scaleValue(value) + 4, "text-anchor": "end" }, formatNumber(value)),
  ];
  const createMarker = ({ kind, timeMillis }) =>
    createSvg("line", { class: kind.toLowerCase(), x1: scaleTime(timeMillis), x2: scaleTime(timeMillis), y1: top, y2: bottom });
  const createBand = ({ timeMillis, durationMillis, message }) => {
    const x = scaleTime(timeMillis);
    const width = Math.max(2, scaleTime(timeMillis + durationMillis) - x);
    return createSvg("rect", { class: "blip", x, width, y: top, height: bottom - top }, createSvg("title", {}, message));
  };
  const visibleEvents = events.filter((event) => event.timeMillis >= startMillis && event.kind !== "STATE");
  const createSeries = (getValue, index) =>
    createSvg("polyline", {
      class: `series-${index}`,
      points: samples.map((sample) => `${scaleTime(sample.timeMillis)},${scaleValue(getValue(sample))}`).join(" "),
    });
  setContent(
    id,
    ...[0, limit / 2, limit].flatMap(createGridLine),
    ...visibleEvents.map((event) => (event.kind === "BLIP" ? createBand(event) : createMarker(event))),
    ...valueGetters.map(createSeries),
    createSvg("text", { x: left, y: clientHeight - 4 }, formatTime(startMillis)),
    createSvg("text", { x: right, y: clientHeight - 4, "text-anchor": "end" }, formatTime(endMillis)),
  );
}

function renderHistory(history) {
  renderChart("throughput", history, [(sample) => sample.commitsPerSecond, (sample) => sample.statementsPerSecond]);
  renderChart("latency", history, [(sample) => sample.commitP50Micros / 1000, (sample) => sample.commitP99Micros / 1000]);
  const createEventRow = (event) => [
    new Date(event.timeMillis).toLocaleString("sv-SE"),
    createBadge(event.kind.toLowerCase()),
    event.message,
  ];
  const events = history.events.toReversed().sort((left, right) => right.timeMillis - left.timeMillis);
  const { timeZone } = Intl.DateTimeFormat().resolvedOptions();
  renderTable("events", [`Time (${timeZone})`, "Kind", "Event"], events.map(createEventRow));
}

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  if (!response.ok) throw new Error(`HTTP ${response.status}`);
  return response.json();
}

async function refreshPage() {
  try {
    const [status, history] = await Promise.all([fetchJson("status"), fetchJson("history")]);
    renderSummary(status);
    renderMembers(status);
    renderHistory(history);
    document.querySelector("main").classList.remove("stale");
  } catch (error) {
    renderState("bad", "No answer", `Showing the last known state (${error.message}).`);
    document.querySelector("main").classList.add("stale");
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

refreshPage();
