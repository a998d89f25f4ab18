const OUTCOME_COLORS = {on_time: "good", late: "warning", refused: "secondary", undetectable: "muted", unreported: "bad",
  cleared_by_main: "accent", unobserved: "muted"};
const LATENCY_ORIGINS = [
  {key: "latency_ms", label: "from the last required frame", color: "good"},
  {key: "first_evidence_latency_ms", label: "from the first master with the evidence", color: "accent"},
  {key: "inception_latency_ms", label: "from fault inception", color: "secondary"},
];
// kMissedLatency of src/testbed/checker/latency_samples.hpp.
const MISSED_LATENCY = 1e9;
const VERDICT_COLORS = {kept: "good", violated: "bad"};

function formatLatency(value, decimalCount) {
  return value >= MISSED_LATENCY ? "miss" : formatNumber(value, decimalCount);
}

function formatName(name) {
  return name.replaceAll("_", " ");
}

const countDueFaults = (summary) => summary.fault_count - summary.cleared_by_main;

function createHeader(report) {
  const [verdict, color] =
    {0: ["No violation", "good"], 1: ["Violated", "bad"], 3: ["Invalid run", "warning"]}[report.exit_status];
  const {summary} = report;
  const stages = summary.later_stages;
  const dueStageCount = summary.later_stage_count - stages.cleared_by_main;
  return [
    createElement("h1", {}, `wabp run report: ${report.scenario}`),
    createElement("div", {class: "muted"},
      `Seed ${report.seed}, ${formatNumber(report.duration_ms / 1000, 1)} s of ` +
      `${report.virtual_time ? "virtual" : "real"} time${report.strict ? ", judged with --strict" : ""}`),
    createTiles([
      {label: "verdict", value: verdict, color},
      {label: "faults on time", value: `${formatNumber(summary.on_time)} / ${formatNumber(countDueFaults(summary))}`},
      summary.cleared_by_main > 0 && {label: "cleared by main protection", value: formatNumber(summary.cleared_by_main)},
      summary.later_stage_count > 0 && {label: "later stages on time", color: stages.on_time < dueStageCount ? "bad" : "",
        value: `${formatNumber(stages.on_time)} / ${formatNumber(dueStageCount)}`},
      {label: "highest latency, ms", value: formatLatency(summary.latency_ms?.max, 2),
        color: summary.latency_ms?.miss_count > 0 ? "bad" : ""},
      {label: "handovers", value: formatNumber(summary.handover_count)},
      {label: "masters and substations", value: formatNumber(report.process_count)},
      {label: "peak frames/s at a master", value: formatNumber(report.peak_frames_per_second)},
    ].filter(Boolean)),
  ];
}

function createPromiseSection(report) {
  const findings = [
    ...report.violations.map(({promise, detail}) => [createBadge(promise, "bad"), detail]),
    ...report.invalid_reasons.map((reason) => [createBadge("invalid run", "warning"), reason]),
    ...report.notes.map((note) => [createBadge("note", "muted"), note]),
  ];
  return [
    createSection("Promises", createTable([
      {label: "Promise", getValue: (row) => `${row.promise}: ${row.title}`},
      {label: "Verdict", getValue: ({verdict}) =>
        verdict in VERDICT_COLORS ? createBadge(verdict, VERDICT_COLORS[verdict]) : formatName(verdict)},
    ], report.promises)),
    findings.length === 0 ? null : createSection("Findings",
      createTable([{label: "Kind", getValue: (row) => row[0]}, {label: "Detail", getValue: (row) => row[1]}], findings)),
  ];
}

function createTimelineSection(report) {
  const maxLatency = 1.15 * report.deadline_ms;
  const chart = createChart(
    {xRange: [0, report.duration_ms / 1000], yRange: [0, maxLatency], xLabel: "scenario time, s", yLabel: "latency, ms"});
  const deadline = {label: `${report.deadline_ms} ms deadline`, color: "bad"};
  chart.addLimit({y: report.deadline_ms, ...deadline});
  for (const handover of report.handovers) {
    chart.addLimit({x: handover.at_ms / 1000, label: `handover to ${handover.master}`, color: "accent"});
  }
  const getEdgeLatency = (outcome) => outcome === "cleared_by_main" ? 0 : maxLatency;
  for (const fault of report.faults) {
    chart.svg.append(createSvg("circle",
      {class: OUTCOME_COLORS[fault.outcome], fill: "currentColor", r: report.faults.length > 500 ? 1.5 : 4,
        cx: chart.scaleX(fault.at_ms / 1000),
        cy: chart.scaleY(fault.outcome === "on_time" ? fault.latency_ms : getEdgeLatency(fault.outcome))},
      createSvg("title", {}, `${fault.element}: ${formatName(fault.outcome)}`)));
  }
  const outcomes = Object.entries(OUTCOME_COLORS).filter(([outcome]) => report.summary[outcome] > 0).map(
    ([outcome, color]) => ({label: formatName(outcome) +
      (outcome === "on_time" ? "" : getEdgeLatency(outcome) > 0 ? " (top edge)" : " (bottom edge, no trip due)"), color}));
  return createSection("Latency of each fault", chart.svg,
    createLegend([...outcomes, deadline, {label: "handover", color: "accent"}]));
}

function createDistributionSection(report) {
  const {summary} = report;
  if (!summary.latency_ms) {
    return null;
  }
  const chart = createChart({
    xRange: [0, 1.05 * Math.max(report.deadline_ms, summary.inception_latency_ms?.on_time_max ?? 0)], yRange: [0, 100],
    xLabel: "latency to the last necessary breaker, ms", yLabel: "share of all faults, %",
  });
  chart.addLimit({x: report.deadline_ms, label: "deadline"});
  for (const {key, color} of [...LATENCY_ORIGINS].reverse()) {
    const latencies = Float64Array.from(
      report.faults.filter((fault) => fault.outcome === "on_time" && fault[key] !== null), (fault) => fault[key]).sort();
    const steps = Array.from(latencies,
      (latency, index) => `H${chart.scaleX(latency)}V${chart.scaleY(100 * (index + 1) / countDueFaults(summary))}`);
    chart.svg.append(createSvg("path", {class: color, fill: "none", stroke: "currentColor", "stroke-width": 2,
      d: `M${chart.scaleX(latencies[0] ?? 0)} ${chart.scaleY(0)}${steps.join("")}`}));
  }
  const rows = [...LATENCY_ORIGINS, {key: "latency_above_path_ms", label: "above the command path's delay"}];
  return createSection("Latency distribution", chart.svg, createLegend(LATENCY_ORIGINS), createTable([
    {label: "Latency, ms", getValue: (row) => row.label},
    ...[["p50"], ["p99"], ["p99.9"], ["max"], ["mean", "on-time mean"], ["on_time_max", "on-time max"]].map(
      ([key, label = key]) => ({label, decimalCount: 3, format: formatLatency, getValue: (row) => summary[row.key]?.[key]})),
  ], rows), createElement("p", {class: "muted"},
    `Percentiles are of all ${formatNumber(countDueFaults(summary))} faults that were due. A miss is over the deadline, and ranks last.`));
}

function formatFaultRemarks(fault) {
  const isMissed = fault.outcome !== "on_time";
  return [
    fault.staged && "staged decision",
    fault.refusal_reason && [formatName(fault.refusal_reason), ...fault.missing_substations].join(" "),
    fault.late_reason && formatName(fault.late_reason),
    isMissed && fault.tripped_breakers.length > 0 && `accepted by ${fault.tripped_breakers.join(", ")}`,
    fault.miss_cause,
    fault.miss_stage && `miss stage: ${fault.miss_stage}`,
    fault.stuck_breaker && `stuck breaker ${fault.stuck_breaker}`,
    ...fault.later_stages.map((stage) =>
      `${formatName(stage.kind)}: ${formatName(stage.outcome)}${stage.reason ? ` (${formatName(stage.reason)})` : ""}`),
    fault.epoch !== null && !fault.saved && "not saved on both masters",
  ].filter(Boolean).join("; ");
}

function createFaultSection(report) {
  const createName = (name) => createElement("span", {class: "name"}, name);
  const columns = [
    {label: "At, ms", decimalCount: 1, getValue: (fault) => fault.at_ms},
    {label: "Area", decimalCount: 0, getValue: (fault) => fault.area},
    {label: "Element", getValue: (fault) => [createName(fault.element), fault.name && ` (${fault.name})`]},
    {label: "Type", getValue: (fault) => fault.type},
    {label: "Outcome", getValue: (fault) => createBadge(formatName(fault.outcome), OUTCOME_COLORS[fault.outcome])},
    {label: "Latency, ms", decimalCount: 2, getValue: (fault) => fault.latency_ms},
    {label: "Path, ms", decimalCount: 2, getValue: (fault) => fault.path_delay_ms},
    {label: "From inception, ms", decimalCount: 2, getValue: (fault) => fault.inception_latency_ms},
    {label: "Master", getValue: (fault) => createName(fault.master)},
    {label: "Cleared by", getValue: (fault) => formatName(fault.cleared_by)},
    {label: "Remarks", getValue: formatFaultRemarks},
  ];
  const container = createElement("div");
  const selectFaults = (outcome) => report.faults.filter(
    (fault) => !outcome || [fault, ...fault.later_stages].some((stage) => stage.outcome === outcome));
  const filter = createElement("select", {"aria-label": "Outcome of any stage"}, createElement("option", {value: ""}, "all outcomes"),
    Object.keys(OUTCOME_COLORS).map(
      (value) => createElement("option", {value}, `${formatName(value)} (${selectFaults(value).length})`)));
  filter.onchange = () => container.replaceChildren(createTable(columns, selectFaults(filter.value)));
  filter.onchange();
  return createSection("Faults", filter, container);
}

function createAreaSection(report) {
  return report.areas.length === 1 ? null : createSection("Areas", createTable([
    ...["area", "fault_count", ...Object.keys(OUTCOME_COLORS), "handover_count"].map(
      (key) => ({label: formatName(key), decimalCount: 0, getValue: (area) => area[key]})),
    ...["p50", "p99.9", "max"].map(
      (key) => ({label: `latency ${key}, ms`, decimalCount: 2, format: formatLatency, getValue: (area) => area.latency_ms?.[key]})),
  ], report.areas));
}

function createEventSections(report) {
  const commonColumns = [
    {label: "At, ms", decimalCount: 1, getValue: (row) => row.at_ms},
    {label: "Area", decimalCount: 0, getValue: (row) => row.area},
  ];
  const formatNodes = (names) => names.length > 6 ? `${names.length} nodes` : names.join(", ");
  return [
    createSection("Handovers", createTable([...commonColumns,
      {label: "New holder", getValue: (handover) => handover.master},
      {label: "Epoch", getValue: (handover) => handover.epoch},
      {label: "Cause", getValue: (handover) => formatName(handover.cause) + (handover.needless ? " (needless)" : "")},
      {label: "Without a holder, ms", decimalCount: 2, getValue: (handover) => handover.gap_ms},
    ], report.handovers)),
    createSection("Injected failures", createTable([...commonColumns,
      {label: "Action", getValue: (event) => formatName(event.action) + (event.kind ? `: ${event.kind}` : "")},
      {label: "Target", getValue: (event) => event.terminal ?? formatNodes(event.targets)},
      {label: "Peer", getValue: (event) => formatNodes(event.peers)},
      {label: "Until, ms", decimalCount: 1, getValue: (event) => event.until_ms},
    ], [...report.events].sort((first, second) => first.at_ms - second.at_ms))),
    createSection("Operator orders", createTable([...commonColumns,
      {label: "Action", getValue: (order) => formatName(order.action)},
      {label: "Scope", getValue: (order) => order.scope},
      {label: "Target", getValue: (order) => order.target},
      {label: "Confirmed, ms", decimalCount: 1, getValue: (order) => order.confirmed_ms},
    ], report.orders)),
  ];
}

function createProbeSection(report) {
  const toPercent = (share) => share === null || share === undefined ? null : 100 * share;
  const rows = report.areas.length === 1 ? [report.summary] : [report.summary, ...report.areas];
  return !report.summary.probe ? null : createSection(`Faults and the paired probe, delay mode ${report.delay_mode}`,
    createTable([
      {label: "Area", getValue: (row) => String(row.area ?? "all")},
      {label: "Faults on time, %", decimalCount: 2, getValue: (row) => toPercent(row.on_time_share)},
      {label: "Probe pairs on time, %", decimalCount: 2, getValue: (row) => toPercent(row.probe?.on_time_share)},
      ...Object.keys(report.summary.miss_stages).map(
        (stage) => ({label: `Misses: ${stage}`, decimalCount: 0, getValue: (row) => row.miss_stages[stage]})),
    ], rows));
}

function createTestbedSection(report) {
  const rows = report.testbed.hosts.flatMap((host) => host.lateness.map((lateness) => ({host, lateness})));
  for (const lag of report.testbed.simulator_lag?.areas ?? []) {
    rows.push({host: {name: ""}, lateness: {...lag, component: `grid simulator, area ${lag.area}`}});
  }
  return report.virtual_time ? null : createSection("Lateness of the testbed", createTable([
    {label: "Host", getValue: (row) => row.host.name},
    {label: "Component", getValue: (row) => row.lateness.component},
    ...["p50", "p99", "p99.9", "max"].map(
      (key) => ({label: `${key}, ms`, decimalCount: 3, getValue: (row) => row.lateness[`${key}_ms`]})),
    {label: "Host stalls", decimalCount: 0, getValue: (row) => row.host.stall_count},
    {label: "Clock error, ms", decimalCount: 3, getValue: (row) => row.host.clock_error_ms},
  ], rows));
}

{
  const report = readPageData();
  const sectionFactories = [createHeader, createPromiseSection, createTimelineSection, createDistributionSection,
    createAreaSection, createProbeSection, createFaultSection, createEventSections, createTestbedSection];
  fillElement(document.body, {}, sectionFactories.map((createPart) => createPart(report)));
}
