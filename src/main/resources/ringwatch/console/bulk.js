// Releasing or rejecting many transfers: what is at stake beforehand, and what came of it however it ended.
import { askWhy, causeOf, STAYS_OPEN } from "./act.js";
import { json, messageOf, Problem, pathOf } from "./api.js";
import { button, el, toast } from "./dom.js";
import { changesSince, remarks, saidIn } from "./remarks.js";
import { count, counting, label, link, minorOf, money, short, sumOf } from "./show.js";

export const MAX_WHY_OF_MANY = 200;
const MAX_TIMEOUTS_LISTED = 200;
const MAX_NAMED = 20;
const RESOLUTIONS_PER_CALL = 2000;
const CLOSING_WAITS = " The case stays open until a second name has approved its closing.";

/**
 * Why a release of all passes a transfer over, by the field that counts such.
 * @type {Record<Ground | "in_other_cases" | "changed_since" | "awaiting_approval", string>}
 */
const SPARED = {
  confirmed_fraud: "as confirmed fraud",
  open_case: "as another open case cites them",
  payee_flagged: "as their payee has been flagged since",
  payer_flagged: "as their payer is flagged",
  still_checking: "as their checks have not ended",
  undone: "as their rejection or return waits for approval",
  declined: "as their release has been declined",
  in_other_cases: "in other cases",
  changed_since: "as something has happened to them since",
  awaiting_approval: "for a second approval",
};

/**
 * `run` goes through all the transfers, and reports how many each call resolved. Its result tells what is left undone, given how many all tries resolved.
 * @typedef {(why: string, report: (resolved: number) => void) => Promise<(resolved: number) => string>} Run
 * @typedef {{ stake: string, isEmpty: boolean, details: Child[], readAt: number, run: Run }} Plan
 */

/**
 * @param {Visit} visit
 * @param {CaseFile} file
 * @param {"release" | "reject"} action
 */
export function resolveAllButton(visit, file, action) {
  const spares =
    action === "release" ? ", but for those with an objection and those in another case that is no false alarm" : "";
  const about = `Tells the payment switch to ${action} every transfer of this case that is still waiting, also earlier legs and those on other pages${spares}. This cannot be undone.`;
  return bulkButton(visit, action, action === "release" ? "Release all" : "Reject all", about, async () => {
    const plan = await planAll(visit, file, action);
    return { ...plan, stake: `case ${file.id}: ${plan.stake}` };
  });
}

/**
 * @param {Visit} visit
 * @param {CaseFile} file
 * @param {"release" | "reject"} action
 * @param {() => object} [closing] the fields of a closing that the first call makes
 * @returns {Promise<Plan>}
 */
export async function planAll(visit, file, action, closing) {
  const pages = await preview(file, action);
  const waiting = [...new Map(pages.flatMap((page) => page.items).map((item) => [item.position, item])).values()];
  const others = [...new Set(pages.flatMap((page) => page.other_cases))].map((id) => link("case", id, short(id, 21)));
  // A closing's question shows the case's own standing already.
  const shown = new Set(closing && saidIn(file).map(({ position }) => position));
  const { moving, notice } = await afterApprovals(
    waiting.filter(({ spared }) => !spared),
    action,
    visit,
  );
  return {
    stake: stake(moving, "waiting transfer", visit, waiting.length),
    isEmpty: waiting.length === 0 && pages.length === 1,
    details: [
      notice,
      ...Object.entries(SPARED).map(([name, cause]) => {
        const spared = waiting.filter((transfer) => transfer.spared === name);
        return named(`Will go on waiting ${cause}`, spared, visit);
      }),
      ...changesSince(pages, "one of these transfers"),
      others.length > 0 && el("p", "notice", "Some are in other cases too:", ...others.flatMap((it) => [" ", it])),
      remarks(saidIn(...pages).filter(({ position }) => !shown.has(position))),
    ],
    readAt: pages.at(-1)?.read_at ?? file.read_at,
    async run(why, report) {
      const body = { action, why, seen: pages.at(-1)?.seen };
      /** @type {Record<string, number>} */
      const sums = {};
      let closes = closing;
      let closed = "";
      for (let after = /** @type {string | null} */ ("0"); after !== null; ) {
        /** @type {Record<string, number> & { next: string | null }} */
        const page = await (closes
          ? json(pathOf("case", file.id, "actions"), { ...body, ...closes(), resolve: true })
          : json(pathOf("case", file.id, "transfers", { after }), body));
        if (closes)
          closed = page.approval ? CLOSING_WAITS : page.open_alert_count ? STAYS_OPEN : " The case is closed.";
        closes = undefined;
        report(page.resolved ?? 0);
        for (const name of Object.keys(SPARED)) sums[name] = (sums[name] ?? 0) + (page[name] ?? 0);
        after = page.next;
      }
      return () => stillWaiting(sums) + closed;
    },
  };
}

/** @param {Record<string, number>} sums */
const stillWaiting = (sums) =>
  Object.entries(SPARED)
    .filter(([name]) => sums[name])
    .map(([name, cause]) => ` Still waiting ${cause}: ${count(sums[name] ?? 0)}.`)
    .join("");

/**
 * @param {number} left of those that the question counted
 * @param {boolean} isAll whether it counted all
 */
function passedOver(left, isAll) {
  if (!isAll) return " Any that something has happened to since the question were passed over.";
  return left > 0 ? ` Passed over, as something has happened to them since the question: ${count(left)}.` : "";
}

/** @param {Visit} visit */
export function releaseCleanButton(visit) {
  const about =
    "Releases every timeout whose late check has ended and found nothing strong, also those beyond this page, unless there is an objection, a request, or a note on it, its cases, its fellow legs or its accounts. This cannot be undone.";
  const control = bulkButton(visit, "release", "Release all clean", about, async () => {
    /** @type {Timeouts} */
    const clean = await json(`timeouts?late_check=clean&limit=${MAX_TIMEOUTS_LISTED}`);
    const isAll = clean.complete && clean.items.length < MAX_TIMEOUTS_LISTED;
    const { moving, notice } = await afterApprovals(clean.items, "release", visit);
    return {
      isEmpty: isAll && clean.items.length === 0,
      details: [notice],
      stake: `${isAll ? "" : "At least "}${stake(moving, "clean timeout", visit, clean.items.length, isAll ? "" : "at least ")}`,
      readAt: clean.read_at,
      async run(why, report) {
        for (;;) {
          /** @type {{ released: number, awaiting_approval?: number, more: boolean }} */
          const batch = await json("timeouts/release", { why, seen: clean.seen });
          report(batch.released);
          if (!batch.more) {
            const { awaiting_approval = 0 } = batch;
            return (resolved) =>
              stillWaiting({ awaiting_approval }) +
              passedOver(clean.items.length - resolved - awaiting_approval, isAll);
          }
          if (!batch.released) return () => " The search stopped at its limit, so clean ones may be left.";
        }
      },
    };
  });
  control.className = "primary";
  return control;
}

/**
 * @param {{ amount: string }[]} transfers
 * @param {string} noun
 * @param {Visit} visit
 * @param {number} among how many they are picked from
 */
const stake = (transfers, noun, visit, among = transfers.length, hedge = "") =>
  `${among > transfers.length ? `${count(transfers.length)} of ` : ""}${counting(among, noun)}, ${hedge}${money(sumOf(transfers.map(({ amount }) => amount)))} ${visit.me.currency} in all`;

/**
 * @param {string} fate
 * @param {{ id: string, amount: string }[]} transfers
 * @param {Visit} visit
 */
const named = (fate, transfers, visit) =>
  transfers.length > 0 &&
  el(
    "p",
    "notice",
    `${fate}: ${stake(transfers, "transfer", visit)}.`,
    ...transfers.slice(0, MAX_NAMED).flatMap(({ id }) => [" ", link("transfer", id, short(id, 21))]),
    transfers.length > MAX_NAMED && " …",
  );

/**
 * Those that the action moves at once, and a notice of those whose release it only asks for.
 * @param {{ id: string, amount: string }[]} transfers
 * @param {"release" | "reject"} action
 * @param {Visit} visit
 */
async function afterApprovals(transfers, action, visit) {
  /** @type {{ second_approval_from?: string | null }} */
  const { second_approval_from: least } = action === "release" ? await json("rules") : {};
  /** @param {{ amount: string }} transfer */
  const isLarge = ({ amount }) => !!least && minorOf(amount) >= minorOf(least);
  return {
    moving: transfers.filter((transfer) => !isLarge(transfer)),
    notice: named("Will be asked for, and wait for a second approval", transfers.filter(isLarge), visit),
  };
}

/**
 * The transfers that wait, among the alerts that the page knows of, and all that was said on them and their cases.
 * @param {CaseFile} file
 * @param {"release" | "reject"} action
 */
async function preview({ id, seen }, action) {
  /** @type {Preview[]} */
  const pages = [];
  for (let after = /** @type {string | null} */ ("0"); after !== null; ) {
    /** @type {Preview} */
    const page = await json(pathOf("case", id, "transfers", { action, seen: pages.at(-1)?.seen ?? seen, after }));
    pages.push(page);
    after = page.next;
  }
  return pages;
}

/**
 * @param {Visit} visit
 * @param {"release" | "reject"} action
 * @param {string} title
 * @param {string} about
 * @param {() => Promise<Plan>} makePlan
 */
function bulkButton(visit, action, title, about, makePlan) {
  const control = button(title, async () => {
    const address = location.hash;
    control.disabled = true;
    control.textContent = "Counting…";
    try {
      const plan = await makePlan();
      if (plan.isEmpty) {
        toast(`There is nothing to ${action}.`);
      } else if (!visit.signal.aborted && location.hash === address && !document.querySelector("dialog")) {
        askWhy(
          { title, subject: plan.stake, about, maxLength: MAX_WHY_OF_MANY, details: plan.details, topic: "all" },
          workOf(plan, action, visit.me),
          visit.reload,
        );
      }
    } catch (failure) {
      toast(messageOf(failure));
    }
    control.disabled = false;
    control.textContent = title;
  });
  return control;
}

/**
 * A call that failed may have resolved some all the same. From then on, only the feed of resolutions knows how many.
 * @param {Plan} plan
 * @param {"release" | "reject"} action
 * @param {Me} me
 * @returns {(why: string) => Promise<void>}
 */
export function workOf(plan, action, me) {
  /** @type {Set<string>} */
  const reasons = new Set();
  let resolved = 0;
  let hasBegun = false;
  let hasFailed = false;
  let isExact = true;
  const recount = () =>
    countResolutions(
      plan.readAt,
      (each) => each.by === me.name && each.action === action && reasons.has(each.why.trim()),
    ).then(
      (found) => {
        resolved = found;
        isExact = true;
      },
      () => {
        isExact = false;
      },
    );
  const tally = () => `${label(action)}: ${isExact ? "" : "at least "}${count(resolved)}`;
  return async (why) => {
    reasons.add(why.trim());
    try {
      const rest = await plan.run(why, (more) => {
        hasBegun = true;
        resolved += more;
        toast(`${tally()} so far.`);
      });
      if (hasFailed) await recount();
      toast(`${tally()}.${rest(resolved)}`);
    } catch (failure) {
      hasFailed = true;
      await recount();
      // A closing may be saved although nothing was resolved.
      hasBegun ||= messageOf(failure).includes("The case itself is closed");
      if (isExact && !resolved && !hasBegun) throw failure;
      throw new Problem(0, `Cut short: ${causeOf(failure).replace(/\.$/, "")}. ${tally()} so far.`);
    }
  };
}

/**
 * @param {number} position
 * @param {(resolution: Action) => boolean} isWanted
 */
async function countResolutions(position, isWanted) {
  let found = 0;
  for (let after = `${position}`; ; ) {
    /** @type {{ items: Action[], next: string }} */
    const page = await json(`resolutions?plain=true&after=${after}&limit=${RESOLUTIONS_PER_CALL}`);
    if (!page.items.length) return found;
    found += page.items.filter(isWanted).length;
    after = page.next;
  }
}
