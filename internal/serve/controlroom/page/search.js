// The search field. It narrows every table on the page.

import { html } from "./lib/lit-html/lit-html.js";
import { state, update } from "./state.js";

const words = () => state.search.toLowerCase().split(/\s+/).filter(Boolean);

export const isSearching = () => state.search.trim() !== "";

/** Whether each word of the search is in one of these names. */
export const matches = (...names) =>
  !state.search ||
  words().every((word) => names.some((name) => name?.toLowerCase().includes(word)));

export const tieMatches = ({ name, fromArea, toArea }) => matches(name, fromArea, toArea);

/** Enter chooses an area, if the search leaves no doubt which. */
export function searchField(placeholder, areas = []) {
  const choose = ({ key }) => {
    const found = areas.filter((name) => matches(name));
    const area = found.find(
      (name) => found.length === 1 || name.toLowerCase() === words().join(" "),
    );
    if (key === "Enter" && area) update({ area, tie: null, search: "" });
  };
  return html`<input type="search" aria-label="Search" placeholder=${placeholder} .value=${state.search}
    @input=${({ target }) => update({ search: target.value, area: null, tie: null })} @keydown=${choose} />`;
}
