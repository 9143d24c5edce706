-- Is a transfer the last leg of a ring? That takes a path of 2 to 7 legs from its payee back to its payer.

-- Part of such a path, grown onward from the payee or backward from the payer as far as "account".
-- One more leg needs an amount from "low" to "high", and a time beyond "at". The legs are in the order of time.
CREATE TYPE trail AS (account int, low bigint, high bigint, at bigint, accounts int[], legs bigint[]);

CREATE FUNCTION save(bigint, int, int, bigint, bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO transfer VALUES ($1, $2, $3, $4, $5) ON CONFLICT DO NOTHING;
  IF found AND $2 = ANY (big_payers()) AND $3 = ANY (big_payees()) THEN
    INSERT INTO hub_leg VALUES ($1, $2, $3, $4, $5);
  END IF;
END $$;

-- Functions in SQL are inlined into their callers, so LIMIT 1 there ends a walk early. A walk stops at hubs that are not
-- open, and keeps only legs from which the other half, with its amounts and time as the goal, can still be met.
CREATE FUNCTION onward(starts trail[], open_hubs int[], goal_low bigint, goal_high bigint, goal_at bigint, most int)
RETURNS SETOF trail LANGUAGE sql STABLE AS $$
  WITH RECURSIVE walk AS (
    SELECT * FROM unnest(starts)
    UNION ALL
    SELECT leg.payee, (4 * leg.amount + 4) / 5, leg.amount, leg.at, walk.accounts || leg.payee, walk.legs || leg.id
    FROM walk JOIN transfer leg ON leg.payer = walk.account AND leg.at > walk.at AND leg.at < goal_at
      AND leg.amount >= greatest(walk.low, goal_low)
      AND leg.amount <= least(walk.high, ceil(goal_high * 1.25::float8 ^ (most - 1 - cardinality(walk.legs)))::bigint)
    WHERE cardinality(walk.legs) < most AND (walk.account <> ALL (big_payers()) OR walk.account = ANY (open_hubs))
      AND leg.payee <> ALL (walk.accounts))
  SELECT * FROM walk $$;

CREATE FUNCTION backward(starts trail[], open_hubs int[], goal_low bigint, goal_high bigint, goal_at bigint, most int)
RETURNS SETOF trail LANGUAGE sql STABLE AS $$
  WITH RECURSIVE walk AS (
    SELECT * FROM unnest(starts)
    UNION ALL
    SELECT leg.payer, leg.amount, 5 * leg.amount / 4, leg.at, walk.accounts || leg.payer, leg.id || walk.legs
    FROM walk JOIN transfer leg ON leg.payee = walk.account AND leg.at < walk.at AND leg.at > goal_at
      AND leg.amount >= greatest(walk.low, floor(goal_low * 0.8::float8 ^ (most - 1 - cardinality(walk.legs)))::bigint)
      AND leg.amount <= least(walk.high, goal_high)
    WHERE cardinality(walk.legs) < most AND (walk.account <> ALL (big_payees()) OR walk.account = ANY (open_hubs))
      AND leg.payer <> ALL (walk.accounts))
  SELECT * FROM walk $$;

-- A guess: from hub to hub, by the two earliest of the 30 smallest legs that fit.
CREATE FUNCTION hub_hops(starts trail[], goal_low bigint, goal_at bigint, most int)
RETURNS SETOF trail LANGUAGE sql STABLE AS $$
  WITH RECURSIVE walk AS (
    SELECT * FROM unnest(starts)
    UNION ALL
    SELECT leg.payee, (4 * leg.amount + 4) / 5, leg.amount, leg.at, walk.accounts || leg.payee, walk.legs || leg.id
    FROM walk, LATERAL (
      SELECT * FROM (
        SELECT * FROM hub_leg leg
        WHERE leg.payer = walk.account AND leg.payee = ANY (big_payers()) AND leg.payee <> ALL (walk.accounts)
          AND leg.amount BETWEEN greatest(walk.low, goal_low) AND walk.high AND leg.at > walk.at AND leg.at < goal_at
        ORDER BY leg.amount LIMIT 30) smallest
      ORDER BY at LIMIT 2) leg
    WHERE cardinality(walk.legs) < most)
  SELECT * FROM walk $$;

-- Whether an onward and a backward trail that end at one account make a whole path.
CREATE FUNCTION meet(head trail, tail trail) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT head.at < tail.at AND tail.low BETWEEN head.low AND head.high
    AND cardinality(head.legs) + cardinality(tail.legs) BETWEEN 2 AND 7
    AND NOT head.accounts && trim_array(tail.accounts, 1) $$;

-- Whether one or more further legs could join the two trails.
CREATE FUNCTION may_link(head trail, tail trail) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT head.at < tail.at AND tail.low <= head.high AND NOT head.accounts && tail.accounts
    AND cardinality(head.legs) + cardinality(tail.legs) < 7
    AND head.low <= ceil(tail.high * 1.25::float8 ^ (6 - cardinality(head.legs) - cardinality(tail.legs))) $$;

-- The path that two trails make, where they meet or with one leg from hub to hub between them.
CREATE FUNCTION link(head trail, tail trail) RETURNS SETOF bigint[] LANGUAGE sql STABLE AS $$
  SELECT head.legs || tail.legs WHERE head.account = tail.account AND meet(head, tail)
  UNION ALL
  SELECT head.legs || leg.id || tail.legs FROM hub_leg leg
  WHERE leg.payer = head.account AND leg.payee = tail.account AND leg.at > head.at AND leg.at < tail.at
    AND leg.amount BETWEEN greatest(head.low, tail.low) AND least(head.high, tail.high)
    AND head.low <= tail.high AND may_link(head, tail) AND cardinality(head.legs) + cardinality(tail.legs) >= 1 $$;

-- The ids of the path's legs, or null if there is none. Cheap steps come first, and the last is exhaustive.
CREATE FUNCTION ring(int, int, bigint, bigint) RETURNS bigint[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  payer_end trail := ROW($1, $3, 5 * $3 / 4, $4, ARRAY[$1], '{}'::bigint[]);
  payee_end trail := ROW($2, $3, 5 * $3, -1::bigint, ARRAY[$2], '{}'::bigint[]);
  path bigint[]; tails trail[]; heads trail[]; passed trail[]; ahead record; behind record;
BEGIN
  -- Backward as far as hubs. If it reaches none, that was all there is.
  SELECT min(t.legs) FILTER (WHERE t.account = $2 AND cardinality(t.legs) >= 2), array_agg(t) FILTER (WHERE t.account <> $2)
  INTO path, tails
  FROM backward(ARRAY[payer_end], '{}', $3, 5 * $3, -1, 7) t
  WHERE t.account = $2 OR (t.account = ANY (big_payees()) AND $2 <> ALL (t.accounts));
  IF path IS NOT NULL OR tails IS NULL THEN RETURN path; END IF;

  -- Onward likewise. No leg is smaller than a later one, so the tails bound it.
  SELECT min(low) AS low, max(high) AS high, max(at) AS at, min(cardinality(legs)) AS legs INTO behind FROM unnest(tails);
  SELECT array_agg(h) FILTER (WHERE h.account = ANY (big_payees())),
         array_agg(h) FILTER (WHERE h.account = ANY (big_payers()) AND $1 <> ALL (h.accounts))
  INTO passed, heads
  FROM onward(ARRAY[payee_end], '{}', behind.low, behind.high, behind.at, 7 - behind.legs) h
  WHERE h.account = ANY (big_payers() || big_payees());
  SELECT h.legs || t.legs INTO path FROM unnest(passed) h JOIN unnest(tails) t ON h.account = t.account AND meet(h, t) LIMIT 1;
  IF path IS NOT NULL OR heads IS NULL THEN RETURN path; END IF;

  -- The halves end at different hubs. Most such rings close over legs between hubs.
  SELECT l INTO path FROM hub_hops(heads, behind.low, behind.at, 6 - behind.legs) h, unnest(tails) t, link(h, t) l LIMIT 1;
  IF path IS NOT NULL THEN RETURN path; END IF;

  -- Read the hubs' own legs, on the side that should have fewer. Ends that the other side cannot reach are left out first.
  tails := ARRAY(SELECT t FROM unnest(tails) t WHERE EXISTS (SELECT FROM unnest(heads) h WHERE may_link(h, t)));
  heads := ARRAY(SELECT h FROM unnest(heads) h WHERE EXISTS (SELECT FROM unnest(tails) t WHERE may_link(h, t)));
  IF cardinality(heads) = 0 THEN RETURN NULL; END IF;
  SELECT min(low) AS low, max(high) AS high, max(at) AS at, min(cardinality(legs)) AS legs,
         sum(ins * ln((high + 1)::float8 / low)) AS cost, array_agg(DISTINCT account) AS hubs
  INTO behind FROM unnest(tails) JOIN hub USING (account);
  SELECT min(low) AS low, max(high) AS high, min(at) AS at, min(cardinality(legs)) AS legs,
         sum(outs * ln((high + 1)::float8 / low)) AS cost, array_agg(DISTINCT account) AS hubs
  INTO ahead FROM unnest(heads) JOIN hub USING (account);
  FOR round IN 1..2 LOOP
    -- The first round stops at further hubs, where the number of trails would multiply.
    IF ahead.cost <= behind.cost THEN
      SELECT l INTO path
      FROM onward(heads, CASE round WHEN 1 THEN ahead.hubs ELSE big_payers() END,
                  behind.low, behind.high, behind.at, 7 - behind.legs) h,
        LATERAL (SELECT l FROM unnest(tails) t, link(h, t) l LIMIT 1) linked
      WHERE h.account = ANY (big_payers() || big_payees()) LIMIT 1;
    ELSE
      SELECT l INTO path
      FROM backward(tails, CASE round WHEN 1 THEN behind.hubs ELSE big_payees() END,
                    ahead.low, ahead.high, ahead.at, 7 - ahead.legs) t,
        LATERAL (SELECT l FROM unnest(heads) h, link(h, t) l LIMIT 1) linked
      WHERE t.account = ANY (big_payers() || big_payees()) LIMIT 1;
    END IF;
    EXIT WHEN path IS NOT NULL;
  END LOOP;
  RETURN path;
END $$;
