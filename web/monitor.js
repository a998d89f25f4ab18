const AREA_REFRESH_INTERVAL_MS = 500;
const HISTORY_REFRESH_INTERVAL_MS = 1000;
const RENDER_INTERVAL_MS = 250;
// AreaPoller::kMaxAge.
const MAX_AGE_MS = 3000;
const REQUEST_TIMEOUT_MS = 5000;
// The default `limit` of the HTTP API.
const HISTORY_PAGE_SIZE = 100;
const STATE_COLORS = {protected: "good", degraded: "warning", unprotected: "bad", unknown: "bad"};
const OUTCOME_COLORS = {on_time: "good", late: "bad", unconfirmed: "warning", refused: "secondary", cleared_by_main: "accent"};
const STEP_COLORS = {last_required_frame: "muted", command_sent: "accent", decision_staged: "secondary", executed: "good"};
// The health of a zone that an alarm of another name leaves unprotected.
const ALARM_HEALTHS = {line_misaligned: "misaligned", clock_fault: "bad_clock", datagrams_rejected: "key_mismatch"};
// Worst first: alarms that mean a missed or wrong trip, then other failures, then orders and warnings.
const CRITICAL_ALARMS = ["no_holder", "trip_output_failed", "substation_unreachable", "clock_fault", "orders_unknown",
  "config_mismatch", "invariant_violated", "duplicate_node", "decision_conflict", "invalid_command", "bad_measurement",
  "line_misaligned", "standing_differential", "small_path_mtu"];
const MINOR_ALARMS = ["operator_block", "shadow_mode", "disk_low", "clock_offset", "clock_unsynchronized"];
// The lists of terminals in an area's status.
const TERMINAL_CONDITIONS = {
  locked_out_breakers: () => "locked out",
  failed_trip_inputs: () => "trip input failed",
  failed_cores: ({core}) => `CT core ${core} failed`,
  single_core_terminals: () => "one CT core",
};
// In ascending priority.
const ZONE_MARKS = {
  faulted: {label: "listed fault", color: "accent"},
  unprotected: {label: "unprotected", color: "bad"},
  blocked: {label: "blocked", color: "warning"},
};

const panels = Object.fromEntries(
  ["connection", "tiles", "map", "areas", "alarms", "zones", "terminals", "orders", "latency", "history-age", "gaps",
    "decisions", "history-pages", "timeline"]
    .map((id) => [id, createElement("div", {id})]));
const shownPanelData = new Map();
const ageElements = new Map();
const areaFeed = createFeed("areas", AREA_REFRESH_INTERVAL_MS);
const historyFeed = createFeed("decisions", HISTORY_REFRESH_INTERVAL_MS);
let gridMap = null;
let selectedDecisionId = null;
// The target of a click that has begun.
let pressedElement = null;
// The table row under the pointer.
let hoveredRow = null;

const makeColumn = (label, key, decimalCount) =>
  ({label, decimalCount, getValue: (row) => Array.isArray(row[key]) ? formatList(row[key]) : row[key]});
const getOutcomeColor = (outcome) => OUTCOME_COLORS[outcome] ?? "muted";
const collectRows = (areas, key) => areas.flatMap((area) => (area[key] ?? []).map((row) => ({area: area.area, ...row})));
const findUnknownAreas = (areas) => areas.filter((area) => area.state === "unknown").map((area) => area.area);

function formatList(items, maxCount = 5) {
  return items.slice(0, maxCount).join(", ") + (items.length > maxCount ? ` and ${items.length - maxCount} more` : "");
}

async function fetchJson(path) {
  const response = await fetch(new URL(`api/v1/${path}`, location.origin + location.pathname),
    {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  if (response.status === 401) {
    throw new Error("the access token is missing or wrong; reload the page to enter it");
  }
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.error);
  }
  return body;
}

/** A feed holds the latest answer of `path`, and the error of the latest request. */
function createFeed(path, intervalMs) {
  return {path, intervalMs, answer: null, answerPath: null, error: null, getAgeMs: () => Infinity};
}

/** Returns a function that gives the time since this call. performance.now() may stop while the computer sleeps. */
function startStopwatch() {
  const [monotonicStart, wallStart] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - monotonicStart, Date.now() - wallStart);
}

/** Each feed has its own loop, so a slow one delays no other. `fetchDetails` runs after each answer. */
async function pollFeed(feed, fetchDetails) {
  const getAgeMs = startStopwatch();
  try {
    Object.assign(feed, {answerPath: feed.path, answer: await fetchJson(feed.path), error: null, getAgeMs});
  } catch (error) {
    feed.error = error.message;
  }
  setTimeout(pollFeed, feed.intervalMs - getAgeMs(), feed, fetchDetails);
  renderPage();
  if (feed.error === null) {
    fetchDetails(feed.answer);
  }
}

const isCurrent = (feed) => feed.error === null && feed.getAgeMs() <= MAX_AGE_MS;
const formatAge = (ageMs) => Number.isFinite(ageMs) ? `${formatNumber(Math.floor(ageMs / 1000))} s` : "no data";
/** A master's own answer has no `age_ms`. */
const getAreaAgeMs = (area) => area.age_ms === null ? Infinity : (area.age_ms ?? 0) + areaFeed.getAgeMs();

/** Returns the areas without their age. Of one whose data is out of date, only the number remains. */
function getCurrentAreas() {
  return areaFeed.answer.areas.map((answer) => {
    const {age_ms: _, ...area} = answer;
    return isCurrent(areaFeed) && (area.state === "unknown" || getAreaAgeMs(answer) <= MAX_AGE_MS) ? area :
      {area: area.area, state: "unknown", witnesses: [], active_orders: [], alarms: [], unprotected_zones: [], errors: []};
  });
}

/** The element outlives the rebuilds of the area table. */
function getAgeElement(areaId) {
  if (!ageElements.has(areaId)) {
    ageElements.set(areaId, createElement("time", {class: "name"}));
  }
  return ageElements.get(areaId);
}

/**
 * Rebuilds a panel only if `data` has changed, which keeps selections and tooltips, and never during a click in it.
 * Unless `isUrgent`, it also waits while the pointer is on one of the panel's rows, and says so.
 */
function updatePanel(id, data, createContent, isUrgent = false) {
  const serializedData = JSON.stringify(data);
  const hasChanged = shownPanelData.get(id) !== serializedData;
  const isHeld = !isUrgent && panels[id].contains(hoveredRow);
  const rowTop = hoveredRow?.getBoundingClientRect().top;
  panels[id].classList.toggle("held", hasChanged && isHeld);
  if (hasChanged && !isHeld && !panels[id].contains(pressedElement)) {
    shownPanelData.set(id, serializedData);
    const wasOpen = panels[id].querySelector("details[open]") !== null;
    panels[id].replaceChildren(createElement("div", {}, createContent(data)));
    panels[id].querySelector("details")?.toggleAttribute("open", wasOpen);
  }
  // A panel above the row may have changed its height.
  if (hoveredRow?.isConnected) {
    scrollBy(0, hoveredRow.getBoundingClientRect().top - rowTop);
  }
}

function createSummaryTiles(areas) {
  const createCountTile = (label, value, color) => value === 0 && findUnknownAreas(areas).length > 0 ?
    {label, value: "unknown", color: "muted"} : {label, value, color: value > 0 ? color : "good"};
  const heldCount = areas.filter((area) => area.holder).length;
  return createTiles([
    {label: "areas with a holder", color: heldCount < areas.length ? "bad" : "good",
      value: findUnknownAreas(areas).length === areas.length ? "unknown" : `${heldCount} / ${areas.length}`},
    // A master's own page does not query its peer.
    areaFeed.answer.areas[0].age_ms === undefined ?
      createCountTile("masters not fit", areas[0].state === "unknown" || areas[0].standby_fit ? 0 : areas[0].holder ? 1 : 2, "bad") :
      createCountTile("masters not answering", collectRows(areas, "errors").length, "bad"),
    createCountTile("unprotected zones", collectRows(areas, "unprotected_zones").length, "bad"),
    createCountTile("alarms", collectRows(areas, "alarms").length, "warning"),
    createCountTile("locked-out breakers", collectRows(areas, "locked_out_breakers").length, "warning"),
    createCountTile("unsaved decisions", areas.reduce((sum, area) => sum + (area.unsaved_decisions ?? 0), 0), "warning"),
  ]);
}

function createAreaTable(areas) {
  const createWitnessCount = ({witnesses}) => witnesses.length === 0 ? null : createElement("span",
    {title: witnesses.map(({name, reachable}) => name + (reachable ? "" : " (unreachable)")).join(", ")},
    `${witnesses.filter((witness) => witness.reachable).length} / ${witnesses.length}`);
  return createTable([
    makeColumn("Area", "area"),
    {label: "State, age", getValue: (area) => [createBadge(area.state, STATE_COLORS[area.state]), " ", getAgeElement(area.area)]},
    {label: "Health", getValue: ({health = "unknown"}) => createBadge(health, STATE_COLORS[health])},
    {label: "Holder, epoch", getValue: ({holder, epoch}) => [holder, " ", createElement("div", {class: "muted"}, epoch)]},
    {label: "Standby", getValue: (area) =>
      area.standby && (area.standby_fit ? createBadge("fit", "good") : createBadge("not fit", "bad"))},
    {label: "Lease", getValue: ({lease_ms: leaseMs = null, host_loss_on_time: isOnTime}) => leaseMs === null ? null :
      [createElement("span", {class: "name"}, `${formatNumber(leaseMs, 1)} ms`), " ", isOnTime ? null : createBadge("host loss late", "warning")]},
    {label: "Witnesses", getValue: createWitnessCount},
  ], areas);
}

/** The masters and the logs may have another plan than the map, in which an id means another zone. */
const getZoneKey = (id, name) => `${id} ${name}`;

function createMapPanel({holders, witnesses, unknownAreas, markedZones}) {
  const zoneMarks = new Map(markedZones);
  const getMark = (zone) => zoneMarks.get(getZoneKey(zone.zone_id, zone.name));
  const markers = new Map();
  for (const [mark, {label, color}] of Object.entries(ZONE_MARKS)) {
    for (const {name, substations: [substation]} of gridMap.substation_zones.filter((zone) => getMark(zone) === mark)) {
      markers.set(substation, {substation, color, title: `${name}: ${label}\n${markers.get(substation)?.title ?? ""}`.trim()});
    }
  }
  return [
    createGridMap(gridMap, {
      getLineClass: (line) => ZONE_MARKS[getMark(line)]?.color,
      getMasterClass: (master) => holders.includes(master.name) ? "good" : "muted",
      witnesses: new Set(witnesses),
      markers: [...markers.values()],
      unknownAreas,
    }),
    createLegend([{label: "holder", color: "good"}, {label: "other master", color: "muted"}, ...Object.values(ZONE_MARKS)]),
    createElement("div", {class: "muted"}, "A diamond marks a bus, transformer or breaker. An unknown area is gray."),
  ];
}

function showMap(areas) {
  const markZone = (row, mark) => [getZoneKey(row.zone_id, row.zone), mark];
  const plannedNames = new Map([...gridMap.lines, ...gridMap.substation_zones].map((zone) => [zone.zone_id, zone.name]));
  // A revision keeps a zone's id, but may have renamed it ahead of the rollout.
  const unprotectedZones = areas.flatMap((area) => area.unprotected_zones.map(
    (row) => (area.plan_id && area.plan_id === gridMap.plan_id ? {...row, zone: plannedNames.get(row.zone_id)} : row)));
  updatePanel("map", {
    mapId: gridMap.id,
    holders: areas.map((area) => area.holder),
    witnesses: collectRows(areas, "witnesses").map((witness) => witness.name),
    unknownAreas: findUnknownAreas(areas),
    markedZones: [
      ...(historyFeed.answer?.decisions ?? []).map((decision) => markZone(decision, "faulted")),
      ...unprotectedZones.map((zone) => markZone(zone, zone.reason === "operator_block" ? "blocked" : "unprotected")),
    ],
  }, createMapPanel);
}

function createLatencyChart({decisions, deadline}) {
  const getSeconds = (decision) => (Date.parse(decision.time) - Date.parse(decisions[0].time)) / 1000;
  const maxLatency = 1.2 * deadline;
  const isDue = (outcome) => outcome !== "cleared_by_main";
  const chart = createChart({xRange: [Math.min(-1, ...decisions.map(getSeconds)), 0], yRange: [0, maxLatency],
    xLabel: "time relative to the newest listed fault, s", yLabel: "latency, ms", height: 200});
  const limit = {label: `${deadline} ms deadline`, color: "bad"};
  chart.addLimit({y: deadline, ...limit});
  for (const decision of decisions) {
    chart.svg.append(createSvg("circle", {class: getOutcomeColor(decision.outcome), fill: "currentColor", r: 4,
      cx: chart.scaleX(getSeconds(decision)), cy: chart.scaleY(decision.latency_ms ?? (isDue(decision.outcome) ? maxLatency : 0))},
    createSvg("title", {}, `${decision.zone}: ${decision.outcome}`)));
  }
  const hasLatency = (outcome) => decisions.some((row) => row.outcome === outcome && row.latency_ms !== null);
  const outcomes = [...new Set(decisions.map((decision) => decision.outcome))].map((outcome) =>
    ({label: outcome + (hasLatency(outcome) ? "" : isDue(outcome) ? " (top edge)" : " (bottom edge, no trip due)"), color: getOutcomeColor(outcome)}));
  return [chart.svg, createLegend([...outcomes, limit])];
}

function selectDecision(id) {
  selectedDecisionId = id;
  refreshTimeline(historyFeed.answer);
}

function createDecisionLink(decision) {
  const link = createElement("a", {href: "#", class: "accent", title: decision.id}, decision.time.slice(5, -1).replace("T", " "));
  link.onclick = () => {
    selectDecision(decision.id);
    return false;
  };
  return link;
}

function createOutcomeCell({outcome, reason, conflict, missing_substations: substations}) {
  return createElement("span", {}, createBadge(outcome, getOutcomeColor(outcome)), conflict ? [" ", createBadge("conflict", "bad")] : null,
    substations.length > 0 ? ` for ${formatList(substations)}` : null, reason ? createElement("span", {class: "muted"}, ` (${reason})`) : null);
}

/** `oldestId` is that of the last row of a full page. */
function createHistoryButtons({oldestId, path}) {
  return [
    oldestId && createButton("Show older faults", () => { historyFeed.path = `decisions?before=${oldestId}`; }),
    path === "decisions" ? null : [createButton("Show the latest faults", () => { historyFeed.path = "decisions"; }), " ",
      createBadge("newer faults are not shown", "warning")],
  ];
}

/** `openGap` lasts to the end of the time that was checked. */
function createGapList({gaps, openGap}) {
  return gaps.length === 0 ? null : createElement("details", {},
    createElement("summary", {}, createBadge(openGap ? `incomplete: a gap has lasted since ${openGap.from}` :
      `incomplete: the latest gap ended at ${gaps.map((gap) => gap.until).sort().at(-1)}`, "warning")),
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
    history.errors.map((error) => createElement("p", {class: "warning"}, error)),
    createTable([
      {label: "UTC", getValue: createDecisionLink},
      makeColumn("Zone", "zone"),
      {label: "Outcome", getValue: createOutcomeCell},
      makeColumn("Latency, ms", "latency_ms", 2),
    ], history.decisions),
  ];
}

/** Amperes are known once the substation's recording has reached a master, and never in a log of release 0.6.0. */
function formatCurrent(currentPu, baseCurrentA) {
  return baseCurrentA ? `${formatNumber(currentPu * baseCurrentA)} A` : `${formatNumber(currentPu, 2)} pu`;
}

/** Shows what the fault rule saw. */
function createEvidence({frames = [], rule = [], breakers = [], time, frame_time: frameTime}) {
  const createPhaseColumn = (phase) => ({label: `I${phase.toUpperCase()}`, getValue: (frame) => createElement("span", {class: "name"},
    `${formatCurrent(frame[`i${phase}_pu`], frame.base_current_a)} \u2220${frame[`i${phase}_degrees`]}\u00b0`)});
  // The ends of a transformer have different base currents, so its differential stays in per unit.
  const baseCurrents = new Set(frames.map((frame) => frame.base_current_a));
  const createCurrentColumn = (label, key) =>
    ({label, getValue: (row) => formatCurrent(row[key], baseCurrents.size === 1 ? frames[0].base_current_a : null)});
  return createElement("div", {id: "evidence"},
    breakers.length > 0 ? createElement("p", {}, `Breakers: ${breakers.join(", ")}`) : null,
    frameTime ? createElement("p", {}, `Currents at ${frameTime}, ${Date.parse(frameTime) - Date.parse(time)} ms from the window's start`) : null,
    frames.length > 0 ? createTable([makeColumn("Terminal", "terminal"), makeColumn("Direction", "direction"),
      ...["a", "b", "c"].map(createPhaseColumn), makeColumn("Since, ms", "since_ms", 0),
      {label: "Flags", getValue: (frame) => frame.flags?.join(", ")}], frames) : null,
    rule.length > 0 ? createTable([makeColumn("Differential", "element"), createCurrentColumn("Operate", "operate_pu"),
      createCurrentColumn("Threshold", "threshold_pu"), createCurrentColumn("Restraint", "restraint_pu"),
      {label: "", getValue: (row) => row.operates ? createBadge("operates", "bad") : null}], rule) : null);
}

/** Shows each member of `decision` that `wabp explain` prints, and that has no other position in the panel. */
function createDecisionFacts(decision) {
  const shownKeys = ["id", "time", "zone", "outcome", "reason", "missing_substations", "breakers", "frame_time", "frames", "rule",
    "timeline", "gaps", "checked_from", "checked_until"];
  const formatValue = (value) => Array.isArray(value) ? value.join(", ") : typeof value === "boolean" ? (value ? "yes" : "no") :
    typeof value === "number" && !Number.isInteger(value) ? formatNumber(value, 3) : value;
  return createElement("p", {class: "muted"}, Object.entries(decision)
    .filter(([key, value]) => !shownKeys.includes(key) && value !== null && value.length !== 0)
    .map(([key, value]) => `${key.replaceAll("_", " ")}: ${formatValue(value)}`).join("; "));
}

function createTimeline({decision, isSelected, isLatest}) {
  const lastOffset = Math.max(1, ...decision.timeline.map((step) => step.offset_ms));
  const createBar = (step) => createElement("div", {class: STEP_COLORS[step.step] ?? "bad",
    style: `width: ${100 * Math.max(0, step.offset_ms) / lastOffset}px; margin-top: 5px; border-top: 10px solid`});
  return [
    createElement("div", {}, isSelected ? "Selected fault: " : isLatest ? "Latest fault: " : "Earlier fault: ",
      createElement("strong", {}, decision.zone),
      ` at ${decision.time} `,
      createBadge(decision.outcome, getOutcomeColor(decision.outcome)), " ", decision.reason, " ", formatList(decision.missing_substations)),
    createElement("div", {class: "muted"}, `wabp explain ${decision.id}`),
    createDecisionFacts(decision),
    createEvidence(decision),
    createTable([makeColumn("Node", "node"), makeColumn("Step", "step"), makeColumn("ms", "offset_ms", 3),
      {label: "From the window's start", getValue: createBar}, makeColumn("Detail", "detail")], decision.timeline),
    isSelected ? createElement("p", {}, createButton("Show the newest listed fault", () => selectDecision(null))) : null,
  ];
}

/** Returns a version of the asynchronous `task` that does nothing while an earlier call is pending. */
function makeExclusive(task) {
  let pendingCall = null;
  return (argument) => pendingCall ??= task(argument).finally(() => pendingCall = null);
}

const refreshTimeline = makeExclusive(async ({decisions}) => {
  const id = selectedDecisionId ?? decisions[0]?.id;
  const isSelected = selectedDecisionId !== null;
  const isLatest = historyFeed.answerPath === "decisions";
  try {
    updatePanel("timeline", id && {decision: await fetchJson(`explain?id=${id}`), isSelected, isLatest},
      (data) => data && createTimeline(data));
  } catch (error) {
    updatePanel("timeline", error.message, (message) => createBadge(message, "bad"));
  }
});

/** After a failure there is no map until the next answer of areaFeed. */
const refreshMap = makeExclusive(async ({map_id: mapId = null}) => {
  if (mapId !== (gridMap?.id ?? null)) {
    gridMap = await fetchJson("map").catch(() => null);
    renderPage();
  }
});

/** An area whose masters do not answer must not look as if it had no rows. The rows have no links, so none is held back. */
function updateAreaPanel(id, areas, rows, labels) {
  const columns = labels.map((label) => makeColumn(label, label.toLowerCase().replace(" ", "_")));
  const unknownAreas = findUnknownAreas(areas);
  updatePanel(id, {rows, unknownAreas}, () => [
    unknownAreas.length > 0 ? createBadge(`unknown for area ${formatList(unknownAreas)}`, "bad") : null,
    rows.length > 0 || unknownAreas.length === 0 ? createTable(columns, rows) : null,
  ], true);
}

/** Returns what `wabp status` lists as the cause of `alarm`, where that is not the reporting node itself. */
function listFailedParts(area, alarm) {
  const listZones = (isCause) => area.unprotected_zones.filter(isCause).map((row) => row.zone);
  switch (alarm) {
    case "substation_unreachable":
      return (area.unreachable_substations ?? []).map(({name, from}) => `${name} (from ${from.join(" and ")})`);
    case "witness_unreachable":
      return area.witnesses.filter((witness) => !witness.reachable).map((witness) => witness.name);
    case "standby_unavailable":
      return area.standby_fit === false ? [area.standby] : [];
    case "bad_measurement":
      return [...(area.failed_cores ?? []).map(({terminal, core, zone}) => `CT core ${core} of ${terminal} (${zone})`),
        ...(area.failed_trip_inputs ?? []).map(({terminal}) => `trip input of ${terminal}`),
        ...listZones((row) => row.health === "bad_quality")];
    default:
      return listZones((row) => row.inhibition === alarm || row.health === (ALARM_HEALTHS[alarm] ?? alarm));
  }
}

/** Returns a lower number for a worse alarm. */
function getAlarmRank(alarm) {
  return CRITICAL_ALARMS.includes(alarm) ? CRITICAL_ALARMS.indexOf(alarm) : CRITICAL_ALARMS.length + 1 + MINOR_ALARMS.indexOf(alarm);
}

function showAreas(areas) {
  updatePanel("tiles", areas, createSummaryTiles);
  updatePanel("areas", areas, createAreaTable, true);
  for (const area of areaFeed.answer.areas) {
    const element = getAgeElement(area.area);
    element.textContent = formatAge(getAreaAgeMs(area));
    element.dateTime = area.age_ms === null ? "" : new Date(Date.parse(areaFeed.answer.time) - (area.age_ms ?? 0)).toISOString();
  }
  const errors = collectRows(areas, "errors").map(({area, name, error, running}) =>
    ({area, alarm: running ? "HTTP request refused" : "no HTTP answer", nodes: [name], failed_part: error}));
  const alarms = areas.flatMap((area) => area.alarms.map((row) => ({area: area.area, ...row, failed_part: listFailedParts(area, row.alarm)})));
  // A master without an answer ranks first among the other failures.
  const sortedAlarms = [...errors, ...alarms].sort((first, second) => getAlarmRank(first.alarm) - getAlarmRank(second.alarm));
  updateAreaPanel("alarms", areas, sortedAlarms, ["Area", "Alarm", "Nodes", "Failed part"]);
  const zones = collectRows(areas, "unprotected_zones").map((row) => ({...row,
    inhibition: [...new Set([row.inhibition, row.blocked && "operator_block", row.shadow && "shadow_mode"].filter(Boolean))]}));
  zones.sort((first, second) => (first.health === "healthy") - (second.health === "healthy"));
  updateAreaPanel("zones", areas, zones, ["Zone", "Health", "Inhibition", "Substations"]);
  const terminals = Object.entries(TERMINAL_CONDITIONS).flatMap(([key, describeCondition]) =>
    collectRows(areas, key).map((row) => ({...row, condition: describeCondition(row)})));
  updateAreaPanel("terminals", areas, terminals, ["Area", "Terminal", "Zone", "Condition"]);
  updateAreaPanel("orders", areas, collectRows(areas, "active_orders"), ["Area", "Action", "Scope", "Target", "Operator", "Reason"]);
}

/** Returns null while `feed` is current, or awaits its first answer. */
function describeStaleness(feed) {
  if (isCurrent(feed) || (feed.answer === null && feed.error === null)) {
    return null;
  }
  return (feed.answer === null ? "No data" : `Out of date: the last answer is ${formatAge(feed.getAgeMs())} old`) +
    (feed.error === null ? "" : ` (${feed.error})`);
}

function describeSilence(areas) {
  const refusal = collectRows(areas, "errors").find((row) => row.running);
  return refusal ? `${refusal.name} refuses the request: ${refusal.error}` :
    areas.some((area) => typeof area.epoch === "number") ? "This master cannot tell whether its peer protects the area" : "No master answers";
}

function createConnectionStatus({staleness, time, reloadError}) {
  return [
    staleness ? createBadge(staleness, "bad") : createElement("span", {class: "muted"}, time ? `Read-only. Updated ${time}` : "Loading"),
    reloadError ? createElement("p", {class: "bad"}, `The changed plan is unreadable, so the earlier one is shown: ${reloadError}`) : null,
  ];
}

/** Runs on a timer too, because data goes out of date without any answer or error. */
function renderPage() {
  const areas = areaFeed.answer === null ? [] : getCurrentAreas();
  const unknownAreas = findUnknownAreas(areas);
  const isAnyAreaKnown = areas.length === 0 || unknownAreas.length < areas.length;
  updatePanel("connection", {staleness: describeStaleness(areaFeed) ?? (isAnyAreaKnown ? null : describeSilence(areas)),
    time: areaFeed.answer?.time,
    reloadError: areaFeed.answer?.reload_error}, createConnectionStatus);
  updatePanel("history-age", describeStaleness(historyFeed) ??
    (unknownAreas.length > 0 ? `Recent faults of area ${formatList(unknownAreas)} may be missing: its state is unknown` : null),
  (staleness) => staleness && createBadge(staleness, "bad"));
  if (areaFeed.answer === null) {
    return;
  }
  showAreas(areas);
  if (gridMap) {
    showMap(areas);
  } else {
    updatePanel("map", null, () => "`wabp monitor` draws the map from a plan directory.");
  }
  if (historyFeed.answer !== null) {
    const {logs_merged, errors, gaps, checked_until, decisions} = historyFeed.answer;
    updatePanel("gaps", {gaps, openGap: gaps.findLast((gap) => gap.until >= checked_until)}, createGapList);
    updatePanel("decisions", {logs_merged, errors, decisions}, createDecisionTable);
    updatePanel("history-pages", {oldestId: decisions[HISTORY_PAGE_SIZE - 1]?.id, path: historyFeed.path}, createHistoryButtons);
    updatePanel("latency", {decisions, deadline: areaFeed.answer.areas[0].command_deadline_ms}, createLatencyChart);
  }
}

function createLayout() {
  const createColumns = (...columns) => createElement("div",
    {style: "display: grid; gap: 0 14px; grid-template-columns: repeat(auto-fit, minmax(min(520px, 100%), 1fr))"}, columns);
  const createScrollingSection = (title, panel, maxHeight) =>
    createSection(title, createElement("div", {style: `max-height: ${maxHeight}px; overflow-y: auto`}, panel));
  return createElement("main", {}, panels.tiles,
    createColumns(createSection("Grid", panels.map), createElement("div", {style: "display: grid"},
      createScrollingSection("Authority", panels.areas, 520), createScrollingSection("Alarms", panels.alarms, 260),
      createScrollingSection("Unprotected zones", panels.zones, 150))),
    createSection("Latency from the last required frame", panels.latency),
    createColumns(createScrollingSection("Latest decisions", [panels["history-age"], panels.gaps, panels["history-pages"], panels.decisions], 280),
      createSection("Timeline", panels.timeline)),
    createColumns(createScrollingSection("Lockouts and instruments", panels.terminals, 200),
      createScrollingSection("Orders in force", panels.orders, 200)));
}

document.body.append(createElement("h1", {}, "Wide-area backup protection"), panels.connection, createLayout());
pollFeed(areaFeed, refreshMap);
pollFeed(historyFeed, refreshTimeline);
setInterval(renderPage, RENDER_INTERVAL_MS);
// A hidden page's timers are throttled.
document.addEventListener("visibilitychange", renderPage);
document.addEventListener("pointerdown", ({button, target}) => { pressedElement = button === 0 ? target : null; });
document.addEventListener("pointerover", ({target}) => { hoveredRow = target.closest("tbody tr"); });
document.addEventListener("pointerout", () => { hoveredRow = null; });
// The click follows pointerup at once, and a release outside the window may go unnoticed.
for (const type of ["pointerup", "pointercancel", "blur"]) {
  window.addEventListener(type, () => setTimeout(() => { pressedElement = null; }));
}
