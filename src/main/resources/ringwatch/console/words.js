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
};

/** @param {string} text */
export const sentence = (text) => text.replace(/^./, (first) => first.toUpperCase()).replace(/\.?$/, ".");

/**
 * A problem's detail without the name of its field. A refusal stays a clause, to follow "Not done".
 * @param {string} detail
 * @param {Record<string, string>} [fields] what the page calls the fields that it sent
 */
export function plainly(detail, fields = FIELDS) {
  const [, field = "", rest = detail] = /^([a-z_]+|Authorization): (.*)/s.exec(detail) ?? [];
  const [, accepted] = /^(?:got .*|missing), expected (.*)/s.exec(rest) ?? [];
  if (accepted) return fields[field] ? `${fields[field]} must be ${accepted}.` : "This address is not a valid one.";
  return field === "action" || field === "approve" ? rest.replace(/^refused, because /, "") : sentence(rest);
}
