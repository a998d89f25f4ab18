"use strict";

// A `color` parameter is a class of common.css: good, warning, bad, accent, secondary or muted.

const TABLE_PAGE_SIZE = 100;

function readPageData() {
  return JSON.parse(document.getElementById("page-data").textContent);
}

/** Strings and numbers among `children` become text nodes, never markup. Arrays are flattened and null is skipped. */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  for (const child of children.flat(Infinity)) {
    element.append(child ?? "");
  }
  return element;
}

function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createSvg(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function formatNumber(value, decimalCount = 0) {
  const options = {minimumFractionDigits: decimalCount, maximumFractionDigits: decimalCount};
  return value?.toLocaleString("en-US", options) ?? "\u2013";
}

function createSection(title, ...children) {
  return createElement("section", {}, createElement("h2", {}, title), children);
}

function createButton(label, handleClick) {
  return Object.assign(createElement("button", {}, label), {onclick: handleClick});
}

function createBadge(text, color) {
  return createElement("span", {class: `badge ${color}`}, text);
}

/** `tiles` holds {label, value, color}; `color` is optional. */
function createTiles(tiles) {
  return createElement("div", {class: "tiles"}, tiles.map(({label, value, color = ""}) =>
    createElement("div", {class: "tile"},
      createElement("strong", {class: color}, value), createElement("span", {class: "muted"}, label))));
}

/** `entries` holds {label, color}. */
function createLegend(entries) {
  return createElement("div", {class: "legend"},
    entries.map(({label, color}) => [createElement("span", {class: color}, `\u25cf ${label}`), " "]));
}

const TEXT_COLLATOR = new Intl.Collator("en", {numeric: true});

/** Returns a sorted copy of `rows`. `direction` is 1 or -1. An absent value counts as the largest. */
function sortRows(rows, column, direction) {
  const compareKeys = (first, second) => first === null || second === null ? (first === null) - (second === null) :
    typeof first === "number" ? first - second : TEXT_COLLATOR.compare(first, second);
  return rows.map((row) => [(column.getSortKey ?? column.getValue)(row) ?? null, row])
    .sort(([first], [second]) => direction * compareKeys(first, second)).map(([, row]) => row);
}

/**
 * `columns` holds {label, getValue(row), decimalCount, format, getSortKey(row)}; a column with `decimalCount` is numeric.
 * With `order`, a click on a heading sorts the rows. It is an object, at first empty, that keeps the selected order.
 */
function createTable(columns, rows, order = null) {
  if (rows.length === 0) {
    return createElement("div", {class: "muted"}, "None.");
  }
  const isNumeric = (column) => column.decimalCount !== undefined;
  const createRow = (tag, getContent) => createElement("tr", {},
    columns.map((column) => createElement(tag, {class: isNumeric(column) ? "number" : ""}, getContent(column))));
  const body = createElement("tbody");
  const button = createElement("button");
  let sortedRows = rows;
  button.onclick = () => {
    for (const row of sortedRows.slice(body.rows.length, body.rows.length + TABLE_PAGE_SIZE)) {
      body.append(createRow("td", (column) =>
        isNumeric(column) ? (column.format ?? formatNumber)(column.getValue(row), column.decimalCount) : column.getValue(row)));
    }
    button.textContent = `Show more (${formatNumber(rows.length - body.rows.length)} remain)`;
    button.hidden = body.rows.length === rows.length;
  };
  const showRows = () => {
    if (order?.column) {
      sortedRows = sortRows(rows, order.column, order.direction);
      columns.forEach((column, index) => {
        headings.cells[index].ariaSort = column !== order.column ? null : order.direction > 0 ? "ascending" : "descending";
      });
    }
    body.replaceChildren();
    button.onclick();
  };
  const selectOrder = (column) => {
    Object.assign(order, {column, direction: order.column === column ? -order.direction : 1});
    showRows();
  };
  const headings = createRow("th", (column) => order ? createButton(column.label, () => selectOrder(column)) : column.label);
  showRows();
  return createElement("div", {}, createElement("table", {}, createElement("thead", {}, headings), body), button);
}

function computeTicks([min, max], maxTickCount) {
  const minStep = (max - min || 1) / maxTickCount;
  const step = [1, 2, 5, 10].map((factor) => factor * 10 ** Math.floor(Math.log10(minStep)))
    .find((candidate) => candidate >= minStep);
  const ticks = [];
  for (let index = Math.ceil(min / step); index * step <= max; ++index) {
    ticks.push(Number((index * step).toPrecision(12)));
  }
  return ticks;
}

/** Returns {svg, scaleX, scaleY, addLimit}: axes, the mapping from values to coordinates, and a dashed-line helper. */
function createChart({xRange, yRange, xLabel, yLabel, width = 1200, height = 280}) {
  const [left, right, top, bottom] = [56, width - 24, 12, height - 40];
  const makeScale = ([min, max], from, to) => (value) => from + (to - from) * (value - min) / (max - min || 1);
  const scaleX = makeScale(xRange, left, right);
  const scaleY = makeScale(yRange, bottom, top);
  const getLineEnds = ({x, y}) => x === undefined
    ? {x1: left, x2: right, y1: scaleY(y), y2: scaleY(y)}
    : {x1: scaleX(x), x2: scaleX(x), y1: top, y2: bottom};
  const svg = createSvg("svg",
    {class: "chart", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": `${yLabel} by ${xLabel}`},
    computeTicks(xRange, 12).map((x) => [
      createSvg("line", {class: "grid-line", ...getLineEnds({x})}),
      createSvg("text", {x: scaleX(x), y: bottom + 16, "text-anchor": "middle"}, x)]),
    computeTicks(yRange, 6).map((y) => [
      createSvg("line", {class: "grid-line", ...getLineEnds({y})}),
      createSvg("text", {x: left - 8, y: scaleY(y) + 4, "text-anchor": "end"}, y)]),
    createSvg("text", {x: (left + right) / 2, y: height - 4, "text-anchor": "middle"}, xLabel),
    createSvg("text", {transform: `translate(14 ${(top + bottom) / 2}) rotate(-90)`, "text-anchor": "middle"}, yLabel));
  /** Takes either `x` or `y`. */
  const addLimit = ({x, y, label, color = "bad"}) => svg.append(createSvg("line",
    {class: color, stroke: "currentColor", "stroke-width": 1.5, "stroke-dasharray": "6 4", ...getLineEnds({x, y})},
    createSvg("title", {}, label)));
  return {svg, scaleX, scaleY, addLimit};
}
