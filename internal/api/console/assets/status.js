// The panels that show the cluster status.

import { isInService, renderDisks } from "./disks.js";
import { createBadge, createElement, createNote, createRow, setContent, setListContent } from "./dom.js";
import { computeFullness, formatBytes, formatCount, formatDuration, formatPercent, formatRateAndETA, formatTime } from "./format.js";
import { renderResizing } from "./resizing.js";

const maxLinkCount = 5;
let otherServers = [];

function describeRacks(racks) {
  if (racks.survives_loss) return `any one of ${racks.rack_count} racks can fail`;
  if (racks.critical_racks.length > 0) return `${formatCount(racks.critical_racks.length, "rack")} must not fail`;
  return `${racks.unlabeled_count} without a rack label`;
}

function renderSummary(status) {
  const disks = status.servers.flatMap((server) => server.disks);
  const onlineCount = status.servers.filter((server) => server.state === "online").length;
  const availableCount = status.sets.filter((set) => set.state !== "unavailable").length;
  const tiles = [
    ["Servers online", `${onlineCount} / ${status.servers.length}`, describeRacks(status.racks)],
    ["Disks in service", `${disks.filter(isInService).length} / ${disks.length}`, `${status.healing.disk_count} healing`],
    ["Sets available", `${availableCount} / ${status.sets.length}`, `write quorum ${status.write_quorum} of ${status.set_size}`],
    ["Failure tolerance", formatCount(status.failure_tolerance, "disk"), `in the worst set; parity ${status.parity}`],
    ["Raw space", `${formatPercent(computeFullness(status))} full`, `${formatBytes(status.free_bytes)} free of ${formatBytes(status.capacity_bytes)}`],
  ];
  setContent("summary", ...tiles.map(([label, value, note]) =>
    createElement("div", { class: "card" }, createNote(label), createElement("strong", {}, value), createNote(note))));
}

function renderSets(status) {
  const maxTolerance = status.set_size - status.write_quorum;
  setListContent("sets", status.sets.map((set) => {
    const title = `Set ${set.index} is ${set.state}: ${set.complete_count} complete and ${set.voting_count} voting disks of ${status.set_size}`;
    const segments = Array.from({ length: maxTolerance }, (_, index) =>
      createElement("span", { class: index < set.failure_tolerance ? "segment filled" : "segment" }));
    return createElement("div", { class: set.failure_tolerance > 0 ? "set" : "set exhausted", "data-tone": set.state, title },
      createElement("b", {}, set.state === "unavailable" ? "×" : set.failure_tolerance), ...segments.reverse(), createNote(`#${set.index}`));
  }));
}

function describeBacklog(heal) {
  if (heal.progress === undefined) return "Remaining work unknown";
  return `${formatPercent(heal.progress)} · ${formatCount(heal.remaining_objects, "object")}, ${formatBytes(heal.remaining_bytes)} left`;
}

function describePhase(heal) {
  if (heal.stall_cause) return "stalled";
  return heal.phase === "idle" ? "behind its peers" : heal.phase;
}

function createHealingItem({ server, path, set, heal }) {
  // A progress element without a value is indeterminate.
  const value = heal.progress === undefined ? {} : { value: heal.progress };
  return createElement("div", { class: "item" },
    createRow(createElement("span", {}, createElement("b", {}, server), ` ${path} · set ${set}`),
      createBadge("healing", describePhase(heal))),
    createElement("progress", { ...value, "aria-label": "Healing progress" }),
    createRow(createNote(describeBacklog(heal)),
      createNote(formatRateAndETA(heal))));
}

function renderHealing(servers) {
  const disks = servers.flatMap((server) => server.disks).filter((disk) => disk.state === "healing");
  setContent("healing-summary", disks.length > 0 ? formatCount(disks.length, "disk") : "");
  const byBacklog = disks.toSorted((a, b) => b.heal.remaining_objects - a.heal.remaining_objects);
  setListContent("healing", byBacklog.map(createHealingItem), "No disk is healing.");
}

function createProblemItem({ kind, severity, subject, detail }) {
  return createElement("div", { class: "problem" },
    createBadge(severity, kind.replaceAll("_", " ")), createElement("b", {}, subject), createNote(detail));
}

function renderState(state) {
  document.title = `Skerry · ${state}`;
  const badge = document.getElementById("state");
  if (badge.dataset.tone !== state) badge.textContent = badge.dataset.tone = state;
  document.getElementById("error").hidden = state !== "unknown";
}

// selectOtherServers spreads its choice over the list, because neighbours often share a rack.
function selectOtherServers(status) {
  const candidates = status.servers.filter((server) => server.state === "online" && server.name !== status.reported_by);
  const stride = Math.ceil(candidates.length / maxLinkCount);
  return candidates.filter((_, index) => index % stride === 0);
}

export function renderStaleStatus(ageMilliseconds, cause) {
  renderState("unknown");
  setContent("error-details", `The last update was ${formatDuration(Math.round(ageMilliseconds / 1000) * 1e9)} ago (${cause}). Retrying.`);
  const links = otherServers.map((server) => createElement("a", { href: server.url + location.pathname }, server.name));
  setListContent("other-servers", ["Every other server also has this console. ", ...links]);
}

export function renderStatus(status) {
  otherServers = selectOtherServers(status);
  renderState(status.state);
  setContent("source", `Cluster ${status.cluster_id.slice(0, 8)} · reported by ${status.reported_by} at ${formatTime(new Date(status.time))}`);
  setListContent("problems", status.problems.map(createProblemItem), "None.");
  renderSummary(status);
  renderDisks(status.servers);
  renderSets(status);
  renderHealing(status.servers);
  renderResizing(status.layout);
}
