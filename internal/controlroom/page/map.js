// The areas and ties in one period.

import { along, netExportMw, routeOf, signOf, TOLERANCE_MW, tiesIn, touches } from "./detail.js";
import { arrow, draw, LABEL, path } from "./drawing.js";
import { remembering } from "./elements.js";
import { html, nothing, svg } from "./lib/lit-html/lit-html.js";
import { state, update } from "./state.js";
import { prices, signed, whole } from "./words.js";

const drawingFor = remembering((shape, shown, other, width, height) => {
  const ties = tiesIn(shown, other, 0).map(({ tie }) => tie);
  return draw(shape, ties, width, height);
});

export function map(scene) {
  const view = (width, height) => {
    const drawing = drawingFor(state.latest, scene.shown, scene.other, width, height);
    const ties = scene.ties.filter(({ tie }) => drawing.routes.has(tie.name));
    const labelled = ties.filter(({ tie }) => (drawing.dense ? isChosen(tie) : !isDimmed(tie)));
    return html`<svg class=${drawing.dense ? "dense" : ""} width=${width} height=${height}
        aria-label="Map" @click=${() => update({ area: null, tie: null })}>
      ${ties.map((each) => tieLine(each, drawing, scene.widestMw))}
      ${[...drawing.boxes].map(([area, box]) => areaBox(area, box, scene, drawing.dense))}
      ${labelled.map((each) => tieLabel(each, drawing.routes.get(each.tie.name).label))}
    </svg>`;
  };
  return html`<sized-view class="map" .view=${view}></sized-view>`;
}

const isChosen = (tie) => tie.name === state.tie || touches(tie, state.area);
const isDimmed = (tie) => state.area !== null && !isChosen(tie);
const moves = (mw) => Math.abs(mw) >= TOLERANCE_MW;

const choose = (choice) => (event) => {
  event.stopPropagation();
  update(choice);
};

function look({ tie, mw, was, out, congested }) {
  const kind = was ? "changed" : congested ? "congested" : "flowing";
  const classes = [moves(mw) ? kind : "idle", out && "out", isDimmed(tie) && "dimmed"];
  return [...classes, tie.name === state.tie && "chosen"].filter(Boolean).join(" ");
}

function tieLine(each, { routes, dense }, widestMw) {
  const { tie, mw } = each;
  const { points } = routes.get(tie.name);
  const width = moves(mw) ? 1.2 + (dense ? 3.5 : 7) * Math.min(1, Math.abs(mw) / widestMw) : 1.2;
  const { shaft, head } = moves(mw)
    ? arrow(along(signOf(each), points), width)
    : { shaft: path(points) };
  return svg`<g class="tie ${look(each)}" data-tie=${tie.name} @click=${choose({ tie: tie.name })}>
    <title>${tie.name}: ${whole(Math.abs(each.flowMw))} MW ${routeOf(each)}</title>
    <path class="halo" d=${path(points)} />
    <path class="shaft" d=${shaft} stroke-width=${width} />
    <path class="head" d=${head ?? nothing} />
  </g>`;
}

function tieLabel(each, { x, y }) {
  const { tie, mw, was, out } = each;
  if (Number.isNaN(mw) || (was && !moves(mw) && !out)) return nothing;
  const change = was && moves(mw) && signed(signOf(each) * mw);
  const flow = change || (out ? "out" : whole(Math.abs(mw)));
  const price = was || !each.prices.length ? "" : prices(along(signOf(each), each.prices), "→");
  const width = 10 + Math.max(7.2 * flow.length, 5.9 * price.length);
  const height = price ? LABEL.height - 2 : 17;
  return svg`<g class="label ${look(each)}" data-tie=${tie.name} transform="translate(${x} ${y})"
      @click=${choose({ tie: tie.name })}>
    <rect x=${-width / 2} y=${-height / 2} width=${width} height=${height} rx="5" />
    <text class="flow" y=${price ? -2 : 4}>${flow}</text>
    ${price ? svg`<text class="price" y="10">${price}</text>` : nothing}
  </g>`;
}

function areaBox(area, { x, y, width, height }, { ties, other }, dense) {
  const position = other ? changeOfPosition(area, ties) : netPosition(netExportMw(area, ties));
  const classes = [area === state.area && "chosen", area === state.holder?.area && "own"];
  return svg`<g class="area ${classes.filter(Boolean).join(" ")}" transform="translate(${x} ${y})"
      data-area=${area} @click=${choose({ area: area === state.area ? null : area, tie: null })}>
    <title>${area} ${position}</title>
    <rect x=${-width / 2} y=${-height / 2} width=${width} height=${height} rx=${dense ? 4 : 8} />
    <text class="name" y=${dense || !position ? 3.5 : -3}>${area}</text>
    ${dense ? nothing : svg`<text class="position" y="12">${position}</text>`}
  </g>`;
}

function changeOfPosition(area, ties) {
  const [mw, wasMw] = [netExportMw(area, ties), netExportMw(area, ties, ({ was }) => was.flowMw)];
  if (!moves(mw)) return Number.isNaN(mw) ? "" : "unchanged";
  return wasMw + mw < 0 ? `import ${signed(-mw)} MW` : `export ${signed(mw)} MW`;
}

function netPosition(mw) {
  if (Number.isNaN(mw)) return "";
  return moves(mw) ? `${mw > 0 ? "exports" : "imports"} ${whole(Math.abs(mw))} MW` : "balanced";
}

export function legend({ other }) {
  const own = state.holder?.area ? " on your own ties" : "";
  return html`<ul class="legend">
    ${
      other
        ? html`<li class="changed">change of flow in MW</li><li class="idle">unchanged</li>`
        : html`<li class="flowing">flow in MW</li><li class="congested">at its limit</li>`
    }
    <li class="out">out of service</li>
    ${other ? nothing : html`<li class="price">price per MWh${own}: at each end, if at the limit</li>`}
  </ul>`;
}
