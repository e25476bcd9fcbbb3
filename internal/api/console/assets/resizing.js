// The panel that shows the addition or removal of servers.

import { createBadge, createElement, createNote, createRow, setContent, setListContent } from "./dom.js";
import { escapeControlCharacters, formatBytes, formatCount, formatPercent, formatRateAndETA } from "./format.js";

function createStatement(tone, label, text) {
  return createElement("div", { class: "statement" }, createBadge(tone, label), createElement("span", {}, text));
}

function createSkippedItems({ skipped_count: count = 0, skipped = [] }) {
  const items = skipped.map(({ bucket, key, reason }) => createStatement("warning", "skipped", escapeControlCharacters(`${bucket}/${key}: ${reason}`)));
  if (count > skipped.length) items.push(createStatement("warning", "skipped", formatCount(count - skipped.length, "more object")));
  return items;
}

function createMoveItem(move) {
  return createElement("div", { class: "item" },
    createRow(createElement("b", {}, `Set ${move.source} → set ${move.destination}`), createBadge("healing", move.phase)),
    createRow(createNote(`${formatCount(move.slot_count, "slot")} · ${formatCount(move.copied_objects, "object")}, ${formatBytes(move.copied_bytes)} copied`),
      createNote(move.cause ?? "")),
    ...createSkippedItems(move));
}

// describeStage distinguishes the same stages as `skerry cluster wait`.
function describeStage(layout) {
  if (layout.settled) return "No data has to move";
  if (layout.remaining_slots > 0) {
    const backlog = layout.remaining_objects > 0 ? `about ${formatCount(layout.remaining_objects, "object")}` : formatCount(layout.remaining_slots, "slot");
    const progress = layout.progress === undefined ? "" : `${formatPercent(layout.progress)} copied · `;
    return `${progress}${backlog} left · ${formatRateAndETA(layout)}`;
  }
  if (layout.joining_servers.length > 0) return "Waiting until all disks of the joining servers are in service";
  return "All data is copied; deleting it from its previous sets";
}

export function renderResizing(layout) {
  document.getElementById("resizing").hidden = layout.settled && layout.retired_servers.length === 0;
  setContent("resizing-summary", describeStage(layout));
  const progressBar = document.getElementById("resizing-progress");
  progressBar.hidden = layout.progress === undefined;
  progressBar.value = layout.progress ?? 0;
  const statements = [
    ["warning", "cannot move yet", layout.cause],
    ["healing", "joining", layout.joining_servers.join(", ")],
    ["warning", "retiring: keep running", layout.retiring_servers.join(", ")],
    ["healthy", "safe to switch off", layout.retired_servers.join(", ")],
  ];
  setListContent("resizing-servers", statements.filter(([, , text]) => text).map((statement) => createStatement(...statement)));
  setListContent("moves", layout.moves.map(createMoveItem));
}
