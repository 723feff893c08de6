// The tables of an area's own page.

import { html, nothing } from "./lib/lit-html/lit-html.js";
import { isSearching } from "./search.js";
import { whole } from "./words.js";

/** An area may have thousands of units and buses, and each step through the periods draws the tables again. */
const MOST_ROWS = 100;

/** `cellsOf` makes an item's row. `otherwise` is shown if there is none. */
export function table(label, headings, items, cellsOf, otherwise = "None.") {
  const rest = items.length - MOST_ROWS;
  const row = (item) => html`<tr>${cellsOf(item).map((cell) => html`<td>${cell}</td>`)}</tr>`;
  return html`<section class="card table" aria-label=${label}><table>
    <thead><tr>${headings.map((heading) => html`<th>${heading}</th>`)}</tr></thead>
    <tbody>${items.slice(0, MOST_ROWS).map(row)}</tbody>
  </table>
  ${items.length ? nothing : html`<p class="muted note">${isSearching() ? "Nothing matches the search." : otherwise}</p>`}
  ${rest > 0 ? html`<p class="muted note">Search to find any of ${whole(rest)} more.</p>` : nothing}
  </section>`;
}
