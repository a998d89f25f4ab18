const MAX_ZOOM = 200;
const MAX_MATCH_COUNT = 200;

/** Returns `svg`, a result of createGridMap, with controls that zoom it, move it and find its elements by name. */
function addMapNavigation(svg) {
  const {width, height} = svg.viewBox.baseVal;
  const view = {x: width / 2, y: height / 2, zoom: 1};
  const clampValue = (value, min, max) => Math.min(Math.max(value, min), max);
  const showView = ({x = view.x, y = view.y, zoom = view.zoom}) => {
    view.zoom = clampValue(zoom, 1, MAX_ZOOM);
    const [halfWidth, halfHeight] = [width / view.zoom / 2, height / view.zoom / 2];
    view.x = clampValue(x, halfWidth, width - halfWidth);
    view.y = clampValue(y, halfHeight, height - halfHeight);
    svg.setAttribute("viewBox", `${view.x - halfWidth} ${view.y - halfHeight} ${2 * halfWidth} ${2 * halfHeight}`);
    svg.style.setProperty("--zoom", view.zoom);
  };
  svg.classList.add("zoomable");
  showView({});
  // The plain wheel scrolls the page. A touchpad's pinch arrives with ctrlKey too.
  svg.addEventListener("wheel", (event) => {
    if (event.ctrlKey || event.metaKey) {
      event.preventDefault();
      const point = new DOMPoint(event.clientX, event.clientY).matrixTransform(svg.getScreenCTM().inverse());
      const zoom = clampValue(view.zoom * Math.exp(-event.deltaY / 200), 1, MAX_ZOOM);
      showView({x: point.x + (view.x - point.x) * view.zoom / zoom, y: point.y + (view.y - point.y) * view.zoom / zoom, zoom});
    }
  });
  svg.addEventListener("pointermove", ({buttons, movementX, movementY}) => {
    if (buttons === 1) {
      const scale = svg.getScreenCTM().a;
      showView({x: view.x - movementX / scale, y: view.y - movementY / scale});
    }
  });
  const zoomToShapes = (shapes) => {
    const boxes = shapes.map((shape) => shape.getBBox());
    const getRange = (start, size) =>
      [Math.min(...boxes.map((box) => box[start])), Math.max(...boxes.map((box) => box[start] + box[size]))];
    const [[left, right], [top, bottom]] = [getRange("x", "width"), getRange("y", "height")];
    showView({x: (left + right) / 2, y: (top + bottom) / 2,
      zoom: Math.min(width / (right - left), height / (bottom - top), 20) / 2});
  };
  const search = createElement("input", {type: "search", placeholder: "Find by name", "aria-label": "Find by name"});
  const result = createElement("output", {class: "muted"});
  search.oninput = () => {
    const text = search.value.trim().toLowerCase();
    const shapes = [...svg.children];
    const getNames = (shape) => shape.dataset.names.toLowerCase().split("\n");
    const exactMatches = shapes.filter((shape) => getNames(shape).includes(text));
    const matches = text === "" ? [] : exactMatches.length > 0 ? exactMatches :
      shapes.filter((shape) => getNames(shape).some((name) => name.includes(text)));
    const shownMatches = new Set(matches.slice(0, MAX_MATCH_COUNT));
    shapes.forEach((shape) => shape.classList.toggle("found", shownMatches.has(shape)));
    result.value = text === "" ? "" : matches.length === 1 ? matches[0].textContent : `${formatNumber(matches.length)} matches`;
    if (matches.length > 0) {
      zoomToShapes([...shownMatches]);
    }
  };
  return [
    createElement("div", {}, createButton("+", () => showView({zoom: 2 * view.zoom})), " ",
      createButton("\u2212", () => showView({zoom: view.zoom / 2})), " ", createButton("Whole grid", () => showView({zoom: 1})),
      " ", search, " ", result),
    svg,
  ];
}
