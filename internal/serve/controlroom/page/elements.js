// Two elements for what must be drawn to size.

import { render } from "./lib/lit-html/lit-html.js";

class Sized extends HTMLElement {
  #resizes = new ResizeObserver(() => this.paint());

  connectedCallback() {
    this.#resizes.observe(this);
  }

  disconnectedCallback() {
    this.#resizes.disconnect();
  }
}

/** <sized-view .view=${(width, height) => template}> */
class SizedView extends Sized {
  #view;

  set view(view) {
    this.#view = view;
    this.paint();
  }

  paint() {
    if (this.clientWidth) render(this.#view(this.clientWidth, this.clientHeight), this);
  }
}

/** <line-chart .chart=${{key, data, options, describe}}> is a uPlot, made anew when the key changes. */
class LineChart extends Sized {
  #chart;
  #plot;

  set chart(chart) {
    if (chart.key !== this.#chart?.key) this.#discard();
    this.#chart = chart;
    this.#plot?.setData(chart.data);
    this.paint();
  }

  paint() {
    const size = { width: this.clientWidth, height: this.clientHeight };
    if (!size.width) return;
    const { options, data } = this.#chart;
    const plain = {
      legend: { show: false },
      ...(this.#chart.describe ? this.#readout() : { cursor: { show: false } }),
    };
    this.#plot ??= new globalThis.uPlot({ ...size, ...plain, ...options }, data, this);
    if (this.#plot.width !== size.width || this.#plot.height !== size.height) {
      this.#plot.setSize(size);
    }
  }

  /** Says in words what is under the pointer. */
  #readout() {
    const init = (plot) =>
      plot.over.append(Object.assign(document.createElement("span"), { className: "readout" }));
    const setCursor = ({ over, cursor, posToVal }) => {
      over.querySelector(".readout").textContent =
        cursor.left >= 0 ? this.#chart.describe(Math.floor(posToVal(cursor.left, "x"))) : "";
    };
    const cursor = { y: false, points: { show: false }, drag: { x: false, y: false } };
    return { cursor, plugins: [{ hooks: { init, setCursor } }] };
  }

  disconnectedCallback() {
    super.disconnectedCallback();
    this.#discard();
  }

  #discard() {
    this.#plot?.destroy();
    this.#plot = null;
  }
}

customElements.define("sized-view", SizedView);
customElements.define("line-chart", LineChart);

/** One of the style sheet's colours, for a canvas. */
export const colour = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);

export const axis = (options) => ({
  stroke: colour("muted"),
  font: `11px ${getComputedStyle(document.body).fontFamily}`,
  grid: { stroke: colour("faint"), width: 1 },
  ticks: { show: false },
  gap: 4,
  ...options,
});

export const line = (name, options) => ({
  stroke: colour(name),
  width: 2,
  points: { show: false },
  ...options,
});

/** Wraps a function so that it is only called again with other arguments. */
export function remembering(compute) {
  let last = null;
  return (...given) => {
    if (!last?.given.every((argument, i) => argument === given[i])) {
      last = { given, result: compute(...given) };
    }
    return last.result;
  };
}
