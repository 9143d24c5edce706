// All that the console knows of each reason that raises an alert.

/**
 * @typedef {object} Reason
 * @property {string} label
 * @property {string} colour
 * @property {(of: { first: string, last: string, accounts: string, legs: string }) => string} describe one line on an alert
 * @property {"ring" | "path" | "trail" | "trace" | "passing" | "fan"} picture a path leads to a mule, and may have steps that are no transfers
 */

/** @type {Record<Kind, Reason>} */
export const REASONS = {
  ring: {
    label: "Ring",
    colour: "red",
    describe: ({ accounts, first }) => `Money went round ${accounts}, back to ${first}`,
    picture: "ring",
  },
  mule: {
    label: "Mule",
    colour: "red",
    describe: ({ last }) => `Payment to the mule ${last}`,
    picture: "path",
  },
  near_mule: {
    label: "Near a mule",
    colour: "amber",
    describe: ({ last }) => `Payment near the mule ${last}`,
    picture: "path",
  },
  high_risk_flow: {
    label: "High-risk trail",
    colour: "amber",
    describe: ({ legs, last }) => `Trail of ${legs} to ${last}`,
    picture: "trail",
  },
  from_mule: {
    label: "From a mule",
    colour: "red",
    describe: ({ last }) => `Payment from the mule ${last}`,
    picture: "path",
  },
  reported: {
    label: "Reported payee",
    colour: "amber",
    describe: ({ last }) => `Payment to ${last}, which has been reported`,
    picture: "fan",
  },
  pass_through: {
    label: "Passed on",
    colour: "amber",
    describe: ({ first, last }) => `${first} passed money on to ${last}`,
    picture: "passing",
  },
  report: {
    label: "Reported",
    colour: "red",
    describe: ({ last }) => `Reported payment to ${last}`,
    picture: "trace",
  },
};

/** Those that the rules can set. */
export const CHECKED = Object.entries(REASONS).filter(([kind]) => kind !== "report");

/**
 * What a reason can be set to do, by its words.
 * @param {string} kind
 * @returns {Record<string, string>}
 */
export const actionsOf = (kind) => ({
  Hold: "hold",
  Review: "review",
  Watch: "watch",
  ...(["from_mule", "reported", "pass_through"].includes(kind) && { Off: "off" }),
});
