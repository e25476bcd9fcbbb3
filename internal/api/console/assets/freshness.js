// Marks panels as stale. It uses the monotonic clock, so the clocks of browser and server may differ.

// A paused server fails no request before the timeout, so a late reply also counts.
const maxReplyMilliseconds = 4000;
const checkIntervalMilliseconds = 1000;

export class Freshness {
  #panels;
  #maxAgeMilliseconds;
  #renderStale;
  #updatedAt = performance.now();
  #error = null;

  // renderStale(ageMilliseconds, cause) runs once a second while the data is stale.
  constructor(source, intervalMilliseconds, renderStale) {
    this.#panels = document.querySelectorAll(`[data-source="${source}"]`);
    this.#maxAgeMilliseconds = intervalMilliseconds + maxReplyMilliseconds;
    this.#renderStale = renderStale;
    setInterval(() => this.#updatePanels(), checkIntervalMilliseconds);
  }

  recordSuccess() {
    this.#updatedAt = performance.now();
    this.#error = null;
    this.#updatePanels();
  }

  recordFailure(error) {
    this.#error = error;
    this.#updatePanels();
  }

  #updatePanels() {
    const ageMilliseconds = performance.now() - this.#updatedAt;
    const isStale = this.#error !== null || ageMilliseconds > this.#maxAgeMilliseconds;
    for (const panel of this.#panels) panel.classList.toggle("stale", isStale);
    if (isStale) this.#renderStale(ageMilliseconds, this.#error?.message ?? "no reply yet");
  }
}
