// Formatting of quantities.

export function formatNumber(value) {
  return value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

// formatPercent rounds down, so that 100% means complete.
export function formatPercent(fraction) {
  return `${Math.floor(100 * fraction)}%`;
}

// computeFullness takes the status of a disk or of the cluster.
export function computeFullness({ capacity_bytes: capacity, free_bytes: free }) {
  return (capacity - free) / Math.max(1, capacity);
}

// formatWithUnit uses the largest of units, [name, size] in ascending order, that value reaches.
function formatWithUnit(value, units) {
  const [name, size] = units.findLast(([, size]) => value >= size) ?? units[0];
  return `${formatNumber(value / size)} ${name}`;
}

export function formatBytes(byteCount) {
  return formatWithUnit(byteCount, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"].map((name, index) => [name, 1024 ** index]));
}

export function formatDuration(nanoseconds) {
  return formatWithUnit(nanoseconds, [["µs", 1e3], ["ms", 1e6], ["s", 1e9], ["min", 60e9], ["h", 3600e9], ["d", 86400e9]]);
}

export function formatTime(date) {
  return date.toLocaleTimeString("en-GB");
}

// formatRateAndETA takes the status of a disk's healing or of the layout.
export function formatRateAndETA(progress) {
  const eta = progress.eta_ns > 0 ? formatDuration(Math.max(progress.eta_ns, 1e9)) : "unknown";
  return `${formatNumber(progress.objects_per_second)} objects/s, ${formatBytes(progress.bytes_per_second)}/s · ETA ${eta}`;
}

// escapeControlCharacters keeps an object's key from hiding or reordering the text around it.
export function escapeControlCharacters(text) {
  return text.replace(/\p{C}/gu, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);
}
