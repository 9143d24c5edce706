// The API's messages are for programs, and name fields and positions. These are the same causes for people.

/**
 * What the fields and parameters that a page sends are to an analyst.
 * @type {Record<string, string>}
 */
const FIELDS = {
  why: "The reason",
  q: "The search",
  id: "The id",
  amount: "The value",
  min_amount: "The value",
  bank: "The paying bank",
  from: "“From”",
  to: "“Before”",
};

/** @param {string} text */
export const sentence = (text) => text.replace(/^./, (first) => first.toUpperCase()).replace(/\.?$/, ".");

/**
 * A problem's detail without the name of its field. A refusal stays a clause, to follow "Not done".
 * @param {string} detail
 * @param {Record<string, string>} [fields] what the page calls the fields that it sent
 */
export function plainly(detail, fields = FIELDS) {
  const field =
    Object.keys(fields).find((name) => detail.startsWith(`${name}: `)) ??
    /^([a-z_]+(?:, [a-z_]+)*|Authorization): /.exec(detail)?.[1] ??
    "";
  const rest = detail.slice(field ? field.length + 2 : 0);
  const [, accepted] = /^(?:got .*|missing), expected (.*)/s.exec(rest) ?? [];
  const titles = fields[field] ? [] : field.split(", ").map((name) => fields[name]);
  if (accepted && titles.length > 1)
    return `Of “${titles.join("” and “")}”, ${accepted.replace(" to be ", " must be ")}.`;
  if (accepted)
    return fields[field]
      ? `${fields[field].replace(/.*, from$/, "“$&”")} must be ${accepted}.`
      : "This address is not a valid one.";
  const cause = renamed(rest, fields);
  return ["action", "approve", "seen"].includes(field) ? cause.replace(/^refused, because /, "") : sentence(cause);
}

/**
 * With the page's names for settings, and without positions. What people wrote is in quotes, and stays as it is.
 * @param {string} cause
 * @param {Record<string, string>} fields
 */
export const renamed = (cause, fields) =>
  cause.replace(/“.*”| \(position \d+\)|\b[a-z]+(?:_[a-z]+)+\b/gs, (found) =>
    found.startsWith(" (") ? "" : fields[found] ? `“${fields[found]}”` : found,
  );
