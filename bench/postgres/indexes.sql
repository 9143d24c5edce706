-- Runs once the history is in the table transfer(id, payer, payee, amount, at).
ALTER TABLE transfer ADD PRIMARY KEY (id);
CREATE INDEX paid ON transfer (payer, amount, at) INCLUDE (payee, id);
CREATE INDEX received ON transfer (payee, amount, at) INCLUDE (payer, id);
ANALYZE transfer;

-- A hub pays, or is paid, too often for a search to read its legs lightly.
CREATE TABLE hub AS
SELECT account, coalesce(outs, 0) AS outs, coalesce(ins, 0) AS ins
FROM (SELECT payer AS account, count(*) AS outs FROM transfer GROUP BY 1
      HAVING count(*) > current_setting('baseline.hub_degree')::int) AS payers
FULL JOIN (SELECT payee AS account, count(*) AS ins FROM transfer GROUP BY 1
           HAVING count(*) > current_setting('baseline.hub_degree')::int) AS payees USING (account);
ALTER TABLE hub ADD PRIMARY KEY (account);

-- As constants, which the planner turns into hash tables.
DO $$ BEGIN
  EXECUTE format('CREATE FUNCTION big_payers() RETURNS int[] IMMUTABLE RETURN %L::int[]',
                 ARRAY(SELECT account FROM hub WHERE outs > 0));
  EXECUTE format('CREATE FUNCTION big_payees() RETURNS int[] IMMUTABLE RETURN %L::int[]',
                 ARRAY(SELECT account FROM hub WHERE ins > 0));
END $$;

-- A second copy of the legs that lead from hub to hub.
CREATE TABLE hub_leg AS SELECT * FROM transfer WHERE payer = ANY (big_payers()) AND payee = ANY (big_payees());
CREATE INDEX ON hub_leg (payer, payee, amount, at) INCLUDE (id);
CREATE INDEX ON hub_leg (payer, amount, at) INCLUDE (payee, id) WHERE payee = ANY (big_payers());

CREATE EXTENSION pg_prewarm;
SELECT pg_prewarm('transfer_pkey'), pg_prewarm('paid'), pg_prewarm('received');
