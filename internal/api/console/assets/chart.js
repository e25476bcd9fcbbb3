// An SVG line chart. Its legend shows the values selected by mouse, touch or keyboard, or else the latest ones.

import { createElement, createLegendEntry, createSVGElement } from "./dom.js";
import { formatTime } from "./format.js";

const margin = { left: 52, right: 16, top: 8, bottom: 22 };
const maxStepCount = 4;
const keyOffsets = { ArrowLeft: -1, ArrowRight: 1, Home: -Infinity, End: Infinity };

// chooseStep returns the smallest of 1, 2 or 5 times a power of ten that covers maxValue in maxStepCount steps.
function chooseStep(maxValue) {
  const magnitude = 10 ** Math.floor(Math.log10(maxValue / maxStepCount));
  return [1, 2, 5, 10].map((factor) => factor * magnitude).find((step) => step * maxStepCount >= maxValue);
}

export class Chart {
  #svg;
  #legend;
  #formatValue;
  #times = [];
  #series = {};
  #selectedTime = null;

  constructor(id, formatValue) {
    this.#svg = document.querySelector(`#${id} svg`);
    this.#legend = document.querySelector(`#${id} .legend`);
    this.#formatValue = formatValue;
    this.#svg.addEventListener("pointerdown", (event) => this.#selectAtPointer(event));
    this.#svg.addEventListener("pointermove", (event) => this.#selectAtPointer(event));
    // A finger leaves when it is lifted, and would hide the values that it covered.
    this.#svg.addEventListener("pointerleave", (event) => {
      if (event.pointerType === "mouse") this.#clearSelection();
    });
    this.#svg.addEventListener("keydown", (event) => this.#handleKey(event));
    this.#svg.addEventListener("blur", () => this.#clearSelection());
    new ResizeObserver(() => this.#drawChart()).observe(this.#svg);
  }

  // setData takes evenly spaced Unix times and, by series name, one value or null for each time.
  setData(times, series) {
    this.#times = times;
    this.#series = series;
    this.#drawChart();
  }

  #getSelectedIndex() {
    return this.#selectedTime === null ? this.#times.length - 1 : Math.max(0, this.#times.indexOf(this.#selectedTime));
  }

  #selectIndex(index) {
    this.#selectedTime = this.#times[Math.max(0, Math.min(index, this.#times.length - 1))] ?? null;
    this.#drawChart();
  }

  #clearSelection() {
    this.#selectedTime = null;
    this.#drawChart();
  }

  #selectAtPointer(event) {
    const { left, width } = this.#svg.getBoundingClientRect();
    const fraction = (event.clientX - left - margin.left) / (width - margin.left - margin.right);
    this.#selectIndex(Math.round(fraction * (this.#times.length - 1)));
  }

  #handleKey(event) {
    if (event.key === "Escape") this.#clearSelection();
    if (!(event.key in keyOffsets)) return;
    event.preventDefault();
    this.#selectIndex(this.#getSelectedIndex() + keyOffsets[event.key]);
  }

  #drawChart() {
    const times = this.#times;
    if (times.length < 2) return;
    const { width, height } = this.#svg.getBoundingClientRect();
    const right = width - margin.right;
    const bottom = height - margin.bottom;
    const maxValue = Math.max(...Object.values(this.#series).flat());
    const step = chooseStep(Math.max(maxValue, 1));
    const stepCount = Math.ceil(maxValue / step);
    const scaleX = (time) => margin.left + (right - margin.left) * (time - times[0]) / (times.at(-1) - times[0]);
    const scaleY = (value) => bottom - (bottom - margin.top) * value / (step * Math.max(stepCount, 1));

    this.#svg.replaceChildren();
    for (let index = 0; index <= stepCount; index++) {
      const y = scaleY(index * step);
      this.#addShape("line", { x1: margin.left, x2: right, y1: y, y2: y });
      this.#addShape("text", { x: margin.left - 8, y: y + 4, "text-anchor": "end" }, index > 0 ? this.#formatValue(index * step) : 0);
    }
    const tickSeconds = scaleX(60) - scaleX(0) < 48 ? 120 : 60;
    for (const time of times.filter((time) => time % tickSeconds === 0)) {
      this.#addShape("text", { x: scaleX(time), y: height - 4, "text-anchor": "middle" }, formatTime(new Date(time * 1000)).slice(0, 5));
    }
    for (const [name, values] of Object.entries(this.#series)) {
      if (!values.some(Boolean)) continue;
      // "h0" renders an isolated value as a dot.
      const commands = values.map((value, index) => value === null ? "" :
        `${index === 0 || values[index - 1] === null ? "M" : "L"}${scaleX(times[index])},${scaleY(value)}h0`);
      this.#addShape("path", { d: commands.join(""), "data-tone": name });
    }

    const selectedIndex = this.#getSelectedIndex();
    if (this.#selectedTime !== null) {
      const x = scaleX(times[selectedIndex]);
      this.#addShape("line", { class: "cursor", x1: x, x2: x, y1: margin.top, y2: bottom });
    }
    this.#drawLegend(selectedIndex);
  }

  #addShape(tag, attributes, ...children) {
    this.#svg.append(createSVGElement(tag, attributes, ...children));
  }

  #drawLegend(index) {
    this.#legend.replaceChildren(...Object.entries(this.#series).map(([name, values]) =>
      createLegendEntry(name, values[index] === null ? "–" : this.#formatValue(values[index]))));
    if (this.#selectedTime !== null) this.#legend.prepend(createElement("time", {}, formatTime(new Date(this.#times[index] * 1000))));
    this.#svg.ariaValueMax = this.#times.length - 1;
    this.#svg.ariaValueNow = index;
    this.#svg.ariaValueText = Array.from(this.#legend.children, (entry) => entry.textContent).join(", ");
  }
}
