// The dialog in which an action is described and confirmed before anything is sent.

import { LoginEnded, Rejected } from "./api.js";
import { html, nothing } from "./lib/lit-html/lit-html.js";
import { state, update } from "./state.js";
import { sentence } from "./words.js";

const UNKNOWN =
  "The coordinator did not answer, so this may or may not have been done. It is safe to try again.";

/** An action is described from the latest version, so none is offered until that has been read. */
export const mayAct = () => Boolean(state.holder?.mayAct && state.overview);

export const dialog = () =>
  html`<dialog aria-label=${state.dialog?.title ?? nothing} @close=${closed}>
    ${state.dialog ? html`<h2>${state.dialog.title}</h2>${state.dialog.view()}` : nothing}
  </dialog>`;

const element = () => document.querySelector("dialog");
export const close = () => element()?.close();

/** The event comes a moment late, and another dialog may have opened by then. */
const closed = () => element()?.open || update({ dialog: null });

/** Shows what `view` returns, until it is closed. */
export function show(content) {
  update({ dialog: content });
  if (!element().open) element().showModal();
}

/**
 * Asks for an action. `propose` is given the values of the `fields`, if there are any, and returns
 * {objection} or {sentences, warnings, verb, send}. `warnings` is a function, since time passes while the dialog
 * is open. `send` must do no harm if it is repeated, since a failover repeats it.
 */
export function confirmFirst(title, fields, propose) {
  const action = { title, fields, propose, proposal: fields ? null : propose() };
  action.view = () => form(action);
  show(action);
  focusOnSafeChoice();
}

const focusOnSafeChoice = () => element().querySelector("button.safe")?.focus();

function form(action) {
  const { fields, proposal, error } = action;
  const review = (event) => {
    event.preventDefault();
    const proposed = action.propose(Object.fromEntries(new FormData(event.target)));
    Object.assign(action, { error: proposed.objection, proposal: proposed.send && proposed });
    update();
    focusOnSafeChoice();
  };
  return html`<form @submit=${review}>
    <fieldset ?hidden=${Boolean(proposal)}>${fields?.()}</fieldset>
    ${proposal?.sentences.filter(Boolean).map((text) => html`<p>${text}</p>`)}
    ${proposal
      ?.warnings?.()
      .filter(Boolean)
      .map((text) => html`<p class="warning" role="alert">${text}</p>`)}
    ${error ? html`<p class="refused" role="alert">${error}</p>` : nothing}
    <footer>${proposal ? confirmation(action) : html`<button type="button" @click=${close}>Close</button><button class="primary">Review</button>`}</footer>
  </form>`;
}

function confirmation(action) {
  // While the outcome is unknown, a changed request could be done beside the first.
  const mayEdit = action.fields && action.error !== UNKNOWN;
  const back = () => {
    Object.assign(action, { proposal: null, error: null });
    update();
  };
  // The second click of a double click on Review, which stood in this place, confirms nothing.
  const confirm = (event) => event.detail > 1 || send(action);
  return html`
    <button type="button" class="safe" ?disabled=${action.sending} @click=${mayEdit ? back : close}>${mayEdit ? "Back" : "Close"}</button>
    <button type="button" class="primary" ?disabled=${action.sending} @click=${confirm}>${action.proposal.verb}</button>`;
}

async function send(action) {
  Object.assign(action, { sending: true, error: null });
  update();
  try {
    await action.proposal.send();
    if (state.dialog === action) close();
  } catch (error) {
    if (error instanceof LoginEnded) return update({ loggedOut: true });
    action.error = error instanceof Rejected ? `${sentence(error.message)}.` : UNKNOWN;
    action.sending = false;
    show(action); // Even if it was closed meanwhile.
  }
}

/** A labelled choice among [value, text] pairs. */
export const choice = (label, name, options, chosen) =>
  html`<label>${label}<select name=${name}>
    ${options.map(([value, text]) => html`<option value=${value} ?selected=${value === chosen}>${text}</option>`)}
  </select></label>`;
