// The disk grid. Cells are updated in place, which preserves the keyboard focus.

import { createElement, createLegendEntry, setContent } from "./dom.js";
import { computeFullness, formatBytes, formatCount, formatDuration, formatPercent } from "./format.js";

const grid = document.getElementById("disks");
const usageHint = document.getElementById("disk-details").textContent;
let disks = [];
let cells = [];
// The selection is by name, because indexes shift when servers retire.
let selectedName = null;

function getDiskName(disk) {
  return `${disk.server} ${disk.path}`;
}

export function isInService(disk) {
  return disk.state === "online" || disk.state === "healing";
}

function getDisplayState(disk) {
  if (disk.full) return "full";
  if (disk.state !== "online") return disk.state;
  if (disk.slow) return "slow";
  return disk.almost_full ? "almost full" : "online";
}

function describeLatency(disk) {
  return `read ${formatDuration(disk.read_latency_ns)}, fsync ${formatDuration(disk.fsync_latency_ns)}`;
}

function describeDisk(disk) {
  const fields = [getDiskName(disk), `set ${disk.set}`, getDisplayState(disk), disk.cause];
  if (isInService(disk)) {
    fields.push(`${formatPercent(computeFullness(disk))} full`, `${formatBytes(disk.used_bytes)} used, ${formatBytes(disk.free_bytes)} free`,
      formatCount(disk.record_count, "record"), describeLatency(disk));
  }
  return fields.filter(Boolean).join(" · ");
}

function buildGrid(servers) {
  grid.replaceChildren(...servers.map((server) => createElement("div", { class: "server" },
    createElement("span", { title: [server.name, server.peer_address, server.rack].join(" ") }, server.name.replace("server", "")),
    ...server.disks.map(() => createElement("button", { class: "disk", tabindex: -1 })))));
  cells = [...grid.querySelectorAll(".disk")];
  cells[0].tabIndex = 0;
  const countDisks = (column) => column?.querySelectorAll(".disk").length ?? 0;
  cells.forEach((cell, index) => {
    const column = cell.parentElement;
    const offsets = { ArrowUp: -1, ArrowDown: 1, ArrowLeft: -countDisks(column.previousElementSibling), ArrowRight: countDisks(column) };
    cell.addEventListener("click", () => {
      const name = getDiskName(disks[index]);
      selectedName = selectedName === name ? null : name;
      updateCells();
    });
    cell.addEventListener("keydown", (event) => {
      if (!(event.key in offsets)) return;
      event.preventDefault();
      cells[index + offsets[event.key]]?.focus();
    });
  });
}

function updateCells() {
  const selectedDisk = disks.find((disk) => getDiskName(disk) === selectedName);
  disks.forEach((disk, index) => {
    const cell = cells[index];
    cell.dataset.tone = getDisplayState(disk);
    cell.style.setProperty("--fullness", formatPercent(computeFullness(disk)));
    cell.title = cell.ariaLabel = describeDisk(disk);
    cell.ariaPressed = disk === selectedDisk;
    cell.classList.toggle("dimmed", selectedDisk !== undefined && disk.set !== selectedDisk.set);
  });
  setContent("disk-details", selectedDisk ? describeDisk(selectedDisk) : usageHint);
}

export function renderDisks(servers) {
  disks = servers.flatMap((server) => server.disks);
  const shape = servers.map((server) => `${server.name}:${server.disks.length}`).join();
  if (grid.dataset.shape !== shape) buildGrid(servers);
  grid.dataset.shape = shape;
  updateCells();
  const disksByState = { online: [], healing: [], slow: [], full: [], unreachable: [], failed: [], ...Object.groupBy(disks, getDisplayState) };
  setContent("disk-legend", ...Object.entries(disksByState).map(([state, members]) => createLegendEntry(state, members.length)));
}
