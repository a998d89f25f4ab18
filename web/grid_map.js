const MAP_SIZE = 600;
const MAP_MARGIN = 16;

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

/** Draws substations as dots, witnesses as rings and masters as squares. Both callbacks may return a color class. */
function createGridMap({substations, lines, masters}, {getLineClass, getMasterClass, witnesses = new Set()} = {}) {
  const {points, height} = projectSubstations(substations);
  const radius = Math.min(4, Math.max(1, 40 / Math.sqrt(substations.length)));
  const createShape = (tag, attributes, colorClass, area, title) => createSvg(tag,
    {...attributes, ...(colorClass ? {class: colorClass} : {color: getAreaColor(area)})}, createSvg("title", {}, title));
  const createLine = (line) => {
    const ends = line.substations.map((index) => points[index]);
    const getMean = (key) => ends.reduce((sum, end) => sum + end[key], 0) / ends.length;
    const colorClass = getLineClass?.(line);
    return createShape("path", {d: ends.map(({x, y}) => `M${getMean("x")} ${getMean("y")}L${x} ${y}`).join(""),
      stroke: "currentColor", "stroke-width": colorClass ? 3 : 0.8}, colorClass, substations[line.substations[0]].area, line.name);
  };
  const createSubstation = ({name, area}, index) => {
    const isWitness = witnesses.has(name);
    return createShape("circle", {cx: points[index].x, cy: points[index].y, r: radius + (isWitness ? 2 : 0), stroke: "currentColor",
      "stroke-width": isWitness ? 1.8 : 1, fill: isWitness ? "var(--panel)" : "currentColor"},
    null, area, `${name}, area ${area}${isWitness ? ", witness" : ""}`);
  };
  const createMaster = (master) => {
    const {x, y} = points[master.substation];
    return createShape("rect", {x: x + radius, y: y - radius - 10, width: 10, height: 10, fill: "currentColor", stroke: "var(--text)"},
      getMasterClass?.(master), master.area, master.name);
  };
  return createSvg("svg", {viewBox: `0 0 ${MAP_SIZE} ${height}`, role: "img", "aria-label": "Grid map"},
    lines.map(createLine), substations.map(createSubstation), masters.map(createMaster));
}
