const plan = readPageData();
const {summary, violations, advice, warnings, zones, comparison} = plan.results;
const sites = [...plan.substations, ...plan.repeaters].map(({name, position}) => ({name, ...position, area: "none"}));
plan.areas.forEach((area, index) => {
  area.index = index;
  area.substations.forEach((substation) => { sites[substation].area = area.id; });
});
for (const {name, substation} of plan.bus_zones) {
  (sites[substation].elementNames ??= []).push(name);
}
const links = plan.links.map((link, index) => ({...link, load_percent: plan.link_loads_percent[index]}))
  .sort((first, second) => second.load_percent - first.load_percent);

function getSiteNames(indices) {
  return indices.map((index) => sites[index].name).join(", ");
}

/** Returns null, which adds nothing to the page, if `sentences` is empty. */
function createListSection(title, sentences) {
  return sentences.length === 0 ? null : createSection(`${title} (${formatNumber(sentences.length)})`,
    createElement("ul", {style: "max-height: 24em; margin: 0; overflow-y: auto"},
      sentences.map((sentence) => createElement("li", {}, sentence))));
}

function createSummaryTiles() {
  const getColor = (isGood) => isGood ? "good" : "bad";
  const {max_path_delay_ms, max_link_load_percent} = plan.constraints;
  return createTiles([
    {label: "constraint violations", value: formatNumber(violations.length), color: getColor(violations.length === 0)},
    {label: `substations in ${summary.area_count} area${summary.area_count === 1 ? "" : "s"}`,
      value: formatNumber(summary.substation_count)},
    {label: `worst path (limit ${max_path_delay_ms} ms)`,
      value: summary.worst_path_delay_ms === null ? "no path" : `${formatNumber(summary.worst_path_delay_ms, 2)} ms`,
      color: getColor((summary.worst_path_delay_ms ?? Infinity) <= max_path_delay_ms)},
    {label: `worst link load (limit ${max_link_load_percent}%)`,
      value: `${formatNumber(summary.worst_link_load_percent, 1)}%`,
      color: getColor(summary.worst_link_load_percent <= max_link_load_percent)},
    {label: "tie lines", value: formatNumber(summary.tie_line_count)},
    {label: `of ${formatNumber(zones.length)} zones can be late`, value: formatNumber(plan.results.late_zone_count),
      color: getColor(plan.results.late_zone_count === 0)},
  ]);
}

function createMapSection() {
  const masters = plan.areas.flatMap((area) => area.masters.map((substation, index) => ({
    name: `Area ${area.id} ${index === 0 ? "primary" : "standby"} at ${sites[substation].name}`,
    substation,
    area: area.id,
  })));
  const witnesses = new Set(plan.areas.flatMap((area) => area.witnesses.map((index) => sites[index].name)));
  const createPanel = (lines, getLineClass, legend) => createElement("div", {style: "flex: 1 1 480px"},
    createLegend(legend), addMapNavigation(createGridMap({substations: sites, lines, masters}, {getLineClass, witnesses})));
  const limit = plan.constraints.max_link_load_percent;
  const loadClasses = [{threshold: limit, color: "bad"}, {threshold: limit / 5, color: "warning"}];
  const linkLines = links.map((link) =>
    ({...link, name: `${link.name}: ${formatNumber(link.load_percent, 1)}%`, substations: link.sites}));
  return createSection("Map",
    createElement("p", {class: "muted"},
      "Each color is an area. Squares are masters and rings are witnesses. Point at an element to see its name. " +
      "Drag to move a map, and zoom with Ctrl and the wheel."),
    createElement("div", {style: "display: flex; flex-wrap: wrap; gap: 16px"},
      createPanel(plan.lines, (line) => line.is_tie ? "muted" : null, [{label: "Power lines: tie line", color: "muted"}]),
      createPanel(linkLines, (link) => loadClasses.find(({threshold}) => link.load_percent > threshold)?.color,
        loadClasses.map(({threshold, color}) => ({label: `Link load above ${threshold}%`, color})))));
}

function createAreaSection() {
  const getDistance = ([first, second]) =>
    Math.hypot(sites[first].x_km - sites[second].x_km, sites[first].y_km - sites[second].y_km);
  return createSection("Areas", createTable([
    {label: "Area", getValue: (area) => area.id},
    {label: "Primary at", getValue: (area) => sites[area.masters[0]].name},
    {label: "Standby at", getValue: (area) => sites[area.masters[1]].name},
    {label: "Witnesses", getValue: (area) => getSiteNames(area.witnesses)},
    {label: "Substations", getValue: (area) => area.substations.length, decimalCount: 0},
    {label: "Owned tie lines", getValue: (area) => area.tie_line_count, decimalCount: 0},
    {label: "Masters apart, km", getValue: (area) => getDistance(area.masters), decimalCount: 0},
    {label: "Worst path, ms", getValue: (area) => summary.area_worst_path_delays_ms[area.index], decimalCount: 2},
  ], plan.areas, {}));
}

function createZoneSection() {
  const createLatencyColumn = (label, key) => ({label, getSortKey: (zone) => zone[key], getValue: (zone) => {
    const text = zone[key] === null ? "no path" : formatNumber(zone[key], 2);
    return (zone[key] ?? Infinity) > plan.areas[zone.area].deadline_ms ? createBadge(text, "bad") : text;
  }});
  const columns = [
    {label: "Zone", getValue: (zone) => zone.name},
    {label: "Kind", getValue: (zone) => zone.kind},
    {label: "Area", getValue: (zone) => plan.areas[zone.area].id},
    createLatencyColumn("Normal", "normal_ms"),
    createLatencyColumn("Holder crash", "holder_crash_ms"),
    createLatencyColumn("Crash, standby 6 ms slower", "slow_standby_ms"),
    createLatencyColumn("Worst single cut", "worst_cut_ms"),
    {label: "That cut", getValue: (zone) => zone.worst_cut},
    {label: "Normal, from inception", getValue: (zone) => zone.fault_to_trip_ms, decimalCount: 2},
  ];
  if (zones.some((zone) => zone.breakers)) {
    columns.push({label: "Breakers", getValue: (zone) => zone.breakers?.join(", ") ?? "one at each terminal"});
  }
  const order = {};
  const table = createElement("div", {id: "zones"}, createTable(columns, zones, order));
  const filter = createElement("input", {type: "search", placeholder: "Filter by name", "aria-label": "Filter by name"});
  filter.oninput = () => table.replaceChildren(
    createTable(columns, zones.filter((zone) => zone.name.toLowerCase().includes(filter.value.toLowerCase())), order));
  return createSection("Predicted latency of each zone, worst first",
    createElement("p", {class: "muted"},
      "Milliseconds from the last required frame to the last breaker, without jitter or loss. Late values are red. " +
      "Click a heading to sort."),
    filter, createScrollPane(table));
}

function createScrollPane(table) {
  return createElement("div", {style: "max-height: 36em; overflow-y: auto"}, table);
}

function createLinkSection() {
  return createSection("Link loads with all areas in a storm, highest first", createScrollPane(createTable([
    {label: "Link", getValue: (link) => link.name},
    {label: "Ends", getValue: (link) => getSiteNames(link.sites)},
    {label: "Medium", getValue: (link) => link.medium},
    {label: "Shared-risk groups", getValue: (link) => link.risk_groups.join(", ")},
    {label: "Delay, ms", getValue: (link) => link.delay_ms, decimalCount: 2},
    {label: "Bandwidth, Mbit/s", getValue: (link) => link.bandwidth_mbit_s, decimalCount: 0},
    {label: "Load, %", getValue: (link) => link.load_percent, decimalCount: 1},
  ], links, {})));
}

function createComparisonSection() {
  return comparison.length === 0 ? null : createSection("Comparison with baselines",
    createTable([
      {label: "Method", getValue: (row) => row.method},
      {label: "Worst path, ms", getValue: (row) => row.metrics.worst_path_delay_ms, decimalCount: 2},
      {label: "Mean path, ms", getValue: (row) => row.metrics.mean_path_delay_ms, decimalCount: 2},
      {label: "Worst link load, %", getValue: (row) => row.metrics.worst_link_load_percent, decimalCount: 1},
      {label: "Tie lines", getValue: (row) => row.metrics.tie_line_count, decimalCount: 0},
      {label: "Violations", getValue: (row) => row.violation_count, decimalCount: 0},
    ], comparison),
    createElement("p", {}, `No plan with ${summary.area_count} areas has a worst path below ` +
      `${formatNumber(plan.results.lower_bound_ms, 2)} ms.`));
}

document.title = `wabp plan: ${plan.name}`;
fillElement(document.body, {}, [
  createElement("h1", {}, `Protection plan for ${plan.name} (${plan.frequency_hz} Hz)`),
  createSummaryTiles(),
  createListSection("Violations", violations.map((violation) => violation.detail)),
  createListSection("What to add or upgrade", advice),
  createListSection("Warnings", warnings),
  createListSection("Derived and assumed data", plan.assumptions),
  createListSection("CTs of unknown class, which must be of a protection class", plan.results.unknown_class_cts),
  createListSection("Positive direction of the CTs in stations with listed switches", plan.ct_directions),
  createListSection("Current thresholds", plan.thresholds),
  createMapSection(),
  createZoneSection(),
  createAreaSection(),
  createLinkSection(),
  createComparisonSection(),
]);
