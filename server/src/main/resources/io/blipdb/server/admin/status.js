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
  const createFigure = ([label, value]) => createHtml("div", {}, createHtml("dt", {}, label), createHtml("dd", {}, value));
  setContent("summary", ...Object.entries(figures).map(createFigure));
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
  const createSeries = (getValue, index) =>
    createSvg("polyline", {
      class: `series-${index}`,
      points: samples.map((sample) => `${scaleTime(sample.timeMillis)},${scaleValue(getValue(sample))}`).join(" "),
    });
  setContent(
    id,
    ...[0, limit / 2, limit].flatMap(createGridLine),
    ...events.filter((event) => event.timeMillis >= startMillis && event.kind !== "STATE").map(createMarker),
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
  renderTable("events", ["Time", "Kind", "Event"], history.events.toReversed().map(createEventRow));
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
