import { createSvg, formatMicros, formatNumber, formatTime, setContent } from "./dom.js";

const MARGIN = { left: 56, right: 8, top: 8, bottom: 22 };
const MIN_LATENCY_MICROS = 100;

/** Fits the latest samples and 95% of all, so that a burst is clipped instead of flattening the rest. */
function createLinearAxis(series) {
  const getTypicalMaximum = (values) =>
    Math.max(values.toSorted((left, right) => left - right)[Math.floor(0.95 * (values.length - 1))], ...values.slice(-3));
  const maxValue = Math.max(2, ...series.map(getTypicalMaximum));
  const magnitude = 10 ** Math.floor(Math.log10(maxValue));
  const limit = magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= maxValue);
  return {
    ticks: [0, limit / 2, limit],
    formatTick: formatNumber,
    getFraction: (value) => Math.min(1, value / limit),
    hasPoint: () => true,
  };
}

/** A latency of 0 means that no request ended in that second, so it leaves a gap. */
function createLatencyAxis(series) {
  const getDecade = (micros) => Math.log10(Math.max(1, micros / MIN_LATENCY_MICROS));
  const decadeCount = Math.max(2, Math.ceil(getDecade(Math.max(...series.flat()))));
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, decade) => MIN_LATENCY_MICROS * 10 ** decade),
    formatTick: formatMicros,
    getFraction: (micros) => getDecade(micros) / decadeCount,
    hasPoint: (micros) => micros > 0,
  };
}

function renderChart(id, samples, events, fieldNames, createAxis) {
  const { clientWidth, clientHeight } = document.getElementById(id);
  const { left, top } = MARGIN;
  const right = clientWidth - MARGIN.right;
  const bottom = clientHeight - MARGIN.bottom;
  const startMillis = samples[0].timeMillis;
  const endMillis = samples.at(-1).timeMillis;
  const series = fieldNames.map((name) => samples.map((sample) => sample[name]));
  const axis = createAxis(series);
  const scaleTime = (timeMillis) =>
    left + (right - left) * Math.min(1, Math.max(0, (timeMillis - startMillis) / (endMillis - startMillis)));
  const scaleValue = (value) => bottom - (bottom - top) * axis.getFraction(value);
  const createGridLine = (value) => [
    createSvg("line", { class: "grid", x1: left, x2: right, y1: scaleValue(value), y2: scaleValue(value) }),
    createSvg("text", { x: left - 6, y: scaleValue(value) + 4, "text-anchor": "end" }, axis.formatTick(value)),
  ];
  const createMarker = ({ kind, timeMillis, durationMillis, message }) => {
    const x = scaleTime(timeMillis);
    const width = Math.max(2, scaleTime(timeMillis + durationMillis) - x);
    return kind === "BLIP"
      ? createSvg("rect", { class: "blip", x, width, y: top, height: bottom - top }, createSvg("title", {}, message))
      : createSvg("line", { class: kind.toLowerCase(), x1: x, x2: x, y1: top, y2: bottom });
  };
  const createPath = (values, seriesIndex) => {
    const getCommand = (value, index) => {
      const point = `${scaleTime(samples[index].timeMillis).toFixed(1)},${scaleValue(value).toFixed(1)}`;
      if (!axis.hasPoint(value)) return "";
      return index > 0 && axis.hasPoint(values[index - 1]) ? `L${point}` : `M${point}h0`;
    };
    return createSvg("path", { class: `series-${seriesIndex}`, d: values.map(getCommand).join("") });
  };
  const isVisible = (event) => event.timeMillis + event.durationMillis >= startMillis && event.kind !== "STATE";
  setContent(
    id,
    ...axis.ticks.flatMap(createGridLine),
    ...events.filter(isVisible).map(createMarker),
    ...series.map(createPath).toReversed(),
    createSvg("text", { x: left, y: clientHeight - 4 }, formatTime(startMillis)),
    createSvg("text", { x: right, y: clientHeight - 4, "text-anchor": "end" }, formatTime(endMillis)),
  );
}

export function renderCharts(samples, events) {
  if (samples.length < 2) return;
  const renderFields = (id, createAxis, ...fieldNames) => renderChart(id, samples, events, fieldNames, createAxis);
  renderFields("commit-rate", createLinearAxis, "clusterCommitsPerSecond");
  renderFields("request-rate", createLinearAxis, "clusterRequestsPerSecond", "clusterRefusalsPerSecond");
  renderFields("commit-latency", createLatencyAxis, "commitP50Micros", "commitP99Micros");
  renderFields("request-latency", createLatencyAxis, "requestP50Micros", "requestP99Micros", "slowestRequestMicros");
}
