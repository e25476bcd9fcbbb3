// The panels that show the cluster status.

import { describeLatency, isInService, renderDisks } from "./disks.js";
import { createElement, setContent, setListContent } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatNumber, formatTime } from "./format.js";

function createNote(text) {
  return createElement("span", { class: "muted" }, text);
}

function createRow(...children) {
  return createElement("div", { class: "row" }, ...children);
}

function createListItem(server, subject, tone, badgeText, ...details) {
  return createElement("div", { class: "item" },
    createRow(createElement("span", {}, createElement("b", {}, server), ` ${subject}`),
      createElement("span", { class: "badge", "data-tone": tone }, badgeText)),
    ...details);
}

function renderSummary(status) {
  const disks = status.servers.flatMap((server) => server.disks);
  const onlineCount = status.servers.filter((server) => server.state === "online").length;
  const availableCount = status.sets.filter((set) => set.state !== "unavailable").length;
  const minTolerance = Math.min(...status.sets.map((set) => set.failure_tolerance));
  const tiles = [
    ["Servers online", `${onlineCount} / ${status.servers.length}`, `${formatCount(status.servers[0].disks.length, "disk")} each`],
    ["Disks in service", `${disks.filter(isInService).length} / ${disks.length}`, `${status.healing.disk_count} healing`],
    ["Sets with quorum", `${availableCount} / ${status.sets.length}`, `write quorum ${status.write_quorum} of ${status.set_size}`],
    ["Failure tolerance", formatCount(minTolerance, "disk"), `in the worst set; parity ${status.parity}`],
    ["Raw space used", formatBytes(status.used_bytes), `${formatBytes(status.free_bytes)} free of ${formatBytes(status.capacity_bytes)}`],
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

function createHealingItem(disk) {
  const { heal } = disk;
  const backlog = [formatCount(heal.remaining_objects, "object")];
  if (heal.remaining_bytes > 0) backlog.push(formatBytes(heal.remaining_bytes));
  return createListItem(disk.server, `${disk.path} · set ${disk.set}`, "healing", heal.phase === "idle" ? "catching up" : heal.phase,
    createElement("progress", { value: disk.progress, "aria-label": "Healing progress" }),
    createRow(createNote(`${Math.floor(100 * disk.progress)}% · ${backlog.join(", ")} left`),
      createNote(`${formatNumber(heal.objects_per_second)} objects/s, ${formatBytes(heal.bytes_per_second)}/s · ` +
        `ETA ${disk.eta_ns > 0 ? formatDuration(Math.max(disk.eta_ns, 1e9)) : "unknown"}`)));
}

function renderHealing({ healing, healing_disks: disks }) {
  setContent("healing-summary", disks.length > 0 ? `${formatCount(disks.length, "disk")}, ${formatCount(healing.remaining_objects, "object")} left` : "");
  const byBacklog = disks.toSorted((a, b) => b.heal.remaining_objects - a.heal.remaining_objects);
  setListContent("healing", byBacklog.map(createHealingItem), "No disk is healing.");
}

// listProblems yields [subject, state, description] for one server.
function* listProblems(server) {
  if (server.state !== "online") yield [server.peer_address, server.state, server.cause];
  if (server.state === "unreachable") return;
  for (const disk of server.disks) {
    if (!isInService(disk)) yield [disk.path, disk.state, disk.cause];
    if (disk.slow) yield [disk.path, "slow", describeLatency(disk)];
    if (disk.corrupt_count > 0) yield [disk.path, "corruption", formatCount(disk.corrupt_count, "checksum error")];
    if (disk.heal?.unrepairable_count > 0) {
      yield [disk.path, "unrepairable", `${formatCount(disk.heal.unrepairable_count, "object")}; run "skerry heal" for keys and causes`];
    }
  }
}

function renderProblems(servers) {
  const items = servers.flatMap((server) => Array.from(listProblems(server), ([subject, state, description]) =>
    createListItem(server.name, subject, state, state, createNote(description ?? ""))));
  setListContent("problems", items, "No server or disk reports a problem.");
}

export function renderStatus(status) {
  document.title = `Skerry · ${status.state}`;
  const badge = document.getElementById("state");
  if (badge.dataset.tone !== status.state) badge.textContent = badge.dataset.tone = status.state;
  setContent("source", `Cluster ${status.cluster_id.slice(0, 8)} · reported by ${status.reported_by} at ${formatTime(new Date(status.time))}`);
  renderSummary(status);
  renderDisks(status.servers);
  renderSets(status);
  renderHealing(status);
  renderProblems(status.servers);
}
