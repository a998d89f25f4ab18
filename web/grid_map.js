const MAP_SIZE = 600;
const MAP_MARGIN = 16;
const PARALLEL_LINE_SPACING = 5;

function getAreaColor(area) {
  return `hsl(${40 + (140 + 107 * area) % 280} 45% 55%)`;
}

/** Returns {points, height}: each substation's position in a drawing that is MAP_SIZE wide, north up. */
function projectSubstations(substations) {
  const getRange = (key) => substations.reduce(
    ([min, max], substation) => [Math.min(min, substation[key]), Math.max(max, substation[key])], [Infinity, -Infinity]);
  const [[west, east], [south, north]] = [getRange("x_km"), getRange("y_km")];
  const scale = (MAP_SIZE - 2 * MAP_MARGIN) / Math.max(east - west, 1.25 * (north - south), 1);
  return {
    points: substations.map(({x_km, y_km}) =>
      ({x: MAP_SIZE / 2 + scale * (x_km - (west + east) / 2), y: MAP_MARGIN + scale * (north - y_km)})),
    height: 2 * MAP_MARGIN + scale * (north - south),
  };
}

/** Returns each line's sideways offset, which separates the lines between the same substations. */
function computeLineOffsets(lines) {
  const groups = new Map();
  for (const line of lines) {
    const key = [...line.substations].sort().join();
    groups.set(key, [...groups.get(key) ?? [], line]);
  }
  return new Map([...groups.values()].flatMap((group) =>
    group.map((line, index) => [line, PARALLEL_LINE_SPACING * (index - (group.length - 1) / 2)])));
}

/**
 * Draws substations as dots, witnesses as rings and masters as squares. Both callbacks may return a color class.
 * A search also finds a substation by its `elementNames`.
 * `markers` holds {substation, color, title}; each is a diamond around its substation.
 */
function createGridMap({substations, lines, masters},
  {getLineClass, getMasterClass, witnesses = new Set(), markers = [], unknownAreas = []} = {}) {
  const {points, height} = projectSubstations(substations);
  const radius = Math.min(4, Math.max(1, 40 / Math.sqrt(substations.length)));
  const lineOffsets = computeLineOffsets(lines);
  const createShape = (tag, attributes, colorClass, area, title) => createSvg(tag,
    {"data-names": title, ...attributes, ...(colorClass ? {class: colorClass} : {color: unknownAreas.includes(area) ? "gray" : getAreaColor(area)})},
    createSvg("title", {}, title));
  const createLine = (line) => {
    const ends = [...line.substations].sort().map((index) => points[index]);
    const getMean = (key) => ends.reduce((sum, end) => sum + end[key], 0) / ends.length;
    const angle = Math.atan2(ends.at(-1).y - ends[0].y, ends.at(-1).x - ends[0].x);
    const offset = lineOffsets.get(line) * radius / 4;
    const middle = `${getMean("x") - offset * Math.sin(angle)} ${getMean("y") + offset * Math.cos(angle)}`;
    const colorClass = getLineClass?.(line);
    return createShape("path", {d: ends.map(({x, y}) => `M${middle}L${x} ${y}`).join(""), stroke: "currentColor",
      "stroke-width": colorClass ? 3 : 0.8}, colorClass, substations[line.substations[0]].area, line.name);
  };
  const createMarker = ({substation, color, title}) => {
    const {x, y} = points[substation];
    const size = radius + 6;
    return createShape("polygon", {points: `${x - size},${y} ${x},${y - size} ${x + size},${y} ${x},${y + size}`,
      fill: "none", stroke: "currentColor", "stroke-width": 2.5, "pointer-events": "all"}, color, null, title);
  };
  const createSubstation = ({name, area, elementNames = []}, index) => {
    const isWitness = witnesses.has(name);
    return createShape("circle", {cx: points[index].x, cy: points[index].y, r: radius + (isWitness ? 2 : 0), stroke: "currentColor",
      "data-names": [name, ...elementNames].join("\n"), "stroke-width": isWitness ? 1.8 : 1, fill: isWitness ? "var(--panel)" : "currentColor"},
    null, area, `${name}, area ${area}${isWitness ? ", witness" : ""}`);
  };
  const createMaster = (master) => {
    const {x, y} = points[master.substation];
    return createShape("rect", {x: x + radius, y: y - radius - 10, width: 10, height: 10, fill: "currentColor", stroke: "var(--text)",
      style: `transform-origin: ${-radius}px ${radius + 10}px`},
      getMasterClass?.(master), master.area, master.name);
  };
  // Marked lines come last, so that no other line covers them.
  const linePaths = lines.map(createLine).sort((first, second) => first.classList.length - second.classList.length);
  return createSvg("svg", {viewBox: `0 0 ${MAP_SIZE} ${height}`, role: "img", "aria-label": "Grid map"},
    linePaths, substations.map(createSubstation), masters.map(createMaster), markers.map(createMarker));
}
