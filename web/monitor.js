const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const STATE_COLORS = {protected: "good", degraded: "warning", unprotected: "bad", unknown: "bad"};
const OUTCOME_COLORS = {on_time: "good", late: "bad", unconfirmed: "warning", refused: "secondary"};
const STEP_COLORS = {last_required_frame: "muted", command_sent: "accent", decision_staged: "secondary", executed: "good"};

const gridMap = readPageData();
const panels = Object.fromEntries(
  ["connection", "tiles", "map", "areas", "alarms", "zones", "orders", "latency", "decisions", "timeline"].map(
    (id) => [id, createElement("div", {id})]));
const shownPanelData = new Map();
let selectedDecisionId = null;

const makeColumn = (label, key, decimalCount) =>
  ({label, decimalCount, getValue: (row) => Array.isArray(row[key]) ? formatList(row[key]) : row[key]});
const getOutcomeColor = (outcome) => OUTCOME_COLORS[outcome] ?? "muted";
const collectRows = (areas, key) => areas.flatMap((area) => area[key].map((row) => ({area: area.area, ...row})));
const findUnknownAreas = (areas) => areas.filter((area) => area.state === "unknown").map((area) => area.area);

function formatList(items, maxCount = 5) {
  return items.slice(0, maxCount).join(", ") + (items.length > maxCount ? ` and ${items.length - maxCount} more` : "");
}

async function fetchJson(path) {
  const response = await fetch(new URL(`api/v1/${path}`, location.origin + location.pathname),
    {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.error);
  }
  return body;
}

/** Rebuilds a panel only if `data` has changed, which keeps selections and tooltips. */
function updatePanel(id, data, createContent) {
  const serializedData = JSON.stringify(data);
  if (shownPanelData.get(id) !== serializedData) {
    shownPanelData.set(id, serializedData);
    panels[id].replaceChildren(createElement("div", {}, createContent(data)));
  }
}

function createSummaryTiles(areas) {
  const createCountTile = (label, value, color) => value === 0 && findUnknownAreas(areas).length > 0 ?
    {label, value: "unknown", color: "muted"} : {label, value, color: value > 0 ? color : "good"};
  const heldCount = areas.filter((area) => area.holder).length;
  return createTiles([
    {label: "areas with a holder", value: `${heldCount} / ${areas.length}`, color: heldCount < areas.length ? "bad" : "good"},
    createCountTile("masters not answering", collectRows(areas, "errors").length, "bad"),
    createCountTile("unprotected zones", collectRows(areas, "unprotected_zones").length, "bad"),
    createCountTile("alarms", collectRows(areas, "alarms").length, "warning"),
    createCountTile("unsaved decisions", areas.reduce((sum, area) => sum + area.unsaved_decisions, 0), "warning"),
  ]);
}

function createAreaTable(areas) {
  const createWitnessCount = ({witnesses}) => createElement("span",
    {title: witnesses.map(({name, reachable}) => name + (reachable ? "" : " (unreachable)")).join(", ")},
    `${witnesses.filter((witness) => witness.reachable).length} / ${witnesses.length}`);
  return createTable([
    makeColumn("Area", "area"),
    {label: "State", getValue: (area) => createBadge(area.state, STATE_COLORS[area.state])},
    makeColumn("Holder", "holder"),
    makeColumn("Epoch", "epoch"),
    {label: "Standby", getValue: (area) =>
      area.standby && (area.standby_fit ? createBadge("fit", "good") : createBadge("not fit", "bad"))},
    {label: "Witnesses", getValue: createWitnessCount},
  ], areas);
}

function createMapPanel({holders, witnesses, unprotectedZoneIds, faultedZoneIds}) {
  const zoneColors = new Map([...faultedZoneIds.map((id) => [id, "accent"]), ...unprotectedZoneIds.map((id) => [id, "bad"])]);
  return [
    createGridMap(gridMap, {
      getLineClass: (line) => zoneColors.get(line.zone_id),
      getMasterClass: (master) => holders.includes(master.name) ? "good" : "muted",
      witnesses: new Set(witnesses),
    }),
    createLegend([{label: "holder", color: "good"}, {label: "other master", color: "muted"},
      {label: "line with a listed fault", color: "accent"}, {label: "unprotected line", color: "bad"}]),
  ];
}

function createLatencyChart({decisions, deadline}) {
  const getSeconds = (decision) => (Date.parse(decision.time) - Date.parse(decisions[0].time)) / 1000;
  const maxLatency = 1.2 * deadline;
  const chart = createChart({xRange: [Math.min(-1, ...decisions.map(getSeconds)), 0], yRange: [0, maxLatency],
    xLabel: "time relative to the latest fault, s", yLabel: "latency, ms", height: 200});
  const limit = {label: `${deadline} ms deadline`, color: "bad"};
  chart.addLimit({y: deadline, ...limit});
  for (const decision of decisions) {
    chart.svg.append(createSvg("circle", {class: getOutcomeColor(decision.outcome), fill: "currentColor", r: 4,
      cx: chart.scaleX(getSeconds(decision)), cy: chart.scaleY(decision.latency_ms ?? maxLatency)},
    createSvg("title", {}, `${decision.zone}: ${decision.outcome}`)));
  }
  const hasLatency = (outcome) => decisions.some((row) => row.outcome === outcome && row.latency_ms !== null);
  const outcomes = [...new Set(decisions.map((decision) => decision.outcome))].map((outcome) =>
    ({label: outcome + (hasLatency(outcome) ? "" : " (top edge)"), color: getOutcomeColor(outcome)}));
  return [chart.svg, createLegend([...outcomes, limit])];
}

function createDecisionLink(decision) {
  const link = createElement("a", {href: "#", class: "accent", title: decision.id}, decision.time.slice(5, -1).replace("T", " "));
  link.onclick = () => {
    selectedDecisionId = selectedDecisionId === decision.id ? null : decision.id;
    refreshTimeline(decision.id).catch(showFailure);
    return false;
  };
  return link;
}

/** Keeps the latest refusal of each cause, because one missing substation causes many. */
function groupRefusals(decisions) {
  const rows = new Map();
  for (const decision of decisions) {
    const isGrouped = decision.outcome === "refused" && decision.missing_substations.length > 0;
    const key = isGrouped ? JSON.stringify([decision.reason, decision.missing_substations]) : decision.id;
    rows.set(key, rows.get(key) ?? {...decision, count: 0});
    ++rows.get(key).count;
  }
  return [...rows.values()];
}

function createOutcomeCell({outcome, count, missing_substations: substations}) {
  return createElement("span", {}, createBadge(outcome, getOutcomeColor(outcome)),
    count > 1 ? ` ${count} for ${formatList(substations)}` : null);
}

function createGapList(gaps) {
  return createElement("details", {},
    createElement("summary", {}, createBadge(`incomplete: the latest gap ended at ${gaps[0].until}`, "warning")),
    createTable([
      makeColumn("From", "from"),
      makeColumn("Until", "until"),
      {label: "Faults may be missing at", getValue: (gap) => formatList(gap.substations)},
    ], gaps));
}

function createDecisionTable(history) {
  return [
    history.logs_merged ? null :
      createElement("p", {}, createBadge("incomplete: the masters have not merged their logs", "warning")),
    history.gaps.length > 0 ? createGapList(history.gaps) : null,
    createTable([
      {label: "UTC", getValue: createDecisionLink},
      makeColumn("Zone", "zone"),
      {label: "Outcome", getValue: createOutcomeCell},
      makeColumn("Latency, ms", "latency_ms", 2),
    ], groupRefusals(history.decisions)),
  ];
}

function createTimeline(decision) {
  const lastOffset = Math.max(1, ...decision.timeline.map((step) => step.offset_ms));
  const createBar = (step) => createElement("div", {class: STEP_COLORS[step.step] ?? "bad", title: step.detail,
    style: `width: ${150 * Math.max(0, step.offset_ms) / lastOffset}px; margin-top: 5px; border-top: 10px solid`});
  return [
    createElement("div", {}, createElement("strong", {}, decision.zone), " ",
      createBadge(decision.outcome, getOutcomeColor(decision.outcome)), " ", decision.reason, " ", formatList(decision.missing_substations)),
    createElement("div", {class: "muted"}, `wabp explain ${decision.id}`),
    createTable([makeColumn("Node", "node"), makeColumn("Step", "step"), makeColumn("ms", "offset_ms", 3),
      {label: "From the window's start", getValue: createBar}], decision.timeline),
  ];
}

async function refreshTimeline(id) {
  updatePanel("timeline", await fetchJson(`explain?id=${id}`), createTimeline);
}

/** An area whose masters do not answer must not look as if it had no rows. */
function updateAreaPanel(id, areas, key, columns) {
  updatePanel(id, {rows: collectRows(areas, key), unknownAreas: findUnknownAreas(areas)}, ({rows, unknownAreas}) => [
    unknownAreas.length > 0 ? createBadge(`unknown for area ${formatList(unknownAreas)}`, "bad") : null,
    rows.length > 0 || unknownAreas.length === 0 ? createTable(columns, rows) : null,
  ]);
}

function showAreas(areas) {
  updatePanel("tiles", areas, createSummaryTiles);
  updatePanel("areas", areas, createAreaTable);
  const errors = collectRows(areas, "errors").map(({area, name}) => ({area, alarm: "no HTTP answer", nodes: [name]}));
  updatePanel("alarms", [...errors, ...collectRows(areas, "alarms")], (rows) =>
    createTable([makeColumn("Area", "area"), makeColumn("Alarm", "alarm"), makeColumn("Nodes", "nodes")], rows));
  const makeColumns = (...labels) => labels.map((label) => makeColumn(label, label.toLowerCase()));
  updateAreaPanel("zones", areas, "unprotected_zones", makeColumns("Zone", "Reason", "Substations"));
  updateAreaPanel("orders", areas, "active_orders", makeColumns("Area", "Action", "Scope", "Target", "Operator", "Reason"));
}

function showFailure(error) {
  document.querySelector("main").style.opacity = 0.4;
  updatePanel("connection", error.message, (message) => createBadge(`Out of date: ${message}`, "bad"));
}

async function refreshPage() {
  const {areas, time} = await fetchJson("areas");
  showAreas(areas);
  const history = await fetchJson("decisions");
  const {decisions} = history;
  updatePanel("decisions", {logs_merged: history.logs_merged, gaps: history.gaps, decisions}, createDecisionTable);
  updatePanel("latency", {decisions, deadline: areas[0].command_deadline_ms}, createLatencyChart);
  if (gridMap) {
    updatePanel("map", {
      holders: areas.map((area) => area.holder),
      witnesses: collectRows(areas, "witnesses").map((witness) => witness.name),
      unprotectedZoneIds: collectRows(areas, "unprotected_zones").map((zone) => zone.zone_id),
      faultedZoneIds: decisions.map((decision) => decision.zone_id),
    }, createMapPanel);
  }
  if (decisions.length > 0) {
    await refreshTimeline(selectedDecisionId ?? decisions[0].id);
  }
  document.querySelector("main").style.opacity = 1;
  updatePanel("connection", time, () => createElement("span", {class: "muted"}, `Read-only. Updated ${time}`));
}

function refreshPeriodically() {
  refreshPage().catch(showFailure).finally(() => setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS));
}

function createLayout() {
  const createColumns = (...columns) => createElement("div",
    {style: "display: grid; gap: 0 14px; grid-template-columns: repeat(auto-fit, minmax(min(520px, 100%), 1fr))"}, columns);
  const createScrollingSection = (title, panel, maxHeight) =>
    createSection(title, createElement("div", {style: `max-height: ${maxHeight}px; overflow-y: auto`}, panel));
  panels.map.append("`wabp monitor` draws the map from a plan directory.");
  return createElement("main", {}, panels.tiles,
    createColumns(createSection("Grid", panels.map), createElement("div", {style: "display: grid"},
      createScrollingSection("Authority", panels.areas, 520), createScrollingSection("Alarms", panels.alarms, 150),
      createScrollingSection("Unprotected zones", panels.zones, 150))),
    createSection("Latency from the last required frame", panels.latency),
    createColumns(createScrollingSection("Latest decisions", panels.decisions, 280), createSection("Timeline", panels.timeline)),
    createScrollingSection("Orders in force", panels.orders, 200));
}

document.body.append(createElement("h1", {}, "Wide-area backup protection"), panels.connection, createLayout());
refreshPeriodically();
