// Builds elements. Strings only ever become text nodes.

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {string | Partial<HTMLElementTagNameMap[K]>} [properties] or just its classes
 * @param {...Child} children
 */
export function el(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, typeof properties === "string" ? { className: properties } : properties);
  element.append(...children.filter((child) => child !== null && child !== undefined && child !== false));
  return element;
}

/**
 * @param {string} title
 * @param {...Child} children
 */
export const card = (title, ...children) => el("section", "card", title && el("h2", {}, title), ...children);

/**
 * The second click of a double click does nothing, since it may land on a button that the first has brought.
 * @param {string} text
 * @param {() => unknown} onclick
 */
export const button = (text, onclick, className = "") =>
  el("button", { type: "button", onclick: (event) => event.detail > 1 || onclick(), className }, text);

/**
 * @param {string} title
 * @param {string} about
 * @param {...Child} controls
 */
export const heading = (title, about, ...controls) =>
  el("div", "row apart", el("div", {}, el("h1", {}, title), el("div", "soft", about)), el("div", "row", ...controls));

/**
 * Leaves out those with no value.
 * @param {Record<string, Child>} values
 */
export const facts = (values) =>
  el(
    "dl",
    {},
    ...Object.entries(values).flatMap(([name, value]) => (value ? [el("dt", {}, name), el("dd", {}, value)] : [])),
  );

/**
 * @template T
 * @param {T[]} items
 * @param {Record<string, (item: T, index: number) => Child>} columns by title; one that ends in # holds numbers
 * @param {(item: T) => string} [hrefOf] where a click on a row leads
 */
export function table(items, columns, hrefOf) {
  const all = Object.entries(columns).map(([title, cell]) => ({
    title: title.replace(/#$/, ""),
    className: title.endsWith("#") ? "number" : "",
    cell,
  }));
  const rows = items.map((item, index) => {
    const row = el(
      "tr",
      hrefOf ? "opens" : "",
      ...all.map((column) => {
        const cell = el("td", column.className, column.cell(item, index));
        cell.dataset.title = column.title;
        return cell;
      }),
    );
    row.onclick = (event) => {
      if (hrefOf && event.target instanceof Element && !event.target.closest("a, button")) {
        if (event.ctrlKey || event.metaKey) open(hrefOf(item));
        else location.hash = hrefOf(item);
      }
    };
    return row;
  });
  const head = el("tr", {}, ...all.map((column) => el("th", column.className, column.title)));
  return el("table", "list", el("thead", {}, head), el("tbody", {}, ...rows));
}

/**
 * This page's address with one parameter changed.
 * @param {Visit} visit
 * @param {string} name
 * @param {string} value
 */
export function hrefWith(visit, name, value) {
  const query = new URLSearchParams(visit.query);
  if (value) query.set(name, value);
  else query.delete(name);
  return location.hash.replace(/\?.*/, "") + (query.size ? `?${query}` : "");
}

/**
 * Links that set a parameter.
 * @param {Visit} visit
 * @param {string} name
 * @param {Record<string, string> | [string, string][]} labels by value. An object would put numbers first
 */
export function tabs(visit, name, labels) {
  const links = (Array.isArray(labels) ? labels : Object.entries(labels)).map(([value, label]) =>
    el(
      "a",
      { href: hrefWith(visit, name, value), ariaCurrent: value === (visit.query.get(name) ?? "") ? "true" : null },
      label,
    ),
  );
  return el("div", "tabs", ...links);
}

/**
 * A field that sets the parameter of its name.
 * @template {HTMLInputElement | HTMLSelectElement} F
 * @param {Visit} visit
 * @param {F} field
 */
export function bound(visit, field) {
  field.value = visit.query.get(field.name) ?? "";
  field.onchange = () => {
    if (!field.reportValidity()) return;
    location.hash = hrefWith(
      visit,
      field.name,
      field.type === "number" && field.value === "0" ? "" : field.value.trim(),
    );
  };
  return field;
}

/** @param {Visit} visit */
export const bankField = (visit) =>
  bound(
    visit,
    el("input", {
      name: "bank",
      placeholder: "Paying bank",
      ariaLabel: "Paying bank",
      size: 12,
      pattern: "[^:]{0,64}",
    }),
  );

/**
 * @param {string} title
 * @param {string} figure
 * @param {Child} note
 */
export const tile = (title, figure, note, isBad = false) =>
  card(title, el("div", isBad ? "figure error" : "figure", figure), el("small", "soft", note));

let toastTimer = 0;

/** @param {string} text */
export function toast(text) {
  byId("toast").textContent = text;
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => byId("toast").replaceChildren(), 5000);
}

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
