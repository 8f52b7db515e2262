export const formatNumber = (value) => value.toLocaleString("en-US", { maximumFractionDigits: 1 });
export const formatTime = (timeMillis) => new Date(timeMillis).toLocaleTimeString("en-GB");

export function formatMicros(micros) {
  const [value, unit] = micros >= 1e6 ? [micros / 1e6, "s"] : [micros / 1e3, "ms"];
  return `${Number(value.toPrecision(value >= 100 ? 3 : 2))} ${unit}`;
}

function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

export const createHtml = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);
export const createSvg = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const getKey = (node) => node.dataset?.key;

/** Replaces only the nodes that differ, so that selected text stays selected. `data-key` identifies a node that shifts. */
function patchChildren(parent, nodes) {
  const keys = new Set(nodes.map(getKey));
  [...parent.childNodes].filter((node) => !keys.has(getKey(node))).forEach((node) => node.remove());
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (!current || getKey(current) !== getKey(node)) {
      parent.insertBefore(node, current ?? null);
    } else if (current.isEqualNode(node)) {
      return;
    } else if (current.cloneNode().isEqualNode(node.cloneNode())) {
      patchChildren(current, [...node.childNodes]);
    } else {
      current.replaceWith(node);
    }
  });
  [...parent.childNodes].slice(nodes.length).forEach((node) => node.remove());
}

export function setContent(id, ...children) {
  const nodes = createHtml("div", {}, ...children.filter((child) => child !== "")).childNodes;
  patchChildren(document.getElementById(id), [...nodes]);
}

/** Each column is `[heading, className]`. */
export function renderTable(id, columns, rows) {
  const createCell = (tag, content, index) => createHtml(tag, { class: columns[index][1] ?? "" }, content);
  const createRow = (tag, cells) => createHtml("tr", {}, ...cells.map((cell, index) => createCell(tag, cell, index)));
  const headings = columns.map(([heading]) => heading);
  setContent(id, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}
