// Keeps the keyboard focus nearby when the focused element is removed or hidden.

/** The focused element and its ancestors. A dialog returns the focus by itself. @type {HTMLElement[]} */
let focusPath = [];

function restoreFocus() {
  const [focused] = focusPath;
  if (!focused || focused.checkVisibility() || ![document.body, focused].includes(/** @type {HTMLElement} */ (document.activeElement))) return;
  const container = focusPath.find((element) => element.checkVisibility());
  container?.setAttribute("tabindex", "-1");
  container?.focus({ preventScroll: true });
}

export function startFocusTracking() {
  addEventListener("focusin", (event) => {
    const path = event.composedPath().filter((target) => target instanceof HTMLElement);
    if (!path.some((element) => element instanceof HTMLDialogElement)) focusPath = path;
  });
  new MutationObserver(restoreFocus).observe(document.body, { subtree: true, childList: true, attributeFilter: ["hidden"] });
}
