// The areas and ties in one period.

import {
  acrossBorder,
  along,
  hasEndPrices,
  netExportMw,
  routeOf,
  signOf,
  TOLERANCE_MW,
  tiesIn,
  touches,
} from "./detail.js";
import { arrow, draw, isDense, path } from "./drawing.js";
import { remembering } from "./elements.js";
import { awayAreas } from "./health.js";
import { html, nothing, svg } from "./lib/lit-html/lit-html.js";
import { isSearching, matches, tieMatches } from "./search.js";
import { state, update } from "./state.js";
import { BREACHES, beside, prices, signed, whole } from "./words.js";

const MOST_ON_A_SMALL_MAP = 40;

const FROZEN = {
  held: "is held at its earlier plan",
  absent: "was absent, at the flows of its standing vote",
};

/** The latest grid gives the map its shape, so that areas stay put between versions. */
const drawingFor = remembering((latest, shown, other, area, width, height) => {
  let ties = tiesIn(shown, other, 0).map(({ tie }) => tie);
  let shape = shown.areas.every((name) => latest.areas.includes(name)) ? latest : shown;
  const closeUp = area !== null && isDense(shape, width, height);
  if (closeUp) {
    ties = ties.filter((tie) => touches(tie, area));
    shape = { ties, areas: [...new Set([area, ...ties.flatMap((t) => [t.fromArea, t.toArea])])] };
  }
  return { closeUp, ...draw(shape, ties, width, height) };
});

export function map({ shown, other, ties: all, widestMw }) {
  const frozen = (area) => Object.keys(FROZEN).find((how) => shown.run?.[how]?.includes(area));
  const view = (width, height) => {
    const drawing = drawingFor(state.latest, shown, other, state.area, width, height);
    const { dense, closeUp, boxes, borders, lines } = drawing;
    const ties = all.filter(({ tie }) => lines.has(tie.name));
    const label = ({ lines, label: place }) => {
      const parallel = ties.filter(({ tie }) => lines.has(tie.name));
      const wanted = parallel.some(({ tie }) => (dense ? isChosen(tie) : !isDimmed(tie)));
      return wanted ? borderLabel(acrossBorder(parallel), place) : nothing;
    };
    const hint = closeUp
      ? "Click the background for the whole map"
      : "Click an area for its flows and prices";
    return html`<svg class=${dense ? "dense" : ""} width=${width} height=${height}
        aria-label="Map" @click=${() => update({ area: null, tie: null })}>
      ${ties.map((each) => tieLine(each, drawing, widestMw))}
      ${[...boxes].map(([area, box]) => areaBox(area, box, all, dense, frozen(area)))}
      ${borders.map(label)}
      <text class="hint" x=${width - 12} y=${height - 3}>${dense || closeUp ? hint : nothing}</text>
    </svg>`;
  };
  return html`<sized-view class="map ${shown.areas.length > MOST_ON_A_SMALL_MAP ? "large" : ""}" .view=${view}></sized-view>`;
}

const isChosen = (tie) => tie.name === state.tie || touches(tie, state.area);
const isDimmed = (tie) => (state.area !== null && !isChosen(tie)) || !tieMatches(tie);
const moves = (mw) => Math.abs(mw) >= TOLERANCE_MW;

const choose = (choice) => (event) => {
  event.stopPropagation();
  update(choice);
};

const chooseTie =
  ({ name }) =>
  (event) => {
    choose({ tie: name })(event);
    document.querySelector("tr.chosen")?.scrollIntoView({ block: "nearest" });
  };

function look({ tie, mw, was, out, congested, breach }) {
  const kind = breach ? "breach" : was ? "changed" : congested ? "congested" : "flowing";
  const classes = [
    moves(mw) ? kind : "idle",
    (out || breach === "out") && "out",
    isDimmed(tie) && "dimmed",
  ];
  return [...classes, tie.name === state.tie && "chosen"].filter(Boolean).join(" ");
}

function tieLine(each, { lines, dense }, widestMw) {
  const { tie, mw } = each;
  const points = lines.get(tie.name);
  const width = moves(mw) ? 1.2 + (dense ? 2.5 : 4.5) * Math.min(1, Math.abs(mw) / widestMw) : 1.2;
  const { shaft, head } = moves(mw)
    ? arrow(along(signOf(each), points), width)
    : { shaft: path(points) };
  return svg`<g class="tie ${look(each)}" data-tie=${tie.name} @click=${chooseTie(tie)}>
    <title>${tie.name}: ${tie.hidden ? "not one of your ties" : `${whole(Math.abs(each.flowMw))} MW ${routeOf(each)}`}${beside(", ", BREACHES[each.breach])}</title>
    <path class="halo" d=${path(points)} />
    <path class="shaft" d=${shaft} stroke-width=${width} />
    <path class="head" d=${head ?? nothing} />
  </g>`;
}

function borderLabel(each, { x, y }) {
  const { tie, mw, was, out } = each;
  if (Number.isNaN(mw) || (was && !moves(mw) && !out)) return nothing;
  const change = was && moves(mw) && signed(signOf(each) * mw);
  const flow = change || (out ? "out" : whole(Math.abs(mw)));
  const priced = !was && each.prices.length && prices(along(signOf(each), each.prices), "→");
  const price = each.breach ? each.share + BREACHES[each.breach] : priced || "";
  const width = 10 + Math.max(7.2 * flow.length, 5.9 * price.length);
  const height = price ? 28 : 17;
  return svg`<g class="label ${look(each)}" data-tie=${tie.name} transform="translate(${x} ${y})"
      @click=${chooseTie(tie)}>
    <rect x=${-width / 2} y=${-height / 2} width=${width} height=${height} rx="5" />
    <text class="flow" y=${price ? -2 : 4}>${flow}</text>
    ${price ? svg`<text class="price" y="10">${price}</text>` : nothing}
  </g>`;
}

function areaBox(area, { x, y, width, height }, ties, dense, frozen) {
  const position = ties[0]?.was
    ? changeOfPosition(area, ties)
    : netPosition(netExportMw(area, ties));
  const classes = [
    area === state.area && "chosen",
    area === state.holder?.area && "own",
    frozen && "held",
    isSearching() && matches(area) && "found",
    awayAreas().includes(area) && "away",
  ];
  const toggle = choose({ area: area === state.area ? null : area, tie: null });
  return svg`<g class="area ${classes.filter(Boolean).join(" ")}" transform="translate(${x} ${y})"
      data-area=${area} tabindex="0" @click=${toggle} @keydown=${(event) => event.key === "Enter" && toggle(event)}>
    <title>${area} ${position}${beside(", and ", FROZEN[frozen])}</title>
    <rect x=${-width / 2} y=${-height / 2} width=${width} height=${height} rx=${dense ? 4 : 8} />
    <text class="name" y=${dense || !position ? 3.5 : -3}>${area}</text>
    ${dense ? nothing : svg`<text class="position" y="12">${position}</text>`}
    ${frozen ? svg`<text class="flag" y=${-height / 2 - 4}>${frozen.toUpperCase()}</text>` : nothing}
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

export function legend({ shown, other }) {
  const own = state.holder?.area ? " on your own ties" : "";
  return html`<ul class="legend">
    <li class="bars-key">Bars: ${other ? "how much differs" : "ties at their limit"}</li>
    ${
      other
        ? html`<li class="changed">change in MW across the border</li><li class="idle">unchanged</li>`
        : html`<li class="flowing">MW across ${own ? "your borders" : "the border"}</li><li class="congested">at its limit</li>`
    }
    <li class="out">out of service</li>
    ${other ? nothing : html`<li class="price">price per MWh${own} (${hasEndPrices(shown) ? "sending → receiving end" : "halfway between the ends"})</li>`}
  </ul>`;
}
